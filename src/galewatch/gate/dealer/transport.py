"""The dealer's way to parts that share nothing with it. It cuts what they need, and sends that as bytes.

Commands wait here until a pass ends or the dealer asks something. Then every shard gets a `ShardBatch`, and
the arbiter an `ArbiterBatch`. Shards get theirs first, since the arbiter will wait for their news.

While an action on a host or a tenant reads an instance's signal, any need may rest on any service. The first
shard then has every partition, and the others idle.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.signal_changes import passes_debts_across
from galewatch.evidence.frames.dealing import Dealing
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import messages as commands
from galewatch.gate import records
from galewatch.gate.dealer import summarize_inventory
from galewatch.gate.messages import (
    ArbiterBatch,
    ArbiterCommand,
    ArbiterReply,
    ShardBatch,
    ShardCommand,
    ShardReply,
)
from galewatch.gate.shard.state import partition_of_need
from galewatch.gate.state.clock import Clock
from galewatch.log.entries import Entry
from galewatch.policy.inventory import Patch
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.schema import Policy
from galewatch.policy.slices.audience import ByPartition, reads_across
from galewatch.policy.slices.cutter import Cutter
from galewatch.policy.topology import Touched
from galewatch.policy.world import World

_encode = msgspec.msgpack.Encoder().encode


class PartChannel(Protocol):
    """Ordered messages to one part, and its answers."""

    def send(self, message: bytes) -> None: ...

    def receive(self) -> bytes: ...


def shares_of(shards: int) -> list[range]:
    """Consecutive partitions, as a seal's files hold them."""
    return [range(one * PARTITIONS // shards, (one + 1) * PARTITIONS // shards) for one in range(shards)]


class ShardTransport:
    """It is the dealer's `ShardSet`, and `arbiter` is its link to the arbiter."""

    def __init__(self, world: World, shards: Sequence[PartChannel], arbiter: PartChannel) -> None:
        self._lines, self.arbiter = shards, _ArbiterLink(self, arbiter)
        self._shares = self._shares_under(world.policy)
        self._cutter = Cutter(world, ByPartition(dict(enumerate(self._shares))))
        self._dealing = Dealing(Samples.read([]), self._cutter)
        self._commands: list[list[ShardCommand]] = [[] for _ in shards]
        self._place = commands.Reach(0, 0.0, 0.0)
        self._reached: list[commands.Reach | None] = [None] * len(shards)
        """A shard is told of a position only if something happens to it there."""
        self._standing: dict[type, ShardCommand] = {}
        """The commands that still hold and are in no seal, for a shard that is opened again."""
        self._has_new_policy = False
        self._open_shards(None)
        arbiter.send(
            _encode(commands.OpenArbiter(world.policy, [*map(_encode, summarize_inventory.pieces(world))]))
        )

    # ShardSet

    def take(self, samples: Samples) -> Samples:
        self._dealing = Dealing(samples, self._cutter)
        return self._dealing.run

    def reach(self, clock: Clock) -> None:
        if clock.position != self._place.position or clock.time != self._place.time:
            self._place = commands.Reach(clock.position, clock.time, clock.steady)

    def before_edit(self, edit: Policy | Patch) -> None:
        self._dealing.route_before(self._place.position + 1)
        old = self._cutter.world.policy
        if isinstance(edit, Policy) and (reads_across(edit) or passes_debts_across(old, edit)):
            self._share_out(shares_of(1))

    def follow_policy(self, world: World) -> None:
        for_all, cuts = self._cutter.follow_policy(world)
        if cuts:
            raise AssertionError("a policy has moved services between shards")
        self.tell(commands.NewPolicy(for_all))
        self._has_new_policy = True

    def follow_patch(self, patch: Patch, touched: Touched) -> None:
        for number, cut in self._cutter.cut(patch, touched).items():
            self._tell_one(number, commands.ApplyPatch(cut))

    def after_round(self) -> None:
        if self._has_new_policy:
            self._has_new_policy = False
            self._share_out(self._shares_under(self._cutter.world.policy))

    def salvage(self, entry: Entry) -> bool:
        try:
            rows = Dealing(Samples.read([entry]), self._cutter).finish()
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
            if isinstance(
                command, commands.PlacementChanged
            ):  # It has the attendance too, and an older one may not fit it.
                self._standing.pop(commands.WorkerLiveness, None)
            self._standing[type(command)] = command
        elif isinstance(command, commands.ExamineAll):
            self._standing.pop(commands.Halt, None)
        for number in range(len(self._lines if isinstance(command, commands.SendNews) else self._shares)):
            self._tell_one(number, command)

    def ask(self, command: ShardCommand) -> ShardReply:
        self.tell(command)
        return self._findings_of(range(len(self._shares)))

    # Sending

    def _findings_of(self, asked: Collection[int]) -> ShardReply:
        """Each of these shards answers its last command."""
        self.flush(asked)
        answers = (self._lines[number].receive() for number in asked)
        return sum((msgspec.msgpack.decode(one, type=ShardReply) for one in answers), commands.NOTHING_FOUND)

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
            shares[_owner(partition_of_need(gone.need, policy), count)].withdrawals.append(gone)
        for said in report.proposals:
            shares[_owner(partition_of_need(said.need, policy), count)].proposals.append(said)
        for number, share in shares.items():
            self._tell_one(number, commands.Votes(share))

    def flush(self, asked: Collection[int] = (), wants_arbiter_reply: bool = False) -> None:
        self._dealing.route_before(self._place.position + 1)
        rows = self._dealing.take()
        for number, line in enumerate(self._lines):
            if number in rows:
                self._bring_up(number)
            if its := self._commands[number]:
                line.send(_encode(ShardBatch(rows.get(number), its, number in asked)))
                its.clear()
        self.arbiter.send(wants_arbiter_reply)

    # Shares

    def _shares_under(self, policy: Policy) -> list[range]:
        return shares_of(1 if reads_across(policy) else len(self._lines))

    def _share_out(self, shares: list[range]) -> None:
        if shares == self._shares:
            return
        self.flush()
        sections: dict[str, bytes] = {}
        for line in (busy := self._lines[: len(self._shares)]):
            line.send(_encode(commands.GiveUp()))
        for line in busy:
            sections |= msgspec.msgpack.decode(line.receive(), type=dict[str, bytes])
        self._shares = shares
        self._cutter.reseat(ByPartition({}))  # Nobody stays, so it cuts nothing.
        self._cutter.reseat(ByPartition(dict(enumerate(shares))))
        self._open_shards(sections)

    def _open_shards(self, sections: dict[str, bytes] | None) -> None:
        for number, own in enumerate(self._shares):
            opening = commands.OpenShard(list(own), list(self._cutter.opening(number)), sections)
            self._lines[number].send(_encode(opening))
            self._reached[number] = None
            for command in self._standing.values():
                self._tell_one(number, command)


def _owner(partition: int, shards: int) -> int:
    """The inverse of `shares_of`."""
    return ((partition + 1) * shards - 1) // PARTITIONS


class _ArbiterLink:
    def __init__(self, transport: ShardTransport, line: PartChannel) -> None:
        self._transport, self._line, self._commands = transport, line, list[ArbiterCommand]()

    def tell(self, command: ArbiterCommand) -> None:
        if isinstance(command, commands.EndOfPass):
            packed = [(edit.position, _encode(edit)) for edit in command.edits]
            self._commands.append(msgspec.structs.replace(command, edits=[], packed_edits=packed))
            self._transport.flush()
        else:
            self._commands.append(command)

    def ask(self, command: ArbiterCommand) -> ArbiterReply:
        self._commands.append(command)
        self._transport.flush(wants_arbiter_reply=True)
        return msgspec.msgpack.decode(self._line.receive(), type=ArbiterReply)

    def send(self, wants_arbiter_reply: bool) -> None:
        if self._commands:
            self._line.send(_encode(ArbiterBatch(self._commands, wants_arbiter_reply)))
            self._commands.clear()
