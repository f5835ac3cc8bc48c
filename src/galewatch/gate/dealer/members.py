"""What the inventory has in a rack, on a host, or under a tenant or a service."""

from collections.abc import Iterator
from itertools import compress, filterfalse

import numpy as np
from msgspec.structs import replace

from galewatch.gate.state.scopes import in_scope
from galewatch.gate.view.listings import Listing, ListingRequest, Row, Selector
from galewatch.matchers import compiled
from galewatch.policy.sites.stand_ins import is_stand_in
from galewatch.policy.topology import Topology

TRIED_AT_ONCE = 1000


def matches_in_steps(topology: Topology, selector: Selector) -> Iterator[int]:
    """For a few targets at a time: how many the selector matches. The inventory may change in between."""
    of, matchers = selector.of, compiled(selector.select)
    names = list(filterfalse(is_stand_in, topology.targets[of]) if of == "tenant" else topology.targets[of])
    for first in range(0, len(names), TRIED_AT_ONCE):
        labelled = (topology.labels_of(of, name) for name in names[first : first + TRIED_AT_ONCE])
        yield sum(matchers.match(labels) and in_scope(selector.scope, labels) for labels in labelled)


def racks(topology: Topology) -> list[str]:
    return sorted(set(topology.racks.picked(topology.live("host"))))


def members(topology: Topology, wanted: ListingRequest) -> Listing:
    """In the order of their slots, which costs no sort of names and holds still from page to page."""
    catalog = topology.catalog
    if wanted.name == "host" or wanted.name == "tenant":
        slots = np.sort(topology.services_of(wanted.name, wanted.id)).tolist()
        rows = [
            Row("service", catalog.services[one], topology.versions[one]) for one in wanted.part_of(slots)
        ]
        return Listing(len(slots), rows)
    if wanted.name == "rack":
        slots = (
            list(compress(range(len(topology.racks)), map(wanted.id.__eq__, topology.racks)))
            if wanted.id
            else []
        )
    elif (service := topology.targets["service"].get(wanted.id)) is None:
        slots = []
    else:
        slots = np.unique(catalog.instances["host"].take(topology.instances_of("service", service))).tolist()
    rows = [Row("host", catalog.hosts[one], f"rack {topology.racks[one]}") for one in wanted.part_of(slots)]
    if wanted.name == "rack":
        rows = [replace(row, labels=topology.labels_of("host", row.target)) for row in rows]
    return Listing(len(slots), rows)
