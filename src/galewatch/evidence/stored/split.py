"""Which series go into which part."""

from collections.abc import Callable, Collection, Iterator, Mapping
from functools import partial

import numpy as np

from galewatch.evidence.stored.observed import COMMON
from galewatch.native.texts import Texts
from galewatch.policy.catalog import SUBJECTS, Numbers
from galewatch.policy.partitions import PARTITIONS, partitions_of
from galewatch.policy.schema import Policy, Subject, Target
from galewatch.policy.slices.audience import unread_by_workers
from galewatch.policy.topology import TARGETS
from galewatch.policy.world import World

PIECE_SERIES_MAX = 16_384
"""They take about 6 MB, or 1 MB compressed."""
_UNNAMED = PARTITIONS


def by_partition(world: World) -> dict[int, Numbers]:
    """An instance's series go with its service. The facts of hosts and tenants are `COMMON`."""
    return partitioner(world)()


def partitioner(world: World) -> Callable[[], dict[int, Numbers]]:
    """`by_partition` as of now, to be worked out later on any thread."""
    catalog = world.catalog
    names = {of: catalog.names(of).copy() for of in TARGETS}
    services = catalog.instances["service"].copy()
    return partial(_split, world.policy, world.series, catalog.size, names, services)


def _split(
    policy: Policy, series: dict[str, Numbers], size: int, names: dict[Target, Texts[str]], services: Numbers
) -> dict[int, Numbers]:
    by_slot: dict[Subject, Numbers] = {
        of: np.where(its.are_set(), partitions_of(of, its).astype(np.int64), _UNNAMED)
        for of, its in names.items()
    }
    by_slot["instance"] = np.append(by_slot["service"], _UNNAMED)[services]  # A blank one's service is -1.
    owners = np.full(size, _UNNAMED, np.int8)
    for signal, declared in policy.signals.items():
        its = by_slot[declared.of]
        if declared.role == "fact" and declared.of in ("host", "tenant"):
            its = np.where(its == _UNNAMED, _UNNAMED, COMMON)
        owners[series[signal]] = its
    order = owners.argsort(kind="stable")
    runs = np.split(order, owners[order].searchsorted(np.arange(PARTITIONS + 1, dtype=np.int8)))
    return {number: run for number, run in enumerate(runs[:-1], COMMON) if len(run)}


def of_targets(world: World, targets: Mapping[Target, Collection[str]]) -> Numbers:
    """What a worker with a slice reads of those that the world has. A service's series include its
    instances', also of those that have left."""
    chosen = {of: np.zeros(world.catalog.subjects(of), np.bool_) for of in SUBJECTS}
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
