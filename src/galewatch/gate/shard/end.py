"""A shard's end of the dealer's link: it follows commands, and sends news to the arbiter. It does no IO."""

from collections.abc import Callable, Collection, Iterable

from galewatch.evidence.frames.dealing import resolver_for
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.unlabelled import await_scopes
from galewatch.gate import messages as commands
from galewatch.gate.messages import NOTHING_FOUND, ShardCommand, ShardReply
from galewatch.gate.news import News
from galewatch.gate.shard import hindsight
from galewatch.gate.shard.shard import LastLook, Shard
from galewatch.gate.shard.sightings import sightings_of
from galewatch.gate.shard.state import ShardState
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster
from galewatch.policy.inventory import decode_patch
from galewatch.policy.slices.cut import Cut, MoveCut
from galewatch.policy.slices.slice import Slice


class ShardEnd:
    def __init__(
        self, part: Slice, saved: Iterable[ShardState], own: Collection[int], send: Callable[[News], None]
    ) -> None:
        self.clock, self._roster, self._send = Clock(), Roster(), send
        self._slice, self.shard = part, Shard(part, self.clock, self._roster, saved, own)
        self._fold_before: Callable[[int], None] = lambda _: None

    def take(self, samples: Samples) -> None:
        """The rows that the next commands reach."""
        resolver = resolver_for(samples, self._slice) if samples.spans else None
        self._fold_before = self.shard.observations.folding(samples, resolver)

    def ask(self, command: ShardCommand) -> ShardReply:
        shard, clock, part = self.shard, self.clock, self._slice
        match command:
            case commands.Reach() | commands.ApplyPatch():
                self._fold_before(command.position + 1)
                clock.position, clock.time, clock.steady = command.position, command.time, command.steady
                if type(command) is commands.ApplyPatch:
                    self._follow(command.cut)
            case commands.Votes(report):
                shard.hear(report, self._roster.workers[report.worker])
            case commands.WorkerLiveness():
                command.copy_to(self._roster)
            case commands.SendNews(with_statuses):
                self._send(shard.step() if with_statuses else shard.news({}))
            case commands.PlacementChanged():
                command.copy_to(self._roster)
                shard.forget_voters()
            case commands.SurveyFleet(awaited):
                return ShardReply(
                    surveys=[shard.observations.survey(awaited)], is_backed_up=shard.is_backed_up()
                )
            case commands.ExtraTurns(turns):
                shard.take_extra_turns(turns)
            case commands.ShareFleetView(view):
                shard.share(view)
            case commands.Requested(need):
                shard.requested(need)
            case commands.Locate(need, pod) if shard.owns(need):
                return ShardReply(sightings=sightings_of(pod, need, shard.observations))
            case commands.Locate():
                pass
            case commands.NewPolicy(cut):
                shard.observations.finish_verdicts()
                shard.follow_policy(part.follow_policy(cut, clock.time))
            case commands.Retell(needs):
                shard.retell(needs)
            case commands.AwaitRecoveries(since):
                shard.await_recoveries(since)
            case commands.ApplyRetraction(retraction):
                shard.observations.retract(retraction, clock.position)
                shard.recheck_votes(shard.observations.own_series(retraction.series))
            case commands.Undermined():
                return hindsight.undermined(command, shard, clock.time)
            case commands.AwaitScopes():
                await_scopes(shard.observations, clock.time)
            case _:
                return self._after_a_failure(command)
        return NOTHING_FOUND

    def _follow(self, cut: Cut | MoveCut) -> None:
        shard, part, time = self.shard, self._slice, self.clock.time
        if isinstance(cut, MoveCut) and shard.is_unwatched(part.name_of_service(cut.service)):
            if touched := part.follow_unless_calm(cut, time, shard.follow_calm_move):
                shard.follow(touched, LastLook())
        else:
            look = shard.before_patch(decode_patch(cut.patch) if isinstance(cut, MoveCut) else cut.patch)
            shard.follow(part.follow(cut, time), look)

    def _after_a_failure(self, command: ShardCommand) -> ShardReply:
        shard, clock = self.shard, self.clock
        match command:
            case commands.SalvageStatements(position, rows):
                return ShardReply(
                    has_salvaged=shard.salvage(Samples.unpack(rows) if rows else None, position)
                )
            case commands.Halt(vetoed):
                shard.vetoed = vetoed
            case commands.LookForRecoveries():
                shard.look_for_recoveries(shard.vetoed or (), clock.position)
            case commands.HaltedRound():
                shard.idle()
            case commands.ForgetStatuses():
                shard.forget_statuses()
            case commands.Unwatched():
                return hindsight.unwatched(command, shard, clock.time)
            case commands.ExamineAll():
                shard.vetoed = None
                shard.examine_all()
            case _:
                raise AssertionError(f"a shard cannot follow {command!r}")
        return NOTHING_FOUND
