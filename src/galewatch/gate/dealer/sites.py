"""What only the dealer knows of sites, since it has the whole inventory."""

from collections.abc import Iterator
from itertools import chain, filterfalse

import msgspec
import numpy as np

from galewatch.gate.api import SiteSizes
from galewatch.policy.inventory import Patch
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import UNNAMED, prefix_of
from galewatch.policy.sites.stand_ins import is_stand_in, stand_in_for
from galewatch.policy.topology import TARGETS, Topology

SUBJECTS_A_STEP = 200


def name_under_prefix(topology: Topology, site: str) -> str | None:
    """Returns a name of the site with no name that a new site's prefix would claim, if there is one."""
    slots = {of: _slots_at(topology, of, UNNAMED) for of in TARGETS}
    names = chain(
        *(topology.catalog.names(of).picked(slots[of]) for of in TARGETS),
        topology.racks.picked(slots["host"]),
        (topology.groups[topology.service_groups[slot]] for slot in slots["service"]),
        topology.pools.values(),
        chain.from_iterable(topology.depends_on.values()),
    )
    prefix = prefix_of(site)
    return min((name for name in names if name.startswith(prefix)), default=None)


def inventory_in_steps(topology: Topology, site: str) -> Iterator[bytes]:
    """Yields one site's subjects as packed patches. Other patches may be applied between two steps."""
    describe = {"service": topology.__getitem__, "tenant": topology.tenant, "host": topology.host}
    for of in "service", "tenant", "host":
        names = topology.catalog.names(of).take(_slots_at(topology, of, site))
        for start in range(0, len(names), SUBJECTS_A_STEP):
            some = filter(topology.targets[of].__contains__, names[start : start + SUBJECTS_A_STEP])
            listed = filterfalse(is_stand_in, some) if of == "tenant" else some
            yield msgspec.msgpack.encode(
                msgspec.structs.replace(Patch(), **{f"{of}s": list(map(describe[of], listed))})
            )


def sizes(topology: Topology) -> SiteSizes:
    sites = topology.sites
    sorts: tuple[Target, ...] = "host", "tenant", "service"
    hosts, tenants, services = (
        np.bincount(sites.by_slot(of)[topology.live(of)], minlength=len(sites.names)).tolist() for of in sorts
    )
    for number, site in enumerate(sites.names):
        tenants[number] -= stand_in_for(site) in topology.targets["tenant"]
    counted = zip(sites.names, zip(hosts, tenants, services, strict=True), strict=True)
    return {name: counts for name, counts in counted if any(counts)}


def _slots_at(topology: Topology, of: Target, site: str) -> list[int]:
    slots = topology.sites.slots_at(of, site)
    live: list[int] = slots[topology.are_live(of, slots)].tolist()
    return live
