"""Seeded rollouts for a small inventory. They follow no story: any step may come next.

An instance's id ends in its *place*, a number that its replacement inherits. Events that were drawn for a
service's `n`th host go to the instances in that place.
"""

from random import Random

from msgspec.structs import replace

from galewatch_lab.check.api import Event, Instance, Inventory, Patch, Rollout, Service

INSTANCES_MAX = 8


def with_instances(random: Random, inventory: Inventory) -> Inventory:
    """Most services list their instances, some several on a host. One in four of those gives no versions."""

    def listed(service: Service) -> Service:
        version = service.version if random.random() < 0.75 else None
        hosts = service.hosts + random.choices(service.hosts, k=random.choice([0, 0, 1, 3]))
        return service.listing(
            [new_instance(random, place, host, version) for place, host in enumerate(hosts)]
        )

    services = [listed(service) if random.random() < 0.8 else service for service in inventory.services]
    return replace(inventory, services=services)


def new_instance(random: Random, place: int, host: str, version: str | None, ready: bool = True) -> Instance:
    return Instance(f"pod-{random.getrandbits(32):08x}-{place}", host, version, ready)


def _place(instance: Instance) -> int:
    return int(instance.id.rpartition("-")[2])


def rollout_step(random: Random, service: Service, version: str, hosts: list[str], time: float) -> Service:
    """One change to a service that lists instances, mostly towards `version`. New ones go on those hosts."""
    instances = list(service.instances or ())
    wanted = None if instances and all(each.version is None for each in instances) else version
    behind = [each for each in instances if each.version != wanted or wanted is None] or instances
    chosen = random.sample(behind, min(len(behind), random.randint(1, 2)))
    others = [each for each in instances if each not in chosen]

    def successors(old: list[Instance], ready: bool = True) -> list[Instance]:
        return [new_instance(random, _place(each), random.choice(hosts), wanted, ready) for each in old]

    step = random.choice(
        ["replace"] * 4 + ["surge", "ready", "ready", "recreate", "in place", "move", "scale"]
    )
    if step == "replace":
        instances = others + successors(chosen)
    elif step == "surge" and len(instances) < INSTANCES_MAX:
        instances += successors(chosen, ready=False)
    elif step == "ready":
        instances = [replace(each, ready=random.random() < 0.7) for each in instances]
    elif step == "recreate":
        instances = successors(instances, ready=random.random() < 0.5)
    elif step == "in place":
        instances = others + [replace(each, version=wanted) for each in chosen]
    elif step == "move":
        moved = [new_instance(random, _place(e), random.choice(hosts), e.version) for e in chosen]
        instances = others + moved
    elif len(others) > 1:
        instances = others
    else:
        instances.append(new_instance(random, len(instances), random.choice(hosts), wanted))
    if random.random() < 0.6:  # Its source names the version too, and perhaps how far it has come.
        progress = Rollout(time) if random.random() < 0.3 else service.rollout
        service = replace(service, version=version, rollout=progress if version == service.version else None)
    return service.listing(instances)


def random_flag(random: Random, now: Inventory) -> Patch:
    """A host stops being ready or is again, or some subject gains or loses its protection."""
    is_set, host = random.random() < 0.4, random.choice(now.hosts)
    return random.choice(
        [
            *[Patch(hosts=[replace(host, ready=not is_set)])] * 4,
            Patch(hosts=[replace(host, protected=is_set)]),
            Patch(tenants=[replace(random.choice(now.tenants), protected=is_set)]),
            Patch(services=[replace(random.choice(now.services), protected=is_set)]),
        ]
    )


def from_instances(random: Random, event: Event, drawn_for: Service, now: Service) -> list[Event]:
    """A sample that was drawn for one of a service's hosts, as its listed instances send it.

    A few name only the instance, or only the host.
    """
    if now.instances is None or event.host is None:
        return [event]
    place, places = drawn_for.hosts.index(event.host), len(drawn_for.hosts)
    return [
        replace(event, host=host, instance=id_)
        for each in now.instances
        if _place(each) % places == place and (each.ready or each.id[4] < "8")  # Some never come up.
        for host, id_ in random.choices(
            [(each.host, each.id), (None, each.id), (each.host, None)], [18, 1, 1]
        )
    ]
