"""Which hosts and services were patched lately, so that a gateway can follow their aliases."""

from itertools import takewhile

from galewatch.gate import api
from galewatch.gate.gate import Gate
from galewatch.gate.output import Output
from galewatch.policy.schema import Target

PATCHED_KEPT = 20_000


class RecentAliases:
    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._patched: dict[tuple[Target, str], int] = {}
        """All that were patched after the position `_since`, and where. The latest comes last."""
        self._since = gate.clock.position

    def publish(self, output: Output) -> None:
        for edit in output.edits:
            given, removed = (edit.patch.items(), edit.patch.removed()) if edit.patch else ({}, {})
            for of, items in given.items():
                for name in (*removed[of], *(item.id for item in items)):
                    self._patched.pop((of, name), None)
                    self._patched[of, name] = edit.position
        if len(self._patched) > 2 * PATCHED_KEPT:
            patched = list(self._patched.items())
            self._since, self._patched = patched[-PATCHED_KEPT - 1][1], dict(patched[-PATCHED_KEPT:])

    def after(self, position: int) -> api.Aliases:
        topology, is_whole = self._gate.world.topology, position < self._since
        hosts, services = (
            list(topology.targets["host"] if is_whole else ()),
            list(topology if is_whole else ()),
        )
        if not is_whole:
            news = list(takewhile(lambda key: self._patched[key] > position, reversed(self._patched)))[::-1]
            hosts = [name for of, name in news if of == "host"]
            services = [name for of, name in news if of == "service"]
        return api.Aliases(
            max(position, self._gate.clock.position),
            is_whole,
            {host: topology.host_aliases(host) for host in hosts},
            {service: topology.service_aliases(service) for service in services},
        )
