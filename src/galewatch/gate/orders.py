"""What each of an operator's orders does to the gate.

An order takes effect whole, or raises `InvalidInput` and changes nothing. Two are handled elsewhere: a
`Request` becomes a decision in `desk.py`, and a `Configure` makes `gate.py` assemble itself anew.
"""

from galewatch.errors import InvalidInput
from galewatch.evidence.observations import Observations
from galewatch.evidence.retraction import retract
from galewatch.gate import records
from galewatch.gate.desk import Desk, Refusal
from galewatch.gate.memory import Memory


def obey(order: records.Control, memory: Memory, seen: Observations, desk: Desk) -> None:
    world, controls = seen.world, memory.controls
    match order:
        case records.Enlist():
            memory.roster.enlist(order, memory.clock)
            memory.roster.place(world.groups, memory.clock)
        case records.Stop():
            _admit(order, memory)
            controls.stop = order if order.stopped else None
        case records.Hold():
            if order.held and order.target not in world.targets[order.of]:
                raise InvalidInput(f"the inventory has no {order.of} {order.target!r}")
            _admit(order, memory)
            controls.hold(order)
        case records.SetMode():
            if order.kind not in world.policy.actions:
                raise InvalidInput(f"{order.kind!r} is not one of {', '.join(world.policy.actions)}")
            _admit(order, memory)
            controls.modes[order.kind] = order
            desk.require_approval(order.kind, order.expires_s if order.mode == "approve" else None)
        case records.Approve():
            desk.approve(order)
        case records.Resolve():
            desk.resolve(order)
        case records.Retract():
            retract(seen, order.retraction, memory.clock.position)
            memory.note_retraction(order.retraction)
            # No vote counts again until its worker has read this record from the log, and rechecked.
            memory.roster.end_sessions()
        case records.Setting():
            controls.settings[order.name] = order
        case records.NewGeneration() if order.generation > controls.generation:
            controls.generation, controls.stop = (
                order.generation,
                records.Stop(True, author=order.author, reason=order.cause),
            )
            if order.machines:
                memory.roster.workers.clear()
                memory.roster.enlist(records.Enlist(order.machines), memory.clock)
                memory.roster.place(world.groups, memory.clock)
        case records.Grant():
            controls.grant(order)
        case records.Revoke():
            controls.revoke(order)


def _admit(order: records.Stop | records.Hold | records.SetMode, memory: Memory) -> None:
    if memory.rules > 1 and not memory.controls.admits(order, memory.clock.position):
        raise Refusal("stale", f"someone set this after position {order.prefix}: look, and order again")
