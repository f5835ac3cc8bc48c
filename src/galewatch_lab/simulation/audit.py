"""The log's invariants, checked from above every member at once, each time that one acts."""

from collections import Counter

from galewatch.log import records
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger import joined
from galewatch.log.ledger.ledger import ORIGIN, Members, members_in, numbered_batches
from galewatch.log.ledger.rounds import ends_round
from galewatch.log.messages import LogEnd
from galewatch.log.raft.member import Member
from galewatch_lab.simulation.host import Host
from galewatch_lab.simulation.network import Network
from galewatch_lab.simulation.timeline import Broken

_COPIES_MIN = 3


def _holds(host: Host, entry: Entry) -> bool:
    record = records.encode(entry)
    return any(record in file.durable for file in reversed(host.disk.durable_files.values()))


def _check_round(host: Host, leader: Member) -> None:
    """Whenever a leader acts, it ends a round that has had its time. The log's own times say how long."""
    state, tail = leader.state, leader.store.tail
    steady = tail.last.steady + state.now - state.appended_at
    index = tail.last.index
    while index > tail.base_index and not ends_round(entry := tail.at(index)):
        if entry.count and steady - entry.steady > state.settings.round_s:
            raise Broken(f"a round stayed open: {host} has appended no tick after entry {index}")
        index = entry.first_index - 1


class Audit:
    def __init__(self, network: Network) -> None:
        self.entries = [ORIGIN]
        """Everything that any member has ever taken as committed, by index, with joined entries split."""
        self._stored_head = ORIGIN
        """The newest of them as members store it."""
        self.members: Members | None = None
        self.batches: dict[tuple[str, int], int] = {}
        """The first position of each producer's numbered batches."""
        self._hosts, self._timeline = network.hosts, network.timeline
        self._leaders: dict[int, str] = {}
        self._committed_in_term = 0
        self._checked: dict[str, tuple[Member, int]] = {}
        self._synced: dict[str, tuple[Member, int]] = {}
        self._ever_synced: Counter[str] = Counter()
        """A disk that has been damaged since is taken to have held this much."""

    @property
    def head(self) -> Entry:
        return self.entries[-1]

    def rewind(self, index: int) -> None:
        """After a restore. Whatever follows that entry is history only once it has committed again."""
        del self.entries[index + 1 :]
        self.batches = {key: first for key, first in self.batches.items() if first <= self.head.last}
        self._leaders.clear()
        self._ever_synced.clear()
        self._committed_in_term = 0

    def inspect(self, host: Host, member: Member) -> None:
        """A member that has just acted."""
        if member.leads:
            _check_round(host, member)
        self.inspect_at_rest(host, member)

    def inspect_at_rest(self, host: Host, member: Member) -> None:
        """What holds at any moment, even of a member that is paused."""
        if member.leads:
            self._check_leader(host, member)
        self._check_synced(host, member)
        seen, checked = self._checked.get(host.name, (None, 0))
        checked, store = checked if seen is member else 0, member.store
        if store.commit_index == checked:
            return
        if store.commit_index < checked:
            raise Broken(f"{host} took back its commit of entry {checked}")
        self._checked[host.name] = member, store.commit_index
        known = self.head.index
        for entry in store.tail.between(max(checked, store.tail.base_index), store.commit_index):
            if entry.index <= known:
                self.compare(host, entry)
            else:
                self._stored_head = entry
                if entry.kind is Kind.RECORDS:
                    self._check_joined(host, entry)
                for part in joined.split([entry]):
                    self._add(host, part)
        if self.head.index > known:
            self._committed_in_term = max(self._committed_in_term, member.state.term)
            self._check_durable(host, self._stored_head)
            for other in self._hosts.values():  # A leader may have been elected before this commit.
                if other.member is not None and other.member.leads and not other.outsider:
                    self._check_complete(other, other.member)

    def compare(self, host: Host, entry: Entry) -> None:
        if joined.split([entry]) != self.entries[entry.first_index : entry.index + 1]:
            raise Broken(
                f"logs differ: {host} has another committed entry {entry.index}, of term {entry.term}"
            )

    def _check_joined(self, host: Host, entry: Entry) -> None:
        self._timeline.mark("log: records were joined", f"{entry.count} up to entry {entry.index}")
        if any(map(ends_round, joined.split([entry]))):
            raise Broken(f"an order was joined: {host} committed it in entry {entry.index}")

    def _check_leader(self, host: Host, member: Member) -> None:
        term = member.state.term
        if term not in self._leaders:
            self._leaders[term] = host.name
            self._timeline.mark("log: a leader was elected", f"{host} in term {term}")
            self._check_complete(host, member)
        elif self._leaders[term] != host.name:
            raise Broken(f"two leaders in one term: {host} and {self._leaders[term]} in {term}")

    def _check_complete(self, host: Host, leader: Member) -> None:
        term, tail, head = leader.state.term, leader.store.tail, self.head
        holds = head.index < tail.base_index or tail.has(LogEnd(head.term, head.index))
        if term > self._committed_in_term and not holds:
            raise Broken(f"a leader lacks a committed entry: {host} in term {term}, entry {head.index}")

    def _add(self, host: Host, entry: Entry) -> None:
        last = self.head
        if (entry.index, entry.first) != (last.index + 1, last.last + 1):
            raise Broken(f"the log has a gap: {host} committed entry {entry.index} after {last.index}")
        if entry.time < last.time or entry.steady < last.steady:
            raise Broken(f"log time fell at entry {entry.index}")
        if entry.steady > self._timeline.now:
            raise Broken(f"steady time ran ahead of true time at entry {entry.index}")
        for producer, batch, first in numbered_batches(entry):
            follows = batch.seq == 1 or (producer, batch.seq - 1) in self.batches
            if (producer, batch.seq) in self.batches or not follows:
                raise Broken(f"a batch was stored twice or out of turn: {batch.seq} of {producer}")
            self.batches[producer, batch.seq] = first
        if entry.kind is Kind.MEMBERS:
            self.members = members_in(entry)
        self.entries.append(entry)

    def _check_synced(self, host: Host, member: Member) -> None:
        """Whatever a member takes to be on its disk, and so may acknowledge, must survive a power cut."""
        store, (seen, checked) = member.store, self._synced.get(host.name, (None, 0))
        if seen is member and checked == store.durable_index:
            return
        self._synced[host.name] = member, store.durable_index
        self._ever_synced[host.name] = max(self._ever_synced[host.name], store.durable_index)
        after = max(checked if seen is member else 0, store.tail.base_index)
        for entry in store.tail.between(after, max(after, store.durable_index)):
            if not _holds(host, entry) and not host.rotten:
                raise Broken(f"a sync was not durable: {host} takes entry {entry.index} to be on its disk")

    def _check_durable(self, leader: Host, entry: Entry) -> None:
        """Looks at the platters, and takes nobody's word."""
        copies = []
        for host in self._hosts.values():
            if (host.hurt and self._ever_synced[host.name] >= entry.index) or _holds(host, entry):
                copies.append(host.name)
                if len(copies) == _COPIES_MIN:
                    return
        raise Broken(f"a commit is not durable: {leader} committed entry {entry.index}, held by {copies}")
