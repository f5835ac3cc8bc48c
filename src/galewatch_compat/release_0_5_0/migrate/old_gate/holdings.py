"""Which targets are under each kind of action: from its commit until it has ended, or been undone."""

from collections import Counter, defaultdict

from galewatch_compat.release_0_5_0.migrate.old_gate.world import World
from galewatch_compat.release_0_5_0.policy.schema import Target


class Holdings:
    def __init__(self, world: World) -> None:
        self._world = world
        self.targets: dict[str, set[str]] = defaultdict(set)
        """By kind."""
        self.in_rack = Counter[tuple[str, str | None]]()
        self._hosts_lost = Counter[tuple[str, str]]()
        """By kind and service."""

    def set(self, kind: str, target: str, held: bool) -> None:
        targets, change = self.targets[kind], 1 if held else -1
        if held != (target in targets):
            (targets.add if held else targets.remove)(target)
            self.in_rack[kind, self._world.rack_of.get(target)] += change
            for service in self._world.related("host", target, "service"):
                self._hosts_lost[kind, service] += change

    def near(self, kind: str, of: Target, target: str) -> list[str]:
        """Those held by `kind` that share a service with a target."""
        related = self._world.related(of, target, self._world.policy.actions[kind].target)
        return [other for other in related if other in self.targets[kind]]

    def short_of_hosts(self, kind: str, host: str, hosts_min: int) -> str | None:
        """The first of a host's services that has too few other hosts free of `kind`."""
        for service in self._world.related("host", host, "service"):
            free = len(self._world.services[service].hosts) - self._hosts_lost[kind, service]
            if free < hosts_min + (host not in self.targets[kind]):
                return service
        return None
