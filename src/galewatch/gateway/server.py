"""The gateway's process."""

import asyncio
import contextlib
import functools
import ssl
import time
from typing import NoReturn

from aiohttp import web
from aiohttp.typedefs import Handler

from galewatch.cluster import sizing
from galewatch.cluster.config import LocalMachine, Port
from galewatch.errors import Unavailable
from galewatch.gateway import console
from galewatch.gateway.api import (
    configuration,
    controls,
    decisions,
    events,
    given_orders,
    incidents,
    login,
    machines,
    metrics,
    neighbours,
    openapi,
    overview,
    promql,
    retractions,
    sites,
    status,
    telemetry,
    tokens,
    why,
    why_target,
)
from galewatch.gateway.api.browse import identity, lists, samples, search
from galewatch.gateway.api.doctor import examination
from galewatch.gateway.backend.backend import Backend, next_beat
from galewatch.gateway.backend.healing import Healer
from galewatch.gateway.backend.issuer import Issuer
from galewatch.gateway.backend.siblings import REPORT_EVERY_S
from galewatch.gateway.backend.stand_ins import keep_stand_ins
from galewatch.gateway.http import bodies, connections, drills
from galewatch.gateway.http.express import ExpressConnection, ExpressRoute
from galewatch.gateway.http.garbage import Garbage
from galewatch.gateway.http.http import (
    BACKEND,
    INTAKE,
    as_json_errors,
    ask_to_reconnect,
    name_generation,
    with_current_tokens,
)
from galewatch.gateway.http.transfers import Room, Transfers
from galewatch.gateway.intake.intake import Intake
from galewatch.watchdog import pulse
from galewatch.wire.http import RequestHandler

ROUTES = [
    configuration.routes,
    console.routes,
    controls.routes,
    decisions.routes,
    events.routes,
    examination.routes,
    given_orders.routes,
    identity.routes,
    incidents.routes,
    lists.routes,
    login.routes,
    machines.routes,
    metrics.routes,
    openapi.routes,
    overview.routes,
    retractions.routes,
    samples.routes,
    search.routes,
    sites.routes,
    status.routes,
    telemetry.routes,
    tokens.routes,
    why.routes,
    why_target.routes,
]
EXPRESS = "POST /v1/events", "PATCH /v1/inventory", "POST /api/v1/write", "POST /v1/metrics", "POST /v1/logs"
LATER_GATEWAYS_LIMITS = pulse.Limits(blocked_s=15, cpu_s=15)
"""One that hangs keeps its share of new connections. The first gets longer, since it founds the cluster."""


async def serve(local_machine: LocalMachine) -> None:
    app = web.Application(
        middlewares=[
            connections.counted,
            metrics.measured,
            as_json_errors,
            drills.only_if_meant,
            openapi.with_known_parameters,
            with_current_tokens,
            bodies.bounded_answers,
        ]
    )
    app.on_response_prepare.extend([name_generation, ask_to_reconnect])
    app[bodies.UPLOADS] = Transfers(bodies.UPLOAD_ROOM_BYTES)
    app[bodies.DOWNLOADS] = Transfers(bodies.DOWNLOAD_ROOM_BYTES)
    garbage = app[bodies.GARBAGE] = Garbage()
    backend = app[BACKEND] = Backend(local_machine)
    intake = app[INTAKE] = Intake(backend)
    app[metrics.METERS], app[configuration.ONE_INVENTORY] = metrics.Meters(), asyncio.Lock()
    app[configuration.WAITING] = Room(configuration.WAITING_BYTES_MAX, "policies")
    app[login.ISSUER] = Issuer()
    app[neighbours.SESSION] = neighbours.session(local_machine)
    for routes in ROUTES:
        app.add_routes(routes)
    tls = None
    if local_machine.cluster.tls:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(local_machine.identity)
    await (runner := web.AppRunner(app)).setup()
    assert runner.server
    http = functools.partial(
        RequestHandler,
        runner.server,
        loop=asyncio.get_running_loop(),
        access_log=None,  # type: ignore[arg-type]
        read_bufsize=connections.READ_AHEAD_BYTES,
        auto_decompress=False,  # It takes a body that was cut short for a whole one.
    )
    express = functools.partial(ExpressConnection, app, _express_routes(app))
    bounded = connections.Connections(
        connections.connections_allowed(), garbage.note, kind=express, on_cut=intake.holdups.note_turned_away
    )
    meters, siblings = app[metrics.METERS], backend.siblings
    async with app[neighbours.SESSION], asyncio.TaskGroup() as tasks:
        for job in garbage.keep_collecting(), backend.watch_unmatched(), backend.keep_current(), intake.run():
            tasks.create_task(job)
        tasks.create_task(_follow_fleets_size(backend, intake))
        tasks.create_task(intake.holdups.run())
        if local_machine.number:
            await backend.until_ready()  # Until then, the others serve its share of the connections better.
            reporting = siblings.keep_reporting(lambda: meters.counts(intake.events_stored))
            pulse.vital(tasks.create_task(reporting))
            await siblings.is_informed.wait()
            pulse.limit_to(LATER_GATEWAYS_LIMITS)
        else:
            tasks.create_task(
                siblings.serve(lambda: meters.scrape(backend, intake.events_stored), intake.watcher.serve_on)
            )
            tasks.create_task(backend.found())
            tasks.create_task(promql.PromqlPoller(backend, intake).run())
            tasks.create_task(machines.keep_roster(backend))
            if local_machine.machine.holds_log:
                tasks.create_task(Healer(backend).run())
                tasks.create_task(keep_stand_ins(backend))
        await bounded.listen(http, local_machine.machine.host, local_machine.machine.port + Port.HTTP, tls)


def _express_routes(app: web.Application) -> dict[str, ExpressRoute]:
    """Each with the middlewares' work that the express path does not do itself."""

    async def handle(name: str, handler: Handler, request: web.Request) -> web.StreamResponse:
        start = time.monotonic()
        handler = functools.partial(with_current_tokens, handler=handler)
        response = await as_json_errors(request, functools.partial(drills.only_if_meant, handler=handler))
        await name_generation(request, response)
        await ask_to_reconnect(request, response)
        app[metrics.METERS].note_request(name, response.status, time.monotonic() - start)
        return response

    handlers = {
        f"{one.method} {one.resource.canonical}": one.handler for one in app.router.routes() if one.resource
    }
    return {
        name: ExpressRoute(
            functools.partial(handle, name, handlers[name]), frozenset(openapi.OPERATIONS[name].query)
        )
        for name in EXPRESS
    }


async def _follow_fleets_size(backend: Backend, intake: Intake) -> NoReturn:
    local_machine = backend.local_machine

    @functools.lru_cache(1)
    def gateways_for(series: int, zones_machines: int) -> int:
        share = zones_machines == 1 if local_machine.machine.holds_log else 1 / max(1, zones_machines - 1)
        return sizing.processes(local_machine, series, share).gateways

    await backend.until_ready()
    series = 0
    while True:
        with contextlib.suppress(Unavailable):
            in_zone = sum(machine.zone == local_machine.machine.zone for machine in backend.settings.machines)
            series = max(series, backend.names.index.live_series)  # No gateway is ended.
            intake.resize(series, len(backend.settings.machines), gateways_for(series, max(1, in_zone)))
            if not local_machine.number:
                await backend.siblings.keep(intake.gateways_here)
        await next_beat(REPORT_EVERY_S)
