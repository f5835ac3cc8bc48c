"""A follower's copy of what is in force at its site, in the site's own names. No IO."""

import time

import msgspec
from msgspec.structs import replace

from galewatch.discovery.table import InventoryTable
from galewatch.gate.api import SiteInventory
from galewatch.policy.inventory import Host, Patch, Service, Tenant
from galewatch.policy.schema import Signal
from galewatch.policy.sites.patches import source_labels, with_own_names

_decode_patch = msgspec.msgpack.Decoder(Patch).decode


class LoggedSite:
    def __init__(self, listed: SiteInventory, site: str) -> None:
        self.policy, self.version, self.fleet = listed.policy, listed.version, InventoryTable()
        for piece in listed.pieces:
            self.fleet.apply(with_own_names(_decode_patch(piece), site))
        _drop_dangling(self.fleet)
        signals = self.policy.signals
        self.deploy_signal = next((name for name, signal in signals.items() if signal.role == "deploy"), None)
        self.signals = {
            name: Signal(signal.of, signal.role) if signal.role == "deploy" else signal
            for name, signal in signals.items()
        }
        """The deploys that discovery finds count whatever `metric` and `where` their signal has."""
        self.read_at = time.monotonic()
        self.is_compared = False
        """It has been compared with the whole of the source, so it differs only by what changes next."""


def _drop_dangling(fleet: InventoryTable) -> None:
    """Somebody's patch may have removed a host between two pieces, and then its services have changed too."""
    for service in map(fleet.whole_service, list(fleet.services)):
        if service.tenant not in fleet.tenants or not all(host in fleet.hosts for host in service.hosts):
            del fleet.services[service.id]
            fleet.instances.pop(service.id, None)


def without_overruled(patch: Patch, logged: InventoryTable, site: str) -> Patch:
    """Leaves out the subjects that differ only by labels in which the source has no say."""

    def differs(item: Host | Tenant | Service, old: Host | Tenant | Service | None) -> bool:
        labels = source_labels(item.labels, site)
        if labels is item.labels or old is None:
            return True
        return replace(item, labels=labels) != (
            logged.whole_service(old.id) if isinstance(old, Service) else old
        )

    return replace(
        patch,
        hosts=[host for host in patch.hosts if differs(host, logged.hosts.get(host.id))],
        tenants=[tenant for tenant in patch.tenants if differs(tenant, logged.tenants.get(tenant.id))],
        services=[service for service in patch.services if differs(service, logged.services.get(service.id))],
    )
