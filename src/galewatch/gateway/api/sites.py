"""Each site, and how its source and its queries are doing."""

import asyncio
from typing import Literal

import msgspec
from aiohttp import web

from galewatch.evidence import answers
from galewatch.gate import api
from galewatch.gate.state.controls import Controls
from galewatch.gate.state.sites import SOURCE_UNREAD_S_MAX, Site
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.site_parameter import named_site
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, json_response
from galewatch.policy.sites.names import entry_at

State = Literal["ok", "unset", "source_unread", "query_failing"]

routes = web.RouteTableDef()


class SiteView(msgspec.Struct):
    name: str
    """Empty for the site with no name."""
    state: State
    inventory: str | None
    prometheus: str | None
    actuator: str | None
    match: tuple[str, ...]
    follower: str | None
    """The machine that follows its source."""
    source_read_at: float | None
    """The Unix time at which that was last read, or was set."""
    failing_queries: list[str]
    hosts: int
    tenants: int
    services: int


def state_of(site: Site, controls: Controls, now: float) -> State:
    """Says what the controls alone show, which is nothing of queries."""
    source = controls.sources.get(site.name)
    if source and now - source.read.time > SOURCE_UNREAD_S_MAX:
        return "source_unread"
    return "ok" if site.is_set else "unset"


async def read_sites(backend: Backend) -> list[SiteView]:
    """The site with no name comes first, and is left out if there are others and it has nothing."""
    settings, index = await settings_at_head(backend), await backend.head_index()
    sizes, answered = await asyncio.gather(
        backend.gates.ask_any(api.SITE_SIZES, index), backend.gates.ask_any(answers.LATEST, index)
    )
    controls, now, views = settings.controls, backend.log.clock.time(), []
    queried = [name for name, signal in settings.policy.signals.items() if signal.query]
    for site in sorted(controls.all_sites, key=lambda site: site.name):
        if not site.name and controls.sites and site == Site() and site.name not in sizes:
            continue
        source, state = controls.sources.get(site.name), state_of(site, controls, now)
        failing = [
            signal
            for signal in (queried if site.prometheus else ())
            if answered.get(entry_at(signal, site.name), answers.Answered()).failing_since
        ]
        views.append(
            SiteView(
                site.name,
                "query_failing" if failing and state == "ok" else state,
                site.inventory,
                site.prometheus,
                site.actuator,
                site.match,
                source.follower.machine if source and source.follower else None,
                source.read.time if source else None,
                failing,
                *sizes.get(site.name, (0, 0, 0)),
            )
        )
    return views


@routes.get("/v1/sites")
async def get_sites(request: web.Request) -> web.Response:
    authorize(request, "read")
    site, views = await named_site(request), await read_sites(request.app[BACKEND])
    return json_response([view for view in views if site in (None, view.name)])
