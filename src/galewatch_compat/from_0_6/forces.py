"""Reads from the history what releases up to 0.6.0 did not keep with an action in force.

That is its parameters, what a half-done rollback becomes once a person has finished it, and whether an undo
has failed part way.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.evidence.deploys.releases import Rollback
from galewatch.gate import records
from galewatch.gate.decider.target_state import ActiveEffect, TargetState
from galewatch.gate.history.repair import Lost
from galewatch.gate.history.rows import HistoryRows
from galewatch.gate.state.actions import ActionRecord
from galewatch.log.client import LogClient
from galewatch.log.ledger.orders import type_of
from galewatch.policy.world import World

_decode_act = msgspec.json.Decoder(ActionRecord).decode

Content = Callable[[str], Awaitable[bytes]]
"""Gives a chunk of the history by its name."""


async def recall_forces(
    log: LogClient, actions: HistoryRows, content: Content, targets: dict[str, TargetState], world: World
) -> None:
    ends = [active_effect.finished for state in targets.values() for active_effect in state.in_force.values()]
    if not ends:
        return

    async def read(lines: list[bytes]) -> None:
        for act in await asyncio.to_thread(acts_in, lines):
            if not (state := targets.get(act.key)):
                continue
            in_force = dict(state.in_force)
            for kind, active_effect in state.in_force.items():
                if act.id == active_effect.action:
                    in_force[kind] = _completed(active_effect, act)
                elif act.kind == world.undos.get(kind) and await _has_half_undone(log, act, active_effect):
                    in_force[kind] = replace(active_effect, half_undone=act.id)
            targets[act.key] = replace(state, in_force=in_force)

    since = min(ends)
    for chunk in (chunk for chunk in actions.chunks if chunk.until >= since):
        with contextlib.suppress(Lost):
            await read((await content(chunk.name)).splitlines())
    await read([row.json for row in actions.recent])


def acts_in(lines: list[bytes]) -> list[ActionRecord]:
    acts = []
    for line in lines:
        with contextlib.suppress(msgspec.ValidationError):  # JSON has `null` for an infinite parameter.
            acts.append(_decode_act(line))
    return acts


def _completed(active_effect: ActiveEffect, act: ActionRecord) -> ActiveEffect:
    """An undo that ended before `act` was an earlier force's, even if it bears the same time."""
    active_effect = replace(active_effect, params=act.params, half_undone="")
    if act.reverts is None or not active_effect.half_done:
        return active_effect
    rollback = Rollback(
        act.reverts, active_effect.finished, str(act.params["to"]), act.finished_position or 0
    )
    rollback = rollback._replace(version=str(act.params.get("from", "")))
    return replace(
        active_effect, rollback=rollback._replace(earliest=act.waiting_since) if act.settling else rollback
    )


async def _has_half_undone(log: LogClient, undo: ActionRecord, active_effect: ActiveEffect) -> bool:
    """One that was refused, overruled or resolved is `failed` too, and has left nothing. Only the record that
    ended it tells which. If that has gone, the force is not known to be whole."""
    if undo.state != "failed" or (undo.finished or 0) < active_effect.finished:
        return False
    try:
        entry, *_ = await log.entries_at(undo.finished_position or 1, 1)
    except Unavailable:
        return not undo.note.startswith("resolved by ")
    record = records.unpack_record(entry.payload) if type_of(entry) == b"result" else None
    return isinstance(record, records.Result) and record.outcome == "failed"
