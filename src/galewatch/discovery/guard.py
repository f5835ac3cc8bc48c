"""Keeps an empty or partial list from emptying the inventory. No IO.

Whatever leaves the inventory is forgotten, with any action in force on it. So when a list lacks much of the
fleet, nothing shrinks until the source shows it again or a person accepts the loss. Additions still pass.
"""

from collections import deque
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from galewatch.discovery.source import Found
from galewatch.policy.inventory import Host, Inventory, Service, Tenant

LOSS_SHARE_MAX = 0.25
SMALL_LOSS = 2
"""So many may always go, unless they are the last."""
REMEMBERED_S = 600.0
"""A loss is measured from the largest size in this time, so that it cannot pass in small steps."""

Item = TypeVar("Item", Host, Tenant)


class Size(NamedTuple):
    hosts: int
    tenants: int
    services: int
    instances: int


class Guard:
    def __init__(self) -> None:
        self.held: str | None = None
        """The loss that is being held back, in words."""
        self._sizes = deque[tuple[float, Size]]()

    def admit(self, found: Found, logged: Inventory, now: float) -> Inventory:
        """The inventory to log."""
        if found.is_listing or self.held:
            self.held = self._suspect_loss(logged, found.inventory, now)
        else:
            self._sizes.clear()
        return _with_losses_restored(found.inventory, logged) if self.held else found.inventory

    def forget(self) -> None:
        """The loss was real, and has been logged."""
        self.held = None
        self._sizes.clear()

    def _suspect_loss(self, logged: Inventory, new: Inventory, now: float) -> str | None:
        before, after = _surviving(logged, logged), _surviving(logged, new)
        self._sizes.append((now, before))
        while self._sizes[0][0] < now - REMEMBERED_S:
            self._sizes.popleft()
        peak = map(max, zip(*(size for _, size in self._sizes), strict=True))
        counts = list(zip(Size._fields, peak, before, after, strict=True))
        if not any(
            left < had and (not left or most - left > max(SMALL_LOSS, LOSS_SHARE_MAX * most))
            for _, most, had, left in counts
        ):
            return None
        return ", ".join(f"{had - left:,} of {had:,} {what}" for what, _, had, left in counts if left < had)


def _surviving(old: Inventory, new: Inventory) -> Size:
    """Newcomers make up for nothing, or another fleet's list could pass. But an instance may move."""
    instances = {service.id: len(service.hosts) for service in new.services}
    return Size(
        len({host.id for host in old.hosts} & {host.id for host in new.hosts}),
        len({tenant.id for tenant in old.tenants} & {tenant.id for tenant in new.tenants}),
        sum(service.id in instances for service in old.services),
        sum(min(len(service.hosts), instances.get(service.id, 0)) for service in old.services),
    )


def _with_losses_restored(new: Inventory, old: Inventory) -> Inventory:
    services = {service.id: service for service in new.services}
    for was in old.services:
        service = services.setdefault(was.id, was)
        if len(service.hosts) < len(was.hosts):
            services[was.id] = _with_instances_restored(service, was)
    return Inventory(_union(old.hosts, new.hosts), _union(old.tenants, new.tenants), list(services.values()))


def _with_instances_restored(new: Service, old: Service) -> Service:
    """The loss may be real, so the last-host rule must guard the hosts that the source does list."""
    if not new.hosts:
        return replace(new, hosts=old.hosts, aliases=old.aliases, gone=())
    kept = sorted(set(old.hosts).difference(new.hosts))[: len(old.hosts) - len(new.hosts)]
    hosts = dict.fromkeys(new.hosts) | dict.fromkeys(kept)
    aliases = {alias: host for alias, host in old.aliases.items() if host in hosts} | new.aliases
    return replace(new, hosts=tuple(sorted(hosts)), aliases=aliases, gone=tuple(sorted([*new.gone, *kept])))


def _union(old: list[Item], new: list[Item]) -> list[Item]:
    return list({item.id: item for item in old + new}.values())
