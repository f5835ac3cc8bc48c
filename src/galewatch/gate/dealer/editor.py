"""Takes the shards through a run of entries: the events up to an edit, then the edit, and so on.

It judges nothing. A dealer says which edits were accepted or, after an upgrade, the marks do.
"""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from galewatch.evidence import fleet
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.retraction import Retraction
from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.dealer.shard_set import ReadAhead, ShardSet
from galewatch.gate.output import CatalogRevision
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.memory import Retracted
from galewatch.log.entries import Entry, Kind
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Policy, Target
from galewatch.policy.slots import Numbering
from galewatch.policy.topology import ClosedEpoch, Touched
from galewatch.policy.world import Edit, World


@dataclass
class Dealt:
    """What a run of entries did to the world and the evidence."""

    samples: list[Samples] = field(default_factory=list)
    edits: list[Edit] = field(default_factory=list)
    retractions: list[Retracted] = field(default_factory=list)
    revisions: list[CatalogRevision] = field(default_factory=list)
    closed_catalogs: list[ClosedEpoch] = field(default_factory=list)
    survey: fleet.FleetView | None = None


class Editor:
    def __init__(
        self,
        world: World,
        clock: Clock,
        shards: ShardSet,
        held_up: Callable[[World, float], fleet.HeldUp] = lambda *_: {},
    ) -> None:
        self.world, self._clock, self._shards, self._held_up = world, clock, shards, held_up
        self.dealt = Dealt()

    def take_dealt(self) -> Dealt:
        dealt, self.dealt = self.dealt, Dealt()
        return dealt

    def walk(
        self, entries: Sequence[Entry], read: ReadAhead, unlabelled_through: int
    ) -> Iterator[tuple[Entry, tuple[float, float] | None]]:
        """Yields each entry that has no events, once the clock is there. For a tick or a record the shards
        are there too, and it comes with the log time and the steady time of the entry before.

        Up to the index `unlabelled_through`, frames tell no series apart by labels or scopes.
        """
        clock, shards = self._clock, self._shards
        samples = shards.take(entries, read, unlabelled_through)
        events = Kind.EVENTS
        for entry in entries:
            if entry.kind is events or not entry.count:
                self._advance(entry)
                if not entry.count:
                    yield entry, None
            else:
                before = clock.time, clock.steady
                self._advance(entry)
                shards.reach(clock)
                yield entry, before
            if entry.index == unlabelled_through:
                shards.reach(clock)
                shards.tell(commands.AwaitScopes())
        shards.reach(clock)
        self.dealt.samples += samples

    def salvage(self, entry: Entry) -> bool:
        """Passes an entry that is set aside. Only a frame's facts and deploy notices count, since they may
        never be stated again. Returns whether the evidence may have changed."""
        self._advance(entry)
        self._shards.reach(self._clock)
        return self._shards.salvage(entry)

    def survey_if_due(self, last_time: float) -> bool | None:
        """Call it at a round's end, with the time of the round before. If there is a survey, it returns
        whether a line of failing rollbacks is backed up."""
        return self._survey() if fleet.is_due(self.world.policy, last_time, self._clock.time) else None

    def end_configuring(self, order: records.Configure) -> None:
        if not order.room:  # A streamed founding has only begun.
            self.world.version += 1
            self._survey()

    def _survey(self) -> bool:
        replies: list[commands.ShardReply] = []

        def ask_shards(awaited: dict[Target, bytes]) -> list[fleet.FleetView]:
            replies.append(self._shards.ask(commands.SurveyFleet(awaited)))
            return replies[-1].surveys

        self.share(fleet.surveyed(ask_shards))
        return replies[0].is_backed_up

    def share(self, view: fleet.FleetView) -> None:
        """Has the shards, and then the workers, go by their merged surveys."""
        self.dealt.survey = replace(view, held_up=self._held_up(self.world, float(self._clock.time)))
        self._shards.tell(commands.ShareFleetView(self.dealt.survey))

    def _advance(self, entry: Entry) -> None:
        clock = self._clock
        if entry.index != clock.index + 1 or entry.first != clock.position + 1:
            raise AssertionError(f"entry {entry.index} at {entry.first} does not follow {clock.index}")
        clock.advance(entry)

    def follow_policy(self, policy: Policy, frees_signals: bool = True) -> bool:
        """Returns whether it freed the numbers of dropped signals."""
        self._shards.before_edit(policy)
        closed = self.world.free_dropped_signals(policy, self._clock.time) if frees_signals else None
        self.world = self.world.with_policy(policy)
        self._shards.follow_policy(self.world)
        self._note(policy, closed)
        return bool(closed)

    def follow_patch(self, patch: Patch, numbering: Numbering | None = None) -> Touched:
        self._shards.before_edit(patch)
        touched = self.world.apply(patch, self._clock.time, numbering)
        self._shards.follow_patch(patch, touched)
        self._note(touched, touched.closed)
        return touched

    def _note(self, edit: Touched | Policy, closed: ClosedEpoch | None) -> None:
        index, time = self._clock.index, self._clock.time
        self.dealt.revisions.append(CatalogRevision(index, index, time, self.world.catalog.version, edit))
        if closed:
            self.dealt.closed_catalogs.append(closed)

    def retract(self, retraction: Retraction) -> None:
        self._shards.tell(commands.ApplyRetraction(retraction))
        self.dealt.retractions.append(Retracted(self._clock.position, retraction))
