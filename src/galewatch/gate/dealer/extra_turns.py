"""Lets failing rollbacks out of the shards' lines faster than their ration, while the cluster has room.

The ration (`evidence/rations.py`) is what the replicas can surely vote on. But a need that is blocked takes
no votes, and the replicas may be quicker. So while a line is backed up, the dealer asks the arbiter how many
slots are open, and gives the lines as many more turns as would fill a window.

Invariant: the turns follow from the log alone. Any lag is read from the workers' reports,
whose prefixes grow old when either they or their gates fall behind.
"""

from galewatch.evidence import rations
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.roster import Roster

EVERY_S = 0.1
TURNS_MAX = 500
"""At one time. So many make a round about 0.1 s longer."""
OPEN_SLOTS_MAX = 1000
"""The replicas vote on so many in about two seconds. Both limits grow with the fleet, as the rations do."""
PREFIX_AGE_S_MAX = 0.7
"""An idle worker reports every half second."""


def are_due(last_time: float, clock: Clock, roster: Roster) -> bool:
    """Tells whether this round may have extra turns. `last_time` is that of the round before."""
    if last_time // EVERY_S == clock.time // EVERY_S:
        return False
    workers = [worker for worker in roster.workers.values() if worker.groups]
    keeping_up = sum(
        worker.is_voting(clock) and clock.age_s(worker.prefix) <= PREFIX_AGE_S_MAX for worker in workers
    )
    return 2 * keeping_up > len(workers)


def count(open_slots: int, services: int) -> int:
    """Returns how many turns all lines get together."""
    scale = rations.scale_of(services)
    return max(0, int(min(TURNS_MAX * scale, OPEN_SLOTS_MAX * scale - open_slots)))
