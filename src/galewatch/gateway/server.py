"""The gateway's process."""

import asyncio
import ssl

from aiohttp import web

from galewatch.cluster.config import Port, Site
from galewatch.gateway import console
from galewatch.gateway.api import (
    configuration,
    controls,
    decisions,
    events,
    machines,
    metrics,
    neighbours,
    openapi,
    overview,
    retractions,
    status,
    telemetry,
    why,
)
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http import bodies, connections
from galewatch.gateway.http.garbage import Garbage
from galewatch.gateway.http.http import BACKEND, INTAKE, as_json_errors, name_generation, with_current_tokens
from galewatch.gateway.http.transfers import Room, Transfers
from galewatch.gateway.intake.intake import Intake

ROUTES = [
    configuration.routes,
    console.routes,
    controls.routes,
    decisions.routes,
    events.routes,
    machines.routes,
    metrics.routes,
    openapi.routes,
    overview.routes,
    retractions.routes,
    status.routes,
    telemetry.routes,
    why.routes,
]


async def serve(site: Site) -> None:
    app = web.Application(
        middlewares=[
            connections.counted,
            metrics.measured,
            as_json_errors,
            openapi.with_known_parameters,
            with_current_tokens,
            bodies.bounded_answers,
        ]
    )
    app.on_response_prepare.append(name_generation)
    app[bodies.UPLOADS] = Transfers(bodies.UPLOAD_ROOM_BYTES)
    app[bodies.DOWNLOADS] = Transfers(bodies.DOWNLOAD_ROOM_BYTES)
    garbage = app[bodies.GARBAGE] = Garbage()
    backend = app[BACKEND] = Backend(site)
    intake = app[INTAKE] = Intake(backend)
    app[metrics.METERS], app[configuration.ONE_INVENTORY] = metrics.Meters(), asyncio.Lock()
    app[configuration.WAITING] = Room(configuration.WAITING_BYTES_MAX, "patches and policies")
    app[neighbours.SESSION] = neighbours.session(site)
    for routes in ROUTES:
        app.add_routes(routes)
    tls = None
    if site.cluster.tls:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(site.identity)
    # The server's own decompression takes a body that was cut short for a whole one.
    runner = web.AppRunner(
        app, access_log=None, read_bufsize=connections.READ_AHEAD_BYTES, auto_decompress=False
    )
    await runner.setup()
    assert runner.server
    bounded = connections.Connections(connections.connections_allowed(), garbage.note)
    await bounded.listen(runner.server, site.machine.host, site.machine.port + Port.HTTP, tls)
    async with app[neighbours.SESSION], asyncio.TaskGroup() as tasks:
        tasks.create_task(garbage.keep_collecting())
        tasks.create_task(backend.watch_unmatched())
        for job in backend.keep_current(), backend.found(), machines.keep_roster(backend), intake.run():
            tasks.create_task(job)
