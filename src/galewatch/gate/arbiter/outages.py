"""Deploys that the replicas have found innocent, and the outages that they blame instead.

An *excuse* holds one service's rollback back. An *outage* is all excuses with one culprit, and has a page
unless all of them hold back only shadows.

    excuse:  stands ──two workers see the culprit well; the service stays well; a deploy; an hour──▶ ended
    outage:  open ──its last excuse ends──▶ idle ──a minute passes──▶ forgotten, and its page resolved
               ▲────────a new excuse─────────┘

Both ends of an excuse void the service's votes, so what follows is a new episode. An excuse can only delay an
action, and its end only lets the replicas vote again. So no rule's safety rests on either.
"""

import heapq
from collections import defaultdict
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from galewatch.cluster.workers import machine_of
from galewatch.evidence.causes import Culprit, Excuse
from galewatch.evidence.deploys.releases import current_release
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.arbiter.inventory_summary import InventorySummary
from galewatch.gate.arbiter.targets import Targets
from galewatch.gate.records import Recovery
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.pages import PageRequest, Pages
from galewatch.gate.timers import NEVER
from galewatch.policy.world import Need, split_key, target_key

WITNESSES_MIN = 2
WITNESS_LASTS_S = 10.0
"""A worker repeats what it has seen for as long as that is so."""
WELL_S = 60.0
"""A service that flaps in an outage keeps its excuse, or each flap would be one more chance to err."""
EXCUSE_S_MAX = 3600.0
"""A culprit that has gone silent is never seen healthy, so the replicas are asked again."""
IDLE_S = 60.0
ONE_OUTAGE_S = 60.0
"""One outage shows first under several names. Those within this long may share a page."""
PAGES_AT_ONCE_MAX = 3
REMEDY_HELPS_IN_S = 60.0
SERVICES_NAMED_MAX = 5

_FLEET = Culprit("fleet")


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
    page_key: str = ""
    """Empty until it pages."""
    paged_at: float = 0.0
    """When the first outage under that key did."""
    in_cycle: tuple[str, ...] = ()
    """The excused services that the culprit depends on in turn. Each is a source of the page."""
    is_shadow: bool = False
    """When it was last open, it held back no real rollback."""


class Outages:
    def __init__(
        self,
        inventory_summary: InventorySummary,
        clock: Clock,
        targets: Targets,
        cases: Cases,
        pages: Pages,
        rows: dict[str, Outage],
    ) -> None:
        self._inventory_summary, self._clock, self._targets, self._cases = (
            inventory_summary,
            clock,
            targets,
            cases,
        )
        self._pages, self._rows = pages, rows
        self._excused = defaultdict[Culprit, set[str]](set)
        """The targets under each culprit, and some that no longer are."""
        for key, state in targets.states.items():
            if state.excuse and state.excuse.stands:
                self._excused[state.excuse.culprit].add(key)

    # Excuses

    def excuse(self, need: Need, culprit: Culprit, deploy: int, since: float) -> None:
        key = self._inventory_summary.key_of(need)
        earlier = old if (old := self._targets.standing_for(need).excuse) and old.deploy == deploy else None
        # A shadow that took a real kind's excuse over would hide it from that kind.
        kind = earlier.kind if earlier and self._targets.is_shadow(need) else need.kind
        since, paused_s = (max(since, earlier.until), earlier.paused_s) if earlier else (since, 0.0)
        self._put(key, Excuse(culprit, kind, deploy, min(since, self._clock.time), paused_s=paused_s))
        self._excused[culprit].add(key)
        outage = self._rows.get(name := _name(culprit)) or Outage(culprit, 0, idle_since=0.0)
        if outage.idle_since < NEVER:
            self._rows[name] = replace(outage, position=self._clock.position, sightings={}, idle_since=NEVER)
            self._page(self._rows[name])

    def hear(self, worker: str, prefix: int, recoveries: Iterable[Recovery]) -> None:
        time = self._clock.time
        for recovery in recoveries:
            outage = self._rows.get(name := _name(recovery.culprit))
            if outage is None or outage.idle_since < NEVER or prefix < outage.position:
                continue
            sightings = {w: one for w, one in outage.sightings.items() if time - one.heard < WITNESS_LASTS_S}
            sightings[machine_of(worker)] = SeenHealthy(recovery.ts if recovery.ts < time else time, time)
            if len(sightings) < WITNESSES_MIN:
                self._rows[name] = replace(outage, sightings=sightings)
                continue
            healthy_from = max(one.healthy_from for one in sightings.values())
            for key in sorted(self._excused.pop(outage.culprit, ())):
                if excuse := self._standing(key, outage.culprit):
                    self._end(key, excuse, healthy_from)
            self._rows[name] = replace(outage, sightings={}, idle_since=time)

    def review_target(self, key: str) -> float:
        """Ends or drops its excuse if need be. Returns when to look again."""
        state, time = self._targets[key], self._clock.time
        if (excuse := state.excuse) is None:
            return NEVER
        action = self._inventory_summary.policy.actions.get(excuse.kind)
        within_s = (action and action.reverts_deploy_within_s) or 0
        if not excuse.stands:
            if time > (kept_until := excuse.until + max(within_s, EXCUSE_S_MAX)):
                self._targets.put(key, replace(state, excuse=None))
            return kept_until
        status = self._cases[Need(excuse.kind, split_key(key)[1])].status
        rollbacks = self._targets.standing(key, self._targets.is_pretended(excuse)).rollbacks
        is_outdated = (
            status.notices and current_release(status.notices, rollbacks, within_s).position != excuse.deploy
        )
        well_since = min(excuse.well_since, time) if status.has_gone else NEVER
        ends_at = min(well_since + WELL_S, excuse.since + EXCUSE_S_MAX)
        if time >= ends_at or is_outdated or not within_s:
            self._end(key, excuse, min(well_since, time))
        elif well_since != excuse.well_since:
            self._targets.put(key, replace(state, excuse=replace(excuse, well_since=well_since)))
        return ends_at

    def _end(self, key: str, excuse: Excuse, until: float) -> None:
        until = max(until, excuse.since)
        self._put(key, replace(excuse, until=until, paused_s=excuse.paused_s + until - excuse.since))

    def _put(self, key: str, excuse: Excuse) -> None:
        state = replace(self._targets[key], excuse=excuse)
        self._targets.put(key, state.settled(self._clock.position, self._targets.is_pretended(excuse)))

    def _standing(self, key: str, culprit: Culprit) -> Excuse | None:
        excuse = self._targets[key].excuse
        return excuse if excuse and excuse.stands and excuse.culprit == culprit else None

    # Pages

    def touch(self, service: str) -> bool:
        """Whether some outage's page covers the service."""
        real = (outage for outage in self._rows.values() if not outage.is_shadow)
        return any(self._inventory_summary.fleet.touches(outage.culprit, service) for outage in real)

    def review(self) -> None:
        """Call it about once a second."""
        time = self._clock.time
        for name, outage in list(self._rows.items()):
            if time >= outage.idle_since + IDLE_S:
                del self._rows[name]
                self._pages.give(_source(outage.culprit), [])
            elif outage.idle_since == NEVER and not self._has_excuses(outage.culprit):
                self._rows[name] = replace(outage, sightings={}, idle_since=time)
            elif outage.idle_since == NEVER:
                self._page(outage)
        self._page_cycles()

    def _has_excuses(self, culprit: Culprit) -> bool:
        keys = self._excused[culprit]
        while keys and not self._standing(key := next(iter(keys)), culprit):
            keys.remove(key)
        if not keys:
            del self._excused[culprit]
        return bool(keys)

    def _page(self, outage: Outage) -> None:
        culprit, time = outage.culprit, self._clock.time
        if not self._holds_back_a_real_rollback(culprit):
            self._rows[_name(culprit)] = replace(outage, page_key="", is_shadow=True)
            self._pages.give(_source(culprit), [])
            return
        if outage.is_shadow:
            self._rows[_name(culprit)] = outage = replace(outage, is_shadow=False)
        if outage.page_key or self._is_being_remedied(culprit) or self._is_named_already(culprit):
            return
        first = self._page_to_share(culprit)
        key, paged_at = (first.page_key, first.paged_at) if first else (f"outage {_name(culprit)}", time)
        self._rows[_name(culprit)] = replace(outage, page_key=key, paged_at=paged_at)
        self._pages.give(_source(culprit), [self._cause(key, culprit, self._in_cycle(culprit))])

    def _holds_back_a_real_rollback(self, culprit: Culprit) -> bool:
        excuses = (self._standing(key, culprit) for key in self._excused[culprit])
        return any(excuse and not self._targets.is_pretended(excuse) for excuse in excuses)

    def _page_cycles(self) -> None:
        """Names each deploy that may have broken its culprit, even one that is excused after the page."""
        were_named = {service for outage in self._rows.values() for service in outage.in_cycle}
        for name, outage in self._rows.items():
            services = self._in_cycle(outage.culprit) if outage.page_key else ()
            if services != outage.in_cycle:
                self._rows[name] = replace(outage, in_cycle=services)
                cause = self._cause(outage.page_key, outage.culprit, services)._replace(covers_others=True)
                for service in services:
                    self._pages.give(_source_in_cycle(service), [cause])
        are_named = {service for outage in self._rows.values() for service in outage.in_cycle}
        for service in sorted(were_named - are_named):
            self._pages.give(_source_in_cycle(service), [])

    def _cause(self, key: str, culprit: Culprit, in_cycle: tuple[str, ...]) -> PageRequest:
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
        excuse = self._targets[target_key("service", service)].excuse
        notices = self._cases[Need(excuse.kind, service)].status.notices if excuse else ()
        return f"the deploy of {notices[-1].version} to {service}" if notices else f"the deploy to {service}"

    def _in_cycle(self, culprit: Culprit) -> tuple[str, ...]:
        """Returns a few of the services that a dependency excuses, and depends on to any depth."""
        if culprit.kind != "dependency" or not self._excused.get(culprit):
            return ()
        details, reached, ahead = self._inventory_summary.fleet.details, set[str](), {culprit.name}
        while (
            ahead := {name for service in ahead for name in details("service", service).depends_on} - reached
        ):
            reached |= ahead
        excused = (service for service in reached if self._standing(target_key("service", service), culprit))
        return tuple(heapq.nsmallest(SERVICES_NAMED_MAX, excused))

    def _page_to_share(self, culprit: Culprit) -> Outage | None:
        """A recent outage that this may be another name for. Or, if many have come at once, the last."""
        recent = [
            one
            for one in self._rows.values()
            if one.page_key and self._clock.time - one.paged_at < ONE_OUTAGE_S
        ]
        for other in recent[:SERVICES_NAMED_MAX]:
            are_hosts = other.culprit.kind == culprit.kind == "host"
            if (
                are_hosts
                or self._could_explain(other.culprit, culprit)
                or self._could_explain(culprit, other.culprit)
            ):
                return other
        return recent[-1] if len({one.page_key for one in recent}) >= PAGES_AT_ONCE_MAX else None

    def _could_explain(self, culprit: Culprit, other: Culprit) -> bool:
        """Whether it touches a service that the other excuses."""
        return any(
            self._inventory_summary.fleet.touches(culprit, service) for service in self._some_services(other)
        )

    def _some_services(self, culprit: Culprit) -> list[str]:
        keys = (key for key in self._excused.get(culprit, ()) if self._standing(key, culprit))
        return [split_key(key)[1] for key in heapq.nsmallest(SERVICES_NAMED_MAX, keys)]

    def _is_named_already(self, culprit: Culprit) -> bool:
        """By the page of a wider outage."""
        wider = [_FLEET]
        if culprit.kind == "host" and culprit.name in self._inventory_summary.targets["host"]:
            wider.append(Culprit("rack", self._inventory_summary.fleet.rack_of[culprit.name]))
        return any(one != culprit and (row := self._rows.get(_name(one))) and row.page_key for one in wider)

    def _is_being_remedied(self, culprit: Culprit) -> bool:
        """Whether an action on the culprit itself is being decided, is under way, or has only just ended."""
        if culprit.kind not in ("dependency", "host"):
            return False
        key, time = (
            target_key("host" if culprit.kind == "host" else "service", culprit.name),
            self._clock.time,
        )
        real = (past for past in self._targets[key].past if not past.shadow)
        return any(
            need in self._cases.open for need in self._inventory_summary.needs_on(*split_key(key))
        ) or any(time - past.dated.time < REMEDY_HELPS_IN_S for past in real)


def _name(culprit: Culprit) -> str:
    return f"{culprit.kind} {culprit.name}".strip()


def _source_in_cycle(service: str) -> str:
    return f"outage cycle\n{service}"


def _source(culprit: Culprit) -> str:
    return f"outage {culprit.kind}\n{culprit.name or culprit}"
