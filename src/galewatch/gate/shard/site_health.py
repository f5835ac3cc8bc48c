"""For each `wait_for` rule: how its condition stands at each site whose stand-in this shard has.

Nothing here is stored. It is read from the tables in every round, since a healthy sample changes no state.
"""

import math
from collections.abc import Collection, Iterator
from functools import cache
from itertools import islice

import numpy as np

from galewatch.evidence.conditions.conditions import CLEAR, FIRING, reading_of, readings_of
from galewatch.evidence.observations import Observations
from galewatch.gate.news import SiteHealth
from galewatch.native import layouts
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import WaitFor
from galewatch.policy.sites.stand_ins import stand_in_for

_FIRING, _UNKNOWN, _PARTLY_SILENT = SiteHealth("firing"), SiteHealth("unknown"), SiteHealth("partly silent")


def health_of_sites(observations: Observations, own: Collection[int]) -> dict[str, dict[str, SiteHealth]]:
    """Returns `News.sites`."""
    world = observations.world
    conditions = [rule.condition for rule in world.policy.rules.values() if isinstance(rule, WaitFor)]
    if not conditions:
        return {}
    tenants = world.targets["tenant"]
    sites = sorted(site for site in world.topology.sites.names if _partition_of(site) in own)
    slots = {site: tenants[name] for site in sites if (name := stand_in_for(site)) in tenants}
    health = {}
    for condition in dict.fromkeys(conditions):
        members = [
            _health_at(observations, name, list(slots.values())) for name in world.policy.members(condition)
        ]
        health[condition] = dict(zip(slots, map(_worst, zip(*members, strict=True)), strict=True))
    return health


@cache
def _partition_of(site: str) -> int:
    return partition_of("tenant", stand_in_for(site))


def _worst(members: tuple[SiteHealth, ...]) -> SiteHealth:
    """Every member of a condition with `any` must be healthy, even one that has never reported."""
    if len(members) == 1:
        return members[0]
    return min(members, key=lambda health: (health.state != "firing", health.healthy_from))


def _health_at(observations: Observations, condition: str, slots: list[int]) -> Iterator[SiteHealth]:
    table, time = observations.tables.by_condition[condition], observations.time
    series = observations.world.series[observations.world.policy.conditions[condition].signal]
    machines = table.machines(table.copy_rows(np.array(slots, np.int64)))
    # These come in the order of the slots, and then of each slot's variants.
    runs = iter(((machines["leads"] == layouts.CLEAR) & (machines["dated"] >= machines["first_ts"])).tolist())
    for slot in slots:
        variants = readings_of(table.read_variants(slot, time))
        # The roster answers for the variants that have ended. A resolved alert is no sample.
        dates = [
            variant.dated if is_in_a_run else -math.inf
            for variant, is_in_a_run in zip(variants, islice(runs, len(variants)), strict=True)
            if variant.state is CLEAR and variant.resolved_ts == -math.inf
        ]
        state = reading_of(table.read(slot, time)).state
        if state is not FIRING and observations.rosters.lacks_a_series(series.item(slot)):
            yield _PARTLY_SILENT if state is CLEAR else _UNKNOWN
        elif state is CLEAR and dates:
            yield SiteHealth("clear", min(dates))
        else:
            yield _FIRING if state is FIRING else _UNKNOWN
