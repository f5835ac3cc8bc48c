"""Evidence from other systems: Prometheus remote write, OTLP/HTTP and Alertmanager's webhook.

All three resend after a 503 and drop a request after a 400. None can number its requests, so a resent
sample is stored again, under the same source, and the gate counts it once.
"""

import asyncio
import time
from collections.abc import Callable
from functools import partial

import msgspec
from aiohttp import web
from google.rpc.status_pb2 import Status  # type: ignore[import-untyped]

from galewatch.gateway.http import BACKEND, INTAKE, as_json_errors, authorize_sender, read_body
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.collector import Collected
from galewatch.ingest.limits import JSON_BYTES_MAX, PROTOBUF_BYTES_MAX, TooLarge
from galewatch.ingest.otlp import decode_logs, decode_metrics
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.log.entries import Batch
from galewatch.policy.schema import Policy

PROTOBUF, JSON = "application/x-protobuf", "application/json"
DECODE_IN_LINE_BYTES_MAX = 256 << 10
"""A larger body is decoded on a thread, so that it holds up no other request for long."""

routes = web.RouteTableDef()
_threads = asyncio.Semaphore(1)  # More would add memory and no speed.


@routes.post("/api/v1/write")
async def post_remote_write(request: web.Request) -> web.StreamResponse:
    sender = authorize_sender(request)
    # Version 2 would parse as an empty request of version 1, and its samples would vanish.
    if "io.prometheus.write.v2" in request.headers.get("Content-Type", ""):
        raise web.HTTPUnsupportedMediaType(text="send remote write 1.0: prometheus.WriteRequest")
    await _take(request, sender, PROTOBUF_BYTES_MAX, decode_remote_write)
    return web.Response(status=204)


@routes.post("/v1/metrics")
async def post_metrics(request: web.Request) -> web.StreamResponse:
    return await _otlp(request, decode_metrics)


@routes.post("/v1/logs")
async def post_logs(request: web.Request) -> web.StreamResponse:
    return await _otlp(request, partial(decode_logs, now=time.time()))


@routes.post("/v1/alerts")
async def post_alerts(request: web.Request) -> web.StreamResponse:
    await _take(request, authorize_sender(request), JSON_BYTES_MAX, decode_alerts)
    return web.json_response({})


async def _otlp(request: web.Request, decode: Callable[..., Collected]) -> web.StreamResponse:
    """OTLP answers in the request's own encoding, errors included."""
    as_json = request.content_type == JSON

    async def export(request: web.Request) -> web.Response:
        sender = authorize_sender(request)
        if request.content_type not in (PROTOBUF, JSON):
            raise web.HTTPUnsupportedMediaType(text=f"send {PROTOBUF} or {JSON}")
        limit = JSON_BYTES_MAX if as_json else PROTOBUF_BYTES_MAX
        await _take(request, sender, limit, partial(decode, as_json=as_json))
        return web.Response(body=b"{}" if as_json else b"", content_type=request.content_type)

    response = await as_json_errors(request, export)
    assert isinstance(response, web.Response)
    if response.status != 200 and request.content_type == PROTOBUF:
        message = msgspec.json.decode(response.text or "")["message"]
        response.body = Status(message=message).SerializeToString()
        response.content_type, response.charset = PROTOBUF, None
    return response


async def _take(
    request: web.Request, sender: int, limit: int, decode: Callable[[bytes, Policy], Collected]
) -> None:
    """Stores a request's events. If any of it is wrong, none is stored."""
    backend, intake = request.app[BACKEND], request.app[INTAKE]
    intake.admit(sender)
    body = await read_body(request, limit, leave="snappy")
    with intake.room_for(sender, len(body)):
        try:
            if len(body) <= DECODE_IN_LINE_BYTES_MAX:
                collected = decode(body, backend.settings.policy)
            else:
                async with _threads:
                    collected = await asyncio.to_thread(decode, body, backend.settings.policy)
        except TooLarge as error:
            raise web.HTTPRequestEntityTooLarge(limit, len(body), text=str(error)) from None
    with intake.room_for(sender, collected.size):
        await asyncio.gather(
            *(
                intake.store_rows(
                    sender, backend.series.rows(events, source), Batch(len(events)), collected.size
                )
                for source, events in collected.by_source.items()
            )
        )
