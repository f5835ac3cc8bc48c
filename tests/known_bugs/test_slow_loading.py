"""A worker that is loading keeps its groups for longer than it did in 0.9.0."""

from galewatch.cluster.config import ZONES
from galewatch.gate.state.roster import STUCK_AFTER_S
from tests.known_bugs.test_what_fixes_left import still_open
from tests.scale.test_slow_loading import MACHINES, started


def restart_and_load(cluster, machines):
    cluster.kill(*machines)
    cluster.down.clear()
    cluster.run(12)


@still_open("bug 3701: in a large fleet, the silence of a worker that was loading never makes a shortage")
def test_3701_machines_that_die_while_loading_in_most_zones_lose_their_groups_at_once():
    cluster, machines = started(0), [f"n{number}" for number in range(ZONES, MACHINES)]
    restart_and_load(cluster, machines)
    cluster.kill(*machines)
    cluster.run(6)
    assert not any(map(cluster.roster.groups_on, machines))


@still_open("bug 3702: the time in which a worker says that it is loading does not count as being stuck")
def test_3702_a_worker_that_never_finishes_loading_loses_its_groups_after_a_minute():
    cluster = started(0)
    cluster.processes["n5#1"].loaded_at = float("inf")
    cluster.run(int(2 * STUCK_AFTER_S))
    assert not cluster.roster.workers["n5#1"].groups
