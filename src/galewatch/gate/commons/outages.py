"""Outages: what the replicas blame, in place of the deploys that they have excused.

An *outage* is all excuses with one culprit, in whichever deciders. It has a page unless all of them hold back
only shadows.

    open ──its last excuse ends──▶ idle ──a minute passes──▶ forgotten, and its page resolved
      ▲────────a new excuse─────────┘

This reads no target's state. A host or a service that is being remedied needs no page, so before one pages,
the deciders are asked about it in `OutageNews`, and answer in that round's results. The other way round,
a decider asks whether an outage covers a service before that service's bad deploy pages.
"""

import heapq
from collections import defaultdict
from collections.abc import Collection, Iterable

import msgspec
from msgspec.structs import replace

from galewatch.cluster.workers import machine_of
from galewatch.evidence.causes import Culprit
from galewatch.gate.commons.paging.pages import Pages
from galewatch.gate.records import Recovery
from galewatch.gate.result import Excused, OutageNews
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import PageRequest
from galewatch.gate.state_diff import refill
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need

WITNESSES_MIN = 2
WITNESS_LASTS_S = 10.0
"""A worker repeats what it has seen for as long as that is so."""
IDLE_S = 60.0
ONE_OUTAGE_S = 60.0
"""One outage shows first under several names. Those within this long may share a page."""
PAGES_AT_ONCE_MAX = 3
SERVICES_NAMED_MAX = 5


class SeenHealthy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    healthy_from: float
    heard: float


class Outage(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    culprit: Culprit
    position: int
    """Where it was last opened. A worker that has not read so far speaks of an earlier one."""
    sightings: dict[str, SeenHealthy] = {}
    """By worker: that it has seen the culprit healthy."""
    idle_since: float = NEVER
    page_key: PageKey | None = None
    """None until it pages."""
    paged_at: float = 0.0
    """When the first outage under that key did."""
    in_cycle: tuple[str, ...] = ()
    """The excused services that the culprit depends on in turn. Each is a source of the page."""
    is_shadow: bool = False
    """When it was last open, it held back no real rollback."""


class OutageState(msgspec.Struct):
    by_name: dict[str, Outage] = {}
    excused: dict[str, Excused] = {}
    """The excuses that stand, by service."""
    about_to_page: dict[Need, None] = {}
    """The bad deploys that wait for the next `OutageNews.covered`."""
    to_ask: dict[str, Culprit] = {}
    """The culprits that have just been blamed, for the next `OutageNews.asked`."""


class Outages:
    def __init__(
        self, state: OutageState, fleet: FleetSummary, clock: Clock, controls: Controls, pages: Pages
    ) -> None:
        self._state, self._rows = state, state.by_name
        self._fleet, self._clock, self._controls, self._pages = fleet, clock, controls, pages
        self._services = defaultdict[Culprit, set[str]](set)
        """The services that each culprit excuses."""
        for service, excused in state.excused.items():
            self._services[excused.culprit].add(service)
        self._recovered: list[tuple[Culprit, float]] = []
        self._waiting: list[Culprit] = []
        """The culprits whose pages wait to be asked about in this round."""
        self._asked: list[Culprit] = []

    def excused_by(self, culprit: Culprit) -> Collection[str]:
        return self._services.get(culprit, ())

    def culprit_for(self, service: str) -> Culprit | None:
        return excused.culprit if (excused := self._state.excused.get(service)) else None

    def hear(self, worker: str, prefix: int, recoveries: Iterable[Recovery]) -> None:
        """Takes a worker's word that some culprits are well. Two machines' words end an outage."""
        time = self._clock.time
        for recovery in recoveries:
            outage = self._rows.get(name := _name(recovery.culprit))
            if outage is None or outage.idle_since < NEVER or prefix < outage.position:
                continue
            sightings = {
                machine: seen
                for machine, seen in outage.sightings.items()
                if time - seen.heard < WITNESS_LASTS_S
            }
            sightings[machine_of(worker)] = SeenHealthy(min(time, recovery.ts), time)
            if len(sightings) < WITNESSES_MIN:
                self._rows[name] = replace(outage, sightings=sightings)
            else:
                self._recovered.append((outage.culprit, max(s.healthy_from for s in sightings.values())))
                self._rows[name] = replace(outage, sightings={}, idle_since=time)

    def take_news(self) -> OutageNews:
        """Returns what the deciders must hear in this round."""
        state = self._state
        if not (self._rows or state.about_to_page):
            return _NO_NEWS
        real = [outage.culprit for outage in self._rows.values() if not outage.is_shadow]
        covered = {
            need: any(self._fleet.touches(culprit, need.target) for culprit in real)
            for need in state.about_to_page
        }
        self._asked = list(dict.fromkeys([*self._waiting, *state.to_ask.values()]))
        recovered, self._recovered, self._waiting = self._recovered, [], []
        state.to_ask.clear()
        refill(state.about_to_page, {})
        return OutageNews(recovered, bool(real), covered, self._asked)

    def follow(
        self, excuses: dict[str, Excused | None], remedied: Collection[Culprit], about_to_page: Iterable[Need]
    ) -> None:
        """Takes what all deciders say at the end of a round."""
        self._state.about_to_page.update(dict.fromkeys(sorted(about_to_page)))
        opened = []
        for service, excused in sorted(excuses.items()):
            self._put_excuse(service, excused)
            if excused and self._open(excused.culprit):
                opened.append(excused.culprit)
        for culprit in self._asked:
            outage = self._rows.get(_name(culprit))
            if (
                outage
                and outage.idle_since == NEVER
                and culprit not in remedied
                and self._needs_page(culprit)
            ):
                self._page(culprit)
        self._asked, self._waiting = [], []
        for culprit in filter(self._needs_page, opened):
            if _may_be_remedied(culprit):
                self._state.to_ask[_name(culprit)] = culprit
            else:
                self._page(culprit)

    def _put_excuse(self, service: str, excused: Excused | None) -> None:
        if earlier := self._state.excused.pop(service, None):
            self._services[earlier.culprit].remove(service)
            if not self._services[earlier.culprit]:
                del self._services[earlier.culprit]
        if excused:
            self._state.excused[service] = excused
            self._services[excused.culprit].add(service)

    def _open(self, culprit: Culprit) -> bool:
        """Opens the culprit's outage, and returns False if it was open already."""
        outage = self._rows.get(name := _name(culprit)) or Outage(culprit, 0, idle_since=0.0)
        if outage.idle_since == NEVER:
            return False
        self._rows[name] = replace(outage, position=self._clock.position, sightings={}, idle_since=NEVER)
        return True

    # Pages

    def review(self) -> None:
        """Call it about once a second, before that round's `take_news`."""
        time = self._clock.time
        for name, outage in list(self._rows.items()):
            if time >= outage.idle_since + IDLE_S:
                del self._rows[name]
                self._pages.give(_source(outage.culprit), [])
            elif outage.idle_since < NEVER:
                continue
            elif outage.culprit not in self._services:
                self._rows[name] = replace(outage, sightings={}, idle_since=time)
            elif self._needs_page(outage.culprit):
                (self._waiting.append if _may_be_remedied(outage.culprit) else self._page)(outage.culprit)
        self._page_cycles()

    def _needs_page(self, culprit: Culprit) -> bool:
        """Returns whether an open outage should page, remedies aside. One of shadows loses its page here."""
        outage, excused = self._rows[name := _name(culprit)], self._state.excused
        if not (services := self._services.get(culprit)):
            return False
        if all(self._controls.mode(excused[service].kind, service) == "shadow" for service in services):
            self._rows[name] = replace(outage, page_key=None, is_shadow=True)
            self._pages.give(_source(culprit), [])
            return False
        if outage.is_shadow:
            self._rows[name] = replace(outage, is_shadow=False)
        return not (outage.page_key or self._is_named_already(culprit))

    def _page(self, culprit: Culprit) -> None:
        name, first = _name(culprit), self._page_to_share(culprit)
        key, paged_at = PageKey("outage", detail=name), self._clock.time
        if first and first.page_key:
            key, paged_at = first.page_key, first.paged_at
        self._rows[name] = replace(self._rows[name], page_key=key, paged_at=paged_at)
        self._pages.give(_source(culprit), [self._request(key, culprit, self._in_cycle(culprit))])

    def _page_cycles(self) -> None:
        """Names each deploy that may have broken its culprit, even one that is excused after the page."""
        were_named = {service for outage in self._rows.values() for service in outage.in_cycle}
        for name, outage in self._rows.items():
            services = self._in_cycle(outage.culprit) if outage.page_key else ()
            if services != outage.in_cycle:
                self._rows[name] = replace(outage, in_cycle=services)
                if outage.page_key:
                    request = self._request(outage.page_key, outage.culprit, services)
                    for service in services:
                        self._pages.give(_source_in_cycle(service), [request._replace(covers_others=True)])
        are_named = {service for outage in self._rows.values() for service in outage.in_cycle}
        for service in sorted(were_named - are_named):
            self._pages.give(_source_in_cycle(service), [])

    def _request(self, key: PageKey, culprit: Culprit, in_cycle: tuple[str, ...]) -> PageRequest:
        services = list(dict.fromkeys([*in_cycle, *self._some_services(culprit)]))[:SERVICES_NAMED_MAX]
        names, deploys = ", ".join(services), ", ".join(map(self._deploy_of, services))
        summary = f"The replicas blame {culprit} for errors in {names}, and do not roll back {deploys}"
        if in_cycle:
            summary += (
                f". But {culprit.name} depends on {', '.join(in_cycle)} in turn, so a deploy may be at fault."
                f" If {culprit.name} has no fault of its own, roll back with `galewatch act`"
            )
        details = {"cause": culprit.kind, "target": culprit.name, "services": names, "deploys": deploys}
        return PageRequest(key, summary, details)

    def _deploy_of(self, service: str) -> str:
        version = self._state.excused[service].version
        return f"the deploy of {version} to {service}" if version else f"the deploy to {service}"

    def _in_cycle(self, culprit: Culprit) -> tuple[str, ...]:
        """Returns a few of the services that a dependency excuses, and depends on to any depth."""
        if culprit.kind != "dependency" or culprit not in self._services:
            return ()
        details, reached, ahead = self._fleet.details, set[str](), {culprit.name}
        while (
            ahead := {name for service in ahead for name in details("service", service).depends_on} - reached
        ):
            reached |= ahead
        return tuple(heapq.nsmallest(SERVICES_NAMED_MAX, reached & self._services[culprit]))

    def _page_to_share(self, culprit: Culprit) -> Outage | None:
        """Returns a recent outage that this may be another name for or, if many came at once, the last.

        Only those of its own site count.
        """
        sites = self._controls.sites
        recent = [
            outage
            for outage in self._rows.values()
            if outage.page_key and self._clock.time - outage.paged_at < ONE_OUTAGE_S
            if outage.culprit.site(sites) == culprit.site(sites)
        ]
        for other in recent[:SERVICES_NAMED_MAX]:
            are_hosts = other.culprit.kind == culprit.kind == "host"
            if (
                are_hosts
                or self._could_explain(other.culprit, culprit)
                or self._could_explain(culprit, other.culprit)
            ):
                return other
        return recent[-1] if len({outage.page_key for outage in recent}) >= PAGES_AT_ONCE_MAX else None

    def _could_explain(self, culprit: Culprit, other: Culprit) -> bool:
        """Returns whether the culprit touches a service that the other excuses."""
        return any(self._fleet.touches(culprit, service) for service in self._some_services(other))

    def _some_services(self, culprit: Culprit) -> list[str]:
        return heapq.nsmallest(SERVICES_NAMED_MAX, self._services.get(culprit, ()))

    def _is_named_already(self, culprit: Culprit) -> bool:
        """Returns whether the page of a wider outage stands for the culprit too."""
        wider = [] if culprit.kind == "fleet" else [Culprit("fleet", culprit.site(self._controls.sites))]
        if culprit.kind == "host" and culprit.name in self._fleet.targets["host"]:
            wider.append(Culprit("rack", self._fleet.label("host", culprit.name, "rack")))
        return any((outage := self._rows.get(_name(other))) and outage.page_key for other in wider)


_NO_NEWS = OutageNews()


def _may_be_remedied(culprit: Culprit) -> bool:
    return culprit.kind in ("dependency", "host")


def _name(culprit: Culprit) -> str:
    return f"{culprit.kind} {culprit.name}".strip()


def _source_in_cycle(service: str) -> Source:
    return Source("outage", "cycle", service)


def _source(culprit: Culprit) -> Source:
    return Source("outage", culprit.kind, culprit.name or str(culprit))
