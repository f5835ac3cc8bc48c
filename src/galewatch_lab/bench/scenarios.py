"""The named scenarios: each is a workload and a schedule of faults."""

import asyncio
import enum
import time
from pathlib import Path
from typing import Literal

import msgspec

from galewatch.cluster.config import ReasonerSettings
from galewatch.errors import InvalidInput
from galewatch_lab.bench.local import LocalCluster
from galewatch_lab.check.record import Fault, write_seen
from galewatch_lab.fleet.workload import (
    BURST_FACTOR,
    CHANGES_PER_S,
    PATCHES_PER_LANE_S,
    ROLLOUTS,
    SPIKES,
    Burst,
    Workload,
)

REASONER = ReasonerSettings(error=0.05)
"""The one behind every reported figure."""
FLOOD_PER_S = 6_000_000
PEAK_S = 4.0
"""How far into a storm the leader is struck. Hundreds of decisions are in flight by then."""
FROZEN_S = 10.0
FOR_GOOD_S = 86_400.0


class Scenario(enum.StrEnum):
    ORDINARY = "ordinary"
    STORM = "storm"
    HARD_STORM = "hard-storm"
    LEADER_KILLED = "leader-killed"
    HARD_LEADER_KILLED = "hard-leader-killed"
    LEADER_FROZEN = "leader-frozen"
    ZONE_KILLED = "zone-killed"
    TWO_DOWN = "two-down"
    THROUGHPUT = "throughput"

    @property
    def has_storm(self) -> bool:
        return self not in (Scenario.ORDINARY, Scenario.TWO_DOWN, Scenario.THROUGHPUT)

    @property
    def is_hard(self) -> bool:
        return self in (Scenario.HARD_STORM, Scenario.HARD_LEADER_KILLED)

    @property
    def has_faults(self) -> bool:
        return self not in (Scenario.ORDINARY, Scenario.STORM, Scenario.HARD_STORM, Scenario.THROUGHPUT)


class Plan(msgspec.Struct, frozen=True):
    scenario: Scenario
    workload: Workload
    reasoner: ReasonerSettings | None
    """None for a cluster that someone else set up."""
    flood_per_s: float = 0.0
    columns: bool = False
    read_back: float = 1.0
    """The share of the events that are read back from the log. The checker takes the rest from the load."""

    @property
    def log(self) -> Literal["whole", "outline"]:
        return "outline" if self.read_back < 1 else "whole"


def make_plan(
    scenario: Scenario,
    *,
    seed: int,
    scale: float,
    reasoner: ReasonerSettings | None,
    duration_s: float | None = None,
    events_per_s: float | None = None,
    storms: int | None = None,
    columns: bool = False,
    changes_per_s: float | None = None,
    changes_per_patch: int = 1,
    patches_per_lane_s: float = PATCHES_PER_LANE_S,
    spikes: float = SPIKES,
    rollouts: float | None = None,
    named: bool = True,
    outages: int | None = None,
    fleet_outage: bool = False,
    rare_shapes: bool = False,
    burst_factor: float = BURST_FACTOR,
    struck_share: float = 1.0,
    read_back: float = 1.0,
) -> Plan:
    flooding = scenario is Scenario.THROUGHPUT
    if changes_per_s is None:
        changes_per_s = 0.0 if flooding else CHANGES_PER_S * scale
    if columns and not flooding:
        raise InvalidInput("--columns is for the throughput scenario")
    if rollouts is None:
        rollouts = ROLLOUTS if changes_per_s else 0.0
    if (changes_per_s or rollouts) and flooding:
        raise InvalidInput(
            "--churn and --rollouts need traffic that keeps to a schedule, and throughput's does not"
        )
    duration_s = duration_s or (20.0 if flooding else 120.0)
    storms = int(scenario.has_storm) if storms is None else storms
    bursts = tuple(
        Burst(
            (number + 1 / 3) * duration_s / storms,
            factor=burst_factor,
            hard=scenario.is_hard,
            struck_share=struck_share,
        )
        for number in range(storms)
    )
    workload = Workload(
        seed,
        scale,
        duration_s,
        None if flooding else events_per_s,
        bursts=bursts,
        changes_per_s=changes_per_s,
        changes_per_patch=changes_per_patch,
        patches_per_lane_s=patches_per_lane_s,
        spikes=spikes,
        bad_text=scenario.is_hard,
        rollouts=rollouts,
        named=named,
        dependencies=outages is not None or fleet_outage,
        outages=outages or 0,
        fleet_outage=fleet_outage,
        rare_shapes=rare_shapes,
    )
    flood_per_s = max(0, (events_per_s or FLOOD_PER_S) - workload.event_rate) if flooding else 0
    return Plan(scenario, workload, reasoner, flood_per_s, columns, read_back)


async def inject_faults(plan: Plan, cluster: LocalCluster, record: Path, start: float) -> None:
    if not plan.scenario.has_faults:
        return
    bursts = plan.workload.bursts
    await asyncio.sleep(start + (bursts[0].start_s + PEAK_S if bursts else 1.0) - time.time())
    leader = await cluster.leader()
    if plan.scenario is Scenario.LEADER_FROZEN:
        began = time.time()
        cluster.freeze(leader)
        await asyncio.sleep(FROZEN_S)
        cluster.resume(leader)
        write_seen(record, "faults", [Fault("freeze", began, time.time(), [leader])])
        return
    for name in cluster.zone_of(leader) if plan.scenario is Scenario.ZONE_KILLED else [leader]:
        kill_for_good(cluster, record, name)
    if plan.scenario is Scenario.TWO_DOWN:
        kill_for_good(cluster, record, next(name for name in cluster.names if name != leader))


def kill_for_good(cluster: LocalCluster, record: Path, name: str) -> None:
    began = time.time()
    cluster.kill(name)
    write_seen(record, "faults", [Fault("kill", began, began + FOR_GOOD_S, [name])])
