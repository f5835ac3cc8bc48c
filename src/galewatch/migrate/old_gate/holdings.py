"""Which targets are under each kind of action, and the counts that the rules ask about."""

from collections import Counter, defaultdict

import numpy as np

from galewatch.policy.catalog import Numbers
from galewatch.policy.schema import Keep, Target
from galewatch.policy.world import World


def related(world: World, of: Target, target: str, to: Target) -> Numbers:
    """The catalog numbers of the targets of type `to` that share an instance with this one."""
    subject, layout = world.targets[of].get(target), world.services
    if of == to or subject is None:
        return np.array([] if subject is None else [subject], np.int64)
    return layout.instance_subjects[to].take(layout.instances[of].of(subject))


class Holdings:
    def __init__(self, world: World) -> None:
        self._world = world
        self.targets: dict[str, set[str]] = defaultdict(set)
        """By kind."""
        self.in_rack = Counter[tuple[str, str | None]]()
        """By kind and rack."""
        self._held = {
            kind: np.zeros(world.catalog.subjects(action.target), np.bool_)
            for kind, action in world.policy.actions.items()
        }
        self._free_hosts = {
            rule.action: world.host_counts() for rule in world.policy.rules.values() if isinstance(rule, Keep)
        }

    def set(self, kind: str, target: str, held: bool) -> None:
        world, targets, change = self._world, self.targets[kind], 1 if held else -1
        if held == (target in targets):
            return
        (targets.add if held else targets.remove)(target)
        self.in_rack[kind, world.rack_of.get(target)] += change
        self._held[kind][world.targets[world.policy.actions[kind].target][target]] = held
        if kind in self._free_hosts:
            self._free_hosts[kind][related(world, "host", target, "service")] -= change

    def near(self, kind: str, of: Target, target: str) -> list[str]:
        """Those held by `kind` that share a service with a target."""
        held_of = self._world.policy.actions[kind].target
        near = related(self._world, of, target, held_of)
        return list(self._world.named(held_of, near[self._held[kind].take(near)]))

    def short_of_hosts(self, kind: str, host: str, hosts_min: int) -> str | None:
        """The first of a host's services that has too few other hosts free of `kind`."""
        services = related(self._world, "host", host, "service")
        short = self._free_hosts[kind].take(services) < hosts_min + (host not in self.targets[kind])
        return next(self._world.named("service", services[short]), None)
