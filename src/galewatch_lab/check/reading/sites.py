"""The named sites of a run: their settings and their sources' reads, as of each position.

A log that names no site has none of these rules, and its one source is not followed here.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from operator import itemgetter
from typing import NamedTuple

import msgspec

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Follow, Host, Patch, Service, Setting, Tenant
from galewatch_lab.check.fleet import Fleet
from galewatch_lab.check.policy import SITE_LABEL

UNREAD_S = 60.0
"""A site's hosts are not taken out once its source has been neither read nor set for this long."""
_KUBERNETES = "kubernetes://"


class Site(msgspec.Struct, frozen=True):
    inventory: str | None = None
    prometheus: str | None = None
    actuator: str | None = None


class _Standing(NamedTuple):
    position: int
    sites: dict[str, Site | None]
    """An unset one is None. They are in the order of the last change of their inventory or actuator."""


class Sites:
    def __init__(self) -> None:
        self._standings = [_Standing(0, {"": Site()})]
        self._followers: dict[str, str] = {}
        self._keys: set[str] = set()
        self.reads: dict[str, list[tuple[int, float]]] = defaultdict(list)
        """For each site, the position and the time of each read or setting of its source."""

    # Reading the log, in order

    @property
    def are_named(self) -> bool:
        return len(self._standings[-1].sites) > 1

    def obey(self, position: int, time: float, setting: Setting, fleet: Fleet) -> None:
        if setting.scope is not None or (setting.key and setting.key in self._keys):
            return
        self._keys.add(setting.key)
        sites, name = dict(self._standings[-1].sites), ""
        new: Site | None
        if setting.name in Site.__struct_fields__:
            new = msgspec.structs.replace(sites[""] or Site(), **{setting.name: setting.value})
        elif setting.name.startswith("site."):
            name = setting.name.removeprefix("site.")
            new = msgspec.json.decode(setting.value, type=Site) if setting.value else None
            ids = (id_ for subjects in fleet.ids.values() for id_ in subjects)
            if name not in sites and (new is None or any(id_.startswith(f"{name}/") for id_ in ids)):
                return
        else:
            return
        old, now = sites.get(name) or Site(), new or Site()
        _refuse_shared_sources(now, [site for other, site in sites.items() if site and other != name])
        if name and (old.inventory, old.actuator) != (now.inventory, now.actuator):
            sites.pop(name, None)
        if old.inventory != now.inventory or setting.name == "inventory":
            self._followers.pop(name, None)
            self.reads[name].append((position, time))
        self._standings.append(_Standing(position, sites | {name: new}))

    def follow(self, note: Follow) -> None:
        site = self._standings[-1].sites.get(note.site)
        is_of_its_source = note.source is None or (site is not None and note.source == site.inventory)
        if is_of_its_source and note.replaces == self._followers.get(note.site):
            self._followers[note.site] = note.session

    def note_read(self, position: int, time: float, session: str) -> None:
        for name in (name for name, follower in self._followers.items() if follower == session):
            self.reads[name].append((position, time))

    def admit(self, patch: Patch, session: str) -> bool:
        """Says whether a change is from a follower that stands, if from any, and keeps within each site."""
        if session and session not in self._followers.values():
            return False
        if not self.are_named:
            return True
        given: list[Host | Tenant | Service] = [*patch.hosts, *patch.tenants, *patch.services]
        ids = [
            *(item.id for item in given),
            *patch.remove.hosts,
            *patch.remove.tenants,
            *patch.remove.services,
        ]
        if session and session == self._followers.get("") and any(map(self.of, ids)):
            return False
        links: list[tuple[str, str | None]]
        links = [(host.id, name) for host in patch.hosts for name in (host.rack, *host.aliases)]
        links += [
            (service.id, name)
            for service in patch.services
            for name in (service.group, service.tenant, service.pool, *service.hosts, *service.depends_on)
        ]
        return all(item.labels.get(SITE_LABEL, "") == self.of(item.id) for item in given) and all(
            name is None or self.of(name) == self.of(owner) for owner, name in links
        )

    # Questions

    def of(self, id_: str) -> str:
        """Returns the site that an id is at. A site cannot be named while another's id has its prefix."""
        name, is_prefixed, _ = id_.partition("/")
        return name if is_prefixed and name in self._standings[-1].sites else ""

    def _at(self, position: int) -> dict[str, Site | None]:
        return self._standings[bisect_right(self._standings, position, key=itemgetter(0)) - 1].sites

    @property
    def changed_at(self) -> list[int]:
        return [standing.position for standing in self._standings[1:]] if self.are_named else []

    def actuator_for(self, target: str, position: int) -> str | None:
        site = (sites := self._at(position)).get(self.of(target))
        return (site.actuator or (sites[""] or Site()).actuator) if site else None

    def why_unserved(self, target: str, position: int) -> str | None:
        """Says why no real action may be sent for this target, if so."""
        name, sites = self.of(target), self._at(position)
        if len(sites) == 1:
            return None
        if sites.get(name) is None:
            return f"the site {name} is unset"
        actuator = self.actuator_for(target, position) or ""
        if not actuator.startswith(_KUBERNETES):
            return None
        config = actuator.partition("?")[0]
        served = (
            other
            for field in ("inventory", "actuator")
            for other, site in sites.items()
            if site and (getattr(site, field) or "").partition("?")[0] == config
        )
        return None if next(served, "") == name else f"{actuator} serves another site"

    def unread_for_s(self, target: str, position: int, time: float) -> float:
        """Returns for how long the source of the target's site has not been read. With no source, 0."""
        site, reads = self._at(position).get(name := self.of(target)), self.reads.get(name, [])
        if not (self.are_named and site and site.inventory):
            return 0.0
        count = bisect_right(reads, (position, math.inf))
        return time - reads[count - 1][1]


def _refuse_shared_sources(site: Site, others: list[Site]) -> None:
    """The gate takes or refuses such a site by its `match`, which the checker does not read."""
    for field in "inventory", "prometheus":
        if (source := getattr(site, field)) and any(source == getattr(other, field) for other in others):
            raise InvalidInput(f"the checker cannot judge sites that share their {field}: {source}")
