"""A shard's end of the dealer's link: it follows cues, and sends news to the arbiter. It does no IO."""

from collections.abc import Callable, Collection, Iterable

from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.unlabelled import await_scopes
from galewatch.gate import messages as cues
from galewatch.gate.messages import NOTHING_FOUND, Findings, ShardCue
from galewatch.gate.news import News
from galewatch.gate.shard import hindsight
from galewatch.gate.shard.shard import Shard
from galewatch.gate.shard.state import ShardState
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster
from galewatch.policy.slices.slice import Slice


class ShardEnd:
    def __init__(
        self, part: Slice, saved: Iterable[ShardState], own: Collection[int], send: Callable[[News], None]
    ) -> None:
        self.clock, self._roster, self._send = Clock(), Roster(), send
        self._slice, self.shard = part, Shard(part, self.clock, self._roster, saved, own)
        self._fold_before: Callable[[int], None] = lambda _: None

    def take(self, samples: Samples) -> None:
        """The rows that the next cues reach."""
        resolver = resolver_for(samples, self._slice) if samples.spans else None
        self._fold_before = self.shard.seen.folding(samples, resolver)

    def ask(self, cue: ShardCue) -> Findings:
        shard, clock, part = self.shard, self.clock, self._slice
        match cue:
            case cues.Reach():
                self._fold_before(cue.position + 1)
                clock.position, clock.time, clock.steady = cue.position, cue.time, cue.steady
            case cues.Votes(report):
                shard.hear(report, self._roster.workers[report.worker])
            case cues.Attendance():
                cue.copy_to(self._roster)
            case cues.SendNews(with_levels):
                self._send(shard.step() if with_levels else shard.news({}))
            case cues.Patched(cut):
                look = shard.before_patch(cut.patch)
                shard.follow(part.follow(cut, clock.time), look)
            case cues.Seating():
                cue.copy_to(self._roster)
                shard.forget_voters()
            case cues.Survey():
                return Findings(surveys=[shard.seen.survey()])
            case cues.Share(view):
                shard.share(view)
            case cues.Requested(need):
                shard.requested(need)
            case cues.NewPolicy(cut):
                shard.seen.finish_verdicts()
                shard.follow_policy(part.follow_policy(cut, clock.time))
            case cues.Retell(needs):
                shard.retell(needs)
            case cues.AwaitRecoveries(since):
                shard.await_recoveries(since)
            case cues.Retracted(retraction):
                shard.seen.retract(retraction, clock.position)
                shard.recheck_votes(shard.seen.own_series(retraction.series))
            case cues.Undermined():
                return hindsight.undermined(cue, shard, clock.time)
            case cues.AwaitScopes():
                await_scopes(shard.seen, clock.time)
            case _:
                return self._after_a_failure(cue)
        return NOTHING_FOUND

    def _after_a_failure(self, cue: ShardCue) -> Findings:
        shard, clock = self.shard, self.clock
        match cue:
            case cues.Salvage(position, rows):
                return Findings(has_salvaged=shard.salvage(Samples.unpack(rows) if rows else None, position))
            case cues.Halt(vetoed):
                shard.vetoed = vetoed
            case cues.LookForRecoveries():
                shard.look_for_recoveries(shard.vetoed or (), clock.position)
            case cues.Idle():
                shard.idle()
            case cues.ForgetLevels():
                shard.forget_levels()
            case cues.Unwatched():
                return hindsight.unwatched(cue, shard, clock.time)
            case cues.ExamineAll():
                shard.vetoed = None
                shard.examine_all()
            case _:
                raise AssertionError(f"a shard cannot follow {cue!r}")
        return NOTHING_FOUND
