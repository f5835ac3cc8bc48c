"""Why the agent has, or has not, acted on a target."""

import asyncio
import contextlib
from collections.abc import Collection
from typing import get_args

import msgspec
from aiohttp import web

from galewatch.errors import InvalidInput, Refusal, Unavailable
from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.frames.label_book import LabelBook
from galewatch.evidence.portrait import SeriesView
from galewatch.gate import api
from galewatch.gate.decisions import Decision
from galewatch.gateway.api.controls import HoldView
from galewatch.gateway.api.decisions import read_action, read_page
from galewatch.gateway.api.scan import entry_at, read_labels
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, authorize, json_response
from galewatch.log.entries import Kind
from galewatch.policy.schema import Target
from galewatch.policy.sites.names import UNNAMED
from galewatch.policy.sites.patches import source_labels

HISTORY_MAX = 20
WAITS = "cause", "other_cause"
"""The gate's own rules under which a need waits for another cause."""

routes = web.RouteTableDef()


@routes.get("/v1/why")
async def get_why_target(request: web.Request) -> web.Response:
    authorize(request, "read")
    backend, target, of = request.app[BACKEND], request.query.get("target"), request.query.get("of")
    if not target:
        raise InvalidInput("give target: the id of a host, a tenant or a service")
    if of not in (None, *get_args(Target)):
        raise InvalidInput(f"of must be one of {', '.join(get_args(Target))}")
    index = await backend.head_index()
    # Each question to a gate may wait for a pass of the fold or for marks, so they wait together.
    found, history = await asyncio.gather(
        backend.gates.ask_any(api.EXPLAIN, api.TargetLookup(index, target)),
        last_actions(backend, index, target, ()),
    )
    if not (found := [one for one in found if of in (None, one.portrait.of)]):
        raise web.HTTPNotFound(text=f"the inventory has no {of or 'host, tenant or service'} {target!r}")
    if len(found) > 1:
        sorts = " and a ".join(one.portrait.of for one in found)
        raise InvalidInput(f"{target!r} is a {sorts}, so say which with `of`")
    portrait, prospects = found[0].portrait, found[0].prospects
    others = backend.settings.policy.actions.keys() - prospects.keys()
    if any(one["kind"] in others for one in history):
        history = await last_actions(backend, index, target, others)
    _, states = await asyncio.gather(
        _add_labels(backend, [one for its in portrait.conditions.values() for one in its.series]),
        asyncio.gather(*(_state(backend, index, api.Filter(target, k), one) for k, one in prospects.items())),
    )
    return json_response(
        {
            "target": target,
            "of": portrait.of,
            "labels": source_labels(portrait.labels, UNNAMED),
            "conditions": portrait.conditions,
            "actions": dict(zip(prospects, states, strict=True)),
            "holds": [HoldView.show(hold, backend.settings.policy) for hold in found[0].holds],
            "history": history,
        }
    )


async def _latest(
    backend: Backend, index: int, wanted: api.Filter, most: int, before: int = api.NEWEST
) -> list[Decision]:
    """The newest first."""
    lines, _ = await read_page(backend, api.ReadDecisions(index, 0, most, filter=wanted, before=before))
    return [msgspec.json.decode(line, type=Decision) for line in lines]


async def last_actions(
    backend: Backend, index: int, target: str, others: Collection[str]
) -> list[dict[str, object]]:
    """`others` are the kinds for other sorts of target, one of which may have the same id."""
    wanted, before, ids = api.Filter(target, None, "act"), api.NEWEST, dict[int, str]()
    while before and (most := HISTORY_MAX - len(ids)):
        page = await _latest(backend, index, wanted, HISTORY_MAX, before)
        ids.update(
            [(one.number, one.action.id) for one in page if one.action and one.kind not in others][:most]
        )
        before = page[-1].number if len(page) == HISTORY_MAX else 0
    actions = await asyncio.gather(*(read_action(backend, one, index) for one in ids.values()))
    return [{"decision": n, **msgspec.structs.asdict(one)} for n, one in zip(ids, actions, strict=True)]


async def _state(backend: Backend, index: int, need: api.Filter, prospect: api.Prospect) -> dict[str, object]:
    return as_decided(prospect, *await _latest(backend, index, need, 1) if prospect.decided_from else ())


def as_decided(prospect: api.Prospect, last: Decision | None = None) -> dict[str, object]:
    """A need's last decision has the details of what stands in its way, unless that has changed since."""
    is_current = last and 0 < prospect.decided_from <= last.position and prospect.rule in (None, last.rule)
    if last and is_current and last.outcome in ("blocked", "no_action", "escalated"):
        state = "waiting" if last.rule in WAITS else "blocked" if last.outcome == "blocked" else "deciding"
        return {"state": state, "rule": last.rule, "reason": f"{last.reason} (decision {last.number})"}
    return {"state": prospect.state, "rule": prospect.rule, "reason": prospect.reason}


async def _add_labels(backend: Backend, views: list[SeriesView]) -> None:
    """A gate keeps the labels only of series that fire. The log has the others', by their newest samples.
    Those that it cannot give stay None."""
    lacking = sorted((one for one in views if one.labels is None), key=lambda one: one.position)
    frame, book = None, LabelBook()
    async with backend.log_readers:
        for view in lacking:
            if not view.position:  # It has never been heard.
                view.labels = {}
                continue
            with contextlib.suppress(Unavailable, Refusal):
                if frame is None or view.position > frame.entry.last:
                    entry = await entry_at(backend, view.position)
                    frame = Frame(entry) if entry.kind is Kind.EVENTS else None
                view.labels = await _labels_at(backend, book, frame, view.position) if frame else {}


async def _labels_at(backend: Backend, book: LabelBook, frame: Frame, position: int) -> dict[str, str]:
    labels = frame.labels(row := position - frame.entry.first)
    if not labels and frame.labelled_at is not None:
        (labels,) = await read_labels(backend, book, [frame.labelled_at.item(row)])
    return labels or {}
