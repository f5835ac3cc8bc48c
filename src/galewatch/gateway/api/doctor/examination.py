"""Gathers what the checks need from every machine at once, so that any number of hung ones cost one wait."""

import asyncio
import contextlib
import math
import time
from itertools import compress
from typing import Any

import aiohttp
import msgspec
from aiohttp import web

from galewatch.actuators.api import PROBE, PROBE_PATIENCE_S
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.client.checks import Check, machines
from galewatch.cluster import roster
from galewatch.cluster.config import Machine, Port
from galewatch.cluster.folder import gateway_url
from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.conditions.heard import LastHeard
from galewatch.evidence.conditions.labels import TARGETS
from galewatch.evidence.sums import NO_UP
from galewatch.gate import api
from galewatch.gate.records import role_of
from galewatch.gateway.api import neighbours, promql
from galewatch.gateway.api.doctor import checks, sites
from galewatch.gateway.api.sites import SiteView, read_sites
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.scrapers import ScrapersView, together
from galewatch.gateway.backend.unmatched import UnmatchedView, joined
from galewatch.gateway.http.http import BACKEND, authorize, head_of, json_response, takes_turns
from galewatch.ingest.queries import ANSWER_BYTES_MAX
from galewatch.ingest.scrape_dates import Query
from galewatch.policy.schema import Threshold
from galewatch.policy.sites.names import prefix_of
from galewatch.wire.rpc import Link

READY_WITHIN_S = 4.0
ASK_AGAIN_S = 0.25
QUERIES_TRIED_MAX = 8

routes = web.RouteTableDef()


class Signals(msgspec.Struct):
    last_heard: LastHeard


class Examination(msgspec.Struct):
    checks: list[Check]


@routes.get("/v1/signals")
@takes_turns
async def get_signals(request: web.Request) -> web.Response:
    authorize(request, "read")
    return json_response(Signals(await request.app[BACKEND].gates.ask_any(api.HEARD, head_of(request).index)))


@routes.get("/v1/doctor")
async def get_doctor(request: web.Request) -> web.Response:
    asker, backend = authorize(request, "read"), request.app[BACKEND]
    await backend.names.reach_settings(index := head_of(request).index)
    async with backend.large_answers:
        heard = await backend.gates.ask_any(api.HEARD, index)
        undated = await backend.gates.ask_any(api.UNDATED, index)
        pages = (await backend.gates.ask_any(api.OVERVIEW, api.OverviewWanted(index))).pages
    policy, listed, grants = backend.settings.policy, backend.settings.machines, backend.tokens.listed()
    values = {name: one.value for name, one in backend.settings.controls.settings.items() if one.value}
    silent_since = time.time() - policy.unknown_after_s
    controls, queried_site = backend.settings.controls, promql.queried_sites(backend.settings)[0]
    queries = promql.queries_of(backend, queried_site.name)
    barren = [pair for pair in queries.items() if (heard.get(pair[0]) or 0) < silent_since]
    site_views = await read_sites(backend) if controls.sites else []
    named = [view for view in site_views if view.name]
    statuses, probes, queried, unvouched, probed_sites = await asyncio.gather(
        asyncio.gather(*(_status(request, machine) for machine in listed)),
        asyncio.gather(*(_probe(backend, machine, values) for machine in listed)),
        _try_queries(backend, dict(barren[:QUERIES_TRIED_MAX]), queried_site.name),
        _unvouched(backend, queries, queried_site.name),
        sites.probe(backend, named),
    )
    probed = {machine.name: its for machine, its in zip(listed, probes, strict=True)}
    views = [msgspec.convert(one["unmatched"], UnmatchedView) for one in statuses if "unmatched" in one]
    strays = joined(views or [await backend.siblings.unmatched(True)], 0, with_examples=True)
    sent = (msgspec.convert(status.get("scrapers", {}), ScrapersView) for status in statuses)
    now, is_admin = time.time(), any(grant.name == asker and grant.may("admin") for grant in grants)
    found = [
        machines(statuses),
        checks.signals(policy, heard, strays, queried, now, pages, together(sent), undated, unvouched),
        checks.unmatched(strays, [one["node"] for one in statuses if "unmatched" not in one]),
        checks.actuators(policy, values, probed, _needs_default_actuator(site_views)),
        checks.prometheus(
            policy,
            values,
            {one.name: probed[one.name] for one in listed if one.holds_log},
            bool(queried_site.prometheus),
        ),
        checks.paging(values),
        checks.tokens(grants, now, with_names=is_admin),
    ]
    if named:
        found.append(sites.judge(named, probed_sites, _unserved(backend, named)))
    return json_response(Examination(found))


def _needs_default_actuator(views: list[SiteView]) -> bool:
    return not views or any(
        not view.actuator and view.state != "unset" and (view.hosts or view.tenants) for view in views
    )


def _unserved(backend: Backend, views: list[SiteView]) -> dict[str, str]:
    """Says why actions would be blocked, for each site that has subjects and no fit actuator."""
    controls, kinds = backend.settings.controls, backend.settings.policy.actions
    return {
        view.name: f"{kind} would be blocked, since {why}"
        for view in views
        for kind in (reversed(kinds) if view.hosts or view.tenants else ())
        if (why := controls.why_unserved(kind, prefix_of(view.name)))
    }


async def _status(request: web.Request, machine: Machine) -> dict[str, Any]:
    """A machine is not ready for a moment after a new policy or setting, so one that says so is asked again.

    It gives examples of unmatched telemetry only to a token that may read, so the asker's goes along.
    """
    local_machine = request.app[BACKEND].local_machine
    url = gateway_url(local_machine.cluster, roster.locate(local_machine, machine)) + "/v1/status"
    session, headers = request.app[neighbours.SESSION], {"Authorization": request.headers["Authorization"]}
    status: dict[str, Any] = {"node": machine.name, "ready": False}
    with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
        async with asyncio.timeout(READY_WITHIN_S):
            while True:
                async with session.get(url, headers=headers, allow_redirects=False) as response:
                    answer = msgspec.json.decode(await response.read(), type=dict[str, Any])
                if answer.get("node") == machine.name and (status := answer)["ready"]:
                    break
                await asyncio.sleep(ASK_AGAIN_S)
    return status


async def _probe(backend: Backend, machine: Machine, values: checks.Values) -> dict[str, str | None] | None:
    """Any machine may call an actuator, but only a log member may come to query Prometheus or discover."""
    roles = ("actuator", "prometheus", "inventory") if machine.holds_log else ("actuator",)
    called = {name: value for name, value in values.items() if role_of(name) in roles}
    link = Link(backend.local_machine, roster.locate(backend.local_machine, machine), Port.EXECUTOR)
    with contextlib.closing(link), contextlib.suppress(Unavailable, InvalidInput):
        return await link.call(PROBE, called, PROBE_PATIENCE_S + 1) if called else {}
    return None


async def _unvouched(backend: Backend, queries: dict[str, Query], site: str) -> list[str]:
    """The signals whose undos would wait for a person. Only bad values are traced, so here all are bad."""
    caller, always = Caller(bytes_max=ANSWER_BYTES_MAX), frozenset([Threshold(above=-math.inf)])

    async def lacks_an_up(query: Query) -> bool:
        measured = []
        with contextlib.suppress(InvalidInput, NoAnswer, TimeoutError):
            traced = query._replace(fires_over_pods=always)
            measured = await promql.ask(backend, caller, traced, PROBE_PATIENCE_S, site)
        return any(one.labels.get(TARGETS) == NO_UP for one in measured)

    names = [name for name, query in queries.items() if query.needs_ups][:QUERIES_TRIED_MAX]
    try:
        return list(compress(names, await asyncio.gather(*(lacks_an_up(queries[name]) for name in names))))
    finally:
        await caller.close()


async def _try_queries(backend: Backend, queries: dict[str, Query], site: str) -> dict[str, str]:
    """By signal: why its query gives no sample, or "" if it does."""
    caller = Caller(bytes_max=ANSWER_BYTES_MAX)

    async def problem(query: Query) -> str:
        try:
            measured = await promql.ask(backend, caller, query, PROBE_PATIENCE_S, site)
            if any(not math.isnan(one.value) for one in measured):
                return ""
        except (InvalidInput, NoAnswer) as error:
            return f"Its query fails: {error}."
        except TimeoutError:
            return f"Its query got no answer within {PROBE_PATIENCE_S:g} s: see `prometheus`, or simplify it."
        limit = f" Only series that match {', '.join(query.match)} are read." if query.match else ""
        return f"Its query's answer has no value. Mend it, or have Prometheus scrape what it reads.{limit}"

    try:
        return dict(zip(queries, await asyncio.gather(*map(problem, queries.values())), strict=True))
    finally:
        await caller.close()
