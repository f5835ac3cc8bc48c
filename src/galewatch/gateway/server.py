"""The gateway's process."""

import asyncio
import ssl

from aiohttp import web

from galewatch.cluster.config import Port, Site
from galewatch.gateway import (
    configuration,
    console,
    controls,
    decisions,
    events,
    machines,
    metrics,
    openapi,
    overview,
    retractions,
    status,
    telemetry,
    why,
)
from galewatch.gateway.backend import Backend
from galewatch.gateway.http import BACKEND, INTAKE, as_json_errors
from galewatch.gateway.intake import Intake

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
    app = web.Application(middlewares=[metrics.measured, as_json_errors])
    backend = app[BACKEND] = Backend(site)
    intake = app[INTAKE] = Intake(backend)
    app[metrics.METERS], app[configuration.ONE_INVENTORY] = metrics.Meters(), asyncio.Lock()
    for routes in ROUTES:
        app.add_routes(routes)
    tls = None
    if site.cluster.tls:
        tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        tls.load_cert_chain(site.identity)
    runner = web.AppRunner(app, access_log=None, read_bufsize=1 << 20)
    await runner.setup()
    await web.TCPSite(
        runner, site.machine.host, site.machine.port + Port.HTTP, ssl_context=tls, backlog=4096
    ).start()
    async with asyncio.TaskGroup() as tasks:
        for job in backend.keep_current(), backend.found(), intake.run():
            tasks.create_task(job)
