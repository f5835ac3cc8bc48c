"""The HTTP routes that take events (`/v1/events`, `/v1/series`) and read the log (`/v1/head`, `/v1/log`)."""

import asyncio
import contextlib
import math
import time
from functools import partial
from itertools import repeat
from typing import cast

import msgspec
import xxhash
import zstandard
from aiohttp import web

from galewatch.client.producer import COLUMNS, WIDE_COLUMNS
from galewatch.errors import MAY_BE_FORGOTTEN, Expired, InvalidInput, Refusal, Unavailable
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.frames.provenance import count_copies
from galewatch.gate.records import FORMAT, Report, unpack_patch, unpack_record
from galewatch.gateway.api.scan import count_whole, read_labels
from galewatch.gateway.api.site_parameter import UnknownSite, asked_site, check_known, named_site
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.bodies import media_type_of
from galewatch.gateway.http.http import (
    BACKEND,
    INTAKE,
    RECONNECT,
    authorize,
    authorize_for_now,
    authorize_sender,
    channel,
    check_tokens,
    current_names,
    head_of,
    json_response,
    lines_response,
    numbering,
    origin,
    query_limit,
    query_number,
    read_body,
    read_json,
)
from galewatch.gateway.intake.columns import Columns, numbers_of
from galewatch.gateway.intake.fast_clocks import warn_if_ahead
from galewatch.gateway.intake.intake import BODY_BYTES_MAX
from galewatch.log.entries import BatchRefused, BatchStored, Entry, FrameBatch, Kind
from galewatch.log.ledger.basis import Basis, Outdated
from galewatch.log.ledger.ledger import bar, members_in
from galewatch.policy.sites.stand_ins import STAND_IN

NUMBER_BITS = {COLUMNS: 32, WIDE_COLUMNS: 64}
LINES_SAMPLE_BYTES = 16 << 10
LOG_LIMIT_MAX = 100_000
LOG_PAGE_BYTES_MAX = 64 << 20

routes = web.RouteTableDef()
_lines = msgspec.json.Encoder()


@routes.post("/v1/events")
async def post_events(request: web.Request) -> web.Response:
    """Stores one batch of events, and answers with its first position and its count.

    It checks the token and numbers the series from this gateway's copies, without first asking the log
    whether those are current. The leader checks that as it appends (`log/ledger/basis.py`). If they were too
    old, the gateway refreshes them and tries once more.
    """
    await authorize_for_now(request, "send")
    sender = authorize_sender(request)
    backend, intake, (producer, seq) = request.app[BACKEND], request.app[INTAKE], numbering(request)
    intake.check_room(sender, min(request.content_length or 0, BODY_BYTES_MAX))
    intake.crowding.admit(producer, began := time.monotonic())
    body = await read_body(request, BODY_BYTES_MAX)
    intake.crowding.arrived(producer, began, arrived_at := time.monotonic())
    bits, site = NUMBER_BITS.get(media_type_of(request)), await asked_site(request)
    seed = xxhash.xxh3_64_intdigest(site.encode()) if site else 0
    digest = xxhash.xxh3_64_intdigest(body, seed) if producer else 0

    async def store(columns: Columns | None) -> BatchStored:
        authorize(request, "send")  # Again, by the copy that the basis speaks of.
        basis, index = backend.basis, backend.names.index
        if backend.configured:
            index.routing.follow(backend.settings.policy)
        if backend.names.is_stuck and not is_current:
            basis = msgspec.structs.replace(basis, names_time=math.inf)
        try:
            check_known(backend, site)
            with index.spelling_out() if basis.is_ageless else contextlib.nullcontext():
                if columns:
                    inherited = backend.settings.controls.inherited_series
                    rows = columns.rows(index, _tagged(backend, basis.generation), inherited)
                    if site:
                        backend.sites.of_series.check(index, rows.series, site)
                elif backend.configured:
                    rows = backend.sites.routes.rows_of_lines(index, body, site)
                else:
                    rows = index.rows_of_lines(body)
        except InvalidInput as error:
            if columns and not is_current:  # Another machine may have given out a number that is news here.
                raise Outdated(str(error)) from None
            if isinstance(error, Refusal | UnknownSite) and (stored := await first_answer(basis)):
                return stored
            raise
        if not len(rows.series):
            raise InvalidInput("the body holds no event")
        batch = FrameBatch(len(rows.series), producer, seq, digest)
        try:
            with intake.holdups.storing(channel(request), sender, rows, origin(request)):
                stored = await intake.store_rows(sender, rows, batch, len(body), basis, turn)
        except web.HTTPRequestEntityTooLarge:  # The policy says which events count as facts.
            if not (stored := await first_answer(basis)):
                raise
        await warn_if_ahead(backend, rows)
        return BatchStored(stored.first, batch.count - count_copies(rows.kinships))

    async def first_answer(basis: Basis) -> BatchStored | None:
        """Returns the answer to an earlier copy of a batch that is now refused.

        That copy may have been stored under an older policy or inventory. None means that no copy is stored,
        or will be.
        """
        if producer is None:
            return None
        bars = [bar(producer, seq, digest)]
        (verdict,) = (await backend.log.append(Kind.EVENTS, b"", bars, resend=True, basis=basis)).verdicts
        if isinstance(verdict, BatchRefused) and (
            verdict.code == "too_old" or MAY_BE_FORGOTTEN in verdict.message
        ):
            raise Refusal(verdict.code, verdict.message)
        return verdict if isinstance(verdict, BatchStored) and verdict.count else None

    with intake.room_for(sender, len(body)):
        columns, is_current = Columns(body, bits) if bits else None, False
        turn = await intake.turn_to_parse(sender, lambda: columns.count if columns else _guess_lines(body))
        try:
            if turn and request.transport is None:  # Most likely another gateway has stored a copy.
                raise Unavailable("its sender has stopped waiting")
            stored = await store(columns)
        except Outdated:
            await check_tokens(request)
            authorize(request, "send")
            with contextlib.suppress(Unavailable):  # With no gate, the events can go by their names.
                await current_names(request, numbers=True)
                is_current = True
            backend.names.is_stuck = not is_current
            stored = await store(columns)
        finally:
            intake.give_back(turn)
    intake.crowding.answered(producer, time.monotonic() - began)
    if producer is None:
        request[RECONNECT] = intake.crowding.should_reconnect(began, arrived_at, time.monotonic())
    return json_response({"first": stored.first, "count": columns.count if columns else stored.count})


def _guess_lines(body: bytes) -> int:
    """Estimates a body's lines from its start. Counting them all takes half as long as parsing them."""
    sampled = min(len(body), LINES_SAMPLE_BYTES)
    return max(1, body.count(b"\n", 0, sampled) * len(body) // max(1, sampled))


class SeriesName(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    signal: str
    service: str | None = None
    host: str | None = None
    tenant: str | None = None
    instance: str | None = None


@routes.post("/v1/series")
async def post_series(request: web.Request) -> web.Response:
    """The number of each series named, for sending columns; 0 for one that is not declared."""
    sender, backend, intake = authorize_sender(request), request.app[BACKEND], request.app[INTAKE]
    intake.check_room(sender)
    bits = query_number(request, "bits", 32, 32, 64)
    if bits not in NUMBER_BITS.values():
        raise InvalidInput("bits: give 32 or 64")
    await current_names(request, numbers=True)
    site = await named_site(request) or ""
    # Nothing waits once the body has come, so only one request at a time holds the names that it decodes to.
    names = await read_json(request, list[SeriesName], BODY_BYTES_MAX)
    signal_for, signals = backend.names.index.routing.signal_for, backend.settings.policy.signals
    for name in names if backend.names.index.routing.of_sites else ():
        if (signal := signals.get(signal_for(name.signal))) and signal.is_of_site:
            name.tenant = STAND_IN
    whole_id = partial(backend.sites.routes.whole_id, site=site)
    keys = [
        (signal_for(name.signal), whole_id(name.service), whole_id(name.host), whole_id(name.tenant))
        for name in names
    ]
    instances = [name.instance for name in names]
    tagged, inherited = _tagged(backend, backend.basis.generation), backend.settings.controls.inherited_series
    numbers = numbers_of(keys, backend.names.index, bits, tagged, instances, inherited)
    return json_response(numbers.tolist())


@routes.get("/v1/head")
async def get_head(request: web.Request) -> web.Response:
    """Unlike the head in a machine's status, this one is linearizable."""
    authorize(request, "read")
    head = head_of(request)
    return json_response({"position": head.position, "generation": head.latest.generation})


class _EventLine(msgspec.Struct, gc=False):
    position: int
    time: float
    type: str
    event: Event


@routes.get("/v1/log")
async def get_log(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, position = request.app[BACKEND], query_number(request, "from", 1, 1)
    if "from" not in request.query:
        position = (await backend.log.status()).expired.position + 1
    limit = query_limit(request, 1000, LOG_LIMIT_MAX)
    stop = min(position + limit, head_of(request).position + 1)
    page, book, has_events = bytearray(), LabelBook(), query_number(request, "events", 1, 0, 1)
    async with backend.log_readers:
        while position < stop and len(page) < LOG_PAGE_BYTES_MAX and request.transport:
            for entry in await backend.log.entries_at(position, stop - position):
                end = min(stop, entry.last + 1)
                if position >= end or len(page) >= LOG_PAGE_BYTES_MAX:
                    continue
                if entry.kind is Kind.EVENTS and not has_events:
                    line = {
                        "position": position,
                        "time": entry.time,
                        "type": "events",
                        "count": end - position,
                    }
                    page += _lines.encode_lines([line])
                else:
                    lines, reached = await _render(backend, entry, position, end, book)
                    page += lines
                    if reached < end and "from" not in request.query:  # The page starts after this entry.
                        page, stop = bytearray(), min(end + limit, head_of(request).position + 1)
                    elif reached < end:
                        raise Expired(
                            f"the labels of position {reached} were stored earlier, and have expired under"
                            f" retention_s. The next entry starts at {entry.last + 1}"
                        )
                position = end
        if "zstd" in map(str.strip, request.headers.get("Accept-Encoding", "").split(",")):
            response = lines_response(await asyncio.to_thread(zstandard.compress, page, 1))
            response.headers["Content-Encoding"] = "zstd"
            return response
    return lines_response(page)


async def _render(
    backend: Backend, entry: Entry, start: int, stop: int, book: LabelBook
) -> tuple[bytes, int]:
    """The lines, and the position after them. They end early at an event whose labels have expired."""
    if entry.kind is not Kind.EVENTS:
        return _lines.encode_lines([{"position": entry.first, "time": entry.time, **_describe(entry)}]), stop
    await asyncio.sleep(0)  # Evidence goes on arriving while a long page is made.
    frame = Frame(entry)
    events = frame.events(await backend.names.catalog_of(frame), start - entry.first, stop - entry.first)
    if frame.labelled_at is not None:
        book.learn(frame)
        places = frame.labelled_at[start - entry.first : stop - entry.first].tolist()
        del events[await count_whole(backend, book, places) :]
        for event, labels in zip(
            events, await read_labels(backend, book, places[: len(events)]), strict=True
        ):
            event.labels = labels or event.labels
    lines = map(_EventLine, range(start, stop), repeat(entry.time), repeat("event"), events)
    return _lines.encode_lines(lines), start + len(events)


def _describe(entry: Entry) -> dict[str, object]:
    if entry.kind is Kind.TICK:
        return {"type": "tick", "term": entry.term, "steady": entry.steady}
    if entry.kind is Kind.MEMBERS:
        return {"type": "members", "members": members_in(entry)}
    # Untyped, so that a record of an earlier release reads as it was written.
    fields: dict[str, object] = msgspec.msgpack.decode(entry.payload[len(FORMAT) :])
    if "grounds" in fields and isinstance(report := unpack_record(entry.payload), Report):
        fields = msgspec.to_builtins(report.unpacked())
    fields.pop("digest", None)
    if fields.get("is_founding") or fields.get("room"):
        return {
            "type": "founding",
            "inventory_digest": xxhash.xxh3_64_hexdigest(cast(bytes, fields["patch"])),
        }
    if isinstance(fields.get("patch"), bytes) and not fields.get("founders"):
        fields["patch"] = unpack_patch(cast(bytes, fields["patch"]))
    elif isinstance(whole := fields.pop("patch", fields.pop("inventory", None)), bytes):
        fields["inventory_digest"] = xxhash.xxh3_64_hexdigest(whole)
    return fields


def _tagged(backend: Backend, generation: int) -> int:
    """The generation whose tag the series' numbers carry."""
    return 0 if generation == backend.settings.controls.untagged_generation else generation
