"""What must hold at the target across a restore, when no one log tells the whole story."""

from galewatch_lab.check.record import Execute
from galewatch_lab.simulation.timeline import Broken


def check_calls(calls: list[Execute]) -> None:
    sent: set[tuple[str, int]] = set()
    ran: set[str] = set()
    named: dict[str, Execute] = {}
    fenced: dict[tuple[str, int], str] = {}
    for call in calls:
        first = named.setdefault(call.id, call)
        if (first.kind, first.target, first.fence) != (call.kind, call.target, call.fence):
            raise Broken(f"an id was used again: {call}, after {first}")
        if (call.id, call.attempt) in sent or (call.runs_until and call.id in ran):
            raise Broken(f"an action was sent again: {call}")
        sent.add((call.id, call.attempt))
        if call.runs_until:
            ran.add(call.id)
        if fenced.setdefault((call.target, call.fence), call.id) != call.id:
            raise Broken(f"a fence was used again: {call}")
