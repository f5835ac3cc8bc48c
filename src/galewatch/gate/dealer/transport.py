"""The dealer's way to shards that share nothing with it. It cuts what each needs, and sends that.

Commands wait here until a pass ends or the dealer asks something. Then every shard gets a `ShardBatch`.

While an action on a host or a tenant reads an instance's signal, any need may rest on any service. The first
shard then has every partition, and the others idle.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from galewatch.evidence.conditions.signal_changes import passes_debts_across
from galewatch.evidence.frames.dealing import route_rows
from galewatch.evidence.frames.opened import OpenedRun
from galewatch.evidence.frames.planning import RowPlanner
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.dealer.shard_set import ReadAhead
from galewatch.gate.messages import ShardBatch, ShardCommand, ShardReply
from galewatch.gate.shard.state import partition_of_need
from galewatch.gate.state.clock import Clock
from galewatch.gate.transport import Layout, Transport, owner_of, partitions_of
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Patch, decode_patch
from galewatch.policy.patching.mover import Moved
from galewatch.policy.schema import Policy
from galewatch.policy.slices.audience import ByPartition, reads_across
from galewatch.policy.slices.cut import by_cut
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.topology import Touched
from galewatch.policy.world import World


def shares_of(shards: int) -> list[range]:
    """Consecutive partitions, as a seal's files hold them."""
    return [partitions_of(number, shards) for number in range(shards)]


def _shares_under(policy: Policy, shards: int) -> list[range]:
    return shares_of(1 if reads_across(policy) else shards)


def opening_at_seal(world: World, layout: Layout, number: int) -> commands.OpenShard | None:
    """Returns the opening that a dealer with this world would send to one shard, or None if that idles."""
    shares = _shares_under(world.policy, layout.shards)
    if number >= len(shares):
        return None
    cutter = Cutter(world, ByPartition(dict(enumerate(shares))))
    wanted = RowPlanner(cutter, sends_frames=False).opening(number)
    return commands.OpenShard(list(shares[number]), list(cutter.opening(number)), wanted, None)


class ShardTransport:
    """The dealer's `ShardSet`."""

    def __init__(self, world: World, layout: Layout, transport: Transport, sends_frames: bool = True) -> None:
        """Unless it `sends_frames`, each shard's process must fetch those that its plans name."""
        self._transport, self._shards = transport, (shards := layout.shard_addresses)
        self._shares, world.topology.is_brief = _shares_under(world.policy, layout.shards), True
        self._cutter = Cutter(world, ByPartition(dict(enumerate(self._shares))))
        self._planner = RowPlanner(self._cutter, sends_frames)
        self._commands: list[list[ShardCommand]] = [[] for _ in shards]
        self._place = commands.Reach(0, 0.0, 0.0)
        self._reached: list[commands.Reach | None] = [None] * len(shards)
        """A shard is told of a position only if something happens to it there."""
        self._standing: dict[type, ShardCommand] = {}
        """The commands that still hold and are in no seal, for a shard that is opened again."""
        self._has_new_policy = False
        self._owing: Collection[int] = ()
        """The shards whose answers to `ask_for_later` have yet to be read."""
        self._later = commands.NOTHING_FOUND
        self._open_shards(None)

    # ShardSet

    def take(self, entries: Sequence[Entry], read: ReadAhead, unlabelled_through: int) -> list[Samples]:
        self._planner.begin(
            read if isinstance(read, OpenedRun) else OpenedRun.read(entries), unlabelled_through
        )
        return []

    def reach(self, clock: Clock) -> None:
        if clock.position != self._place.position or clock.time != self._place.time:
            self._place = commands.Reach(clock.position, clock.time, clock.steady)

    def before_edit(self, edit: Policy | Patch) -> None:
        self._planner.route_before(self._place.position + 1)
        if isinstance(edit, Policy) and (
            reads_across(edit) or passes_debts_across(self._cutter.world.policy, edit)
        ):
            self._share_out(shares_of(1))

    def follow_policy(self, world: World) -> None:
        for_all, cuts = self._cutter.follow_policy(world)
        if cuts:
            raise AssertionError("a policy has moved services between shards")
        self.tell(commands.NewPolicy(for_all))
        self._has_new_policy = True

    def follow_patch(self, patch: Patch, touched: Touched) -> None:
        place = self._place
        for cut, numbers in by_cut(self._cutter.cut(patch, touched)):
            self._deal(commands.ApplyPatch(place.position, place.time, place.steady, cut), numbers)

    def follow_move(self, patch: bytes, moved: Moved, clock: Clock) -> None:
        service, joined, _, touched = moved
        if touched:
            self.reach(clock)
            self.follow_patch(decode_patch(patch), touched)
            return
        move: Any = service, patch, joined  # A plain tuple encodes as a `MoveCut`, and is quicker to make.
        command = commands.ApplyPatch(clock.position, clock.time, clock.steady, move)
        self._deal(command, self._cutter.readers_of_move(service, joined))

    def _deal(self, command: commands.ApplyPatch, numbers: Iterable[int]) -> None:
        for number in numbers:
            self._commands[number].append(command)
            self._reached[number] = None

    def after_round(self) -> None:
        if self._has_new_policy:
            self._has_new_policy = False
            self._share_out(_shares_under(self._cutter.world.policy, len(self._shards)))

    def salvage(self, entry: Entry) -> bool:
        try:
            run, readers, _ = route_rows(Samples.read([entry]), self._cutter)
            rows = run.deal(readers, self._cutter.audience.everyone) if run.spans else {}
        except Exception:  # It may be what the gates failed on.
            return self.ask(commands.SalvageStatements(entry.first, None)).has_salvaged
        for number, its in rows.items():
            self._tell_one(number, commands.SalvageStatements(entry.first, its))
        return self._findings_of(rows).has_salvaged

    def tell(self, command: ShardCommand) -> None:
        if isinstance(command, commands.Votes):
            self._deal_votes(command.report)
            return
        if isinstance(command, commands.PlacementChanged | commands.WorkerLiveness | commands.Halt):
            if isinstance(command, commands.PlacementChanged):  # It says who is live, for the new workers.
                self._standing.pop(commands.WorkerLiveness, None)
            self._standing[type(command)] = command
        elif isinstance(command, commands.ExamineAll):
            self._standing.pop(commands.Halt, None)
        for number in range(len(self._shards if isinstance(command, commands.SendNews) else self._shares)):
            self._tell_one(number, command)

    def ask(self, command: ShardCommand) -> ShardReply:
        self.tell(command)
        return self._findings_of(range(len(self._shares)))

    def ask_for_later(self, command: ShardCommand) -> None:
        self.later_answer()
        self.tell(command)
        self._owing = range(len(self._shares))
        self.flush(self._owing)

    def later_answer(self) -> ShardReply:
        if self._owing:
            owing, self._owing = self._owing, ()
            self._later = self._replies_of(owing)
        return self._later

    # Sending

    def _findings_of(self, asked: Collection[int]) -> ShardReply:
        """Each of these shards answers its last command."""
        self.flush(asked)
        return self._replies_of(asked)

    def _replies_of(self, asked: Collection[int]) -> ShardReply:
        self.later_answer()  # Each shard's answers come in order.
        replies = (self._transport.receive(self._shards[number]) for number in asked)
        return sum(replies, commands.NOTHING_FOUND)

    def _tell_one(self, number: int, command: ShardCommand) -> None:
        self._bring_up(number)
        self._commands[number].append(command)

    def _bring_up(self, number: int) -> None:
        if self._reached[number] is not self._place:
            self._reached[number] = self._place
            self._commands[number].append(self._place)

    def _deal_votes(self, report: records.Report) -> None:
        policy, count = self._cutter.world.policy, len(self._shares)
        shares = defaultdict[int, records.Report](lambda: replace(report, withdrawals=[], proposals=[]))
        for gone in report.withdrawals:
            shares[owner_of(partition_of_need(gone.need, policy), count)].withdrawals.append(gone)
        for said in report.proposals:
            shares[owner_of(partition_of_need(said.need, policy), count)].proposals.append(said)
        for number, share in shares.items():
            self._tell_one(number, commands.Votes(share))

    def flush(self, asked: Collection[int] = ()) -> None:
        self._planner.route_before(self._place.position + 1)
        plans = self._planner.take()
        for number, shard in enumerate(self._shards):
            if (plan := plans.get(number)) and plan.range:
                self._bring_up(number)
            if (waiting := self._commands[number]) or plan:
                self._commands[number] = []
                self._transport.send(shard, ShardBatch(plan, waiting, number in asked))

    # Shares

    def standing_commands(self) -> ShardBatch:
        """Returns what a shard must be told besides its opening, if it starts from a seal of this moment."""
        return ShardBatch(None, [self._place, *self._standing.values()], wants_findings=False)

    def _share_out(self, shares: list[range]) -> None:
        if shares == self._shares:
            return
        self.flush()
        for number in (busy := range(len(self._shares))):
            self._transport.send(self._shards[number], commands.GiveUp())
        sections = self._replies_of(busy).sections
        self._shares = shares
        self._cutter.reseat(ByPartition({}))  # Nobody stays, so it cuts nothing.
        self._cutter.reseat(ByPartition(dict(enumerate(shares))))
        self._open_shards(sections)

    def _open_shards(self, sections: dict[str, bytes] | None) -> None:
        for number, own in enumerate(self._shares):
            self._planner.admit(number)
            opening = list(self._cutter.opening(number)), self._planner.opening(number)
            self._transport.send(self._shards[number], commands.OpenShard(list(own), *opening, sections))
            self._reached[number] = None
            for command in self._standing.values():
                self._tell_one(number, command)
