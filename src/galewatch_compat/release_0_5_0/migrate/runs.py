"""Fetches the samples of the latest runs again. 0.4.0 kept their positions, and today's needs their dates.

Without them a run that was under way would start afresh, which on a quiet series delays an action by 20 s.
"""

from bisect import bisect_left

from galewatch_compat.release_0_5_0.log.client import LogClient
from galewatch_compat.release_0_5_0.log.entries import Entry
from galewatch_compat.release_0_5_0.migrate.failing import LOOK_BACK_S_MAX, READ_POSITIONS, between
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import OldGate


async def find_runs(gate: OldGate, client: LogClient) -> tuple[list[Entry], list[int]]:
    """Some entries in log order, and the positions of those samples in them. Old runs are left out."""
    policy, wanted = gate.world.policy, set[int]()
    for cell in gate.seen.cells.values():
        if policy.conditions[cell.condition].samples > 1:
            wanted.update(cell.proof, *sorted(cell.runs.values(), key=len)[-1:])
    waiting, found = sorted(wanted), list[Entry]()
    since = gate.clock.time - min(policy.unknown_after_s, LOOK_BACK_S_MAX)
    while waiting and (not found or found[-1].time >= since):
        first = waiting[bisect_left(waiting, waiting[-1] - READ_POSITIONS)]
        for entry in reversed(await between(client, first, waiting[-1])):
            if (cut := bisect_left(waiting, entry.first)) < len(waiting) and entry.count:
                del waiting[cut:]
                found.append(entry)
    return [entry for entry in reversed(found) if entry.time >= since], sorted(wanted)
