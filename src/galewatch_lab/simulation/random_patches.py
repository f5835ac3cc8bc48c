"""Random patches of a tiny fleet, in which names, aliases and groups are often reused. Many are wrong."""

import random
from typing import Any

from msgspec.structs import replace

from galewatch.policy.inventory import Host, Instance, Patch, Removed, Rollout, Service, Tenant, Update
from galewatch.policy.topology import Topology


class RandomPatches:
    def __init__(self, seed: int) -> None:
        self._rng = random.Random(seed)

    def _some(self, letter: str, among: int, most: int) -> list[str]:
        return [f"{letter}{number}" for number in self._rng.sample(range(among), self._rng.randint(0, most))]

    def _one(self, letter: str, among: int) -> str:
        return f"{letter}{self._rng.randrange(among)}"

    def _instances(self, ids: list[str]) -> tuple[Instance, ...]:
        rng = self._rng
        return tuple(
            Instance(
                id_,
                self._one("h", 3 if rng.random() < 0.8 else 9),
                rng.choice([None, "v1", "v2"]),
                rng.random() < 0.8,
                tuple(self._some("a", 12, 2) if rng.random() < 0.4 else ()),
            )
            for id_ in ids
        )

    def _service(self, name: str) -> Service:
        rng, extras = self._rng, dict[str, Any]()
        for field, value in (
            ("depends_on", tuple(self._some("s", 9, 2))),
            ("labels", {"tier": self._one("x", 2)}),
            ("rollout", Rollout(float(rng.randrange(3)))),
            ("templates", dict.fromkeys(self._some("v", 3, 2), "digest")),
            ("pool", "pool"),
            ("protected", True),
        ):
            if rng.random() < 0.06:
                extras[field] = value
        group = self._one("g", 30) if rng.random() < 0.1 else f"g{name}"
        heading: dict[str, Any] = {
            "id": name,
            "group": group,
            "tenant": "t0" if rng.random() < 0.9 else self._one("t", 3),
        }
        if rng.random() < 0.6:
            instances = self._instances(self._some("p", 9, 4))
            hosts = [instance.host for instance in instances]
            extras["instances"] = instances
        else:
            hosts = self._some("h", 3 if rng.random() < 0.6 else 9, 3)
            extras |= {"hosts": tuple(hosts), "gone": tuple(hosts[: rng.random() < 0.2])}
        if hosts and rng.random() < 0.1:
            extras["aliases"] = {self._one("a", 12): rng.choice(hosts)}
        return Service(**heading, version=self._one("v", 2), **extras)

    def _update(self, name: str) -> Update:
        rng, ids = self._rng, self._some("p", 9, 3)
        given = {"version": self._one("v", 3), "rollout": Rollout(1.0), "templates": {"v1": "digest"}}
        split = rng.randint(0, len(ids))
        fields: dict[str, Any] = {field: value for field, value in given.items() if rng.random() < 0.1}
        return Update(name, self._instances(ids[:split]), tuple(ids[split:]), **fields)

    def first(self) -> Patch:
        hosts, services = [Host(f"h{number}", "r0") for number in range(9)], map(self._service, ("s0", "s1"))
        return Patch(hosts, [Tenant(f"t{number}") for number in range(3)], list(services))

    def next(self) -> Patch:
        rng, patch = self._rng, Patch(remove=Removed())
        for name in self._some("s", 9, 3) if rng.random() < 0.3 else [self._one("s", 9)]:
            if (how := rng.random()) < 0.1:
                patch.remove.services.append(name)
            elif how < 0.5:
                patch.updates.append(self._update(name))
            else:
                patch.services.append(self._service(name))
        for name in self._some("h", 9, 2) if rng.random() < 0.2 else ():
            if rng.random() < 0.3:
                patch.remove.hosts.append(name)
            else:
                patch.hosts.append(
                    Host(name, self._one("r", 3), tuple(self._some("b", 9, 1)), rng.random() < 0.8)
                )
        for name in self._some("t", 3, 1) if rng.random() < 0.1 else ():
            if rng.random() < 0.3:
                patch.remove.tenants.append(name)
            else:
                patch.tenants.append(Tenant(name))
        return patch

    def mostly_moves(self, topology: Topology) -> Patch:
        """Gives most services the descriptions that they have in the topology."""

        def described(service: Service) -> Service:
            if service.id not in topology or self._rng.random() < 0.1:
                return service
            known = topology[service.id]
            gone = tuple(host for host in known.gone if host in service.hosts and service.instances is None)
            return replace(known, hosts=service.hosts, instances=service.instances, gone=gone, aliases={})

        patch = self.next()
        if self._rng.random() < 0.2:
            return patch
        return Patch(services=list(map(described, patch.services)), updates=patch.updates)
