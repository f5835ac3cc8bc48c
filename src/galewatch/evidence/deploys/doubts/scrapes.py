"""Whether a service that is known only by its scrape targets seems to be down after a deploy.

Its instances have no versions, and one that answers no scrape sends no errors either. So they can keep a
rollback from its majority, and only a person can tell whether they are dead, gone or merely out of sight.
"""

import numpy as np

from galewatch.evidence.premises import Premises
from galewatch.policy.topology import Topology


def has_unheard_instances(topology: Topology, service: int) -> bool:
    return service in topology.unconfirmed or (
        service in topology.version_by_label
        and any(count.ready < count.total for count in topology.census(service).values())
    )


def is_mostly_down(found: Premises) -> bool:
    """For a rollback: whether none answers, or most are unready or firing. One that is unready with its host
    says nothing of the version."""
    world, topology = found.observations.world, found.observations.world.topology
    service = topology.targets["service"][found.need.target]
    if service in topology.unconfirmed or not has_unheard_instances(topology, service):
        return service in topology.unconfirmed
    slots = topology.instances_of("service", service)
    slots = np.setdiff1d(slots, topology.on_unready_hosts(slots))
    well = set(topology.ready_among(slots).tolist())
    for premise in found.action.when:
        signal = world.policy.conditions[premise.condition].signal
        if premise.state == "firing" and world.policy.signals[signal].of == "instance":
            firing = found.observations.firing(world.series[signal][slots].tolist())
            well.difference_update(map(world.instance_of, firing))
    return 2 * len(well) < len(slots)
