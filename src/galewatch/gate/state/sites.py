"""The setting of each site, and what the gate remembers of its inventory's source.

The settings `inventory`, `prometheus`, `actuator` and `match` make the site with no name.
"""

import contextlib
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from operator import attrgetter
from pathlib import PurePosixPath

import msgspec
import xxhash
from msgspec.structs import replace
from yarl import URL

from galewatch.actuators.credentials import address_of
from galewatch.actuators.kubernetes import kubeconfig_in
from galewatch.cluster.config import Machine
from galewatch.errors import InvalidInput
from galewatch.gate.records import Follow, Setting, is_outlet, role_of
from galewatch.gate.state.clock import Moment
from galewatch.matchers import compiled
from galewatch.policy.sites.names import SITES_MAX, UNNAMED, in_words

ROLE = "site"
SOURCE_UNREAD_S_MAX = 60.0
TARGETS_PATH = "/api/v1/targets"


class SiteFields(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The value of a setting `site.NAME`, as the log has it."""

    inventory: str | None = None
    prometheus: str | None = None
    actuator: str | None = None
    match: tuple[str, ...] = ()


class Site(SiteFields, frozen=True, kw_only=True):
    name: str = UNNAMED
    is_set: bool = True
    """A site that was unset keeps its subjects and its match, and nothing else."""
    since: int = 0
    """The position at which it got its present inventory and actuator."""
    author: str = ""
    reason: str = ""

    @property
    def setting(self) -> str:
        return f"{ROLE}.{self.name}"

    @property
    def value(self) -> str | None:
        """The text of its setting."""
        fields = SiteFields(self.inventory, self.prometheus, self.actuator, self.match)
        return msgspec.json.encode(fields).decode() if self.is_set else None


class SourceState(msgspec.Struct, frozen=True, omit_defaults=True):
    read: Moment
    """When the source was last read, or was set."""
    follower: Follow | None = None
    notes: bytes = b""
    """The follower's own, from its last `SourceRead`."""
    scrape_intervals_s: dict[str, float] = {}
    """From the same. Gateways store a sample with its job's."""


def name_in(setting: str) -> str:
    return setting.removeprefix(f"{ROLE}.")


def fields_in(value: str) -> SiteFields:
    try:
        return msgspec.json.decode(value, type=SiteFields)
    except msgspec.DecodeError as error:
        raise InvalidInput(f"that is not a site: {error}") from None


def site_after(order: Setting, old: Site | None, position: int) -> Site | None:
    """Returns a named site as an order leaves it, or None if the order unsets one that never was."""
    blank = Site(name=name_in(order.name), since=position, author=order.author, reason=order.reason)
    if order.value is None:
        return old and replace(blank, match=old.match, is_set=False)
    new = fields_in(order.value)
    stays = old and (old.inventory, old.actuator) == (new.inventory, new.actuator)
    return replace(blank, **msgspec.structs.asdict(new), since=old.since if old and stays else position)


def without_outlets(settings: Mapping[str, str | None]) -> dict[str, str | None]:
    """Returns the settings that a drill keeps. A site loses its actuator."""
    kept = {name: value for name, value in settings.items() if not is_outlet(name)}
    for name, value in kept.items():
        if value and role_of(name) == ROLE:
            kept[name] = msgspec.json.encode(replace(fields_in(value), actuator=None)).decode()
    return kept


def check_site(new: Site, sites: Collection[Site]) -> None:
    """Refuses a site that would read what another does. `sites` are all that there are before the order."""
    others = [site for site in sites if site.name != new.name and site.is_set]
    if new.name and new.is_set and sum(bool(site.name) for site in others) >= SITES_MAX:
        raise InvalidInput(f"{SITES_MAX:,} sites are set, which is the limit: unset one first")
    for other in others:
        if new.inventory and new.match == other.match and _source(new.inventory) == _source(other.inventory):
            raise same_source(other.name)
        if share_a_store(new, other):
            _check_sharing(new, other)


def share_a_store(site: Site, other: Site) -> bool:
    return bool(site.prometheus) and _store(site.prometheus) == _store(other.prometheus)


def reads_the_source_of(other: Site, site: Site) -> bool:
    """Whether `other` queries or discovers from the Prometheus whose targets are the inventory of `site`."""
    server = _store(site.inventory)
    return bool(site.inventory) and server in (_store(other.inventory), _store(other.prometheus))


def same_source(other: str) -> InvalidInput:
    return InvalidInput(
        f"{in_words(other)} has the same `inventory` and `match`, so each subject would be listed twice"
    )


def _check_sharing(new: Site, other: Site) -> None:
    shared = f"{in_words(other.name)} has the same `prometheus`"
    for site in new, other:
        if not site.match:
            raise InvalidInput(
                f"{shared}, and {in_words(site.name)} would have no `match`. Sites may share a store only"
                " if each has one, such as cluster=prod"
            )
    # A query may drop the labels that tell sites apart, so its answer cannot show that a series fits both.
    if not compiled(new.match).excludes(compiled(other.match)):
        raise InvalidInput(
            f"{shared}, and one series might fit both sites' `match`. Give both the same label, with values"
            " that exclude each other, such as cluster=east and cluster=~west|north-.*"
        )


def machines_for(site: str, machines: Iterable[Machine]) -> list[str]:
    """Names the machines that take turns to read a site, in order: one of each zone, chosen by a hash.

    The log members read the site with no name, since its files need be on no other machine.
    """
    if not site:
        return sorted(machine.name for machine in machines if machine.holds_log)
    by_zone: dict[int, str] = {}
    for machine in sorted(
        machines, key=lambda machine: xxhash.xxh3_64_intdigest(f"{site} {machine.name}".encode())
    ):
        by_zone.setdefault(machine.zone, machine.name)
    return list(by_zone.values())


def kubeconfig_of(setting: str | None) -> str | None:
    """Returns the file that a Kubernetes actuator or source names."""
    return _kubeconfig_of(setting) if setting else None


@lru_cache(4 * SITES_MAX)
def _kubeconfig_of(setting: str) -> str | None:
    path = kubeconfig_in(setting.partition("?")[0])
    return str(path) if path else None


def sites_by_kubeconfig(sites: Iterable[Site], before: Mapping[str, str], ordered: str) -> dict[str, str]:
    """Says which site each kubeconfig serves after an order about the site `ordered`. Like `before`, it
    leaves out those of the site with no name.

    A kubeconfig serves a site that is discovered through it. Otherwise it passes to a site only by that
    site's own order, and only if its present site no longer names it. So no edit hands it to a third party.
    """
    discovered, acting = defaultdict[str, list[str]](list), defaultdict[str, list[str]](list)
    for site in sorted(sites, key=attrgetter("since")):
        for names, setting in (discovered, site.inventory), (acting, site.actuator):
            if kubeconfig := kubeconfig_of(setting):
                names[kubeconfig].append(site.name)
    served = {}
    for kubeconfig in sorted(discovered.keys() | acting.keys()):
        name, claimants = before.get(kubeconfig, UNNAMED), discovered[kubeconfig] or acting[kubeconfig]
        if name not in claimants and (discovered[kubeconfig] or ordered in claimants):
            name = claimants[0] if discovered[kubeconfig] else ordered
        if name:
            served[kubeconfig] = name
    return served


def _source(inventory: str | None) -> str | None:
    """A URL's query is among its credentials, which only a gateway can compare."""
    source = inventory and (kubeconfig_of(inventory) or inventory.removeprefix("file://"))
    return str(PurePosixPath(source)) if source and source.startswith("/") else source


@lru_cache(4 * SITES_MAX)
def _store(prometheus: str | None) -> object:
    """Two logins at one address may see the same series, so credentials tell no stores apart."""
    with contextlib.suppress(ValueError):
        url = URL(address_of(prometheus or ""))
        return url.host, url.port, url.path.rstrip("/").removesuffix(TARGETS_PATH)
    return prometheus
