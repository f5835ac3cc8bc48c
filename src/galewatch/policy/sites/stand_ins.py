"""The subjects under which signals `of: site` are filed.

Each site has a *stand-in*, a tenant with no services that is named `(site)` in the site's own names. So a
site's samples are numbered, routed, folded, sealed and retracted by the code that serves tenants.

Invariant: a stand-in is no target. It has no needs, widens no budget, counts for no brake, and is in no
inventory that a person or a source reads or replaces.
"""

from collections.abc import Collection, Iterable

from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Inventory, Patch, Tenant
from galewatch.policy.schema import Policy
from galewatch.policy.sites.names import prefix_of
from galewatch.policy.sites.patches import with_site_labels

STAND_IN = "(site)"


def stand_in_for(site: str) -> str:
    return prefix_of(site) + STAND_IN


def is_stand_in(tenant: str) -> bool:
    return tenant.rpartition("/")[2] == STAND_IN


def check_no_service_has_one(patch: Patch) -> None:
    for service in patch.services:
        if is_stand_in(service.tenant):
            raise InvalidInput(
                f"inventory: the service {service.id!r} has the tenant {service.tenant!r}, a name that stands"
                " for a site. Give it another"
            )


def site_signals(policy: Policy) -> list[str]:
    return [name for name, signal in policy.signals.items() if signal.is_of_site]


def adding_stand_ins(sites: Collection[str]) -> Patch:
    """Returns the patch that gives these sites their stand-ins. An `unlisted` tenant widens no budget."""
    tenants = [Tenant(stand_in_for(site), unlisted=True) for site in sorted(sites)]
    return with_site_labels(Patch(tenants=tenants), set(sites) - {""})


def real_tenants(tenants: Iterable[Tenant]) -> list[Tenant]:
    return [tenant for tenant in tenants if not is_stand_in(tenant.id)]


def with_stand_ins(inventory: Inventory, sites: Collection[str]) -> Inventory:
    tenants = real_tenants(inventory.tenants) + adding_stand_ins(sites).tenants
    return Inventory(inventory.hosts, tenants, inventory.services)
