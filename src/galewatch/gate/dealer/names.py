"""The gate's end of the stream that keeps a gateway's names current: policy, series' numbers and aliases.

Every gate has the same revisions at the same indexes, so a gateway may take its cursor from one to another.
Aliases are told as soon as they are folded. Numbers are told only once marks confirm them, since a patch that
was set aside would take them back, and frames that used them would then mean other series.
"""

from collections import deque
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from galewatch.gate import api
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.policy.schema import Target
from galewatch.policy.world import Edit

CHANGES_KEPT = 100_000
"""Of subjects. A gateway that is further behind gets everything afresh."""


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


class RecentNames:
    def __init__(self, gate: Gate, epoch: int) -> None:
        """`epoch` is that of the marks. What was told in an earlier one may have been set aside."""
        self._gate, self._epoch = gate, epoch
        self._revisions: deque[_Revision] = deque()
        """All after the entry `_since`."""
        self._since, self._weight = gate.clock.index, 0
        self.changed_index = gate.clock.index
        """There has been no revision after this entry."""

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
        while self._weight > CHANGES_KEPT:
            dropped = self._revisions.popleft()
            self._since, self._weight = dropped.log_index, self._weight - dropped.weight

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
        topology = self._gate.world.topology
        if revisions is None:
            hosts, services = list(topology.targets["host"]), list(topology)
        else:
            subjects = dict.fromkeys(subject for revision in revisions for subject in revision.subjects)
            hosts = [name for of, name in subjects if of == "host"]
            services = [name for of, name in subjects if of == "service"]
        told_whole, renamed = set(services), dict.fromkeys(one for r in revisions or () for one in r.renamed)
        return api.Aliases(
            revisions is None,
            {host: topology.host_aliases(host) for host in hosts},
            {service: topology.service_aliases(service) for service in services},
            {service: topology.instance_aliases(service) for service in services},
            [(*one, *topology.instance_called(*one)) for one in renamed if one[0] not in told_whole],
        )


def _edits_of(output: Output) -> list[Edit]:
    """One for each revision. An edit of both the policy and the inventory makes two."""
    return [edit for edit in output.edits for part in (edit.policy, edit.patch) if part]
