"""Which targets are under each kind of action, and the counts that the rules ask about.

A target is held from the commit of its action until that has ended or, if it lasts, been undone. Only targets
in the inventory are. The counts are kept as they change, since a service can have thousands of hosts.
"""

from collections import Counter, defaultdict

import numpy as np

from galewatch.policy.schema import Keep, Target
from galewatch.policy.world import World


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
            self._free_hosts[kind][world.related("host", target, "service")] -= change

    def near(self, kind: str, of: Target, target: str) -> list[str]:
        """Those held by `kind` that share a service with a target."""
        held_of = self._world.policy.actions[kind].target
        related = self._world.related(of, target, held_of)
        return list(self._world.named(held_of, related[self._held[kind].take(related)]))

    def short_of_hosts(self, kind: str, host: str, hosts_min: int) -> str | None:
        """The first of a host's services that has too few other hosts free of `kind`."""
        services = self._world.related("host", host, "service")
        short = self._free_hosts[kind].take(services) < hosts_min + (host not in self.targets[kind])
        return next(self._world.named("service", services[short]), None)
