"""Translates patches between a site's own names and whole ids, and keeps each subject within its site.

Hosts, racks, tenants, groups, services, pools and aliases take the prefix. An instance's id does not, since
it is unique only within its service.
"""

from collections.abc import Callable, Container, Iterator, Mapping
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from galewatch.errors import InvalidInput, Refusal
from galewatch.policy.inventory import Host, Instance, Patch, Removed, Service, Tenant
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import UNNAMED, in_words, prefix_of, site_of
from galewatch.policy.source_labels import OTHER_VALUE_PREFIX, SHOWN_SITE, SITE

Item = TypeVar("Item", Host, Tenant, Service)
Rename = Callable[[str], str]
Relabel = Callable[[dict[str, str]], dict[str, str]]

_LABELS_WITH_IDS = tuple(OTHER_VALUE_PREFIX + name for name in ("rack", "tenant", "group"))
_SITE_LABELS = SITE, SHOWN_SITE, OTHER_VALUE_PREFIX + SHOWN_SITE


def with_whole_ids(patch: Patch, site: str) -> Patch:
    """Turns a patch in a site's own names into one for the log."""
    if not site:
        return _with_items(patch, partial(_labelled, site))
    rename = prefix_of(site).__add__
    return _renamed(patch, rename, lambda labels: _with_site(_with_ids(labels, rename), site))


def with_own_names(patch: Patch, site: str) -> Patch:
    """The reverse, for a patch of that site alone."""
    if not site:
        return patch
    start = len(prefix_of(site))

    def rename(whole_id: str) -> str:
        return whole_id[start:]

    return _renamed(patch, rename, lambda labels: _with_ids(source_labels(labels, site), rename))


def labels_with_whole_ids(labels: dict[str, str], of: Target, site: str) -> dict[str, str]:
    """Turns all that a selector can match of a subject from the site's own names into the log's."""
    ids = {"host": ("id", "rack"), "tenant": ("id",), "service": ("id", "tenant", "group")}[of]
    prefix = prefix_of(site)
    return _with_site(_with_ids(labels, prefix.__add__), site) | {name: prefix + labels[name] for name in ids}


def source_labels(labels: dict[str, str], site: str) -> dict[str, str]:
    """Returns the labels without those in which a site's source has no say."""
    overruled = _SITE_LABELS if site else (SITE,)
    if labels.keys().isdisjoint(overruled):
        return labels
    return {name: value for name, value in labels.items() if name not in overruled}


def with_site_labels(patch: Patch, named_sites: Container[str]) -> Patch:
    """For a patch that gives whole ids: labels each subject with the site that its id names."""
    return _with_items(patch, lambda item: _labelled(site_of(item.id, named_sites), item))


def without_hidden_label(item: Host | Tenant | Service) -> Host | Tenant | Service:
    """As people see it. The label `site` tells them the same."""
    return replace(item, labels=source_labels(item.labels, UNNAMED)) if SITE in item.labels else item


def check_patch(patch: Patch, named_sites: Container[str], owner: str | None = None) -> None:
    """Refuses a patch in which a subject reaches into another site, or lacks its own site's labels.

    The source of the site `owner` may name no other site's subject at all.
    """
    for whole_id in ids_in(patch) if owner is not None else ():
        if (site := site_of(whole_id, named_sites)) != owner:
            raise Refusal("conflict", f"{whole_id!r} belongs to {in_words(site)}, which has its own source")
    for of, items in patch.items().items():
        for item in items:
            site = site_of(item.id, named_sites)
            if item.labels.get(SITE, UNNAMED) != site:
                raise Refusal("conflict", f"the site of {item.id!r} was set meanwhile: send it again")
            _check_references(f"{of} {item.id!r}", site, references_of(item), named_sites)
    for update in patch.updates:
        site = site_of(update.service, named_sites)
        _check_references(
            f"service {update.service!r}", site, _placements(update.instances, site), named_sites
        )


def ids_in(patch: Patch) -> Iterator[str]:
    yield from (item.id for items in patch.items().values() for item in items)
    yield from (whole_id for removed in patch.removed().values() for whole_id in removed)
    yield from (update.service for update in patch.updates)


def references_of(item: Host | Tenant | Service) -> Iterator[tuple[str, str]]:
    """Yields each name that must be of the item's own site, after what it is.

    An alias is looked up only at its owner's site, so those of the site with no name may begin as they like.
    """
    site = item.labels.get(SITE, UNNAMED)
    if isinstance(item, Host):
        yield "rack", item.rack
    elif isinstance(item, Service):
        yield from (("group", item.group), ("tenant", item.tenant))
        yield from (("host", host) for host in item.hosts)
        yield from (("dependency", service) for service in item.depends_on)
        yield from [("pool", item.pool)] if item.pool else ()
        yield from _placements(item.instances or (), site)
    if site and not isinstance(item, Tenant):
        yield from (("alias", alias) for alias in item.aliases)


def _placements(instances: tuple[Instance, ...], site: str) -> Iterator[tuple[str, str]]:
    for instance in instances:
        yield "host", instance.host
        yield from (("alias", alias) for alias in instance.aliases if site)


def _check_references(
    subject: str, site: str, references: Iterator[tuple[str, str]], named_sites: Container[str]
) -> None:
    for what, name in references:
        if (other := site_of(name, named_sites)) != site:
            advice = f"Write {prefix_of(site) + name!r}" if not other else "Nothing reaches across sites"
            raise InvalidInput(
                f"inventory: the {subject} is of {in_words(site)}, and its {what} {name!r} is of"
                f" {in_words(other)}. {advice}"
            )


def _with_items(patch: Patch, change: Callable[[Item], Item]) -> Patch:
    changed: dict[str, list[Item]] = {
        field: list(map(change, getattr(patch, field))) for field in ("hosts", "tenants", "services")
    }
    return replace(patch, **changed)


def _labelled(site: str, item: Item) -> Item:
    return replace(item, labels=_with_site(item.labels, site)) if site or SITE in item.labels else item


def _with_site(labels: dict[str, str], site: str) -> dict[str, str]:
    return source_labels(labels, site) | ({SHOWN_SITE: site, SITE: site} if site else {})


def _with_ids(labels: Mapping[str, str], rename: Rename) -> dict[str, str]:
    return {**labels, **{name: rename(labels[name]) for name in _LABELS_WITH_IDS if labels.get(name)}}


def _renamed(patch: Patch, rename: Rename, relabel: Relabel) -> Patch:
    def each(names: tuple[str, ...]) -> tuple[str, ...]:
        return tuple(map(rename, names))

    def placed(instances: tuple[Instance, ...]) -> tuple[Instance, ...]:
        return tuple(
            replace(instance, host=rename(instance.host), aliases=each(instance.aliases))
            for instance in instances
        )

    hosts = [
        replace(
            host,
            id=rename(host.id),
            rack=rename(host.rack),
            aliases=each(host.aliases),
            labels=relabel(host.labels),
        )
        for host in patch.hosts
    ]
    tenants = [
        replace(tenant, id=rename(tenant.id), labels=relabel(tenant.labels)) for tenant in patch.tenants
    ]
    services = [
        replace(
            service,
            id=rename(service.id),
            group=rename(service.group),
            tenant=rename(service.tenant),
            hosts=each(service.hosts),
            depends_on=each(service.depends_on),
            aliases={rename(alias): rename(host) for alias, host in service.aliases.items()},
            gone=each(service.gone),
            instances=service.instances and placed(service.instances),
            pool=service.pool and rename(service.pool),
            labels=relabel(service.labels),
        )
        for service in patch.services
    ]
    updates = [
        replace(update, service=rename(update.service), instances=placed(update.instances))
        for update in patch.updates
    ]
    remove = patch.remove
    removed = (list(map(rename, ids)) for ids in (remove.hosts, remove.tenants, remove.services))
    return Patch(hosts, tenants, services, Removed(*removed), updates)
