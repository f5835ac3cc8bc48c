"""How a client's request finds the leader, and finds the next one quickly.

While the leader keeps answering, this costs nothing. Once it has been silent for a little, every member is
asked over and over whom it hears, so a new leader is found within one round of asking, even if the old one is
frozen and its connections stay open. A leader that is merely slow is slow for every process at once, and
their questions would make it slower still. So they ask late and seldom while it shows signs of life.

A replaced member's address may come to hold a copy of the cluster, as in a drill, which has every key. So a
machine is believed only while most of those that may yet answer count it as a member.
"""

import asyncio
import math
from typing import Any, NamedTuple

import msgspec

from galewatch.cluster import roster
from galewatch.cluster.config import LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.log.entries import Kind
from galewatch.log.ledger.basis import Outdated, OutdatedCopy
from galewatch.wire.rpc import Link, NotSent, fail

_SILENT_S = 0.2
"""Shorter than the silence after which members elect another leader."""
_LATE_S = 1.5
"""A request this old will soon need the members' views, to decide whether to give up."""
_ASK_GAP_S = 0.025
_CALM_GAPS = 4
"""A member that still hears the route's leader is asked again only after this many gaps."""
_ASK_TIMEOUT_S = 0.5
_DETOUR_REVIEW_S = 1.0
_EXTENSION_S = 0.25
_LAST_WORD_S = 0.2
"""How long a request that cannot be sent again still waits for an answer from a leader that was replaced."""


class _Route(NamedTuple):
    term: int
    leader: str
    through: str


class _Flight(msgspec.Struct, eq=False):
    request: api.Request
    resend: bool
    started_at: float
    route: _Route | None = None
    """Set while the request is on its way."""
    wait: "asyncio.Future[Any] | None" = None
    """For the answer, or else for a route. Giving up, or a change of route, cuts it short."""
    timer: asyncio.TimerHandle | None = None
    """Until the next look for the leader's silence, or the next decision whether to give up."""
    is_given_up: bool = False
    may_be_stored: bool = False


class _GivenUp(Exception):
    pass


class Router:
    def __init__(self, local_machine: LocalMachine) -> None:
        self.machines = {machine.name: machine for machine in local_machine.cluster.log_machines}
        """Every machine that has been known to hold the log."""
        self._local_machine = local_machine
        self._links: dict[tuple[str, str], Link] = {}
        self._read_roster()
        self.former = set(self._retired)
        """Those of them that have been replaced, going by the members that last heard a leader."""
        self._route: _Route | None = None
        self._flights: dict[_Flight, None] = {}
        self._views: dict[str, api.LeaderView] = {}
        self._unreachable: set[str] = set()
        self._askers: dict[str, asyncio.Task[None]] = {}
        self._asked_at = -math.inf
        self._answered_at = -math.inf
        """When the leader last gave an answer that needed a majority."""

    @property
    def leader(self) -> str | None:
        """The member that led when this process last needed to know."""
        return self._route.leader if self._route else None

    def link(self, name: str, lane: str) -> Link:
        """Each lane is its own connection, so that a small question never queues behind a large entry."""
        if (name, lane) not in self._links:
            self._links[name, lane] = Link(self._local_machine, self.machines[name], Port.LOG)
        return self._links[name, lane]

    def _read_roster(self) -> None:
        self._listed = roster.read(self._local_machine)
        self._retired = self._listed.retired_names
        for member in roster.members(self._local_machine, self._listed):
            known = self.machines.setdefault(member.name, member)
            if known != member and roster.is_outdated(self._local_machine, known, self._listed):
                self._move(member)

    def _move(self, machine: Machine) -> None:
        self.machines[machine.name] = machine
        for key in [key for key in self._links if key[0] == machine.name]:
            self._links.pop(key).close()

    def _believed(self) -> dict[str, api.LeaderView]:
        """A member that has lost its disk lists nobody, and so objects to nobody."""
        lists = {name: {one.name for one in view.members.machines} for name, view in self._views.items()}
        # Machines that this one has seen retired have no say, for one another or against a member.
        voters = lists.keys() - self._retired
        unheard = len(self.machines.keys() - self._retired - self._views.keys() - self._unreachable)

        def is_member(name: str) -> bool:
            against = sum(bool(lists[voter]) and name not in lists[voter] for voter in voters)
            return len(voters) - against > against + unheard

        return {name: view for name, view in self._views.items() if is_member(name)}

    def _learn(self, view: api.LeaderView) -> None:
        for named in view.members.machines:
            machine = roster.locate(self._local_machine, named, self._listed)
            if self.machines.setdefault(machine.name, machine) != machine and view.leader:
                self._move(machine)  # A learner's address was corrected, or a member's name is in use again.

    def close(self) -> None:
        for asker in self._askers.values():
            asker.cancel()
        for link in self._links.values():
            link.close()

    async def call(
        self, request: api.Request, resend: bool, deadline: float, waited_s: float = 0.0
    ) -> api.FromLeader:
        """`waited_s` is how long the request has already gone unanswered on another way to the leader."""
        loop = asyncio.get_running_loop()
        flight, obstacle = _Flight(request, resend, loop.time() - waited_s), None
        self._flights[flight] = None
        flight.timer = loop.call_at(
            min(flight.started_at + _SILENT_S, deadline), self._on_slow, flight, deadline
        )
        try:
            while not flight.is_given_up:
                if (route := self._route) is None:
                    self.ask_everyone()
                    flight.wait = loop.create_future()
                    await flight.wait
                    continue
                if route.through != route.leader and loop.time() - self._asked_at > _DETOUR_REVIEW_S:
                    self.ask_everyone()
                reply = await self._attempt(flight, route)
                if isinstance(reply, api.FromLeader):
                    return reply
                obstacle = reply
                self._abandon(route)
                flight.is_given_up |= loop.time() >= deadline
        except _GivenUp:
            pass
        finally:
            flight.timer.cancel()
            flight.timer = flight.wait = None
            del self._flights[flight]
        raise Unavailable(self._explain(obstacle))

    def _on_slow(self, flight: _Flight, deadline: float) -> None:
        loop = asyncio.get_running_loop()
        # A flight that has already waited on another way may be overdue while those before it are not.
        if is_in_doubt := self._is_in_doubt() or self._is_overdue(flight):
            self.ask_everyone()
        if (look_at := (loop.time() if is_in_doubt else self._heard_at(flight)) + _SILENT_S) < deadline:
            flight.timer = loop.call_at(look_at, self._on_slow, flight, deadline)
        else:
            flight.timer = loop.call_at(deadline, self._review, flight)

    def _heard_at(self, flight: _Flight) -> float:
        return max(flight.started_at, self._answered_at)

    def _is_in_doubt(self) -> bool:
        if (oldest := next(iter(self._flights), None)) is None:
            return False
        return self._route is None or self._is_overdue(oldest)

    def _is_overdue(self, flight: _Flight) -> bool:
        soon = asyncio.get_running_loop().time() + _ASK_GAP_S / 2  # A timer may be a little early.
        return soon - self._heard_at(flight) >= _SILENT_S or soon - flight.started_at >= _LATE_S

    def _is_route_confirmed_by(self, name: str) -> bool:
        view, route = self._views.get(name), self._route
        return view is not None and route is not None and (view.term, view.leader) == route[:2]

    def _review(self, flight: _Flight) -> None:
        """A write that a working leader has is likely to commit, so giving up would only store it twice."""
        loop, route, request = asyncio.get_running_loop(), flight.route, flight.request
        view = self._views.get(route.through) if route else None
        still_leads = route and view and (view.term, view.leader) == route[:2]
        may_be_on_its_way = loop.time() + _EXTENSION_S < flight.started_at + api.patience_s(request)
        if isinstance(request, api.Write) and still_leads and (may_be_on_its_way or (view and view.is_late)):
            flight.timer = loop.call_later(_EXTENSION_S, self._review, flight)
            return
        flight.is_given_up = True
        if flight.wait is not None:
            fail(flight.wait, _GivenUp())

    async def _attempt(self, flight: _Flight, route: _Route) -> api.FromLeader | str:
        """Returns the reply, or why to try again."""
        request, flight.route = flight.request, route
        follows_copy, flight.may_be_stored = flight.may_be_stored, True
        may_be_bulky = isinstance(request, api.Write) and request.kind != Kind.STOP
        link = self.link(route.through, "writes" if may_be_bulky else "questions")
        try:
            call = api.ForLeader(request, pass_on=route.through != route.leader)
            # Only gateways' writes have a basis, and only gateways make many at once.
            may_wait = isinstance(request, api.Write) and request.basis is not None and not request.is_hurried
            flight.wait = link.start(api.LEADER, call, api.LONGEST_WAIT_S, may_wait)
            reply: api.FromLeader = await flight.wait
        except NotSent as error:
            self._unreachable.add(route.through)
            return str(error)
        except Unavailable as error:
            if flight.resend:
                return str(error)
            self._abandon(route)
            raise Unavailable(str(error)) from None
        finally:
            flight.route = flight.wait = None
        if reply.appended or reply.head:
            self._answered_at = asyncio.get_running_loop().time()
        if reply.declined is None:
            return reply
        if reply.declined.outdated:
            raise (OutdatedCopy if follows_copy else Outdated)(reply.declined.reason)
        if reply.declined.overloaded:
            raise Unavailable(reply.declined.reason)
        return reply.declined.reason

    def _abandon(self, route: _Route) -> None:
        if self._route == route:
            self._route = None
            self._views.pop(route.through, None)

    def _explain(self, obstacle: str | None) -> str:
        waits = [
            f"{name} waits for {view.waiting_for}"
            for name, view in sorted(self._views.items())
            if view.waiting_for
        ]
        silent = [f"{name} does not answer" for name in sorted(self._unreachable)]
        return "the log has no working quorum: " + "; ".join(
            [obstacle or "no leader answered", *waits, *silent]
        )

    def ask_everyone(self) -> None:
        self._asked_at = asyncio.get_running_loop().time()
        if all(asker.done() for asker in self._askers.values()):
            self._views.clear()
            self._read_roster()
        for name in self.machines:
            if name not in self._askers or self._askers[name].done():
                self._askers[name] = asyncio.create_task(self._keep_asking(name))

    async def _keep_asking(self, name: str) -> None:
        while True:
            try:
                view = await self.link(name, "questions").call(api.VIEW, None, _ASK_TIMEOUT_S)
            except Unavailable:
                self._views.pop(name, None)
                self._unreachable.add(name)
            else:
                self._views[name] = view
                self._unreachable.discard(name)
            self._choose(self._believed())
            for _ in range(_CALM_GAPS):
                await asyncio.sleep(_ASK_GAP_S)
                if not self._is_in_doubt():
                    return
                if not self._is_route_confirmed_by(name):
                    break
            self.ask_everyone()

    def _choose(self, views: dict[str, api.LeaderView]) -> None:
        for view in views.values():
            self._learn(view)
        old = self._route
        claims = [_Route(view.term, view.leader, name) for name, view in views.items() if view.leader]
        if not claims:
            return
        current = {one.name for view in views.values() if view.leader for one in view.members.machines}
        self.former = self.machines.keys() - current
        route = max(claims, key=lambda claim: (claim.term, claim == old, claim.through))
        if route.leader in self.machines and route.leader not in self._unreachable:
            route = route._replace(through=route.leader)
        if route == old or (old is not None and route.term < old.term and old.through not in self.former):
            return
        self._route = route
        # After a shorter way to the same leader is found, what is on its way will still arrive.
        is_shortcut = old is not None and old[:2] == route[:2] and old.through not in self._unreachable
        for flight in self._flights:
            if flight.wait is None or flight.wait.done():
                continue
            if flight.route is None:
                flight.wait.set_result(None)
            elif flight.route != route and not is_shortcut:
                left = Unavailable(
                    f"{flight.route.leader} did not answer, and is no longer the way to the log"
                )
                wait_s = 0 if flight.resend else _LAST_WORD_S
                asyncio.get_running_loop().call_later(wait_s, fail, flight.wait, left)
