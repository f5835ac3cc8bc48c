"""Which sites a whole inventory replaces. One site's list never takes another's subjects away."""

from collections.abc import Container

import msgspec

from galewatch.errors import InvalidInput
from galewatch.policy.inventory import Inventory, Patch, decode_patch
from galewatch.policy.sites.names import UNNAMED, site_of
from galewatch.policy.sites.patches import ids_in, with_own_names, with_site_labels, with_whole_ids
from galewatch.policy.sites.stand_ins import real_tenants


def as_patch(inventory: Inventory) -> Patch:
    return Patch(inventory.hosts, inventory.tenants, inventory.services)


def as_inventory(patch: Patch) -> Inventory:
    return Inventory(patch.hosts, patch.tenants, patch.services)


def for_the_log(patch: Patch, site: str | None, named_sites: Container[str]) -> Patch:
    """Takes a patch in the own names of a `site`, or with no site one that gives whole ids.

    Gates hold what is logged to the limits, so it is refused if the prefix or the labels take it past one.
    """
    logged = with_whole_ids(patch, site) if site else with_site_labels(patch, named_sites)
    try:
        return patch if logged == patch else decode_patch(msgspec.msgpack.encode(logged))
    except msgspec.ValidationError as error:
        raise InvalidInput(
            f"inventory: with its site's prefix and two labels, it is too long: {error}"
        ) from None


def sites_replaced_by(inventory: Inventory, site: str | None, named_sites: Container[str]) -> set[str]:
    """Without a `site`, an inventory replaces those that it lists subjects of."""
    if site:
        return {site}
    return {site_of(whole_id, named_sites) for whole_id in ids_in(as_patch(inventory))} or {UNNAMED}


def part_at(inventory: Inventory, sites: Container[str], named_sites: Container[str]) -> Inventory:
    return Inventory(
        [host for host in inventory.hosts if site_of(host.id, named_sites) in sites],
        [tenant for tenant in real_tenants(inventory.tenants) if site_of(tenant.id, named_sites) in sites],
        [service for service in inventory.services if site_of(service.id, named_sites) in sites],
    )


def before_and_after(
    in_force: Inventory, given: Inventory, site: str | None, named_sites: Container[str]
) -> tuple[Inventory, Inventory]:
    """Returns what a given inventory replaces, and what with, both as the log has them."""
    replaced = part_at(in_force, sites_replaced_by(given, site, named_sites), named_sites)
    return replaced, as_inventory(for_the_log(as_patch(given), site, named_sites))


def in_own_names(inventory: Inventory, site: str) -> Inventory:
    return as_inventory(with_own_names(as_patch(inventory), site))
