"""Closes an epoch of the catalog: frees retired slots, and drops the groups that decide nothing."""

import numpy as np

from galewatch.policy.catalog import BLANK, Numbers
from galewatch.policy.schema import Subject
from galewatch.policy.topology import ClosedEpoch, Topology, Touched


def begin_epoch(topology: Topology, freed: dict[Subject, list[int]], time: float) -> ClosedEpoch:
    catalog, slots = topology.catalog, {of: np.fromiter(its, np.int64) for of, its in freed.items()}
    topology.complete_snapshots()
    topology.former.keep(slots, time)
    closed = ClosedEpoch(
        catalog.epoch_start, catalog.version, catalog.as_closed() if topology.has_history else b""
    )
    topology.slots.close_epoch(slots)
    return closed


def free_slots(topology: Topology, freed: dict[Subject, list[int]], time: float, touched: Touched) -> None:
    touched.closed = begin_epoch(topology, freed, time)
    drop_groups(topology, _idle_groups(topology), touched)


def _group_columns(topology: Topology) -> list[Numbers]:
    return [*topology.deciders("host"), *topology.deciders("tenant"), topology.columns["group"]]


def _idle_groups(topology: Topology) -> list[str]:
    """None, if fewer than two would be left."""
    is_idle = np.ones(len(topology.groups) + 1, np.bool_)  # `BLANK` takes the last place.
    for column in _group_columns(topology):
        is_idle[column] = False
    idle = [topology.groups[number] for number in np.flatnonzero(is_idle[:-1]).tolist()]
    return idle if len(topology.groups) - len(idle) > 1 else []


def drop_groups(topology: Topology, idle: list[str], touched: Touched) -> None:
    if not idle:
        return
    topology.complete_snapshots()
    groups, touched.dropped_groups = topology.groups, idle
    used = np.delete(np.arange(len(groups)), [topology.group_numbers[group] for group in idle])
    topology.group_numbers = {groups[old]: new for new, old in enumerate(used.tolist())}
    groups[:] = topology.group_numbers
    for column in _group_columns(topology):
        column[column != BLANK] = np.searchsorted(used, column[column != BLANK])
