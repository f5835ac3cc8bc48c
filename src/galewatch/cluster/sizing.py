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
SERIES_PER_SHARD, SERIES_PER_WORKER, SERIES_PER_GATEWAY = 420_000, 300_000, 1_800_000
SERIES_PER_DECIDER = 1_100_000
STORM_CORES = 2 / 3
"""With so many series, each process takes about this much in a hard storm."""
SERIES_PER_MEMBERS_CORE = 950_000
"""For its log, dealer, history and feeder together, and the kernel's work of sending."""
SLACK = 1.25
"""Workers and shards start over when their number changes, so the fleet must outgrow them by this much."""
_CGROUPS = Path("/sys/fs/cgroup")


class Processes(NamedTuple):
    shards: int = 0
    """With 0, the gate is one process. These are a member's, though they may run anywhere in its zone."""
    workers: int = 1
    gateways: int = 1
    deciders: int = 1


def processes(local_machine: LocalMachine, series: int, share: float, spare_cores: float = 0) -> Processes:
    """`series` counts the live ones. `share` is the part of its zone's groups that this machine holds, and
    `spare_cores` is what the zone's other machines can give to a member's gate."""
    chosen = choose(series, share, usable_cores(local_machine), local_machine.machine.holds_log, spare_cores)
    if local_machine.fixed.get("deciders", 1) > 1:  # Several would gain nothing in one process.
        chosen = chosen._replace(shards=max(1, chosen.shards))
    return chosen._replace(**local_machine.fixed)


def with_slack(series: int) -> int:
    """The size that running workers and shards must be enough for. Undivided ones have nothing to spare."""
    return max(int(series / SLACK), min(series, UNDIVIDED_SERIES_MAX + 1))


def choose(series: int, share: float, cores: float, holds_log: bool, spare_cores: float = 0) -> Processes:
    """A member that also reasons gives half of its cores to its workers, and a third to its shards."""
    if series <= UNDIVIDED_SERIES_MAX:
        return Processes()

    def count(kind: str, wanted: float, room: float) -> int:
        return max(1, int(min(math.ceil(wanted), room, PROCESSES_MAX[kind])))

    # In a storm a dealer, a feeder, the commons, a history and a log take three cores between them.
    room_for_shards = (cores / 3 if share else max(2, cores - 3)) + spare_cores / STORM_CORES
    is_divided = holds_log and cores + spare_cores >= 4
    return Processes(
        count("shards", series / SERIES_PER_SHARD, room_for_shards) if is_divided else 0,
        count("workers", share * series / SERIES_PER_WORKER, cores / 2 if holds_log else cores - 1),
        count("gateways", share * series / SERIES_PER_GATEWAY, cores / 3),
        count("deciders", series / SERIES_PER_DECIDER, cores / 3 if share else cores / 2)
        if is_divided
        else 1,
    )


def storm_cores(series: int, share: float, holds_log: bool) -> float:
    """Returns the cores that a machine needs in a hard storm, apart from any shards and deciders."""
    processes_per_series = share * (1 / SERIES_PER_WORKER + 1 / SERIES_PER_GATEWAY)
    return series * (STORM_CORES * processes_per_series + holds_log / SERIES_PER_MEMBERS_CORE)


def sharded_cores(series: int) -> float:
    """Returns the cores that all of a gate's shards need in a hard storm."""
    return STORM_CORES * series / SERIES_PER_SHARD


def deciding_cores(series: int) -> float:
    """Returns the same for its deciders and its commons together."""
    return STORM_CORES * series / SERIES_PER_DECIDER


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
