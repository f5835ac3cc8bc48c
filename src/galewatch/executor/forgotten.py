"""Compares a target's memory of an earlier action with the log's.

A target outlives snapshots of the members, as a worker or the archive does (`log/archive/sightings.py`). If
it bears an action of this generation that the log lacks, the log has gone back, and may have lost a stop too.
"""

import contextlib

import msgspec

from galewatch.actuators.base import Withheld
from galewatch.actuators.fence import given_at
from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.client import GateClient
from galewatch.gate.state.actions import ActionRecord, number_of
from galewatch.log.client import LogClient


class _Known(msgspec.Struct):
    id: str


async def recognise(cluster: str, log: LogClient, gates: GateClient, action: str, fence: int) -> None:
    """Raises `Withheld`, having asked for a new generation, if the log has forgotten that action."""
    number, decided_s = number_of(action), given_at(fence)
    if not number or not cluster.startswith(action.partition("-")[0]):  # Another cluster's.
        return
    try:
        head = await log.barrier()
        if decided_s < head.latest.generation:  # A person has been told of whatever was lost before that.
            return
        await gates.ask(api.REACH, head.index)
        if await _is_lacking(gates, api.ActionLookup(head.index, action, number)):
            cause = (
                f"the log has lost action {action}, which its target bears, as when snapshots are put back"
            )
            await log.begin_generation(head.latest.generation, cause, above=decided_s)
            raise Withheld(cause)
    except Unavailable as error:
        raise Withheld(str(error)) from error


async def report_refusal(log: LogClient, act: ActionRecord) -> None:
    """Asks for a new generation if the gate has found that this action's refusal shows a loss."""
    if act.ends_generation is not None:
        cause = (
            f"the target refused the fence of {act.kind} of {act.target}, so it has had an action that the"
            " log has lost, as when snapshots are put back. If it answered 409 for a reason of its own,"
            ' nothing is lost: have it add `"fenced": false` to such answers'
        )
        with contextlib.suppress(Unavailable):
            await log.begin_generation(act.ends_generation, cause, above=given_at(act.fence))


async def _is_lacking(gates: GateClient, lookup: api.ActionLookup) -> bool:
    with contextlib.suppress(Unavailable):  # It is in an archive that is down, which must hold nothing up.
        found = await gates.ask(api.ACTION, lookup)
        return found is None or msgspec.json.decode(found, type=_Known).id != lookup.id
    return False
