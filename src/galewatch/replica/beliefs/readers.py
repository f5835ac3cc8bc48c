"""Which groups read which of a worker's series. Groups go by their numbers.

A slice lists all of the fleet's hosts and tenants, and reads few of them. So these functions first pick the
slots that some groups read, and only then look up their series.
"""

from collections.abc import Collection, Iterator
from functools import cache

import numpy as np
from numpy.typing import NDArray

from galewatch.policy.catalog import BLANK, Numbers
from galewatch.policy.schema import Subject, Target
from galewatch.policy.world import World


def group_numbers(world: World, groups: Collection[str]) -> Numbers:
    """Leaves out the groups that the world does not have."""
    numbers = world.topology.group_numbers
    return np.array([numbers[group] for group in groups if group in numbers], np.int64)


def group_flags(world: World, numbers: Numbers) -> NDArray[np.bool_]:
    """Returns a flag for each group, and a last one for `BLANK`, which is never set."""
    flags = np.zeros(len(world.groups) + 1, np.bool_)
    flags[numbers[numbers < len(world.groups)]] = True
    return flags


def series_read(
    world: World, are_chosen: NDArray[np.bool_], signals: Collection[str]
) -> Iterator[tuple[Numbers, list[Numbers]]]:
    """Yields each signal's present series that a chosen group reads, and for each of the signal's reading
    rules the group that reads them. Their owners come first."""

    @cache
    def slots_read(subject: Subject, rules: tuple[tuple[Target, int], ...]) -> tuple[Numbers, list[Numbers]]:
        readers, are_read = [], np.zeros(world.catalog.subjects(subject), np.bool_)
        for of, role in rules:
            groups = world.topology.deciders(of)[role]
            if subject == "instance":
                groups = np.append(groups, BLANK).take(world.catalog.instances[of])
            readers.append(groups)
            are_read |= are_chosen.take(groups)
        slots = np.flatnonzero(are_read)
        slots = slots[world.topology.are_live(subject, slots)]
        return slots, [groups.take(slots) for groups in readers]

    for signal in signals:
        rules = tuple((of, role) for name, of, role in world.reading_rules() if name == signal)
        slots, readers = slots_read(world.policy.signals[signal].of, rules)
        yield world.series[signal].take(slots), readers
