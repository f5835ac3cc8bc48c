"""Divides the names of the whole inventory into a directory for each site, in that site's own names.

So an alias or a pod's name means something only at its own site, however many other sites use it too.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence

from galewatch.ingest.directory import Directory
from galewatch.policy.leavers import Leaver, Whose
from galewatch.policy.sites.names import UNNAMED, prefix_of, site_of

Renamed = tuple[str, str, str | None, str | None]


class Directories(Directory):
    """It is told of whole ids. As a directory, it is that of the site with no name."""

    def __init__(self, named_sites: Collection[str] = ()) -> None:
        super().__init__()
        self._named: dict[str, Directory] = {}
        self.follow_sites(named_sites)

    def at(self, site: str) -> Directory:
        return self._named.get(site) or super().at(site)

    @property
    def service_count(self) -> int:
        return len(self.services) + sum(len(directory.services) for directory in self._named.values())

    def locate(self, whole_id: str) -> tuple[Directory, str]:
        site = site_of(whole_id, self._named)
        return self.at(site), whole_id.removeprefix(prefix_of(site))

    def follow_sites(self, named_sites: Collection[str]) -> None:
        """A gate may tell of a new site's subjects a moment before it tells of the site."""
        if len(named_sites) == len(self._named) or not (new := set(named_sites) - self._named.keys()):
            return
        self._named = self._named | {site: Directory(site, self.changes) for site in new}
        hosts = {host: aliases for host, aliases in self.hosts.items() if site_of(host, new)}
        services = {service: placed for service, placed in self.services.items() if site_of(service, new)}
        instances = {service: self.instance_ids.get(service) for service in services}
        if hosts or services:
            super().update(dict.fromkeys(hosts), dict.fromkeys(services))
            self.update(hosts, services, instances)

    def fill(self, services: Iterable[tuple[str, dict[str, str], dict[str, str]]]) -> None:
        for service, placed, ids in services:
            if site := site_of(service, self._named):
                self._named[site].fill([_own_service(prefix_of(site), service, placed, ids)])
            else:
                super().fill([(service, placed, ids)])

    def update(
        self,
        hosts: Mapping[str, Sequence[str] | None],
        services: Mapping[str, Mapping[str, str] | None],
        instances: Mapping[str, Mapping[str, str] | None] = {},
        renamed: Iterable[Renamed] = (),
    ) -> None:
        if not self._named:
            return super().update(hosts, services, instances, renamed)
        news = defaultdict[str, _News](_News)
        for host, aliases in hosts.items():
            prefix = prefix_of(site := site_of(host, self._named))
            own_aliases = aliases and tuple(alias.removeprefix(prefix) for alias in aliases)
            news[site].hosts[host.removeprefix(prefix)] = own_aliases
        for service, placed in services.items():
            site = site_of(service, self._named)
            name, own, ids = _own_service(
                prefix_of(site), service, placed or {}, instances.get(service) or {}
            )
            news[site].services[name], news[site].instances[name] = None if placed is None else own, ids
        for service, name, place, id_ in renamed:
            prefix = prefix_of(site := site_of(service, self._named))
            service = service.removeprefix(prefix)
            is_id = name == (id_ or self.at(site).instance_ids.get(service, {}).get(name))
            name = name if is_id else name.removeprefix(prefix)
            news[site].renamed.append((service, name, place and place.removeprefix(prefix), id_))
        for site, told in news.items():
            Directory.update(self.at(site), told.hosts, told.services, told.instances, told.renamed)
        return None

    def follow_leavers(self, told: Iterable[tuple[Whose, Leaver | None]], log_time: float) -> None:
        by_site = defaultdict[str, list[tuple[Whose, Leaver | None]]](list)
        for (service, id_), leaver in told:
            prefix = prefix_of(site := site_of(service, self._named))
            by_site[site].append(
                ((service.removeprefix(prefix), id_), leaver and _own_leaver(prefix, leaver))
            )
        for site in UNNAMED, *self._named:
            directory = self.at(site)
            if site in by_site or directory.leavers.all or directory._left_at:
                Directory.follow_leavers(directory, by_site[site], log_time)


class _News:
    """What one update says of one site."""

    def __init__(self) -> None:
        self.hosts: dict[str, Sequence[str] | None] = {}
        self.services: dict[str, Mapping[str, str] | None] = {}
        self.instances: dict[str, Mapping[str, str] | None] = {}
        self.renamed: list[Renamed] = []


def _own_service(
    prefix: str, service: str, placed: Mapping[str, str], ids: Mapping[str, str]
) -> tuple[str, dict[str, str], dict[str, str]]:
    """An instance's id has no prefix, even if it begins like one. Its aliases have."""

    def own(name: str) -> str:
        return name if ids.get(name) == name else name.removeprefix(prefix)

    return (
        service.removeprefix(prefix),
        {own(name): host.removeprefix(prefix) for name, host in placed.items()},
        {own(name): id_ for name, id_ in ids.items()},
    )


def _own_leaver(prefix: str, leaver: Leaver) -> Leaver:
    service, host = leaver.service.removeprefix(prefix), leaver.host.removeprefix(prefix)
    return Leaver(
        service, leaver.id, host, tuple(alias.removeprefix(prefix) for alias in leaver.aliases), leaver.time
    )
