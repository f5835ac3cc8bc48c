"""The dealer's way to parts that share nothing with it. It cuts what they need, and sends that as bytes.

Cues wait here until a pass ends or the dealer asks something. Then every shard gets a `Deal`, and the arbiter
an `Agenda`. Shards get theirs first, since the arbiter will wait for their news.

While an action on a host or a tenant reads an instance's signal, any need may rest on any service. The first
shard then has every partition, and the others idle.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import Protocol

import msgspec
from msgspec.structs import replace

from galewatch.evidence.conditions.forerunners import passes_debts_across
from galewatch.evidence.frames.dealing import Dealing
from galewatch.evidence.frames.samples import Samples
from galewatch.gate import messages as cues
from galewatch.gate import records
from galewatch.gate.dealer import outlining
from galewatch.gate.messages import Agenda, ArbiterCue, Deal, Findings, Ruling, ShardCue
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


class Line(Protocol):
    """Ordered messages to one part, and its answers."""

    def send(self, message: bytes) -> None: ...

    def receive(self) -> bytes: ...


def shares_of(shards: int) -> list[range]:
    """Consecutive partitions, as a seal's files hold them."""
    return [range(one * PARTITIONS // shards, (one + 1) * PARTITIONS // shards) for one in range(shards)]


class Post:
    """It is the dealer's `Hands`, and `arbiter` is its link to the arbiter."""

    def __init__(self, world: World, shards: Sequence[Line], arbiter: Line) -> None:
        self._lines, self.arbiter = shards, _ArbiterLink(self, arbiter)
        self._shares = self._shares_under(world.policy)
        self._cutter = Cutter(world, ByPartition(dict(enumerate(self._shares))))
        self._dealing = Dealing(Samples.read([]), self._cutter)
        self._cues: list[list[ShardCue]] = [[] for _ in shards]
        self._place = cues.Reach(0, 0.0, 0.0)
        self._reached: list[cues.Reach | None] = [None] * len(shards)
        """A shard is told of a position only if something happens to it there."""
        self._standing: dict[type, ShardCue] = {}
        """The cues that still hold and are in no seal, for a shard that is opened again."""
        self._has_new_policy = False
        self._open_shards(None)
        arbiter.send(_encode(cues.OpenArbiter(world.policy, [*map(_encode, outlining.pieces(world))])))

    # Hands

    def take(self, samples: Samples) -> Samples:
        self._dealing = Dealing(samples, self._cutter)
        return self._dealing.run

    def reach(self, clock: Clock) -> None:
        if clock.position != self._place.position or clock.time != self._place.time:
            self._place = cues.Reach(clock.position, clock.time, clock.steady)

    def before_edit(self, edit: Policy | Patch) -> None:
        self._dealing.route_before(self._place.position + 1)
        old = self._cutter.world.policy
        if isinstance(edit, Policy) and (reads_across(edit) or passes_debts_across(old, edit)):
            self._share_out(shares_of(1))

    def follow_policy(self, world: World) -> None:
        for_all, cuts = self._cutter.follow_policy(world)
        if cuts:
            raise AssertionError("a policy has moved services between shards")
        self.tell(cues.NewPolicy(for_all))
        self._has_new_policy = True

    def follow_patch(self, patch: Patch, touched: Touched) -> None:
        for number, cut in self._cutter.cut(patch, touched).items():
            self._tell_one(number, cues.Patched(cut))

    def after_round(self) -> None:
        if self._has_new_policy:
            self._has_new_policy = False
            self._share_out(self._shares_under(self._cutter.world.policy))

    def salvage(self, entry: Entry) -> bool:
        try:
            rows = Dealing(Samples.read([entry]), self._cutter).finish()
        except Exception:  # It may be what the gates failed on.
            return self.ask(cues.Salvage(entry.first, None)).has_salvaged
        for number, its in rows.items():
            self._tell_one(number, cues.Salvage(entry.first, its))
        return self._findings_of(rows).has_salvaged

    def tell(self, cue: ShardCue) -> None:
        if isinstance(cue, cues.Votes):
            self._deal_votes(cue.report)
            return
        if isinstance(cue, cues.Seating | cues.Attendance | cues.Halt):
            if isinstance(cue, cues.Seating):  # It has the attendance too, and an older one may not fit it.
                self._standing.pop(cues.Attendance, None)
            self._standing[type(cue)] = cue
        elif isinstance(cue, cues.ExamineAll):
            self._standing.pop(cues.Halt, None)
        for number in range(len(self._lines if isinstance(cue, cues.SendNews) else self._shares)):
            self._tell_one(number, cue)

    def ask(self, cue: ShardCue) -> Findings:
        self.tell(cue)
        return self._findings_of(range(len(self._shares)))

    # Sending

    def _findings_of(self, asked: Collection[int]) -> Findings:
        """Each of these shards answers its last cue."""
        self.flush(asked)
        answers = (self._lines[number].receive() for number in asked)
        return sum((msgspec.msgpack.decode(one, type=Findings) for one in answers), cues.NOTHING_FOUND)

    def _tell_one(self, number: int, cue: ShardCue) -> None:
        self._bring_up(number)
        self._cues[number].append(cue)

    def _bring_up(self, number: int) -> None:
        if self._reached[number] is not self._place:
            self._reached[number] = self._place
            self._cues[number].append(self._place)

    def _deal_votes(self, report: records.Report) -> None:
        policy, count = self._cutter.world.policy, len(self._shares)
        shares = defaultdict[int, records.Report](lambda: replace(report, withdrawals=[], proposals=[]))
        for gone in report.withdrawals:
            shares[_owner(partition_of_need(gone.need, policy), count)].withdrawals.append(gone)
        for said in report.proposals:
            shares[_owner(partition_of_need(said.need, policy), count)].proposals.append(said)
        for number, share in shares.items():
            self._tell_one(number, cues.Votes(share))

    def flush(self, asked: Collection[int] = (), wants_ruling: bool = False) -> None:
        self._dealing.route_before(self._place.position + 1)
        rows = self._dealing.take()
        for number, line in enumerate(self._lines):
            if number in rows:
                self._bring_up(number)
            if its := self._cues[number]:
                line.send(_encode(Deal(rows.get(number), its, number in asked)))
                its.clear()
        self.arbiter.send(wants_ruling)

    # Shares

    def _shares_under(self, policy: Policy) -> list[range]:
        return shares_of(1 if reads_across(policy) else len(self._lines))

    def _share_out(self, shares: list[range]) -> None:
        if shares == self._shares:
            return
        self.flush()
        sections: dict[str, bytes] = {}
        for line in (busy := self._lines[: len(self._shares)]):
            line.send(_encode(cues.GiveUp()))
        for line in busy:
            sections |= msgspec.msgpack.decode(line.receive(), type=dict[str, bytes])
        self._shares = shares
        self._cutter.reseat(ByPartition({}))  # Nobody stays, so it cuts nothing.
        self._cutter.reseat(ByPartition(dict(enumerate(shares))))
        self._open_shards(sections)

    def _open_shards(self, sections: dict[str, bytes] | None) -> None:
        for number, own in enumerate(self._shares):
            opening = cues.OpenShard(list(own), list(self._cutter.opening(number)), sections)
            self._lines[number].send(_encode(opening))
            self._reached[number] = None
            for cue in self._standing.values():
                self._tell_one(number, cue)


def _owner(partition: int, shards: int) -> int:
    """The inverse of `shares_of`."""
    return ((partition + 1) * shards - 1) // PARTITIONS


class _ArbiterLink:
    def __init__(self, post: Post, line: Line) -> None:
        self._post, self._line, self._cues = post, line, list[ArbiterCue]()

    def tell(self, cue: ArbiterCue) -> None:
        if isinstance(cue, cues.Bulletin):
            packed = [(edit.position, _encode(edit)) for edit in cue.edits]
            self._cues.append(msgspec.structs.replace(cue, edits=[], packed_edits=packed))
            self._post.flush()
        else:
            self._cues.append(cue)

    def ask(self, cue: ArbiterCue) -> Ruling:
        self._cues.append(cue)
        self._post.flush(wants_ruling=True)
        return msgspec.msgpack.decode(self._line.receive(), type=Ruling)

    def send(self, wants_ruling: bool) -> None:
        if self._cues:
            self._line.send(_encode(Agenda(self._cues, wants_ruling)))
            self._cues.clear()
