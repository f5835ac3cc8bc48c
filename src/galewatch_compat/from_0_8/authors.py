"""Up to 0.8.0 the vetoes of a kind's items on one target all went under the name of whoever cast the first.

The last action that was about each item tells who cast its veto. Where it does not, the first keeps it.
"""

import asyncio
import contextlib
import re
from collections.abc import AsyncGenerator

from msgspec.structs import replace

from galewatch.evidence.premises import AGENT
from galewatch.gate.decider.target_state import TargetState
from galewatch.gate.history.repair import Lost
from galewatch.gate.history.rows import HistoryRows
from galewatch.gate.records import Hold, hold_name
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.controls import UNAPPROVED, Controls
from galewatch.policy.schema import Policy
from galewatch_compat.from_0_6.forces import Content, acts_in

_CANCELLED = re.compile(r"(\S+) cancelled it(: .*)?", re.DOTALL)


async def recall_authors(
    actions: HistoryRows,
    content: Content,
    targets: dict[str, TargetState],
    controls: Controls,
    policy: Policy,
) -> None:
    vetoes = {
        (name, one.hold.item): one for name, its in controls.holds.items() for one in its if one.hold.labels
    }
    if not vetoes:
        return
    oldest = min(one.position for one in vetoes.values())
    async for act in newest_first(actions, content, targets):
        if not vetoes or not _lasted_until(act, oldest):
            return
        declared = policy.actions.get(act.kind)
        for kind in filter(None, (act.kind, declared.undoes if declared else None)):
            veto = vetoes.pop((name := hold_name(act.of, act.target, kind), act.item), None)
            if veto and _lasted_until(act, veto.position):
                own = replace(veto, hold=_as_cast_on(act, veto.hold))
                controls.holds[name] = tuple(own if one is veto else one for one in controls.holds[name])


async def newest_first(
    actions: HistoryRows, content: Content, targets: dict[str, TargetState]
) -> AsyncGenerator[ActionRecord, None]:
    """The unfinished actions of these targets, and then those that have ended."""
    for state in targets.values():
        if state.unfinished:
            yield state.unfinished
    for act in reversed(await asyncio.to_thread(acts_in, [row.json for row in actions.recent])):
        yield act
    for chunk in reversed(actions.chunks):
        lines = []
        with contextlib.suppress(Lost):
            lines = (await content(chunk.name)).splitlines()
        for act in reversed(await asyncio.to_thread(acts_in, lines)):
            yield act


def _lasted_until(act: ActionRecord, position: int) -> bool:
    return act.finished_position is None or act.finished_position >= position


def _as_cast_on(act: ActionRecord, veto: Hold) -> Hold:
    if act.kind != veto.kind:
        return veto if act.by == AGENT else replace(veto, author=act.by, reason=f"{act.by} undid it")
    note = act.abort or act.note
    if note == UNAPPROVED:
        return replace(veto, author=AGENT, reason=note)
    if (act.abort or act.state == "cancelled") and (said := _CANCELLED.fullmatch(note)):
        return replace(veto, author=said[1], reason=note)
    return veto
