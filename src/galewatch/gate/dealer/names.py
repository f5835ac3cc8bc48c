"""The gate's end of the stream that keeps a gateway's names current: policy, series' numbers and aliases.

Every gate has the same revisions at the same indexes, so a gateway may take its cursor from one to another.
Aliases are told as soon as they are folded. Numbers are told only once marks confirm them, since a patch that
was set aside would take them back, and frames that used them would then mean other series.
"""

import contextlib
from collections import deque
from collections.abc import Collection, Iterator
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from galewatch.gate import api
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.policy.schema import Target
from galewatch.policy.topology import Topology
from galewatch.policy.world import Edit

CHANGES_KEPT = 100_000
"""Of subjects. A gateway that is further behind gets everything afresh."""
NAMES_PER_STEP = 5000
"""Listing so many takes the gate about 10 ms."""


class _Revision(NamedTuple):
    log_index: int
    time: float
    numbering: api.Renumbering | None
    """None if only a whole catalog can tell it: that has grown, begun an epoch, or met a new policy."""
    subjects: list[tuple[Target, str]]
    """Those that the patch gave whole or removed, and hosts that have other aliases."""
    renamed: list[tuple[str, str]]

    @property
    def weight(self) -> int:
        numbering = self.numbering
        slots = sum(map(len, (*numbering.joined.values(), *numbering.left.values()))) if numbering else 0
        return 1 + len(self.subjects) + len(self.renamed) + slots


class Listing:
    """Every alias, gathered a step at a time while the gate goes on folding.

    Listing a large fleet at once would silence the gate for seconds, and its callers would take it for dead.
    Subjects that change meanwhile are listed again at the end, so the result is that of a single moment.
    """

    def __init__(self, gate: Gate) -> None:
        self._gate, self._aliases = gate, api.Aliases(True, {}, {}, {}, [])
        topology = gate.world.topology
        self._unlisted: dict[Target, Iterator[str]] = {
            "host": iter(list(topology.targets["host"])),
            "service": iter(list(topology)),
        }
        self._changed: dict[tuple[Target, str], None] = {}

    def step(self) -> bool:
        """Lists some more. Returns False once every subject has had its turn."""
        topology, room = self._gate.world.topology, NAMES_PER_STEP
        for of, names in self._unlisted.items():
            for name in names:
                if (room := room - 1 - len(_tell(self._aliases, topology, of, name) or ())) <= 0:
                    return True
        return False

    def note(self, revision: _Revision) -> None:
        self._changed.update(dict.fromkeys(revision.subjects))
        self._changed.update((("service", service), None) for service, _ in revision.renamed)

    def finish(self) -> api.Aliases:
        """The aliases as they are now. A later call changes them in place."""
        while self.step():
            pass
        aliases, topology = self._aliases, self._gate.world.topology
        for of, name in self._changed:
            if of == "host" and _tell(aliases, topology, of, name) is None:
                del aliases.hosts[name]
            elif of == "service" and _tell(aliases, topology, of, name) is None:
                del aliases.services[name], aliases.instances[name]
        self._changed.clear()
        return aliases


def _tell(aliases: api.Aliases, topology: Topology, of: Target, name: str) -> Collection[str] | None:
    """Adds one subject's present names, and returns them. None means that it is not in the inventory."""
    if of == "host":
        aliases.hosts[name] = topology.host_aliases(name)
        return aliases.hosts[name]
    aliases.services[name] = topology.service_aliases(name)
    aliases.instances[name] = topology.instance_aliases(name)
    return aliases.services[name]


class RecentNames:
    def __init__(self, gate: Gate, epoch: int) -> None:
        """`epoch` is that of the marks. What was told in an earlier one may have been set aside."""
        self._gate, self._epoch = gate, epoch
        self._revisions: deque[_Revision] = deque()
        """All after the entry `_since`."""
        self._since, self._weight = gate.clock.index, 0
        self.changed_index = gate.clock.index
        """There has been no revision after this entry."""
        self._listing: Listing | None = None
        self._listers = 0

    def publish(self, output: Output) -> None:
        for (index, version, touched), edit in zip(output.revisions, _edits_of(output), strict=True):
            numbering, subjects, renamed = None, [], list(touched.renamed if touched else ())
            if touched and not (touched.grew or touched.closed):
                numbering = api.Renumbering(version, touched.named, touched.joined, touched.left)
            if touched and edit.patch:
                subjects = list(touched.realiased)
                for of, names in edit.patch.removed().items():
                    subjects += [(of, name) for name in names]
                for of, items in edit.patch.items().items():
                    subjects += [(of, item.id) for item in items]
            self._revisions.append(revision := _Revision(index, edit.time, numbering, subjects, renamed))
            self.changed_index, self._weight = index, self._weight + revision.weight
            if self._listing:
                self._listing.note(revision)
        while self._weight > CHANGES_KEPT:
            dropped = self._revisions.popleft()
            self._since, self._weight = dropped.log_index, self._weight - dropped.weight

    def needs_listing(self, cursor: api.Cursor) -> bool:
        """Whether a gateway with this cursor must be told every alias."""
        return cursor.epoch != self._epoch or cursor.aliases < self._since

    @contextlib.contextmanager
    def listing(self) -> Iterator[Listing]:
        """Within the block, `after` uses what this has listed. Callers that overlap share one."""
        self._listing, self._listers = self._listing or Listing(self._gate), self._listers + 1
        try:
            yield self._listing
        finally:
            self._listers -= 1
            if not self._listers:
                self._listing = None

    def after(self, cursor: api.Cursor, confirmed: int) -> tuple[api.Names, int]:
        """Numbers go as far as `confirmed` where they can. Also returns the index that must be, first."""
        clock, world = self._gate.clock, self._gate.world
        is_known = cursor.epoch == self._epoch
        aliases = self._aliases(self._later_than(cursor.aliases) if is_known else None)
        later = self._later_than(cursor.numbers) if is_known else None
        now = api.Cursor(self._epoch, clock.index, clock.index, clock.time)
        if later is None or not all(revision.numbering for revision in later):
            whole = api.WholeCatalog(
                world.catalog, np.packbits(world.present).tobytes(), world.policy.signals, world.policy.labels
            )
            return api.Names(now, aliases, [], whole), self.changed_index
        told = list(takewhile(lambda revision: revision.log_index <= confirmed, later))
        if untold := later[len(told) :]:
            now = api.Cursor(self._epoch, clock.index, untold[0].log_index - 1, untold[0].time)
        numberings = [revision.numbering for revision in told if revision.numbering]
        return api.Names(now, aliases, numberings), told[-1].log_index if told else 0

    def _later_than(self, index: int) -> list[_Revision] | None:
        """None if some have been forgotten."""
        if index < self._since:
            return None
        return list(takewhile(lambda revision: revision.log_index > index, reversed(self._revisions)))[::-1]

    def _aliases(self, revisions: list[_Revision] | None) -> api.Aliases:
        if revisions is None:
            return (self._listing or Listing(self._gate)).finish()
        topology, aliases = self._gate.world.topology, api.Aliases(False, {}, {}, {}, [])
        for of, name in dict.fromkeys(subject for revision in revisions for subject in revision.subjects):
            if of != "tenant":
                _tell(aliases, topology, of, name)
        for service, name in dict.fromkeys(one for revision in revisions for one in revision.renamed):
            if service not in aliases.services:
                aliases.renamed.append((service, name, *topology.instance_called(service, name)))
        return aliases


def _edits_of(output: Output) -> list[Edit]:
    """One for each revision. An edit of both the policy and the inventory makes two."""
    return [edit for edit in output.edits for part in (edit.policy, edit.patch) if part]
