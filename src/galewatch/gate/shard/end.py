"""A shard's end of the dealer's link: it follows cues, and sends news to the arbiter. It does no IO."""

from collections.abc import Callable

from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.retraction import retract
from galewatch.evidence.unlabelled import await_scopes
from galewatch.gate import messages as cues
from galewatch.gate.lasting import Watch
from galewatch.gate.levels import Batch, Level
from galewatch.gate.messages import NOTHING_FOUND, Findings, ShardCue
from galewatch.gate.news import News
from galewatch.gate.shard import hindsight
from galewatch.gate.shard.shard import Layout, Shard, ShardState
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster
from galewatch.policy.world import Need, World


class ShardEnd:
    def __init__(
        self, world: World, saved: ShardState | None, layout: Layout, send: Callable[[News], None]
    ) -> None:
        self._clock, self._roster, self._send = Clock(), Roster(), send
        self.shard = shard = Shard(world, self._clock, self._roster, saved, layout)
        shard.asked.update(shard.watches)
        self._polled: dict[Need, tuple[int, str]] = {}
        self._lasting = Watch({}, (), {})
        shard.dismissals = self._lasting.table("dismissals", shard.dismissals)
        self._vetoed: dict[Need, float | None] = {}
        self._fold_before: Callable[[int], None] = lambda _: None

    def take(self, samples: Samples) -> None:
        """The rows that the next cues reach."""
        self._fold_before = self.shard.seen.folding(samples)

    def tell(self, cue: ShardCue) -> None:
        self.ask(cue)

    def ask(self, cue: ShardCue) -> Findings:
        shard, clock = self.shard, self._clock
        match cue:
            case cues.Reach():
                self._fold_before(cue.position + 1)
                clock.position, clock.time, clock.steady = cue.position, cue.time, cue.steady
            case cues.Votes(report):
                shard.hear(report, self._roster.workers[report.worker])
            case cues.Attendance() | cues.Seating():
                cue.copy_to(self._roster)
            case cues.SendNews(with_levels):
                self._send_news(with_levels)
            case cues.Patched(touched):
                shard.follow(touched)
            case cues.Examine(needs):
                shard.examine(needs)
            case cues.NewPolicy(world):
                shard.follow_policy(world)
            case cues.Retell(needs):
                shard.retell(needs)
            case cues.AwaitRecoveries(since):
                shard.await_recoveries(since)
            case cues.Retracted(retraction):
                retract(shard.seen, retraction, clock.position)
                shard.recheck_votes(retraction.series)
            case cues.Undermined():
                return hindsight.undermined(cue, shard.seen, clock.time)
            case cues.AwaitScopes():
                await_scopes(shard.seen, clock.time)
            case _:
                return self._after_a_failure(cue)
        return NOTHING_FOUND

    def _after_a_failure(self, cue: ShardCue) -> Findings:
        shard, clock = self.shard, self._clock
        match cue:
            case cues.Salvage(entry):
                return Findings(has_salvaged=shard.salvage(entry))
            case cues.Halt(vetoed):
                shard.is_halted, shard.vetoed_since, self._vetoed = True, vetoed.get, vetoed
            case cues.LookForRecoveries():
                shard.look_for_recoveries(self._vetoed, clock.position)
            case cues.Idle():
                shard.idle()
            case cues.ForgetLevels():
                shard.forget_levels()
            case cues.Unwatched():
                return hindsight.unwatched(cue, shard.seen, clock.time)
            case cues.ExamineAll():
                shard.is_halted = False
                shard.examine_all()
            case _:
                raise AssertionError(f"a shard cannot follow {cue!r}")
        return NOTHING_FOUND

    def _send_news(self, with_levels: bool) -> None:
        shard = self.shard
        if not with_levels:
            batches = []
        elif shard.is_halted:
            went = {
                need: Level(went_at=one.went_at, went_ts=one.went_ts) for need, one in shard.watches.items()
            }
            batches = [Batch(0, self._clock.position, went)]
        else:
            batches = shard.step()
        rows = self._lasting.take()
        polls = {need: ((one := shard.poll(need)).round, one.mood) for need in {*shard.asked, *self._polled}}
        polls = {need: its for need, its in polls.items() if need in shard.asked or its != self._polled[need]}
        shard.asked.clear()
        self._polled = {need: its for need, its in (self._polled | polls).items() if its != (0, "waiting")}
        self._send(News(batches, rows.removed.get("dismissals", {}) | rows.put.get("dismissals", {}), polls))
