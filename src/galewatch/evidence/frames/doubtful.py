"""Finds the *doubtful* rows of some frames: those that a patch may have overtaken, or that need details.

A frame that lists them is not opened, unless the world has changed beyond what its gateway could foresee.

The list leaves out the plain rows of an instance that has left since. With no pod, such a row names its
service, its host and its id or lack of one. Those can stand for another instance only if the service has had
both listed and unlisted instances. So while any service has, every frame is opened.
"""

from itertools import groupby

import numpy as np

from galewatch.evidence.event import NO_INSTANCE
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.listed_rows import COLUMNS, StatedSeries
from galewatch.evidence.frames.opened import OpenedRun, frames_in, gathered
from galewatch.evidence.frames.provenance import LABELLED
from galewatch.evidence.frames.resolver import are_unfreed, version_as_read
from galewatch.evidence.frames.samples import Samples
from galewatch.native.fold import IS_UP
from galewatch.native.library import Integers
from galewatch.native.pick import KINSHIPS, PODS, TARGETS
from galewatch.policy.catalog import BLANK, Catalog, lengthened
from galewatch.policy.world import World

_ALL_BITS = 2**64 - 1
_SLOTS_AT_ONCE = 1 << 20


class InstanceKinds:
    """Knows whether any service has both listed and unlisted instances, live or retired. It may err towards
    yes until the next epoch."""

    def __init__(self, catalog: Catalog) -> None:
        self.epoch_start, self.are_mixed = catalog.epoch_start, False
        self._has_listed = self._has_unlisted = np.zeros(0, np.bool_)
        """These two are by service."""
        count = catalog.subjects("instance")
        for start in range(0, count, _SLOTS_AT_ONCE):
            self.add(catalog, slice(start, start + _SLOTS_AT_ONCE))

    def add(self, catalog: Catalog, slots: Integers | slice) -> None:
        """It must be given every slot that gets a name."""
        size = catalog.subjects("service")
        self._has_listed, self._has_unlisted = (
            lengthened(has, size) for has in (self._has_listed, self._has_unlisted)
        )
        services, are_listed = catalog.instances["service"][slots], catalog.instance_ids.spans[slots] != 0
        listing, others = services[are_listed], services[~are_listed & (services != BLANK)]
        self._has_listed[listing] = self._has_unlisted[others] = True
        self.are_mixed |= bool(self._has_unlisted.take(listing).any() or self._has_listed.take(others).any())


def doubtful_rows(
    frames: list[Frame], world: World, stated: StatedSeries, trusts_lists: bool, unlabelled_through: int
) -> Samples | None:
    """Returns the rows as they were sent, but with no times or values, and with the frames that have any."""
    listing, others = list[Frame](), list[Frame]()
    for frame in frames:
        is_whole = trusts_lists and frame.listed and frame.listed.stated_digest == stated.digest
        (listing if is_whole and frame.catalog_version >= world.catalog.epoch_start else others).append(frame)
    table = _listed_in(listing)
    if others:
        table = np.concatenate([table, _found_in(others, world, stated, trusts_lists, unlabelled_through)])
        table = table[table[:, 0].argsort()] if listing else table
    if not len(table):
        return None
    positions, series, *optional = table.T.copy()
    first_rows = [*positions.searchsorted([frame.entry.first for frame in frames]).tolist(), len(table)]
    frames = [frame for at, frame in enumerate(frames) if first_rows[at] < first_rows[at + 1]]
    spans, zeros = [(frame.entry.first, frame.entry.time) for frame in frames], np.zeros(len(table))
    columns, used = (
        (positions, series, zeros, zeros),
        [column if column.any() else None for column in optional],
    )
    return Samples(*columns, spans, {}, is_resolved=False, frames=frames).with_rows(columns, *used)


def _listed_in(frames: list[Frame]) -> Integers:
    """Returns a table as in `ListedRows`, but with positions in its first column."""
    tables, firsts = [], []
    for frame in frames:
        if frame.listed and frame.listed.table:
            frame.keep_only_listed_details()
            tables.append(frame.listed.table)
            firsts += [frame.entry.first] * (len(frame.listed.table) // (8 * COLUMNS))
    table = np.frombuffer(b"".join(tables), "<i8").astype(np.int64).reshape(-1, COLUMNS)
    table[:, 0] += np.array(firsts, np.int64)
    return table


def _found_in(
    frames: list[Frame], world: World, stated: StatedSeries, trusts_lists: bool, unlabelled_through: int
) -> Integers:
    """Opens the frames, and returns the same sort of table."""
    packed, base, catalog = frames_in(OpenedRun(frames).content), frames[0].entry.first, world.catalog
    marks, start = np.zeros(packed.end - base, np.bool_), 0
    packed.mark_within(stated, marks, base)
    packed.mark_matching(KINSHIPS, LABELLED, LABELLED, marks, base)
    packed.mark_matching(TARGETS, IS_UP, IS_UP, marks, base)
    for version, group in groupby(version_as_read(frame, catalog) for frame in frames):
        alike = packed.select(slice(start, start := start + len(list(group))))
        has_pods = (alike.table["optional"] & 1 << PODS).any()
        # Otherwise a list would have only the rows that are marked already.
        if version < catalog.version and (has_pods or not trusts_lists or version < catalog.epoch_start):
            alike.mark_absent(world.present, marks, base)
            alike.mark_matching(PODS, _ALL_BITS, NO_INSTANCE, marks, base)
        if version < catalog.epoch_start:
            alike.mark_absent(are_unfreed(world, version), marks, base)
    for entry in (frame.entry for frame in frames if frame.entry.index <= unlabelled_through):
        marks[entry.first - base :][: entry.count] = True
    (positions, series, _, _), optional = gathered([packed], np.flatnonzero(marks) + base)
    filled = (np.zeros_like(series) if column is None else column for column in optional)
    return np.stack([positions, series, *filled], axis=1)
