"""Which series go into which part."""

from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.stored.observed import COMMON
from galewatch.native.texts import Texts
from galewatch.policy.catalog import BLANK, SUBJECTS, Numbers
from galewatch.policy.partitions import PARTITIONS, partitions_of
from galewatch.policy.schema import Policy, Target
from galewatch.policy.slices.audience import unread_by_workers
from galewatch.policy.topology import TARGETS, Topology
from galewatch.policy.world import World

PIECE_SERIES_MAX = 16_384
"""They take about 6 MB, or 1 MB compressed."""
_UNKNOWN, _UNNAMED, _WANTED = -1, PARTITIONS, PARTITIONS + 1


def by_partition(world: World) -> dict[int, Numbers]:
    """An instance's series go with its service. The facts of hosts and tenants are `COMMON`."""
    return partitioner(world, np.zeros(0, np.int8))(np.arange(world.catalog.size))


def partitioner(
    world: World, service_partitions: NDArray[np.int8]
) -> Callable[[Numbers], dict[int, Numbers]]:
    """Returns `by_partition` as of now, for some series that are chosen later, on any thread.

    `service_partitions` has those that are known already, by slot, and -1 for the others.
    """
    catalog = world.catalog
    names = {of: catalog.names(of).copy() for of in TARGETS}
    services = catalog.instances["service"].copy()
    return partial(
        _split, world.policy, world.series, catalog.size, names, services, service_partitions.copy()
    )


def _split(
    policy: Policy,
    series: dict[str, Numbers],
    size: int,
    names: dict[Target, Texts[str]],
    services: Numbers,
    service_partitions: NDArray[np.int8],
    chosen: Numbers,
) -> dict[int, Numbers]:
    """A shard has the names of all hosts and evidence of few, so only the chosen ones' names are hashed."""
    is_chosen, owners = np.zeros(size, np.bool_), np.full(size, _UNNAMED, np.int8)
    is_chosen[chosen] = True
    known = {of: np.full(len(column), _UNKNOWN, np.int8) for of, column in names.items()}
    known["service"][: len(service_partitions)] = service_partitions
    for signal, declared in policy.signals.items():
        slots = targets = np.flatnonzero(is_chosen.take(series[signal]))
        if (of := declared.of) == "instance":
            slots = slots[services.take(slots) != BLANK]
            of, targets = "service", services.take(slots)
        is_named = names[of].are_set().take(targets)
        slots, targets = slots[is_named], targets[is_named]
        if declared.role == "fact" and of != "service":
            owners[series[signal].take(slots)] = COMMON
            continue
        known[of][targets[known[of].take(targets) == _UNKNOWN]] = _WANTED
        wanted = np.flatnonzero(known[of] == _WANTED)
        known[of][wanted] = partitions_of(of, names[of].picked(wanted))
        owners[series[signal].take(slots)] = known[of].take(targets)
    order = (owners := owners.take(chosen)).argsort(kind="stable")
    starts = owners.take(order).searchsorted(np.arange(PARTITIONS + 1, dtype=np.int8))
    runs = np.split(chosen.take(order), starts)
    return {number: run for number, run in enumerate(runs[:-1], COMMON) if len(run)}


def decided_by(groups: Collection[str], topology: Topology, of: Target) -> NDArray[np.bool_]:
    """Says by slot whether one of these groups owns or seconds it."""
    # A blank slot's group is -1, which takes the last place.
    is_chosen, numbers = np.zeros(len(topology.groups) + 1, np.bool_), topology.group_numbers
    is_chosen[[numbers[group] for group in groups if group in numbers]] = True
    owners, seconds = topology.deciders(of)
    found: NDArray[np.bool_] = is_chosen[owners] | is_chosen[seconds]
    return found


def of_targets(
    world: World, targets: Mapping[Target, Collection[str]], groups: Collection[str] = ()
) -> Numbers:
    """What a worker with a slice reads of those that the world has, and of all that these groups own or
    second. A service's series include its instances', also of those that have left."""
    chosen = {of: np.zeros(world.catalog.subjects(of), np.bool_) for of in SUBJECTS}
    for of in TARGETS if groups else ():
        chosen[of] = decided_by(groups, world.topology, of)
    for of, names in targets.items():
        slots = world.targets[of]
        chosen[of][[slots[name] for name in names if name in slots]] = True
    # A blank instance's service is -1, which takes the last place.
    chosen["instance"] = np.append(chosen["service"], False)[world.catalog.instances["service"]]
    unread = unread_by_workers(world.policy)
    signals = [(name, one) for name, one in world.policy.signals.items() if name not in unread]
    return np.concatenate(
        [np.zeros(0, np.int64), *(world.series[name][chosen[one.of]] for name, one in signals)]
    )


def in_pieces(series: Numbers) -> Iterator[Numbers]:
    """At least one, since a part also carries the time."""
    return (series[at : at + PIECE_SERIES_MAX] for at in range(0, len(series) or 1, PIECE_SERIES_MAX))
