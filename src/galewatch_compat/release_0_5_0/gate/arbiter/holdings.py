"""The counts that the rules ask about, kept as they change, since a service can have thousands of hosts.

A target's place in every count follows from its `TargetState` alone (`_pools`). So nothing here is stored,
and no count can drift from the actions that it stands for.

Each count is kept twice, with shadows and without, because a real action never waits for a pretended one.
"""

from collections import Counter
from collections.abc import Iterator
from typing import Literal, NamedTuple

import numpy as np

from galewatch_compat.release_0_5_0.gate.arbiter.targets import Targets, TargetState
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.policy.catalog import Numbers
from galewatch_compat.release_0_5_0.policy.schema import Budget, Exclusive, Keep, Target, share_of
from galewatch_compat.release_0_5_0.policy.topology import Touched
from galewatch_compat.release_0_5_0.policy.world import World, split_key, target_key

FLEET = "the fleet"


class Pool(NamedTuple):
    sort: Literal["budget", "unfinished", "out"]
    """Counted by a budget; with an unfinished action that excludes others; or out of service."""
    name: str
    """The budget's, or the kind's."""
    with_shadows: bool


_OUT = Pool("out", "", False), Pool("out", "", True)


class Share(NamedTuple):
    """What one target adds to the counts. It is kept, to be taken out after the target has moved."""

    pools: frozenset[Pool] = frozenset()
    rack: str = ""
    services: tuple[int, ...] = ()


_NO_SHARE = Share()


def budget_queue(rule: str, scope: str) -> str:
    return f"budget {rule} {scope}"


def _scope(rule: Budget, rack: str) -> str:
    return f"rack {rack}" if rule.per == "rack" else FLEET


def service_queue(service: str) -> str:
    return f"service {service}"


class Holdings:
    def __init__(self, world: World, targets: Targets, silent_hosts: dict[str, None], clock: Clock) -> None:
        self._world, self._targets, self._silent_hosts, self._clock = world, targets, silent_hosts, clock
        actions, rules = world.policy.actions, world.policy.rules
        self._budgets = {name: rule for name, rule in rules.items() if isinstance(rule, Budget)}
        kept = {rule.action for rule in rules.values() if isinstance(rule, Keep)}
        self._budgets_of: dict[str, list[str]] = {
            # Kinds that `keep` rules guard are ways of draining a host, and share their budgets.
            kind: [
                name
                for name, rule in self._budgets.items()
                if not rule.within_s and (rule.action == kind or {rule.action, kind} <= kept)
            ]
            for kind in actions
        }
        self._windows = [
            (name, rule.action, rule.within_s) for name, rule in self._budgets.items() if rule.within_s
        ]
        self._takes_out = {
            kind for kind, a in actions.items() if a.target == "host" and not (a.undoes or a.stays_in_service)
        }
        exclusive = {kind for rule in rules.values() if isinstance(rule, Exclusive) for kind in rule.actions}
        self._unfinished = {kind: np.zeros(world.catalog.subjects("service"), np.int32) for kind in exclusive}
        """By kind and service: how many of the targets that it touches have that kind unfinished."""
        self._out = [np.zeros(world.catalog.subjects("service"), np.int32) for _ in _OUT]
        """By service: how many of its hosts are out of service."""
        self._used = Counter[tuple[str, bool, str]]()
        self._shares: dict[str, Share] = {}
        for key in [*targets.states, *(target_key("host", host) for host in silent_hosts)]:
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
        (of, target), topology = split_key(key), self._world.topology
        if target not in topology.targets[of] or not (
            pools := frozenset(self._pools(of, target, self._targets[key]))
        ):
            return _NO_SHARE
        services = tuple(topology.services_of(of, target).tolist())
        return Share(pools, topology.rack_of(target) if of == "host" else "", services)

    def _count(self, share: Share, pools: frozenset[Pool], change: int) -> list[str]:
        """Returns the queues that wait on these counts."""
        queues, services = [], np.array(share.services, np.int64)
        for pool in pools:
            if pool.sort == "budget":
                scope = _scope(self._budgets[pool.name], share.rack)
                self._used[pool.name, pool.with_shadows, scope] += change
                if not self._used[pool.name, pool.with_shadows, scope]:
                    del self._used[pool.name, pool.with_shadows, scope]
                queues.append(budget_queue(pool.name, scope))
            else:
                (self._out[pool.with_shadows] if pool.sort == "out" else self._unfinished[pool.name])[
                    services
                ] += change
        if change < 0 and any(pool.sort != "budget" for pool in pools):
            queues += map(service_queue, self._world.named("service", services))
        return queues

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
            if (key := target_key(of, name)) in self._shares or key in self._targets.states:
                queues += self.update(key)
            if of == "service":
                queues.append(service_queue(name))
        for name, rule in self._budgets.items():
            if rule.per == "rack":
                queues += (budget_queue(name, _scope(rule, rack)) for rack in touched.racks)
            elif touched.joined[self._world.policy.actions[rule.action].target]:
                queues.append(budget_queue(name, FLEET))
        return queues

    def _pools(self, of: Target, target: str, state: TargetState) -> Iterator[Pool]:
        held = [(kind, force.shadow) for kind, force in state.in_force.items()]
        if act := state.unfinished:
            # If its subject has left, the call still runs under this name, but takes none of its budget.
            held += [(act.kind, False)] * (not state.has_left)
            if act.kind in self._unfinished:
                yield Pool("unfinished", act.kind, False)
        for kind, shadow in held:
            for name in self._budgets_of.get(kind, ()):
                yield from (Pool("budget", name, True), Pool("budget", name, shadow))
            if kind in self._takes_out:
                yield from (_OUT[True], _OUT[shadow])
        for name, kind, within_s in self._windows:
            for past in state.past:
                if past.kind == kind and self._clock.left_s(past.committed, within_s) >= 0:
                    yield from (Pool("budget", name, True), Pool("budget", name, past.shadow))
        if of == "host" and target in self._silent_hosts:
            yield from _OUT

    def window_ends_in_s(self, state: TargetState) -> Iterator[float]:
        """When the target leaves each budget that counts by time."""
        for _, kind, within_s in self._windows:
            lefts_s = (
                self._clock.left_s(past.committed, within_s) for past in state.past if past.kind == kind
            )
            yield from (left_s for left_s in lefts_s if left_s >= 0)

    # Questions. Each leaves out the target that it is asked about, so it reads the same after the commit.

    def scope(self, rule: Budget, target: str) -> str:
        return _scope(rule, self._world.topology.rack_of(target) if rule.per == "rack" else "")

    def budget(self, name: str, target: str, with_shadows: bool) -> tuple[int, int]:
        """How much the other targets in this one's scope take of a budget, and its limit."""
        world, rule = self._world, self._budgets[name]
        of = world.policy.actions[rule.action].target
        topology = world.topology
        size = topology.rack_sizes[topology.rack_of(target)] if rule.per == "rack" else len(world.targets[of])
        own = Pool("budget", name, with_shadows) in self._shares.get(target_key(of, target), _NO_SHARE).pools
        used = self._used[name, with_shadows, self.scope(rule, target)]
        return used - own, max(rule.at_least, share_of(rule.share, size))

    def service_with_unfinished(self, kind: str, of: Target, target: str) -> str | None:
        services = self._world.topology.services_of(of, target)
        own = Pool("unfinished", kind, False) in self._shares.get(target_key(of, target), _NO_SHARE).pools
        return self._first(services[self._unfinished[kind].take(services) > own])

    def service_short_of_hosts(self, host: str, hosts_min: int, with_shadows: bool) -> str | None:
        def serves(name: str) -> bool:
            return _OUT[with_shadows] not in self._shares.get(target_key("host", name), _NO_SHARE).pools

        topology = self._world.topology
        services = topology.services_of("host", host)
        hosts = topology.instances["service"].counts.take(services)
        left = hosts - self._out[with_shadows].take(services) - serves(host)
        for place, service in enumerate(services.tolist()):
            if gone := topology.gone.get(service):
                left[place] -= sum(map(serves, set(gone) - {host}))
        return self._first(services[left < hosts_min])

    def _first(self, services: Numbers) -> str | None:
        return next(self._world.named("service", services[:1]), None)

    def budgets_in_use(self) -> Iterator[tuple[str, str, int, int]]:
        """Each rule and scope, with what is taken and its limit."""
        seen = set()
        for key, (pools, _, _) in sorted(self._shares.items()):
            target = split_key(key)[1]
            for _, name, _ in sorted(pool for pool in pools if pool.sort == "budget" and pool.with_shadows):
                if (place := (name, self.scope(self._budgets[name], target))) not in seen:
                    seen.add(place)
                    others, limit = self.budget(name, target, True)
                    yield *place, others + 1, limit

    def is_counted(self, kind: str) -> bool:
        return bool(self._budgets_of.get(kind)) or kind in self._takes_out
