"""Evidence from other systems: Prometheus remote write, OTLP/HTTP and Alertmanager's webhook.

All three resend after a 503 and drop a request after a 400. None can number its requests, so a resent
sample is stored again, and the gate counts it once.
"""

import asyncio
import re
import time
from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary

import msgspec
import numpy as np
from aiohttp import web
from google.protobuf import json_format
from google.rpc.status_pb2 import Status  # type: ignore[import-untyped]
from opentelemetry.proto.collector.logs.v1.logs_service_pb2 import ExportLogsServiceResponse
from opentelemetry.proto.collector.metrics.v1.metrics_service_pb2 import ExportMetricsServiceResponse

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.api.site_parameter import named_site
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.backend.ups import SharedUp
from galewatch.gateway.http.bodies import encoding_of, media_type_of, read_body
from galewatch.gateway.http.http import (
    BACKEND,
    INTAKE,
    IS_STORED,
    RECONNECT,
    as_json_errors,
    authorize_sender,
    channel,
    current_names,
    origin,
)
from galewatch.gateway.intake.fast_clocks import warn_if_ahead
from galewatch.gateway.intake.intake import Intake
from galewatch.gateway.intake.origins import Origin
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.collector import Collected
from galewatch.ingest.limits import ALERTS_BYTES_MAX, OTLP_BYTES_MAX, REMOTE_WRITE_BYTES_MAX, TooLarge
from galewatch.ingest.otlp import decode_logs, decode_metrics
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import MESSAGES, VERSION_1, Unsupported, decode_remote_write
from galewatch.ingest.series import UP, SeriesReader
from galewatch.log.entries import FrameBatch

PROTOBUF, JSON = "application/x-protobuf", "application/json"
_ENCODINGS_OF_WRITES = "snappy", "x-snappy-framed", "zstd"
"""Under any other, or none, the body is still in the snappy that remote write requires."""
_PROTO = re.compile(r';\s*proto\s*=\s*"?([^;"]*)', re.IGNORECASE)
_WRITTEN = "X-Prometheus-Remote-Write-{}-Written"
DECODE_IN_LINE_BYTES_MAX = 256 << 10
"""A larger body is decoded on a thread, so that it holds up no other request for long."""

routes = web.RouteTableDef()
_threads = asyncio.Semaphore(1)  # More would add memory and no speed.
_rules = RuleDetector()
_readers = WeakKeyDictionary[Backend, SeriesReader]()


@routes.post("/api/v1/write")
async def post_remote_write(request: web.Request) -> web.StreamResponse:
    sender = authorize_sender(request)
    named = _PROTO.search(request.headers.get("Content-Type", ""))
    proto = named[1].strip() if named else VERSION_1
    snappy, agent = encoding_of(request) not in _ENCODINGS_OF_WRITES, request.headers.get("User-Agent", "")
    decode = partial(decode_remote_write, rules=_rules, snappy=snappy, agent=agent, proto=proto)
    try:
        collected = await _take(request, sender, REMOTE_WRITE_BYTES_MAX, decode)
    except Unsupported as error:
        cause = (
            f"{error}. Send the Content-Type {PROTOBUF};proto= with {' or '.join(MESSAGES)}, as the body is"
        )
        await request.app[BACKEND].warn(
            "refused_remote_write",
            f"Remote write from {request.remote} is refused, and its sender drops those samples: {cause}",
        )
        raise web.HTTPUnsupportedMediaType(text=cause) from None

    async def answer(_: web.Request) -> web.Response:
        if collected.rejected:
            raise InvalidInput(collected.complaint)
        return web.Response(status=204)

    # A 2.0 sender takes an answer without these counts, even a 400, to mean that nothing was stored.
    response = await as_json_errors(request, answer)
    for what, count in ("Samples", collected.count), ("Histograms", 0), ("Exemplars", 0):
        response.headers[_WRITTEN.format(what)] = str(count)
    return response


@routes.post("/v1/metrics")
async def post_metrics(request: web.Request) -> web.StreamResponse:
    return await _otlp(request, decode_metrics, ExportMetricsServiceResponse(), "rejected_data_points")


@routes.post("/v1/logs")
async def post_logs(request: web.Request) -> web.StreamResponse:
    decode = partial(decode_logs, now=request.app[BACKEND].log.clock.time())
    return await _otlp(request, decode, ExportLogsServiceResponse(), "rejected_log_records")


@routes.post("/v1/alerts")
async def post_alerts(request: web.Request) -> web.StreamResponse:
    collected = await _take(request, authorize_sender(request), ALERTS_BYTES_MAX, decode_alerts)
    if collected.rejected:
        raise InvalidInput(collected.complaint)
    return web.json_response({})


async def _otlp(
    request: web.Request, decode: Callable[..., Collected], answer: Any, rejected_field: str
) -> web.StreamResponse:
    """OTLP answers in the request's own encoding, errors included."""
    media_type = media_type_of(request)
    as_json = media_type == JSON

    async def export(request: web.Request) -> web.Response:
        sender = authorize_sender(request)
        if media_type not in (PROTOBUF, JSON):
            raise web.HTTPUnsupportedMediaType(text=f"send {PROTOBUF} or {JSON}")
        collected = await _take(request, sender, OTLP_BYTES_MAX, partial(decode, as_json=as_json))
        if complaint := collected.complaint:  # With none rejected, it is a warning.
            answer.partial_success.error_message = complaint
            setattr(answer.partial_success, rejected_field, collected.rejected)
        body = json_format.MessageToJson(answer).encode() if as_json else answer.SerializeToString()
        return web.Response(body=body, content_type=media_type)

    response = await as_json_errors(request, export)
    assert isinstance(response, web.Response)
    if response.status != 200 and media_type == PROTOBUF:
        message = msgspec.json.decode(response.text or "")["message"]
        response.body = Status(message=message).SerializeToString()
        response.content_type, response.charset = PROTOBUF, None
    return response


def reader_of(backend: Backend) -> SeriesReader:
    sites = backend.sites
    known = backend.settings.policy, backend.names.directory, sites.intervals_s, sites.routes
    if not (earlier := _readers.get(backend)) or not earlier.follow(*known):
        _readers[backend] = SeriesReader(*known)
        if earlier:
            _readers[backend].inherit(earlier)
        backend.siblings.ups.start_over(backend.local_machine.number)
    for up in backend.siblings.ups.take(backend.local_machine.number):
        _readers[backend].hear_up(up.labels, up.ts, up.value, up.site)
        _rules.hear_up(up.labels, up.ts, up.site)
    return _readers[backend]


def _ups_in(collected: Collected) -> list[SharedUp]:
    rows = np.flatnonzero(collected.traits["flags"] & UP).tolist()
    return [
        SharedUp(labels, collected.ts.item(row), collected.value.item(row), collected.series[row].site_of_up)
        for row in rows
        if (labels := collected.series[row].labels_of_up)
    ]


async def _take(
    request: web.Request,
    sender: int,
    limit: int,
    decode: Callable[..., Collected],
) -> Collected:
    """Stores those of a request's records that are sound, as one batch."""
    backend, intake = request.app[BACKEND], request.app[INTAKE]
    intake.check_room(sender, is_text=request.path == "/v1/logs")
    began = time.monotonic()
    try:
        body, arrived_at = await read_body(request, limit), time.monotonic()
    except web.HTTPRequestTimeout as error:  # These senders would drop the request after a 408.
        raise Unavailable(error.text) from None
    await current_names(request)
    decode = partial(decode, site=await named_site(request))
    await backend.names.load_directory()
    reader = reader_of(backend)
    with intake.room_for(sender, len(body)):
        try:
            if len(body) <= DECODE_IN_LINE_BYTES_MAX:
                collected = decode(body, reader)
            else:
                async with _threads:
                    collected = await asyncio.to_thread(decode, body, reader)
        except TooLarge as error:
            raise web.HTTPRequestEntityTooLarge(limit, len(body), text=str(error)) from None
    del body
    backend.scrapers.hear(collected, backend.settings.policy, time.monotonic())
    if intake.gateways_here > 1:
        backend.siblings.ups.hear(_ups_in(collected), backend.local_machine.number)
    authorize_sender(request)  # Again, by the copy of the tokens that the batch's basis speaks of.
    await store(backend, intake, channel(request), sender, collected, origin(request))
    request[IS_STORED] = True
    request[RECONNECT] = intake.crowding.should_reconnect(began, arrived_at, time.monotonic())
    return collected


async def store(
    backend: Backend,
    intake: Intake,
    way: str,
    sender: int,
    collected: Collected,
    whence: Origin | None = None,
) -> None:
    if collected.series:
        with intake.room_for(sender, collected.size):
            rows = collected.rows(backend.names.index, backend.names.directory)
            with intake.holdups.storing(way, sender, rows, whence):
                batch = FrameBatch(len(collected.series))
                stored = await intake.store_rows(sender, rows, batch, collected.size)
        collected.labelling.confirm(stored.first)
        await warn_if_ahead(backend, rows)
    for key, summary in collected.notices.items():
        await backend.warn(key, summary)
