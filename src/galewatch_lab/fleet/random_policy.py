"""Seeded policies and small inventories, which between them use all of the policy language."""

from random import Random

from msgspec.structs import replace

from galewatch_lab.check.api import Host, Inventory, Patch, Removed, Service, Tenant
from galewatch_lab.check.policy import (
    Budget,
    Condition,
    Exclusive,
    HoldDown,
    Keep,
    Kind,
    Listed,
    LookAlike,
    Owner,
    Param,
    Policy,
    Premise,
    Rate,
    Rule,
    Signal,
    Threshold,
)
from galewatch_lab.fleet.random_rollouts import new_instance

TARGETS: tuple[Listed, ...] = ("host", "tenant", "service")
_OWNERS: list[Owner] = [*TARGETS, "instance"]
LEVELS = 10
"""A signal's values are 0 to this. Whichever end is bad fires all of its conditions, and the other clears."""


def random_inventory(random: Random) -> Inventory:
    """A host, a tenant and a service share one id, which is not ASCII."""
    racks = random.randint(1, 3)
    hosts = [Host(id_, f"r{random.randrange(racks)}") for id_ in _ids("h", random.randint(3, 9))]
    tenants = [Tenant(id_) for id_ in _ids("t", random.randint(1, 4))]
    services = [
        Service(
            id_,
            group=f"g{random.randrange(3)}",
            tenant=random.choice(tenants).id,
            hosts=[host.id for host in random.sample(hosts, random.randint(1, min(4, len(hosts))))],
            version="v0",
        )
        for id_ in _ids("s", random.randint(2, 6))
    ]
    return Inventory(hosts, tenants, services)


def part_of(random: Random, whole: Inventory) -> Inventory:
    """An edit: a few hosts, instances and services are left out, and a few hosts are in another rack."""
    hosts = [
        replace(host, rack="r0") if random.random() < 0.2 else host
        for host in whole.hosts
        if random.random() < 0.85
    ]
    ids = {host.id for host in hosts}
    services = [
        _on(random, service, [host for host in service.hosts if host in ids and random.random() < 0.9])
        for service in whole.services
    ]
    services = [service for service in services if service.hosts and random.random() < 0.9]
    return Inventory(hosts, whole.tenants, services) if services else whole


def random_patch(random: Random, now: Inventory, whole: Inventory) -> Patch:
    """One small change, within a larger inventory. Some do not fit the present one, and must be refused."""
    host, tenant = random.choice(whole.hosts), random.choice(whole.tenants)
    wanted = random.choice(whole.services)
    service = next((service for service in now.services if service.id == wanted.id), None)
    match random.choice(["move"] * 6 + ["scale", "version", "host", "host", "tenant", "remove", "retire"]):
        case "move" if service and (free := [id_ for id_ in wanted.hosts if id_ not in service.hosts]):
            hosts = [*random.sample(service.hosts, len(service.hosts) - 1), random.choice(free)]
            return Patch(services=[_on(random, service, hosts)])
        case "version" if service:
            return Patch(services=[replace(service, version=f"v{random.randrange(5)}")])
        case "host":
            return Patch(hosts=[replace(host, rack=random.choice([host.rack, "r0"]))])
        case "tenant":
            return random.choice([Patch(tenants=[tenant]), Patch(remove=Removed(tenants=[tenant.id]))])
        case "remove" if len(now.services) > 1:
            return Patch(remove=Removed(services=[wanted.id]))
        case "retire":
            users = [
                service for service in now.services if host.id in service.hosts and len(service.hosts) > 1
            ]
            moved = [_on(random, each, [id_ for id_ in each.hosts if id_ != host.id]) for each in users]
            return Patch(services=moved, remove=Removed(hosts=[host.id]))
    hosts = random.sample(wanted.hosts, random.randint(1, len(wanted.hosts)))
    return Patch(services=[replace(_on(random, service or wanted, hosts), group=f"g{random.randrange(4)}")])


def _on(random: Random, service: Service, hosts: list[str]) -> Service:
    """The service on just these hosts. If it lists instances, each new host gets one."""
    if service.instances is None:
        return replace(service, hosts=hosts)
    version = service.instances[0].version if service.instances else service.version
    new = [
        new_instance(random, at, host, version) for at, host in enumerate(hosts) if host not in service.hosts
    ]
    return service.listing([each for each in service.instances if each.host in hosts] + new)


def _ids(letter: str, count: int) -> list[str]:
    return ["même", *(f"{letter}{number}" for number in range(1, count))]


def random_policy(random: Random) -> Policy:
    owners: list[Owner] = ["host", "instance", *random.sample(_OWNERS, 2)]
    signals = {f"metric{number}": Signal(of) for number, of in enumerate(owners)}
    conditions = {
        f"{name}_{number}": _condition(random, name, signal, rising)
        for name, signal in signals.items()
        for rising in [random.random() < 0.7]
        for number in range(random.choice([1, 1, 2]))
    }
    signals |= {f"{of}_flag": Signal(of, "fact") for of in TARGETS} | {"release": Signal("service", "deploy")}
    policy = Policy(1, signals, conditions, {}, unknown_after_s=random.choice([25, 60, 120]))
    targets: list[Listed] = ["host", *random.choices(TARGETS, [3, 2, 3], k=random.randint(1, 4))]
    for number, target in enumerate(targets):
        policy.actions.update(_kinds(random, policy, f"fix{number}", target))
    return replace(policy, rules={f"rule{n}": rule for n, rule in enumerate(_rules(random, policy))})


def with_second_groups(random: Random, policy: Policy) -> Policy:
    """Gives most kinds for services a second group. It is drawn apart, so that seeds keep their stories."""
    actions = {
        name: replace(kind, second_group=random.random() < 0.7) if kind.target == "service" else kind
        for name, kind in policy.actions.items()
    }
    return replace(policy, actions=actions)


def with_rival_causes(random: Random, policy: Policy) -> Policy:
    """Two more kinds that take a host out, each with its undo, which may meet the other's symptom."""
    signal, actions = Signal("host"), dict(policy.actions)
    policy = replace(
        policy,
        signals=policy.signals | {"rival": signal},
        conditions=policy.conditions | {"rival": _condition(random, "rival", signal, rising=True)},
    )
    others = [
        name
        for name, each in policy.conditions.items()
        if name != "rival" and policy.signals[each.signal].of in ("host", "instance")
    ]
    facts = [name for name, each in policy.signals.items() if each == Signal("host", "fact")]
    for name, condition in ("rival", "rival"), ("other", random.choice(others)):
        unless = [LookAlike("it is planned", facts[0])] * (random.random() < 0.6)
        actions[name] = Kind("host", [Premise(condition, "firing")], unless)
        actions[f"un{name}"] = Kind("host", [Premise(condition, "clear")], undoes=name)
    return replace(policy, actions=actions)


def with_redundant_services(random: Random, inventory: Inventory) -> Inventory:
    """Some need keep no host, and some others are in one of two pools."""
    draws = [(service, random.random()) for service in inventory.services]
    services = [
        replace(service, redundant=draw < 0.3, pool=None if draw < 0.6 else f"pool{draw < 0.8:d}")
        for service, draw in draws
    ]
    return replace(inventory, services=services)


def edited(random: Random, policy: Policy) -> Policy:
    """An edit, of one condition or of all the rules."""
    if random.random() < 0.5:
        return replace(policy, rules={f"rule{n}": rule for n, rule in enumerate(_rules(random, policy))})
    name, old = random.choice(list(policy.conditions.items()))
    new = _condition(random, old.signal, policy.signals[old.signal], rising=old.fires.above is not None)
    return replace(policy, conditions=policy.conditions | {name: new})


def _condition(random: Random, name: str, signal: Signal, rising: bool) -> Condition:
    low = random.randint(1, LEVELS // 2)
    high, low_end = Threshold(above=random.randint(low, LEVELS - 1)), Threshold(below=low)
    fires, clears = (high, low_end) if rising else (low_end, high)
    resets = signal.of in ("service", "instance") and random.random() < 0.7
    return Condition(name, fires, clears, random.choice([1, 2, 3, 3, 3, 6]), resets)


def _kinds(random: Random, policy: Policy, name: str, target: Listed) -> dict[str, Kind]:
    """One kind of action, perhaps with its undo. None if no condition is about such a target."""
    owners = [target] if target == "tenant" else [target, "instance"]
    fitting = [key for key, each in policy.conditions.items() if policy.signals[each.signal].of in owners]
    if not fitting:
        return {}
    first, *others = random.sample(fitting, min(len(fitting), random.choice([1, 1, 1, 2])))
    when = [Premise(first, "firing", random.choice([0, 0.3, 0.5, 0.5, 0.7]))]
    when += [Premise(other, random.choice(["firing", "clear"])) for other in others]
    unless = [LookAlike("it is planned", f"{target}_flag", random.choice([1, 2]))] * (random.random() < 0.5)
    if target == "service" and random.random() < 0.7:
        unless += [LookAlike("it was no better", failing_before_deploy=first)] * (random.random() < 0.7)
        return {name: Kind(target, when, unless, reverts_deploy_within_s=random.choice([40, 120, 900]))}
    params = {"size": Param(5, tolerance=1), "how": Param("gently")} if random.random() < 0.3 else {}
    kind = Kind(
        target,
        when,
        unless,
        params=params,
        second_group=target != "service" and random.random() < 0.3,
        stays_in_service=target == "host" and random.random() < 0.15,
    )
    if random.random() < 0.4:
        return {name: kind}
    return {
        name: kind,
        f"un{name}": Kind(target, [Premise(first, "clear", random.choice([0.5, 0.9]))], undoes=name),
    }


def _rules(random: Random, policy: Policy) -> list[Rule]:
    rules: list[Rule] = []
    if random.random() < 0.8:
        rules.append(HoldDown(random.choice([0, 5, 20, 45])))
    if random.random() < 0.6:
        rules.append(Rate(random.randint(1, 3), random.choice([60, 200, 3600]), random.random() < 0.3))
    kinds = list(policy.actions)
    rules += [Exclusive((random.choice(kinds), random.choice(kinds))) for _ in range(random.randint(0, 3))]
    for name, kind in policy.actions.items():
        if kind.undoes:
            continue
        on_hosts = kind.target == "host"
        if on_hosts and not kind.stays_in_service and random.random() < 0.5:
            rules.append(Keep(name, random.choice([1, 1, 2])))
        for _ in range(random.choice([0, 1, 1, 2])):
            rules.append(
                Budget(
                    name,
                    "rack" if on_hosts and random.random() < 0.5 else "fleet",
                    share=random.choice([0, 0.2, 0.35, 0.5]),
                    at_least=random.choice([0, 1, 1, 1, 2]),
                    within_s=random.choice([None, None, 90]),
                    page=random.random() < 0.5,
                )
            )
    return rules
