"""Evidence in, and the log out."""

import asyncio
from itertools import repeat
from typing import cast

import msgspec
import numpy as np
import xxhash
import zstandard
from aiohttp import web

from galewatch.client.producer import COLUMNS
from galewatch.errors import InvalidInput
from galewatch.evidence.event import FINER_THAN_SECONDS, Event
from galewatch.evidence.frame import Frame, Rows
from galewatch.evidence.index import SeriesIndex
from galewatch.gate.records import FORMAT, unpack_patch
from galewatch.gateway.backend import Backend
from galewatch.gateway.http import (
    BACKEND,
    INTAKE,
    authorize,
    authorize_sender,
    json_response,
    lines_response,
    numbering,
    query_limit,
    query_number,
    read_body,
    read_json,
)
from galewatch.gateway.intake import BODY_BYTES_MAX
from galewatch.log.entries import Batch, Entry, Kind
from galewatch.log.ledger import members_in

LOG_LIMIT_MAX = 100_000
LOG_PAGE_BYTES_MAX = 64 << 20

routes = web.RouteTableDef()
_lines = msgspec.json.Encoder()


@routes.post("/v1/events")
async def post_events(request: web.Request) -> web.Response:
    sender = authorize_sender(request)
    producer, seq = numbering(request)
    intake = request.app[INTAKE]
    intake.admit(sender, min(request.content_length or 0, BODY_BYTES_MAX))
    body = await read_body(request, BODY_BYTES_MAX)
    with intake.room_for(sender, len(body)):
        series = request.app[BACKEND].names.index
        rows = _from_columns(body, series) if request.content_type == COLUMNS else series.rows_of_lines(body)
        if not len(rows.series):
            raise InvalidInput("the body holds no event")
        batch = Batch(len(rows.series), producer, seq, xxhash.xxh3_64_intdigest(body) if producer else 0)
        stored = await intake.store_rows(sender, rows, batch, len(body))
    return json_response({"first": stored.first, "count": stored.count})


def _from_columns(body: bytes, index: SeriesIndex) -> Rows:
    """All times, then all values, as little-endian doubles; then all series, as 32-bit numbers."""
    count, rest = divmod(len(body), 20)
    if rest:
        raise InvalidInput(f"columns take 20 bytes an event, and the body has {len(body)}")
    ts, value = np.frombuffer(body, "<f8", 2 * count).reshape(2, count)
    series = np.frombuffer(body, "<u4", count, 16 * count).astype(np.int64)
    for cause, bad in (
        ("its series has no such number", (series < 1) | (series >= index.catalog.size)),
        ("its ts or value is not finite", ~(np.isfinite(ts) & np.isfinite(value))),
        ("its ts is not in seconds", (ts >= FINER_THAN_SECONDS[0]) & (ts < FINER_THAN_SECONDS[1])),
    ):
        if bad.any():
            raise InvalidInput(f"row {int(bad.argmax()) + 1}: {cause}")
    return Rows(series, ts, value, [], index.catalog.version, epoch=index.catalog.epoch_start)


class SeriesName(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    signal: str
    service: str | None = None
    host: str | None = None
    tenant: str | None = None


@routes.post("/v1/series")
async def post_series(request: web.Request) -> web.Response:
    """The lasting number of each series named, for sending columns; 0 for one that is not declared."""
    request.app[INTAKE].admit(authorize_sender(request))
    names = await read_json(request, list[SeriesName], BODY_BYTES_MAX)
    backend = request.app[BACKEND]
    index = await backend.names.refresh(await backend.head_index())
    found = index.find([(n.signal, n.service, n.host, n.tenant) for n in names])
    return json_response(found.tolist())


@routes.get("/v1/head")
async def get_head(request: web.Request) -> web.Response:
    """Unlike the head in a machine's status, this one is linearizable."""
    authorize(request, "read")
    return json_response({"position": (await request.app[BACKEND].log.barrier()).position})


class _EventLine(msgspec.Struct, gc=False):
    position: int
    time: float
    type: str
    event: Event


@routes.get("/v1/log")
async def get_log(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, position = request.app[BACKEND], query_number(request, "from", 1, 1)
    limit = query_limit(request, 1000, LOG_LIMIT_MAX)
    head = await backend.log.barrier()
    stop = min(position + limit, head.position + 1)
    if position < stop:
        await backend.names.refresh(head.index)
    page = bytearray()
    async with backend.log_readers:
        while position < stop and len(page) < LOG_PAGE_BYTES_MAX and request.transport:
            for entry in await backend.log.entries_at(position, stop - position):
                end = min(stop, entry.last + 1)
                if position < end and len(page) < LOG_PAGE_BYTES_MAX:
                    page += await _render(backend, entry, position, end)
                    position = end
        if "zstd" in map(str.strip, request.headers.get("Accept-Encoding", "").split(",")):
            response = lines_response(await asyncio.to_thread(zstandard.compress, page, 1))
            response.headers["Content-Encoding"] = "zstd"
            return response
    return lines_response(page)


async def _render(backend: Backend, entry: Entry, start: int, stop: int) -> bytes:
    if entry.kind is not Kind.EVENTS:
        return _lines.encode_lines([{"position": entry.first, "time": entry.time, **_describe(entry)}])
    await asyncio.sleep(0)  # Evidence goes on arriving while a long page is made.
    frame = Frame(entry)
    events = frame.events(
        await backend.names.catalog(frame.catalog_version), start - entry.first, stop - entry.first
    )
    lines = map(_EventLine, range(start, stop), repeat(entry.time), repeat("event"), events)
    return _lines.encode_lines(lines)


def _describe(entry: Entry) -> dict[str, object]:
    if entry.kind is Kind.TICK:
        return {"type": "tick", "term": entry.term}
    if entry.kind is Kind.MEMBERS:
        return {"type": "members", "members": members_in(entry)}
    # Untyped, so that a record of an earlier release reads as it was written.
    fields: dict[str, object] = msgspec.msgpack.decode(entry.payload[len(FORMAT) :])
    fields.pop("digest", None)
    if isinstance(fields.get("patch"), bytes) and not fields.get("founders"):
        fields["patch"] = unpack_patch(cast(bytes, fields["patch"]))
    elif isinstance(whole := fields.pop("patch", fields.pop("inventory", None)), bytes):
        fields["inventory_digest"] = xxhash.xxh3_64_hexdigest(whole)
    return fields
