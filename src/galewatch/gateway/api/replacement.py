"""The patch that turns the inventory in force into a given one, while other patches go on arriving.

The difference is taken from a copy, which takes seconds. Whatever later patches name is then set as the given
inventory has it, and the leader takes the result only if no patch has come since: see `Sequencer.objection`.
So at the record's position the inventory becomes exactly the given one.
"""

from collections.abc import Callable
from typing import TypeVar

import msgspec

from galewatch.errors import Unavailable
from galewatch.gate import records
from galewatch.gateway.backend.fleet_jobs import Items
from galewatch.log.client import LogClient
from galewatch.log.entries import Head
from galewatch.log.ledger.basis import Basis
from galewatch.log.ledger.orders import type_of
from galewatch.policy.inventory import Host, Patch, Removed, Service, Tenant
from galewatch.policy.schema import Target

Item = TypeVar("Item", Host, Tenant, Service)


class Replacement:
    def __init__(
        self, wanted: Items, difference: Patch, head: Head, replaces: Callable[[str], bool] = bool
    ) -> None:
        """`difference` is from an inventory that was in force at or after `head`. `replaces` says whether
        an id is of a site that is being replaced."""
        self._wanted, self._head, self._replaces = wanted, head, replaces
        self._named: dict[Target, set[str]] = {"host": set(), "tenant": set(), "service": set()}
        self.note(difference)

    def note(self, patch: Patch) -> None:
        """It does no harm if the patch was refused."""
        for of, items in patch.items().items():
            self._named[of].update(filter(self._replaces, (item.id for item in items)))
        for of, removed in patch.removed().items():
            self._named[of].update(filter(self._replaces, removed))
        self._named["service"].update(filter(self._replaces, (update.service for update in patch.updates)))

    def patch(self) -> Patch:
        hosts, no_hosts = _chosen(Host, self._wanted["host"], self._named["host"])
        tenants, no_tenants = _chosen(Tenant, self._wanted["tenant"], self._named["tenant"])
        services, no_services = _chosen(Service, self._wanted["service"], self._named["service"])
        return Patch(hosts, tenants, services, Removed(no_hosts, no_tenants, no_services))

    async def catch_up(self, log: LogClient) -> Basis:
        """Notes the patches that were logged meanwhile, and returns the basis that `patch` then has."""
        head, index = await log.barrier(), self._head.index
        if head.latest.generation != self._head.latest.generation:
            raise Unavailable("the log has begun a new generation")
        while index < head.latest.edit:
            if not (entries := await log.entries(index + 1, wait_s=2)):
                raise Unavailable(f"no member within reach has committed entry {index + 1}")
            for entry in entries:
                if type_of(entry) == b"change":
                    change = records.unpack_record(entry.payload)
                    assert isinstance(change, records.Change)
                    self.note(records.unpack_patch(change.patch))
            index = entries[-1].index
        self._head = head
        return Basis(head.latest.generation, head.index, head.index)


def _chosen(sort: type[Item], items: dict[str, bytes], names: set[str]) -> tuple[list[Item], list[str]]:
    """Those with these names, and the names that none has."""
    decode = msgspec.msgpack.Decoder(sort).decode
    chosen = [decode(item) for name, item in items.items() if name in names]
    return chosen, sorted(names.difference(item.id for item in chosen))
