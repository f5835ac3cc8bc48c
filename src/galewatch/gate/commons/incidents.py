"""Incidents: racks in which many hosts are failing at once, with the hosts and services that fail there.

    no incident ──five hosts of a rack are failing──▶ open ──fewer than two have been for a minute──▶ closed

The deciders report which needs are failing, and all else follows from that, the racks and the excuses. An
incident changes no decision. It only groups pages, and lets one order name many targets.

A host stays a member after it has recovered, since its undo belongs to the same failure. A service is one
only while it fails nowhere else, or while the replicas blame the rack for its errors.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable

from msgspec.structs import replace

from galewatch.evidence.causes import Culprit
from galewatch.gate.commons.outages import Outages
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.incidents import (
    FailureChanges,
    Incident,
    IncidentState,
    Member,
    Membership,
    rack_key,
)
from galewatch.policy.world import Need, split_key, target_key

OPENS_AT_HOSTS, LASTS_AT_HOSTS = 5, 2
QUIET_S = 60.0
CLOSED_MAX, CLOSED_MEMBERS_MAX = 1000, 100_000
"""The oldest closed incidents are forgotten beyond either of these, unless they are on hold."""


class Incidents:
    def __init__(
        self,
        state: IncidentState,
        fleet: FleetSummary,
        clock: Clock,
        pages: Pages,
        outages: Outages,
        open_by_key: dict[str, int],
    ) -> None:
        """It fills `open_by_key` with the open incident of each member and rack, and keeps that true."""
        self._state, self._fleet, self._clock = state, fleet, clock
        self._pages, self._outages, self._open_by_key = pages, outages, open_by_key
        self.held: Callable[[], Collection[int]] = tuple
        """Returns the incidents that are on hold."""
        self._failing = _Failing(fleet)
        for need, hosts in state.failures.items():
            self._failing.put(need, None, hosts)
        self._failing.changed_racks.clear()
        self._failing.changed_services.clear()
        self._failing.new_hosts.clear()
        self._keys = defaultdict[int, list[str]](list)
        """All that have ever been members of each incident."""
        self._latest: dict[str, int] = {}
        """The incident of each member that has not left, open or closed."""
        self._open = {id_ for id_, incident in state.by_id.items() if incident.closed is None}
        open_by_key.update({rack_key(state.by_id[id_].rack): id_ for id_ in self._open})
        for (id_, key), membership in state.members.items():
            self._keys[id_].append(key)
            if not membership.has_left:
                self._latest[key] = id_
                if id_ in self._open:
                    open_by_key[key] = id_

    def members_of(self, incident: int) -> list[Member]:
        return [Member(incident, key) for key in self._keys.get(incident, ())]

    def describe(self, id_: int) -> tuple[str, dict[str, str]]:
        """Returns the first words and the details of an incident's page."""
        if (incident := self._state.by_id.get(id_)) is None or incident.closed is not None:
            return f"Incident {id_} has closed", {"incident": str(id_)}
        count = f"{len(self._failing.by_rack.get(incident.rack, ())):,} of {incident.rack_size:,}"
        summary = f"Incident {id_}: {count} hosts of the rack {incident.rack} are failing"
        return summary, {"incident": str(id_), "rack": incident.rack}

    def take_newly_held(self) -> list[Member]:
        members = list(self._state.newly_held)
        for member in members:
            del self._state.newly_held[member]
        return members

    # What has changed in a round

    def follow_inventory(self) -> None:
        """Call it once the fleet's summary has followed a change."""
        if self._failing.kinds_of_hosts:
            self._failing.follow_racks(name for of, name in self._fleet.followed.relabelled if of == "host")

    def follow(self, each: Iterable[FailureChanges]) -> None:
        """Takes every decider's changes, and then opens incidents and admits members."""
        failures, failing = self._state.failures, self._failing
        for need, hosts in sorted(change for changes in each for change in changes.items()):
            failing.put(need, failures.get(need), hosts)
            if hosts is None:
                del failures[need]
            else:
                failures[need] = hosts
        for rack in sorted(failing.changed_racks):
            self._follow_rack(rack)
        if self._open:
            for host in sorted(failing.new_hosts):
                if id_ := self._open_by_key.get(rack_key(failing.rack_of.get(host, ""))):
                    self._admit_host(id_, host)
            self.follow_services(failing.changed_services)
        for changed in failing.changed_racks, failing.new_hosts, failing.changed_services:
            changed.clear()

    def _follow_rack(self, rack: str) -> None:
        failing, state = self._failing, self._state
        hosts = failing.by_rack.get(rack, ())
        if id_ := self._open_by_key.get(rack_key(rack)):
            incident, is_quiet = state.by_id[id_], len(hosts) < LASTS_AT_HOSTS
            if is_quiet != (incident.quiet_since is not None):
                state.by_id[id_] = replace(incident, quiet_since=self._clock.now if is_quiet else None)
            self._pages.of_incidents.stir(id_)
        elif rack and len(hosts) >= OPENS_AT_HOSTS:
            id_ = state.last_id = state.last_id + 1
            state.by_id[id_] = Incident(rack, float(self._clock.time), self._fleet.rack_size(rack))
            self._open.add(id_)
            self._open_by_key[rack_key(rack)] = id_
            self._pages.reroute_targets([rack])
            failing.new_hosts.update(hosts)
            failing.changed_services.update(self._outages.excused_by(Culprit("rack", rack)))

    def _admit_host(self, id_: int, host: str) -> None:
        if self._put_member(target_key("host", host), id_):
            self._failing.changed_services.update(self._failing.services_on.get(host, ()))

    def follow_services(self, services: Iterable[str]) -> None:
        """Admits or dismisses services whose failing instances or excuses may have changed."""
        for service in sorted(services) if self._open else ():
            key, id_ = target_key("service", service), self._incident_for(service)
            if id_ or key in self._open_by_key:
                self._put_member(key, id_)

    def _incident_for(self, service: str) -> int:
        hosts = self._failing.hosts_of(service)
        of_hosts = {self._open_by_key.get(target_key("host", host), 0) for host in hosts}
        if len(of_hosts) == 1 and 0 not in of_hosts:
            return of_hosts.pop()
        culprit = self._outages.culprit_for(service)
        return self._open_by_key.get(rack_key(culprit.name), 0) if culprit and culprit.kind == "rack" else 0

    def _put_member(self, key: str, id_: int) -> bool:
        """Moves a target into an open incident, or with 0 out of one. Returns whether that is a change."""
        members, former = self._state.members, self._latest.get(key, 0)
        if id_ == former:
            return False
        if former:
            member = Member(former, key)
            members[member] = members[member]._replace(has_left=True)
            del self._latest[key]
            self._open_by_key.pop(key, None)
        if id_:
            if (member := Member(id_, key)) not in members:
                self._keys[id_].append(key)
                if id_ in self.held():
                    self._state.newly_held[member] = None
            members[member] = Membership(self._clock.position)
            self._latest[key] = self._open_by_key[key] = id_
        if self._pages.listing.standing:
            self._pages.reroute_targets([split_key(key)[1]])
        return True

    # Closing

    def review(self) -> None:
        """Call it about once a second."""
        by_id, count = self._state.by_id, len(self._open)
        for id_ in sorted(self._open):
            incident = by_id[id_]
            if incident.quiet_since and self._clock.left_s(incident.quiet_since, QUIET_S) <= 0:
                self._close(id_, incident)
            elif (size := self._fleet.rack_size(incident.rack)) != incident.rack_size:
                by_id[id_] = replace(incident, rack_size=size)
                self._pages.of_incidents.stir(id_)
        if len(self._open) < count:
            self._forget_the_oldest()

    def _close(self, id_: int, incident: Incident) -> None:
        self._state.by_id[id_] = replace(incident, quiet_since=None, closed=float(self._clock.time))
        self._open.remove(id_)
        for key in rack_key(incident.rack), *self._keys[id_]:
            if self._open_by_key.get(key) == id_:
                del self._open_by_key[key]
        self._pages.reroute(self._pages.of_incidents.replaced_keys(id_))

    def _forget_the_oldest(self) -> None:
        state = self._state
        closed = sorted(
            state.by_id.keys() - self._open - set(self.held()), key=lambda id_: (state.by_id[id_].closed, id_)
        )
        count, members = len(closed), sum(len(self._keys[id_]) for id_ in closed)
        for id_ in closed[:-1]:
            if count <= CLOSED_MAX and members <= CLOSED_MEMBERS_MAX:
                return
            count, members = count - 1, members - len(self._keys[id_])
            del state.by_id[id_]
            for key in self._keys.pop(id_):
                del state.members[Member(id_, key)]
                if self._latest.get(key) == id_:
                    del self._latest[key]


class _Failing:
    """Indexes the failing needs by host, rack and service, and notes what has changed."""

    def __init__(self, fleet: FleetSummary) -> None:
        self._fleet = fleet
        self.kinds_of_hosts: dict[str, int] = {}
        """How many kinds' symptoms each failing host has."""
        self.rack_of: dict[str, str] = {}
        self.by_rack: dict[str, set[str]] = {}
        self._of_services: dict[str, dict[str, tuple[str, ...]]] = {}
        """By service and kind: the hosts of its failing instances."""
        self.services_on: dict[str, set[str]] = {}
        self.changed_racks, self.new_hosts, self.changed_services = set[str](), set[str](), set[str]()

    def put(self, need: Need, before: tuple[str, ...] | None, hosts: tuple[str, ...] | None) -> None:
        """`before` and `hosts` are as in `FailureChanges`."""
        if before or hosts:
            self._put_service(need, hosts or ())
        if step := (hosts == ()) - (before == ()):
            self._count_host(need.target, step)

    def _count_host(self, host: str, step: int) -> None:
        before = self.kinds_of_hosts.pop(host, 0)
        if before + step:
            self.kinds_of_hosts[host] = before + step
        if not before:
            self._file(host)
        elif not before + step:
            self._unfile(host)

    def follow_racks(self, hosts: Iterable[str]) -> None:
        for host in filter(self.rack_of.__contains__, hosts):
            if self._fleet.label("host", host, "rack") != self.rack_of[host]:
                self._unfile(host)
                self._file(host)

    def _file(self, host: str) -> None:
        rack = self.rack_of[host] = self._fleet.label("host", host, "rack")
        self.by_rack.setdefault(rack, set()).add(host)
        self.changed_racks.add(rack)
        self.new_hosts.add(host)

    def _unfile(self, host: str) -> None:
        self.changed_racks.add(rack := self.rack_of.pop(host))
        _discard(self.by_rack, rack, host)

    def hosts_of(self, service: str) -> set[str]:
        return set[str]().union(*self._of_services.get(service, {}).values())

    def _put_service(self, need: Need, hosts: tuple[str, ...]) -> None:
        before, by_kind = self.hosts_of(service := need.target), self._of_services.setdefault(service, {})
        by_kind.pop(need.kind, None)
        if hosts:
            by_kind[need.kind] = hosts
        elif not by_kind:
            del self._of_services[service]
        now = self.hosts_of(service)
        for host in before - now:
            _discard(self.services_on, host, service)
        for host in now - before:
            self.services_on.setdefault(host, set()).add(service)
        self.changed_services.add(service)


def _discard(sets: dict[str, set[str]], name: str, item: str) -> None:
    sets[name].remove(item)
    if not sets[name]:
        del sets[name]
