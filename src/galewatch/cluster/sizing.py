"""How many processes of each kind a machine runs, by the fleet's size and its cores.

No result depends on the choice. `--processes` overrides it.
"""

import contextlib
import math
import os
from pathlib import Path
from typing import NamedTuple

from galewatch.cluster.config import PROCESSES_MAX, LocalMachine

UNDIVIDED_SERIES_MAX = 420_000
"""Up to about here, one process of each kind keeps up with a storm, and costs the least."""
SERIES_PER_SHARD, SERIES_PER_WORKER, SERIES_PER_GATEWAY = 550_000, 400_000, 1_800_000
SERIES_PER_DECIDER = 1_100_000
STORM_CORES = 2 / 3
"""With so many series, each process takes about this much in a hard storm."""
USUAL_SHARE, LARGEST_SHARE = 3 / 8, 0.7
"""Shards and workers each get the first part of a machine's cores, and up to the second if they need it. Each
further process costs memory, a look at every event, and a message in every round."""
ORDINARY_SERIES_MAX, GATEWAYS_ORDINARY_SERIES_MAX = 1_350_000, 4_000_000
"""With more, a process would be over a third full on an ordinary day, so its kind needs another."""
STORM_WORKERS = 20
"""A storm fills workers first, so a zone needs this many however calm its ordinary day is."""
SHARDS_MAX = 32
"""Between this and one for each partition, some shards would have twice the work of the others."""
MEMBERS_CORES, SERIES_PER_MEMBERS_CORE = 1.2, 12_000_000
"""A member's log, dealer, history, feeder and cache take the first together, and more as the fleet grows."""
SLACK = 1.25
"""Workers and shards start over when their number changes, so the fleet must outgrow them by this much."""
_CGROUPS = Path("/sys/fs/cgroup")


class Processes(NamedTuple):
    shards: int = 0
    """With 0, the gate is one process. These are a member's, though they may run anywhere in its zone."""
    workers: int = 1
    gateways: int = 1
    deciders: int = 1


def processes(local_machine: LocalMachine, series: int, share: float, other_cores: float = 0) -> Processes:
    """`series` counts the live ones. `share` is the part of its zone's groups that this machine holds, and
    `other_cores` are those of the zone's other machines, on which a member's gate may run too."""
    chosen = choose(series, share, usable_cores(local_machine), local_machine.machine.holds_log, other_cores)
    if local_machine.fixed.get("deciders", 1) > 1:  # Several would gain nothing in one process.
        chosen = chosen._replace(shards=max(1, chosen.shards))
    return chosen._replace(**local_machine.fixed)


def with_slack(series: int) -> int:
    """The size that running workers and shards must be enough for. Undivided ones have nothing to spare."""
    return max(int(series / SLACK), min(series, UNDIVIDED_SERIES_MAX + 1))


def choose(series: int, share: float, cores: float, holds_log: bool, other_cores: float = 0) -> Processes:
    """Each kind gets enough processes for a hard storm, as far as there is room for them."""
    if series <= UNDIVIDED_SERIES_MAX:
        return Processes()

    def count(kind: str, wanted: float, room: float) -> int:
        return max(1, int(min(math.ceil(wanted), room, PROCESSES_MAX[kind])))

    def room_on(all_cores: float, own_series: float, needed_in_a_storm: float = 0) -> float:
        needed = max(math.ceil(own_series / ORDINARY_SERIES_MAX), needed_in_a_storm)
        return max(math.ceil(USUAL_SHARE * all_cores), min(needed, LARGEST_SHARE * all_cores))

    own_series = share * series
    room_for_workers = cores / 2 if holds_log else room_on(cores, own_series, share * STORM_WORKERS)
    room_for_gateways = min(max(cores / 8, math.ceil(own_series / GATEWAYS_ORDINARY_SERIES_MAX)), cores / 3)
    workers = count("workers", own_series / SERIES_PER_WORKER, room_for_workers)
    gateways = count("gateways", own_series / SERIES_PER_GATEWAY, room_for_gateways)
    if not holds_log or cores + other_cores < 4:
        return Processes(0, workers, gateways)
    # In a storm a dealer, a feeder, the commons, a history and a log take three cores between them.
    room_for_shards = max(cores / 3 if share else max(2, cores - 3), room_on(other_cores, series))
    shards = count("shards", series / SERIES_PER_SHARD, min(room_for_shards, SHARDS_MAX))
    # Several deciders and the commons wait for each other, so each needs a core that nothing else wants.
    room_for_deciders = cores / (3 if share else 2) - 1
    deciders = count("deciders", series / SERIES_PER_DECIDER, room_for_deciders)
    return Processes(shards, workers, gateways, deciders)


def storm_cores(series: int, share: float, cores: float, holds_log: bool) -> float:
    """Returns the cores that a machine needs in a storm, apart from any shards and deciders."""
    chosen = choose(series, share, cores, holds_log)
    of_member = MEMBERS_CORES + series / SERIES_PER_MEMBERS_CORE
    return STORM_CORES * (chosen.workers + chosen.gateways) * bool(share) + of_member * holds_log


def usable_cores(local_machine: LocalMachine) -> float:
    """What this process may run on, within any quota, shared out among the machines of its host."""
    here = local_machine.machine
    beside = [
        m
        for m in local_machine.cluster.machines
        if m.host == here.host or (m.on_loopback and here.on_loopback)
    ]
    return min(len(os.sched_getaffinity(0)), _quota()) / max(1, len(beside))


def _quota() -> float:
    """In cores: the tightest of this process's control groups."""
    least = math.inf
    with contextlib.suppress(OSError):
        own = Path(Path("/proc/self/cgroup").read_text().rpartition("::")[2].strip().lstrip("/"))
        for group in own, *own.parents:
            with contextlib.suppress(OSError, ValueError):  # One with no quota says `max`.
                quota, period = (_CGROUPS / group / "cpu.max").read_text().split()
                least = min(least, int(quota) / int(period))
    return least
