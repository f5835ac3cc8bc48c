"""An inventory from Prometheus's scrape targets. No IO.

A target's labels are on every series scraped from it. They are read as telemetry is, so the names agree.

A list is often partial: each job's service discovery answers by itself, a restart forgets every target's
health, and a drain moves targets away. So the list changes only what it *says*. What it merely lacks is
unknown: the inventory keeps it, and marks it as in doubt (see `absences.py`). A new follower cannot tell how
long something has been lacking, and waits anew.
"""

import math
import operator
import re
from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Mapping
from functools import partial

from msgspec.structs import replace

from galewatch.actuators.kubernetes import is_protected
from galewatch.discovery.absences import Absences, Stories, SubjectTargets, TargetSighting
from galewatch.discovery.instances import (
    Placed,
    Roll,
    RollCall,
    Seen,
    ServiceTargets,
    instance_of,
    ready_among,
)
from galewatch.discovery.shares import WHOLE, Share
from galewatch.discovery.source import ALIASES_MAX, DEFAULT, SYSTEM_NAMESPACES_PREFIX, UNLISTED_S, Subject
from galewatch.discovery.table import InventoryTable
from galewatch.discovery.targets import ScrapeTarget, intervals_of, parse_targets
from galewatch.evidence.frames.provenance import BEFORE_ADDRESS
from galewatch.ingest.subjects import NOTHING_KNOWN, Directory, Subjects, first
from galewatch.policy.inventory import Host, Instance, Inventory, Service, Tenant, hosts_of
from galewatch.policy.schema import Labels
from galewatch.policy.source_labels import READY_IN_DOUBT, with_ready_in_doubt


class ListMemory:
    """What one list leaves for the reading of the next."""

    def __init__(self, absences: Absences | None = None) -> None:
        self.absences = absences or Absences()
        self.lacking_since: dict[Hashable, float] = {}
        self.instances: dict[str, dict[str, Seen]] = {}
        """By service."""
        self.intervals_s: dict[str, float] = {}
        """By job."""


def inventory_of(
    text: bytes,
    logged: InventoryTable,
    names: Labels,
    memory: ListMemory | None = None,
    now: float = 0,
    share: Share = WHOLE,
) -> Inventory:
    """A target that is down still counts: it is a part of the fleet that fails. It updates `memory`.

    Only the targets of the site's `share` count.
    """
    memory = memory or ListMemory()
    reading = _ListReader(logged, names, memory, now)
    targets = share.own_among(parse_targets(text), logged)
    inventory = reading.inventory(targets)
    reading.note_intervals(intervals_of(targets))
    vars(memory).update(vars(reading.after))
    return inventory


class _ListReader:
    def __init__(self, logged: InventoryTable, names: Labels, before: ListMemory, now: float) -> None:
        self._logged, self._names, self._now = logged, names, now
        self._before, self.after = before, ListMemory(before.absences)
        self._absences = before.absences
        self._directory = Directory()
        self._subjects = Subjects(names, self._directory)

    def inventory(self, targets: list[ScrapeTarget]) -> Inventory:
        names, directory = self._names, self._directory
        directory.update(self._aliases_of_hosts(targets), {})
        on_host = defaultdict[str, list[ScrapeTarget]](list)
        by_name = defaultdict[str, defaultdict[str, Placed]](lambda: defaultdict(list))
        everywhere = [
            (directory.host(one.named_host(names) or first(names.address, one.labels) or ""), one)
            for one in targets
        ]
        for host, target in everywhere:
            if host in directory.hosts:
                on_host[host].append(target)
                if name := self._subjects.take("service", dict(target.labels))[0]:
                    by_name[name][first(names.namespace, target.labels) or ""].append((host, target))
        by_id, home = defaultdict[str, Placed](list), dict[str, str]()
        for name, by_namespace in by_name.items():
            homes = self._namespaces_of(name, by_namespace) or by_namespace.keys() - {""}
            for namespace, placed in by_namespace.items():
                # A name is its id for as long as one namespace has it. Those that come later give way.
                whole = f"{namespace}/{name}"
                is_plain = (
                    not namespace
                    or "/" in name
                    or (homes == {namespace} and whole not in self._logged.services)
                )
                by_id[name if is_plain else whole] += placed
                if is_plain and namespace:
                    home[name] = namespace
        listings = {name: self._listing(name, placed) for name, placed in by_id.items()}
        self._note_sightings(everywhere, by_id, listings)
        services = [self._service(name, listings[name], home.get(name)) for name in sorted(by_id)]
        for name in (self._before.instances.keys() & self._logged.services.keys()) - by_id.keys():
            self.after.instances[name] = {
                id_: Seen(one.jobs) for id_, one in self._before.instances[name].items()
            }
        unlisted = {host for service in services for host in service.hosts} - on_host.keys()
        hosts = [*self._hosts(on_host), *map(self._unlisted_host, sorted(unlisted))]
        return Inventory(hosts, self._tenants(targets, services), services)

    def _note_sightings(
        self, everywhere: Placed, by_service: Mapping[str, Placed], listings: Mapping[str, ServiceTargets]
    ) -> None:
        names, sightings = self._names, []
        service_of = {id(target): name for name, placed in by_service.items() for _, target in placed}
        logged = {
            name: self._logged.instances.get(name) or {one.id for one in self._logged_instances(name)}
            for name in by_service
        }
        for host, target in everywhere:
            subjects: tuple[Subject, ...] = ("host", host), ("tenant", self._tenant_of(target))
            instance, came_at = None, -math.inf
            if service := service_of.get(id(target)):
                subjects += (("service", service),)
                instance = instance_of(target, host, names, listings[service].has_pods)
                if instance and logged[service] and instance not in logged[service]:
                    came_at = self._now
            sightings.append(TargetSighting(target.key(names), target, subjects, instance, came_at))
        self._absences.take(
            sightings, lambda one: ("host", self._called(one[1])) if one[0] == "host" else one, self._now
        )

    def _tenant_of(self, target: ScrapeTarget) -> str:
        return self._subjects.take("tenant", dict(target.labels))[2] or ""

    def note_intervals(self, listed: dict[str, float]) -> None:
        """A job that this server lacks for now may still be scraped by its twin."""
        was = self._before.intervals_s
        jobs = {key: key.partition(BEFORE_ADDRESS)[0] for key in was}
        lacking = {
            key: was[key] for key, job in jobs.items() if job not in listed and self._is_awaited(("job", job))
        }
        self.after.intervals_s = lacking | listed

    def _aliases_of_hosts(self, targets: list[ScrapeTarget]) -> dict[str, list[str]]:
        """One target may name a host that another gives only by its address. The name outlasts it."""
        names, logged = self._names, self._logged.hosts
        hosts, claimants = set[str](), defaultdict[str, set[str]](set)
        for target in targets:
            named = NOTHING_KNOWN.host(target.named_host(names) or "")
            hosts.add(named)
            for address in filter(
                None, (target.machine_address(names), target.discovered_labels.pods_node_ip)
            ):
                claimants[address].update(filter(None, [named]))
        called = {alias: host.id for host in logged.values() for alias in host.aliases}
        owners = {
            address: min(its, default=address if address in hosts else called.get(address, address))
            for address, its in claimants.items()
            if len(its) < 2
        }
        aliases: dict[str, list[str]] = {host: [] for host in sorted({*hosts, *owners.values()} - {""})}
        for address, host in owners.items():
            if address not in aliases:
                aliases[host].append(address)
        has_moved = {host for host, its in aliases.items() if any(called.get(one) != host for one in its)}
        for alias, host in called.items():
            is_free = alias not in claimants and alias not in aliases
            if is_free and host in aliases and host not in has_moved and self._is_awaited(("alias", alias)):
                aliases[host].append(alias)
        return {host: sorted(its)[:ALIASES_MAX] for host, its in aliases.items()}

    def _hosts(self, on_host: Mapping[str, list[ScrapeTarget]]) -> list[Host]:
        logged = {self._called(name): host for name, host in self._logged.hosts.items()}
        logged.update(self._logged.hosts)  # One that was known by its address may have been given a name.
        scraped = {host: [one for one in its if not one.is_probe] for host, its in on_host.items()}
        ready = ready_among(scraped, {name: logged[name].ready for name in on_host if name in logged})
        return [self._host(name, on_host[name], logged.get(name), name in ready) for name in sorted(on_host)]

    def _host(self, name: str, targets: list[ScrapeTarget], was: Host | None, is_ready: bool) -> Host:
        def protection(speakers: list[ScrapeTarget]) -> bool | None:
            return _protection([target for target in speakers if target.is_hosts_own(self._names)])

        witnesses, protected, is_in_doubt = self._absences.of(("host", name)), protection(targets), False
        if was and was.protected and not protected:
            is_spoken_for = any(target.is_hosts_own(self._names) for target in targets)
            protected = witnesses.stories(protection, True).late or not is_spoken_for
        if was and not any(target.serves and not target.is_probe for target in targets):
            is_in_doubt = _is_readiness_in_doubt(witnesses, was)
        rack = _placing(witnesses, ["rack"], was.rack if was else None, DEFAULT)
        return Host(
            name,
            rack.late,
            tuple(self._directory.hosts[name]),
            is_ready or is_in_doubt,
            bool(protected),
            labels=with_ready_in_doubt(witnesses.labels(was.labels if was else None, rack=rack), is_in_doubt),
        )

    def _unlisted_host(self, name: str) -> Host:
        """That of an instance which is kept."""
        host, taken = self._logged.hosts[name], self._directory.host_called
        aliases = tuple(alias for alias in host.aliases if alias not in taken)
        return replace(host, aliases=aliases, unlisted=True)

    def _tenants(self, targets: list[ScrapeTarget], services: list[Service]) -> list[Tenant]:
        names, logged = self._names, self._logged.tenants
        tenants = set(map(self._tenant_of, targets)) - {""}
        pairs = {(first(names.tenant, one.labels), first(names.namespace, one.labels)) for one in targets}
        by_label = {tenant for tenant, namespace in pairs if namespace and tenant != namespace}
        used = {service.tenant for service in services}
        by_label.update(name for name in used - tenants if name in logged and logged[name].by_label)
        return [
            Tenant(
                name,
                name in by_label,
                name.startswith(SYSTEM_NAMESPACES_PREFIX),
                labels=self._absences.of(("tenant", name)).labels(
                    logged[name].labels if name in logged else None
                ),
            )
            for name in sorted(tenants | used)
        ]

    def _namespaces_of(self, name: str, listed: Mapping[str, Placed]) -> set[str]:
        """Those of the inventory's service with this id. Where nothing names them, its hosts may tell."""
        logged = self._logged
        if name not in logged.services:
            return set()
        of_pods = {pod.partition("/")[0] for pod in logged.instances.get(name, ()) if "/" in pod}
        if known := of_pods or set(filter(None, [logged.services[name].namespace])):
            return known
        tenant = logged.tenants[logged.services[name].tenant]
        if not (tenant.by_label or tenant.id == DEFAULT):
            return {tenant.id}
        hosts = {one.host for one in self._logged_instances(name)}
        candidates = {
            namespace: {host for host, _ in placed}
            for namespace, placed in listed.items()
            if namespace and f"{namespace}/{name}" not in logged.services
        }
        for fits in operator.eq, operator.and_:
            if fitting := {namespace for namespace, its in candidates.items() if fits(its, hosts)}:
                return fitting
        return set(candidates)

    def _listing(self, name: str, placed: Placed) -> ServiceTargets:
        names = self._names
        has_pods = any(first(names.pod, one.labels) or one.discovered_labels.pods_node for _, one in placed)
        has_pods |= name in self._logged.instances and all(one.is_probe for _, one in placed)
        return ServiceTargets(placed, names, has_pods)

    def _service(self, name: str, listing: ServiceTargets, namespace: str | None) -> Service:
        names, was = self._names, self._logged.services.get(name)
        instances, unconfirmed, is_in_doubt = self._instances(name, listing, was)
        self._absences.forget_replaced(name, {instance.id for instance in instances})
        witnesses = self._absences.of(("service", name))
        tenant = _placing(witnesses, names.tenant + names.namespace, was.tenant if was else None, DEFAULT)
        old_group = was and (tenant.late if was.group == was.tenant else was.group)
        group = _placing(witnesses, ["group"], old_group or None, tenant.late)
        version, protected = _version(witnesses.targets), _protection(witnesses.targets)
        if was and was.version and version:
            # New instances explain a new version, even to a follower that began in mid-rollout.
            is_rolling = bool(witnesses.arrivals())
            version = (
                witnesses.seen_stories(_version) if is_rolling else witnesses.stories(_version, was.version)
            ).late
        if was and was.protected and not protected:
            protected = witnesses.stories(_protection, True).late or protected
        labels = witnesses.labels(was.labels if was else None, tenant=tenant, group=group)
        return Service(
            name,
            group.late,
            tenant.late,
            hosts_of(instances),
            version or (was.version if was else ""),
            instances=instances if listing.has_pods else None,
            gone=() if listing.has_pods else hosts_of(one for one in instances if not one.ready),
            protected=tenant.late.startswith(SYSTEM_NAMESPACES_PREFIX) if protected is None else protected,
            version_by_label=True,
            namespace=namespace or (was.namespace if was else None),
            unconfirmed=unconfirmed,
            labels=with_ready_in_doubt(labels, is_in_doubt),
        )

    def _instances(self, name: str, listing: ServiceTargets, was: Service | None) -> RollCall:
        roll = Roll(
            listing,
            {one.id: one for one in self._logged_instances(name)},
            self._before.instances.get(name, {}),
            lambda what, for_s: self._is_awaited((name, what), for_s),
            self._absences.short_jobs,
            self._now,
        )
        self.after.instances[name] = roll.seen
        was_confirmed = not (was and was.unconfirmed)
        was_in_doubt = was is not None and (was.unconfirmed or READY_IN_DOUBT in was.labels)
        return roll.call(listing.has_pods == (name in self._logged.instances), was_confirmed, was_in_doubt)

    def _logged_instances(self, service: str) -> Iterable[Instance]:
        """On their hosts as those are called now."""
        logged, called = self._logged, self._called
        if service in logged.instances:
            return (replace(one, host=called(one.host)) for one in logged.instances[service].values())
        if not (was := logged.services.get(service)):
            return ()
        gone = set(was.gone)
        return (Instance(called(host), called(host), ready=host not in gone) for host in was.hosts)

    def _called(self, host: str) -> str:
        """What the list calls a host of the inventory."""
        return self._directory.host_called.get(host, host)

    def _is_awaited(self, what: Hashable, for_s: float = UNLISTED_S) -> bool:
        """Notes that the list lacks something, and says whether that is still taken for a passing gap."""
        since = self.after.lacking_since[what] = self._before.lacking_since.get(what, self._now)
        return self._now - since < for_s


def _placing(witnesses: SubjectTargets, keys: list[str], was: str | None, default: str) -> Stories[str]:
    """Reads a rack, group or tenant both ways. `was` is None for a subject that is new."""
    read = partial(_commonest, keys)
    late, gone = witnesses.seen_stories(read) if was is None else witnesses.stories(read, was)
    return Stories(late or default, gone or default)


def _protection(targets: list[ScrapeTarget]) -> bool | None:
    said = {one.labels["protected"] for one in targets if one.labels.get("protected")}
    return any(map(is_protected, said)) if said else None


def _is_readiness_in_doubt(witnesses: SubjectTargets, was: Host) -> bool:
    """Says whether missing targets decide if a host is ready. None of its listed ones is seen to serve."""
    was_in_doubt = READY_IN_DOUBT in was.labels
    read = partial(_serve, was.ready and not was_in_doubt)
    late, gone = witnesses.stories(read, not read(witnesses.targets) if was_in_doubt else was.ready)
    return late != gone


def _serve(did: bool, targets: list[ScrapeTarget]) -> bool:
    """Whether a host's targets show it to be ready. Probes say nothing, so one with no other counts."""
    healths = [did if one.serves is None else one.serves for one in targets if not one.is_probe]
    return not healths or any(healths)


def _version(targets: list[ScrapeTarget]) -> str | None:
    """A label with no digit, such as `canary` or `blue`, is a role."""
    return _commonest(
        ["version"], [one for one in targets if re.search(r"\d", one.labels.get("version", ""))]
    )


def _commonest(keys: list[str], targets: Iterable[ScrapeTarget]) -> str | None:
    """Prometheus lists targets in no fixed order, so a tie goes by the alphabet."""
    counts = Counter(filter(None, (first(keys, target.labels) for target in targets)))
    return max(sorted(counts), key=counts.__getitem__, default=None)
