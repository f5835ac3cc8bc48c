"""Places a pod that the inventory does not list, by its samples, whether they are healthy or not."""

import math

from galewatch.evidence.event import pod_number
from galewatch.evidence.observations import Observations
from galewatch.policy.world import Need


def sightings_of(pod: str, need: Need, evidence: Observations) -> list[tuple[float, str]]:
    """Lists the hosts from which it has sent the samples that the need reads, each after their last date."""
    world, number = evidence.world, pod_number(pod)
    policy, slots = world.policy, world.topology.instances["service"]
    conditions = (name for one in policy.actions[need.kind].when for name in policy.members(one.condition))
    return sorted(
        (reading.heard, world.subject_name(series, "host"))
        for name in conditions
        if policy.signals[signal := policy.conditions[name].signal].of == "instance"
        for series in map(world.series[signal].item, slots.list_of(world.targets["service"][need.target]))
        for reading in evidence.pods(series, name)
        if reading.pod == number and reading.heard > -math.inf
    )
