"""The doctor's check of the named sites. Each is probed from the first of the machines that read it."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Iterator, Mapping

from galewatch.actuators.api import PROBE_PATIENCE_S, PROBE_SITES
from galewatch.actuators.credentials import address_of
from galewatch.client.checks import Check, check
from galewatch.cluster import roster
from galewatch.cluster.config import Machine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.state.sites import machines_for
from galewatch.gateway.api.sites import SiteView
from galewatch.gateway.backend.backend import Backend
from galewatch.times import clock
from galewatch.wire.rpc import Link

Probed = Mapping[str, tuple[str, Mapping[str, str | None] | None]]
"""By site: the machine that was asked, and each field's problem. None if its executor did not answer."""


async def probe(backend: Backend, views: list[SiteView]) -> Probed:
    machines, shares = backend.settings.machines, defaultdict[str, dict[str, dict[str, str]]](dict)
    for view in views:
        fields = {"inventory": view.inventory, "prometheus": view.prometheus, "actuator": view.actuator}
        given = {name: value for name, value in fields.items() if value}
        shares[machines_for(view.name, machines)[0]][view.name] = given

    async def ask(machine: Machine) -> Probed:
        link = Link(backend.local_machine, roster.locate(backend.local_machine, machine), Port.EXECUTOR)
        found = {}
        with contextlib.closing(link), contextlib.suppress(Unavailable, InvalidInput):
            found = await link.call(PROBE_SITES, shares[machine.name], PROBE_PATIENCE_S + 1)
        return {site: (machine.name, found.get(site)) for site in shares[machine.name]}

    answers = await asyncio.gather(*(ask(machine) for machine in machines if machine.name in shares))
    return {site: found for answer in answers for site, found in answer.items()}


def judge(views: list[SiteView], probed: Probed, unserved: Mapping[str, str]) -> Check:
    """`unserved` says of some sites why their actions would be blocked."""
    problems, notes = [], []
    for view in views:
        machine, by_field = probed[view.name]
        found = [*_problems_of(view), *filter(None, [unserved.get(view.name)])]
        found += [
            f"its {field} ({address_of(getattr(view, field))}) cannot be used from {machine}: {why}"
            for field, why in (by_field or {}).items()
            if why
        ]
        problems += [f"{view.name}: {problem}." for problem in found]
        if not found:
            untried = "" if by_field is not None else f" It was not probed, since {machine} does not answer."
            notes.append(f"{view.name}: {view.hosts:,} hosts and {view.services:,} services.{untried}")
    return check("sites", problems, f"Each named site is in order ({len(views):,} in all).", notes)


def _problems_of(view: SiteView) -> Iterator[str]:
    if view.state == "source_unread" and view.source_read_at:
        yield f"its inventory has not been read since {clock(view.source_read_at)}"
    if view.failing_queries:
        yield f"the queries of {', '.join(view.failing_queries)} fail"
