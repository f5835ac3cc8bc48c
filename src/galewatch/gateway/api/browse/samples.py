"""A target's earlier samples, from the log. `GET /v1/why` has its newest, which cost no scan."""

import math
from contextlib import aclosing

import msgspec
from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.portrait import SERIES_SHOWN_MAX, Point, Portrait, SeriesView
from galewatch.gate import api
from galewatch.gateway.api.scan import STEP_POSITIONS, ScanResult, Sought, read_labels, scan
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, head_of, json_response, query_number
from galewatch.policy.catalog import Key
from galewatch.policy.schema import Policy
from galewatch.policy.topology import TARGETS

POSITIONS_MAX, SPAN_S, SAMPLES_MAX = 4_000_000, 900.0, 4000
"""One request reads until it has reached any of these."""

routes = web.RouteTableDef()


class Line(msgspec.Struct):
    signal: str
    service: str | None
    host: str | None
    labels: dict[str, str]
    samples: list[Point]
    instance: str | None


class Lines(msgspec.Struct):
    series: list[Line]
    before: int | None
    """Asks for the samples before these. None if there can be none."""


@routes.get("/v1/samples")
async def get_samples(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, target, of = request.app[BACKEND], request.query.get("target"), request.query.get("of")
    if not target or of not in TARGETS:
        raise InvalidInput(f"give target, and of: one of {', '.join(TARGETS)}")
    head, after = head_of(request), query_number(request, "after", 0, 0)
    before = min(query_number(request, "before", 2**62, 1), head.position + 1)
    explained = await backend.gates.ask_any(api.EXPLAIN, api.TargetLookup(head.index, target))
    if not (portrait := next((one.portrait for one in explained if one.portrait.of == of), None)):
        raise web.HTTPNotFound(text=f"the inventory has no {of} {target!r}")
    await backend.names.refresh(head.index)
    policy = backend.settings.policy
    plotted = _plotted(portrait, policy)
    # The scan begins at the newest sample, so that a target which has fallen silent still shows its last.
    newest = max((one.position for its in plotted.values() for one in its), default=0)
    shows_all = all(len(one.series) < SERIES_SHOWN_MAX for one in portrait.conditions.values())
    start = min(before - 1, newest) if shows_all else before - 1
    earliest = max(after, (await backend.log.status()).expired.position) + 1
    if start < earliest:
        return json_response(Lines([], None))
    sought = [Sought(signal, policy.signals[signal].of, {portrait.of: {target}}) for signal in plotted]
    found, reached = await _read_back(backend, sought, start, max(earliest, start - POSITIONS_MAX + 1))
    return json_response(Lines(await _lines(backend, found), reached if reached > earliest else None))


def _plotted(portrait: Portrait, policy: Policy) -> dict[str, list[SeriesView]]:
    """By signal. The log has a rate's counters and a pattern's texts, to which no threshold applies."""
    found: dict[str, list[SeriesView]] = {}
    for name, condition in portrait.conditions.items():
        members = (
            [policy.conditions[one] for one in policy.members(name)] if name in policy.conditions else []
        )
        for signal in (one.signal for one in members if not one.silent_for_s):
            if not policy.signals[signal].window_s:
                found.setdefault(signal, []).extend(one for one in condition.series if one.signal == signal)
    return found


async def _read_back(
    backend: Backend, sought: list[Sought], start: int, end: int
) -> tuple[list[ScanResult], int]:
    """The samples, newest first, and the earliest position that they cover."""
    found, reached = list[ScanResult](), start + 1
    async with backend.log_readers, aclosing(scan(backend, sought, start, end, SPAN_S)) as steps:
        async for step in steps:
            found += step
            reached = max(end, reached - STEP_POSITIONS)
            if len(found) > SAMPLES_MAX:
                return found[:SAMPLES_MAX], found[SAMPLES_MAX - 1].position
    return found, reached


async def _lines(backend: Backend, found: list[ScanResult]) -> list[Line]:
    series: dict[tuple[Key, str | None, int], list[ScanResult]] = {}
    for one in reversed(found):
        if math.isfinite(one.value):
            series.setdefault((one.key, one.instance, one.variant), []).append(one)
    places = [max(one.labelled_at for one in its) for its in series.values()]
    stored = await read_labels(backend, LabelBook(), places)
    return [
        Line(
            *key[:3],
            next((one.labels for one in its if one.labels), labels or {}),
            [Point(one.position, one.ts, one.value) for one in its],
            instance,
        )
        for ((key, instance, _), its), labels in zip(series.items(), stored, strict=True)
    ]
