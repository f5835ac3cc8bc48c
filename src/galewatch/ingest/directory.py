"""The names by which telemetry may call the inventory's hosts, services and instances."""

import time
from collections import OrderedDict
from collections.abc import Iterable, Mapping, Sequence
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from galewatch.policy.aliases import without_port
from galewatch.policy.leavers import Leaver, Leavers, Whose

BUCKETS = 1 << 20
LEAVING_S, LEAVING_MAX = 3600.0, 100_000
"""A pod leaves the inventory as it begins to terminate, and may report for the whole of its grace period."""
_NONE: Mapping[str, str] = {}


class NameChanges:
    """When each name last changed its meaning, so that answers about the others can be kept."""

    def __init__(self) -> None:
        self.version = 0
        self.changed_at: NDArray[np.int64] = np.zeros(BUCKETS, np.int64)
        """For each bucket of names, the version in which one of them last changed."""

    def note(self, buckets: set[int]) -> None:
        # In this order, a reader on another thread never keeps an old answer under the new version.
        self.changed_at[list(buckets)] = self.version + 1
        self.version += 1


class Directory:
    """Of one site, in that site's own names."""

    def __init__(self, site: str = "", changes: NameChanges | None = None) -> None:
        """All sites' directories share their `changes`."""
        self.site, self._salt, self.changes = site, hash(site), changes or NameChanges()
        self.hosts: dict[str, Sequence[str]] = {}
        self.host_called: dict[str, str] = {}
        self.services: dict[str, dict[str, str]] = {}
        """For each, the names of its instances, with their hosts."""
        self.instance_ids: dict[str, dict[str, str]] = {}
        """For each service that lists instances, their ids and aliases, with the id."""
        self.owners: dict[str, str | set[str]] = {}
        """For each name of an instance, its service. An id, unlike an alias, may be in several."""
        self.leavers = Leavers([])
        self._left_at = OrderedDict[str, float]()

    def at(self, site: str) -> "Directory":
        """Returns a site's directory. That of a site which it does not know is empty."""
        return self if site == self.site else Directory(site, self.changes)

    @property
    def service_count(self) -> int:
        """At all sites."""
        return len(self.services)

    def locate(self, whole_id: str) -> tuple["Directory", str]:
        """Returns the directory of an id's site, and the name that it has there."""
        return self, whole_id

    def buckets_of(self, names: Iterable[str]) -> set[int]:
        """None is 0, so that bucket never changes."""
        salt = self._salt
        return {(hash(name) ^ salt) % BUCKETS or 1 for name in names}

    def fill(self, services: Iterable[tuple[str, dict[str, str], dict[str, str]]]) -> None:
        """As `update`, for a directory that has no services and no readers yet. It keeps the dictionaries."""
        for service, placed, ids in services:
            self.services[service] = placed
            if ids:
                self.instance_ids[service] = ids
            for name in placed:
                self._own(name, service)

    def recall(self, renamed_ago_s: Mapping[str, float]) -> None:
        """After `fill`. Those of these names that no service has now have left."""
        now = time.monotonic()
        for name in sorted(renamed_ago_s.keys() - self.owners.keys(), key=lambda name: -renamed_ago_s[name]):
            self._left_at[name] = now - renamed_ago_s[name]

    def update(
        self,
        hosts: Mapping[str, Sequence[str] | None],
        services: Mapping[str, Mapping[str, str] | None],
        instances: Mapping[str, Mapping[str, str] | None] = {},
        renamed: Iterable[tuple[str, str, str | None, str | None]] = (),
    ) -> None:
        """None stands for one that has left. A host's alias belongs to whichever was last given with it.

        `renamed` changes single names of a service's instances: a service, a name, its host and its id.
        """
        renamed = list(renamed)
        had_addresses = {one: self.lists_addresses(one) for one in {*services, *(one[0] for one in renamed)}}
        changed = [name for host, aliases in hosts.items() for name in self._update_host(host, aliases)]
        for service, placed in services.items():
            changed += self._update_service(service, placed, instances.get(service) or _NONE)
        changed += [name for one in renamed for name in self._rename(*one)]
        changed += [one for one, had in had_addresses.items() if had != self.lists_addresses(one)]
        self._note_changes(changed)

    def follow_leavers(self, told: Iterable[tuple[Whose, Leaver | None]], log_time: float) -> None:
        """None stands for one that has been forgotten."""
        changed: list[Leaver | None] = []
        for whose, new in told:
            changed += self.leavers.forget(whose), new
            if new:
                self.leavers.add(new)
        if changed := [*changed, *self.leavers.expire(log_time)]:
            self._note_changes(name for one in changed if one for name in one.names)
        self._end_leaving()

    def _end_leaving(self) -> None:
        """Forgets the names that left long ago, and has the series that rest on them read again."""
        left_at, ended, now = self._left_at, [], time.monotonic()
        while left_at and (len(left_at) > LEAVING_MAX or now - next(iter(left_at.values())) >= LEAVING_S):
            ended.append(left_at.popitem(last=False)[0])
        if ended:
            self._note_changes(ended)

    def _note_changes(self, changed: Iterable[str]) -> None:
        self.changes.note(self.buckets_of(changed))

    def host(self, name: str) -> str:
        """The id for a name that may be an alias, and may have a port. An unknown one only loses its port."""
        if name in self.hosts:
            return name
        if host := self.host_called.get(name):
            return host
        bare = without_port(name)
        return bare if bare in self.hosts else self.host_called.get(bare, bare)

    def lists_hosts(self, service: str) -> bool:
        """Whether it is a service, and lists no instances."""
        return service in self.services and service not in self.instance_ids

    def lists_addresses(self, service: str) -> bool:
        """Whether its listed instances have aliases. The first few tell."""
        ids = self.instance_ids.get(service, _NONE)
        return any(name != id_ for name, id_ in islice(ids.items(), 64))

    def owner(self, instance: str) -> str | None:
        owners = self.owners.get(instance)
        return owners if isinstance(owners, str) else None

    def hosts_of(self, instance: str) -> set[str]:
        """Where the instances that have this name run."""
        owners = self.owners.get(instance, ())
        services = [owners] if isinstance(owners, str) else list(owners)
        return {host for one in services if (host := self.services.get(one, _NONE).get(instance))}

    def note_left(self, instances: Iterable[str]) -> None:
        """For a directory that is told of no services. Each counts as having left when it is first noted."""
        for name in instances:
            self._note_leaving(name, name not in self._left_at, is_listed=False)

    def is_leaving(self, instance: str | None) -> bool:
        """Whether a service listed it until lately, as an id or an alias."""
        left_at = self._left_at.get(instance or "")
        return left_at is not None and time.monotonic() - left_at < LEAVING_S

    def has_left(self, service: str | None, instance: str | None) -> bool:
        """As `is_leaving`, at the site of a service with this whole id. What is recalled has no site.

        With no service, the instance has its site's prefix.
        """
        directory, own_name = self.locate(service or instance or "")
        return self.is_leaving(instance) or directory.is_leaving(instance if service else own_name)

    def _update_host(self, host: str, aliases: Sequence[str] | None) -> Iterable[str]:
        before = self.hosts.get(host, ())
        self.host_called.update(dict.fromkeys(aliases or (), host))
        for alias in set(before).difference(aliases or ()):
            if self.host_called.get(alias) == host:
                del self.host_called[alias]
        if aliases is None:
            self.hosts.pop(host, None)
        else:
            self.hosts[host] = aliases
        return host, *before, *(aliases or ())

    def _update_service(
        self, service: str, placed: Mapping[str, str] | None, ids: Mapping[str, str]
    ) -> Iterable[str]:
        before, after = self.services.get(service, _NONE), placed or _NONE
        ids_before = self.instance_ids.get(service, _NONE)
        changed = [name for name, _ in (before.items() ^ after.items()) | (ids_before.items() ^ ids.items())]
        if (service in self.services, bool(ids_before)) != (placed is not None, bool(ids)):
            changed.append(service)
        for name in after.keys() - before.keys():
            self._own(name, service)
        for name in before.keys() - after.keys():
            self._disown(name, service)
        for name in changed:
            self._note_leaving(name, name in ids_before, name in ids)
        if ids:
            self.instance_ids[service] = dict(ids)
        else:
            self.instance_ids.pop(service, None)
        if placed is None:
            self.services.pop(service, None)
        else:
            self.services[service] = dict(placed)
        return changed

    def _rename(self, service: str, name: str, host: str | None, id_: str | None) -> Iterable[str]:
        placed, ids = self.services[service], self.instance_ids.get(service, {})
        had_ids = bool(ids)
        self._note_leaving(name, name in ids, id_ is not None)
        if (name in placed) != (host is not None):
            (self._disown if host is None else self._own)(name, service)
        for table, value in (placed, host), (ids, id_):
            if value is None:
                table.pop(name, None)
            else:
                table[name] = value
        if ids:
            self.instance_ids[service] = ids
        else:
            self.instance_ids.pop(service, None)
        return [name] if had_ids == bool(ids) else [name, service]

    def _note_leaving(self, name: str, was_listed: bool, is_listed: bool) -> None:
        if is_listed:
            self._left_at.pop(name, None)
        elif was_listed:
            self._left_at[name] = time.monotonic()
            self._left_at.move_to_end(name)
            if len(self._left_at) > LEAVING_MAX:
                self._end_leaving()

    def _own(self, name: str, service: str) -> None:
        owners = self.owners.setdefault(name, service)
        if isinstance(owners, set):
            owners.add(service)
        elif owners != service:
            self.owners[name] = {owners, service}

    def _disown(self, name: str, service: str) -> None:
        if isinstance(owners := self.owners[name], str):
            del self.owners[name]
            return
        owners.remove(service)
        if len(owners) == 1:
            self.owners[name] = owners.pop()
