"""Checks that a person's action on an instance names one of that service's, on its true host.

Otherwise a request could pass the hold on a host, or on another service, and a team's scope. Only the dealer
has every instance. One that the inventory does not list is placed by its samples.
"""

from collections.abc import Callable

from msgspec.structs import replace

from galewatch.errors import FORBIDDEN, InvalidInput, Refusal
from galewatch.gate.messages import Locate, ShardReply
from galewatch.gate.records import Request
from galewatch.policy.topology import Topology
from galewatch.policy.world import Need, World


def vouched(request: Request, world: World, ask_shards: Callable[[Locate], ShardReply]) -> Request:
    """Returns the request as the arbiter is to judge it, or raises. An undo may name one that has left."""
    action, topology, service = world.policy.actions.get(request.kind), world.topology, request.target
    if not action or action.undoes or action.aimed_at != "instance" or "host" not in request.params:
        return request
    if service not in topology.targets["service"]:
        return request  # The arbiter refuses it.
    host, name = str(request.params["host"]), str(request.params.get("instance", ""))
    cause = f"params: {service} has no instance {name!r} on {host!r}"
    slot = topology.instance(service, host, name)
    if slot is None or (topology.is_listed(slot) and not name):
        raise InvalidInput(cause)
    if topology.is_listed(slot) or not name:
        return request
    if sightings := ask_shards(Locate(Need(request.kind, service), name)).sightings:
        if (latest := sightings[-1][1]) != host:
            raise InvalidInput(f"{cause}: its samples come from {latest}")
        return request
    if owner := _listing(name, host, topology):
        raise InvalidInput(f"{cause}: the inventory lists it under {owner}")
    if request.scope is not None:
        raise Refusal(
            FORBIDDEN,
            f"neither the inventory nor a sample shows that {name!r} is an instance of {service}, so it may"
            " be another team's. List it in the inventory, or use a token with no scope",
        )
    return replace(request, may_be_on=tuple(topology[service].hosts))


def _listing(instance: str, host: str, topology: Topology) -> str | None:
    """Finds a service that lists an instance of this name on the host."""
    catalog = topology.catalog
    there = topology.instances["host"].list_of(topology.targets["host"][host])
    named = (slot for slot in there if catalog.instance_ids[slot] == instance)
    return min((catalog.services[catalog.instance_services[slot]] for slot in named), default=None)
