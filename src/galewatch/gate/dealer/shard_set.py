"""The dealer's way to all its shards at once."""

from collections.abc import Sequence
from typing import Protocol

from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.resolver import Resolver
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import messages as commands
from galewatch.gate.messages import PartLink, ShardCommand, ShardReply
from galewatch.gate.shard.end import ShardEnd
from galewatch.gate.shard.shard import LastLook, readable
from galewatch.gate.state.clock import Clock
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Patch
from galewatch.policy.patching.mover import Moved
from galewatch.policy.schema import Policy
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

ReadAhead = Samples | OpenedRun | None
"""What a caller may have read of some entries' frames already."""


class ShardSet(PartLink[ShardCommand, ShardReply], Protocol):
    def take(self, entries: Sequence[Entry], read: ReadAhead, unlabelled_through: int) -> list[Samples]:
        """Takes the next entries' rows. It returns them only if this process unpacks them all, and they are
        then resolved as far as the shards have come."""

    def reach(self, clock: Clock) -> None:
        """What follows takes effect here, after the rows so far."""

    def before_edit(self, edit: Policy | Patch) -> None:
        """The world is about to take it."""

    def follow_policy(self, world: World) -> None: ...

    def follow_patch(self, patch: Patch, touched: Touched) -> None: ...

    def follow_move(self, patch: bytes, moved: Moved, clock: Clock) -> None:
        """It is called only if the world's topology is brief."""

    def ask_for_later(self, command: ShardCommand) -> None:
        """As `ask`, but it does not wait. An earlier answer that was never taken is dropped."""

    def later_answer(self) -> ShardReply:
        """Returns the answer to `ask_for_later`."""

    def after_round(self) -> None: ...

    def flush(self) -> None:
        """Sends whatever the shards have been told."""

    def salvage(self, entry: Entry) -> bool:
        """As `Shard.salvage`."""


class LocalShard(ShardSet):
    """One shard that shares the dealer's world and samples, and so must follow each command at once."""

    def __init__(self, end: ShardEnd) -> None:
        self._end, self._resolver = end, Resolver(Samples.read([]))
        self._last_look, self._later = LastLook(), commands.NOTHING_FOUND

    def take(self, entries: Sequence[Entry], read: ReadAhead, unlabelled_through: int) -> list[Samples]:
        samples = read if isinstance(read, Samples) else Samples.read(entries)
        if entries and entries[0].index <= unlabelled_through:
            samples = samples.labelled_through(unlabelled_through)
        self._resolver = Resolver(samples)
        self._end.take(self._resolver.samples)
        return [self._resolver.samples]

    def reach(self, clock: Clock) -> None:
        self._resolver.resolve_before(clock.position + 1, self._end.shard.observations.world)
        self._end.ask(commands.Reach(clock.position, clock.time, clock.steady))

    def tell(self, command: ShardCommand) -> None:
        self._end.ask(command)

    def ask(self, command: ShardCommand) -> ShardReply:
        return self._end.ask(command)

    def ask_for_later(self, command: ShardCommand) -> None:
        self._later = self._end.ask(command)

    def later_answer(self) -> ShardReply:
        return self._later

    def before_edit(self, edit: Policy | Patch) -> None:
        if isinstance(edit, Patch):
            self._last_look = self._end.shard.before_patch(edit)

    def follow_policy(self, world: World) -> None:
        self._end.shard.follow_policy(world)

    def follow_patch(self, patch: Patch, touched: Touched) -> None:
        self._end.shard.follow(touched, self._last_look)

    def follow_move(self, patch: bytes, moved: Moved, clock: Clock) -> None:
        raise AssertionError("a shard that shares the world must see each patch by itself")

    def after_round(self) -> None:
        return

    def flush(self) -> None:
        return

    def salvage(self, entry: Entry) -> bool:
        return self._end.shard.salvage(readable([entry]), entry.first)
