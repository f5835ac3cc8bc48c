"""For each `wait_for` rule: how its condition stands at each site whose stand-in this shard has.

Nothing here is stored. It is read from the tables in every round, since a healthy sample changes no state.
"""

import math
from collections.abc import Collection

import numpy as np

from galewatch.evidence.conditions.conditions import CLEAR, FIRING
from galewatch.evidence.observations import Observations
from galewatch.gate.news import SiteHealth
from galewatch.native import layouts
from galewatch.policy.partitions import partition_of
from galewatch.policy.schema import WaitFor
from galewatch.policy.sites.stand_ins import stand_in_for


def health_of_sites(observations: Observations, own: Collection[int]) -> dict[str, dict[str, SiteHealth]]:
    """Returns `News.sites`."""
    world = observations.world
    conditions = [rule.condition for rule in world.policy.rules.values() if isinstance(rule, WaitFor)]
    if not conditions:
        return {}
    names = ((site, stand_in_for(site)) for site in sorted(world.topology.sites.names))
    tenants = world.targets["tenant"]
    slots = {
        site: tenants[name] for site, name in names if partition_of("tenant", name) in own and name in tenants
    }
    return {
        condition: {site: _health_at(observations, condition, slot) for site, slot in slots.items()}
        for condition in dict.fromkeys(conditions)
    }


def _health_at(observations: Observations, condition: str, slot: int) -> SiteHealth:
    """Every member of a condition with `any` must be healthy, even one that has never reported."""
    members = [
        _health_of_member(observations, name, slot) for name in observations.world.policy.members(condition)
    ]
    return min(members, key=lambda health: (health.state != "firing", health.healthy_from))


def _health_of_member(observations: Observations, condition: str, slot: int) -> SiteHealth:
    world, table = observations.world, observations.tables.by_condition[condition]
    series = world.series[world.policy.conditions[condition].signal].item(slot)
    if (state := observations.reading(series, condition).state) is not CLEAR:
        return SiteHealth("firing" if state is FIRING else "unknown")
    machines = table.machines(table.copy_rows(np.array([slot])))
    are_in_a_run = (machines["leads"] == layouts.CLEAR) & (machines["dated"] >= machines["first_ts"])
    # The whole is clear, so a variant that is not has ended in good health. A resolved alert is no sample.
    dates = [
        variant.reading.dated if is_in_a_run else -math.inf
        for variant, is_in_a_run in zip(observations.variants(series, condition), are_in_a_run, strict=True)
        if variant.reading.state is CLEAR and variant.reading.resolved_ts == -math.inf
    ]
    return SiteHealth("clear", min(dates)) if dates else SiteHealth("unknown")
