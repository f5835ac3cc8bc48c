"""The counts that the rules ask about, kept as they change, since a service can have thousands of hosts.

A target's place in every count follows from stored state alone (`_share`), and never from the clock. So
nothing here is stored, and a restored gate has the same counts.

Each count is kept twice, with shadows and without, because a real action never waits for a pretended one.
"""

from collections import Counter
from collections.abc import Iterator
from itertools import product
from typing import Literal, NamedTuple

import numpy as np

from galewatch.gate.arbiter.targets import Targets, TargetState
from galewatch.policy.catalog import Numbers
from galewatch.policy.schema import Budget, Exclusive, Target, counted_kinds, share_of
from galewatch.policy.topology import Touched
from galewatch.policy.world import World, split_key, target_key

FLEET = "the fleet"

Sort = Literal["budget", "unfinished", "out", "unlisted", "unready"]


class Pool(NamedTuple):
    sort: Sort
    """Counted by a budget; with an unfinished action that excludes others; out of service; ready but
    unlisted; or both taken out by an action and unready or unlisted."""
    name: str
    """The budget's, or the kind's."""
    with_shadows: bool
    rack: str = ""
    """For a budget of each rack."""


_OUT = Pool("out", "", False), Pool("out", "", True)
_UNLISTED = Pool("unlisted", "", False)


class Share(NamedTuple):
    """What one target adds to the counts. It is kept, to be taken out after the target has moved."""

    pools: frozenset[Pool] = frozenset()
    rack: str = ""
    services: tuple[int, ...] = ()
    """Those that it touches."""
    served: tuple[int, ...] = ()
    """Those that have a ready instance on it."""


_NO_SHARE = Share()


_QUEUE_SORTS = [
    "".join(words)
    for words in product(("", ", shadow"), ("", ", unready", ", counted", ", unready and counted"))
]


def _budget_queues(rule: str, scope: str) -> list[str]:
    """All in one queue have the same room. A host that is not ready widens the budget that it would take,
    a target that is counted already takes no more of it, and only a shadow counts shadows."""
    return [f"budget {rule} {scope}{sort}" for sort in _QUEUE_SORTS]


def is_budget_queue(queue: str) -> bool:
    return queue.startswith("budget ")


def _scope(rule: Budget, rack: str) -> str:
    return _rack_scope(rack) if rule.per == "rack" else FLEET


def _rack_scope(rack: str) -> str:
    return f"rack {rack}"


def _both(sort: Sort, name: str, is_shadow: bool, rack: str = "") -> tuple[Pool, Pool]:
    """A real action is in both counts, and a shadow only in the one with shadows."""
    return Pool(sort, name, True, rack), Pool(sort, name, is_shadow, rack)


def service_queue(service: str) -> str:
    """For one that waits for another action on the service. A patch frees only targets that it touches."""
    return f"service {service}"


def keep_queue(service: str) -> str:
    return f"keep {service}"


class Holdings:
    def __init__(self, world: World, targets: Targets, silent_hosts: dict[str, None]) -> None:
        self._world, self._targets, self._silent_hosts = world, targets, silent_hosts
        actions, rules = world.policy.actions, world.rules
        self._budgets = {name: rule for name, rule in rules.items() if isinstance(rule, Budget)}
        self._budgets_of: dict[str, list[str]] = {}
        """For each kind, those that it takes while it is in force."""
        for name, rule in self._budgets.items():
            for kind in () if rule.within_s else counted_kinds(rule, rules.values()):
                self._budgets_of.setdefault(kind, []).append(name)
        self._takes_out = {
            kind for kind, a in actions.items() if a.target == "host" and not (a.undoes or a.stays_in_service)
        }
        exclusive = {kind for rule in rules.values() if isinstance(rule, Exclusive) for kind in rule.actions}
        self._unfinished = {kind: np.zeros(world.catalog.subjects("service"), np.int32) for kind in exclusive}
        """By kind and service: how many of the targets that it touches have that kind unfinished."""
        self._out = [np.zeros(world.catalog.subjects("service"), np.int32) for _ in _OUT]
        """By service: how many of the hosts where it has a ready instance are out of service."""
        self._used = Counter[tuple[Pool, str]]()
        """By pool and scope."""
        self._shares: dict[str, Share] = {}
        hosts = *silent_hosts, *world.topology.unready_hosts, *world.topology.unlisted["host"]
        for key in [*targets.states, *(target_key("host", host) for host in hosts)]:
            self.update(key)

    def update(self, key: str) -> list[str]:
        """Call it when a target's state has changed. Returns the queues that may now move."""
        before, now = self._shares.pop(key, _NO_SHARE), self._share(key)
        if now.pools:
            self._shares[key] = now
        if now == before:
            return []
        kept = now.pools & before.pools if now[1:] == before[1:] else frozenset()
        self._count(now, now.pools - kept, 1)
        return self._count(before, before.pools - kept, -1)

    def _share(self, key: str) -> Share:
        (of, target), topology, state = split_key(key), self._world.topology, self._targets[key]
        pools = frozenset(self._departed_pools(of, state))
        if target not in topology.targets[of]:
            return Share(pools)
        if not (pools := pools.union(self._pools(of, target, state))):
            return _NO_SHARE
        sorts = {pool.sort for pool in pools}
        return Share(
            pools,
            topology.rack_of(target) if of == "host" else "",
            tuple(topology.services_of(of, target).tolist()) if "unfinished" in sorts else (),
            tuple(topology.services_served_by(target).tolist()) if "out" in sorts else (),
        )

    def _count(self, share: Share, pools: frozenset[Pool], change: int) -> list[str]:
        """Returns the queues that wait on these counts."""
        queues, names = [], self._world.catalog.services
        for pool in pools:
            if pool.sort == "budget":
                scope = _scope(self._budgets[pool.name], pool.rack)
                self._add(pool, scope, change)
                queues += _budget_queues(pool.name, scope)
            elif pool.sort in ("unready", "unlisted"):
                self._add(pool, _rack_scope(share.rack), change)
                self._add(pool, FLEET, change)
            elif pool.sort == "out":
                self._out[pool.with_shadows][list(share.served)] += change
                queues += [keep_queue(names[one]) for one in share.served if change < 0]
            else:
                self._unfinished[pool.name][list(share.services)] += change
                queues += [service_queue(names[one]) for one in share.services if change < 0]
        return queues

    def _add(self, pool: Pool, scope: str, change: int) -> None:
        self._used[pool, scope] += change
        if not self._used[pool, scope]:
            del self._used[pool, scope]

    def follow(self, touched: Touched) -> list[str]:
        """After a patch. Returns the queues that may now move."""
        if touched.grew:
            more = 0, self._world.catalog.subjects("service") - len(self._out[0])
            self._out = [np.pad(counts, more) for counts in self._out]
            self._unfinished = {kind: np.pad(counts, more) for kind, counts in self._unfinished.items()}
        queues = []
        for of, name in touched.targets:
            if of == "host" and name not in self._world.targets[of]:
                self._silent_hosts.pop(name, None)
            key = target_key(of, name)
            if key in self._shares or key in self._targets.states or self._is_absent(of, name):
                queues += self.update(key)
            if of == "service":
                queues.append(keep_queue(name))
        for name, rule in self._budgets.items():
            of = self._world.policy.actions[rule.action].target
            if rule.per == "rack":
                queues += (one for rack in touched.racks for one in _budget_queues(name, _rack_scope(rack)))
            elif touched.racks or touched.joined[of] or of in touched.relisted:
                queues += _budget_queues(name, FLEET)
        return queues

    def _is_absent(self, of: Target, target: str) -> bool:
        """Whether it widens a budget only for itself, or as a host that an action has taken out."""
        topology = self._world.topology
        return target in topology.unlisted[of] or (of == "host" and target in topology.unready_hosts)

    def _pools(self, of: Target, target: str, state: TargetState) -> Iterator[Pool]:
        is_unready = of == "host" and target in self._world.topology.unready_hosts
        if (is_absent := of == "host" and self._is_absent(of, target)) and not is_unready:
            yield _UNLISTED
        rack = self._world.topology.rack_of(target) if of == "host" else ""
        held = [(kind, force.shadow) for kind, force in state.in_force.items()]
        if act := state.unfinished:
            # If its subject has left, the call still runs under this name, and counts as a departure.
            held += [(act.kind, False)] * (not state.has_left)
            if act.kind in self._unfinished:
                yield Pool("unfinished", act.kind, False)
        for kind, shadow in held:
            for name in self._budgets_of.get(kind, ()):
                yield from self._places(name, of, shadow, rack)
            if kind in self._takes_out:
                yield from _both("out", "", shadow)
                yield from _both("unready", "", shadow) if is_absent else ()
        for window in state.windows:
            yield from self._places(window.rule, of, window.shadow, rack) if window.rack is None else ()
        if is_unready or (of == "host" and target in self._silent_hosts):
            yield from _OUT

    def _places(self, name: str, of: Target, is_shadow: bool, rack: str) -> tuple[Pool, ...]:
        """Until its review after a new policy, a target may name a budget that is not for it."""
        rule = self._budgets.get(name)
        if rule is None or self._world.policy.actions[rule.action].target != of:
            return ()
        return _both("budget", name, is_shadow, rack if rule.per == "rack" else "")

    def _departed_pools(self, of: Target, state: TargetState) -> Iterator[Pool]:
        for window in state.windows:
            yield from () if window.rack is None else self._places(window.rule, of, False, window.rack)
        for departure in state.departures:
            names = *self._budgets_of.get(departure.kind, ()), *departure.budgets
            for name in names if departure.holds_budget else ():
                if (rule := self._budgets.get(name)) and rule.per == "fleet" and not rule.within_s:
                    yield from self._places(name, of, False, "")

    def rack_of(self, key: str) -> str:
        """Where a host was last counted. After a patch, ask before `follow`."""
        return self._shares.get(key, _NO_SHARE).rack

    # Questions. Each leaves out the target that it is asked about, so it reads the same after the commit.

    def scope(self, rule: Budget, target: str) -> str:
        return _scope(rule, self._rack(rule, target))

    def _rack(self, rule: Budget, target: str) -> str:
        return self._world.topology.rack_of(target) if rule.per == "rack" else ""

    def budget(self, name: str, target: str, with_shadows: bool) -> tuple[int, int]:
        """How much the other targets in this one's scope take of a budget, and its limit.

        A share of hosts is of those that are ready and listed, or that an action took out, as this one would.
        One of services or tenants is of those that are listed, and this one.
        """
        return self._use(Pool("budget", name, with_shadows, self._rack(self._budgets[name], target)), target)

    def _use(self, budget: Pool, target: str) -> tuple[int, int]:
        world, rule, topology = self._world, self._budgets[budget.name], self._world.topology
        of, scope = world.policy.actions[rule.action].target, _scope(rule, budget.rack)
        own = self._shares.get(target_key(of, target), _NO_SHARE).pools

        def others_in(pool: Pool) -> int:
            return self._used[pool, scope] - (pool in own)

        size = len(world.targets[of])
        if of == "host":
            in_fleet = size - len(topology.unready_hosts)
            size = topology.ready_in_rack[budget.rack] if rule.per == "rack" else in_fleet
            size -= self._used[_UNLISTED, scope]
            size += others_in(Pool("unready", "", budget.with_shadows))
        else:
            size -= len(topology.unlisted[of])
        size += self._is_absent(of, target)
        return others_in(budget), max(rule.at_least, share_of(rule.share, size))

    def budget_queue(self, name: str, target: str, with_shadows: bool) -> str:
        rule = self._budgets[name]
        of = self._world.policy.actions[rule.action].target
        is_absent = self._is_absent(of, target)
        pool = Pool("budget", name, with_shadows, self._rack(rule, target))
        is_counted = pool in self._shares.get(target_key(of, target), _NO_SHARE).pools
        return _budget_queues(name, self.scope(rule, target))[is_absent + 2 * is_counted + 4 * with_shadows]

    def service_with_unfinished(self, kind: str, of: Target, target: str) -> str | None:
        services = self._world.topology.services_of(of, target)
        own = Pool("unfinished", kind, False) in self._shares.get(target_key(of, target), _NO_SHARE).pools
        return self._first(services[self._unfinished[kind].take(services) > own])

    def service_short_of_hosts(self, host: str, hosts_min: int, with_shadows: bool) -> str | None:
        """One that has a ready instance there, and would have too few other hosts with one in service."""
        topology = self._world.topology
        if host in topology.unready_hosts:
            return None
        services = topology.services_served_by(host)
        serves = _OUT[with_shadows] not in self._shares.get(target_key("host", host), _NO_SHARE).pools
        left = topology.serving_hosts.take(services) - self._out[with_shadows].take(services) - serves
        return self._first_kept(services[left < hosts_min].tolist())

    def unconfirmed_service(self, host: str) -> str | None:
        """One that may have its last live instance there."""
        topology = self._world.topology
        if not topology.unconfirmed or host in topology.unready_hosts:
            return None
        services = topology.services_of("host", host).tolist()
        return self._first_kept([one for one in services if one in topology.unconfirmed])

    def _first_kept(self, services: list[int]) -> str | None:
        """The first that a `keep` rule guards."""
        names, redundant = self._world.catalog.services, self._world.topology.redundant
        return next((names[one] for one in services if one not in redundant), None)

    def _first(self, services: Numbers) -> str | None:
        return next(self._world.named("service", services[:1]), None)

    def budgets_in_use(self) -> Iterator[tuple[str, str, int, int]]:
        """Each rule and scope, with what is taken and its limit."""
        seen = set()
        for key, (pools, *_) in sorted(self._shares.items()):
            for pool in sorted(pool for pool in pools if pool.sort == "budget" and pool.with_shadows):
                if pool not in seen:
                    seen.add(pool)
                    others, limit = self._use(pool, split_key(key)[1])
                    yield pool.name, _scope(self._budgets[pool.name], pool.rack), others + 1, limit

    def takes_out(self, kind: str) -> bool:
        return kind in self._takes_out

    def is_counted(self, kind: str) -> bool:
        return bool(self._budgets_of.get(kind)) or kind in self._takes_out
