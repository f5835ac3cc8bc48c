"""Every seed that has failed. A change to the product or the simulator gives a seed another story, so the
bugs that were real also have a scripted test, here or among the log's."""

import pytest

from galewatch_lab.simulation.nemesis import Nemesis
from galewatch_lab.simulation.run import Scope, simulate

FAILED = {
    "a follower that the leader could not hear never committed": (Scope.LOG, [1682]),
    "a member that slept through replacements asked only retired ones": (Scope.LOG, [1687]),
    "a leader with a bad disk and only two followers held on": (
        Scope.LOG,
        [49, 96, 264, 530, 664, 1197, 1213, 1375, 1565, 1721, 1858, 204422],
    ),
    "a leader held on through a follower that could not write": (Scope.LOG, [2960]),
    "the same, in a run that did not replay: a set was ordered by address": (Scope.SYSTEM, [5202]),
    "a disk in doubt trusted its old witness after a failed sync": (Scope.LOG, [341, 2557, 305911, 306223]),
    "gateways waited a minute for a gate without power": (Scope.SYSTEM, [1262, 3241]),
    "the checker took a resent join for a new session": (Scope.SYSTEM, [60062]),
    "the checker let a refusal after an action had failed give its budget back": (Scope.SYSTEM, [50030]),
    "damage to the newest sealed segment waited for the next seal": (Scope.SYSTEM, [2410]),
    "a segment's copy raced the clean-up after a restart": (Scope.LOG, [1048206]),
    "the scrub wandered, and missed a rotten segment": (Scope.SYSTEM, [1005468]),
    # In a later story of this seed, a rollback went to a version that may have been failing.
    "a starting gate waited for a lender without power": (Scope.SYSTEM, [3004884]),
    "frozen peers put off the recomputing of decisions": (Scope.SYSTEM, [11000507]),
    "a graft hid a fact's first statement after a retraction": (Scope.SYSTEM, [11000284]),
    "the reserve was never synced": (Scope.LOG, [87]),
    "a leader that reached too few members with room held on": (Scope.LOG, [52, 441, 496, 839, 879, 1599]),
    "the same, while marks kept committing": (Scope.RETENTION, [371]),
    "a new member was not told who has room by those that slept through its joining": (Scope.LOG, [117]),
    "the simulator's reader kept choosing a frozen leader": (Scope.LOG, [3029366]),
    "the simulator expected rot to be found without a restart": (Scope.LOG, [47, 680]),
    "the simulator tore a write as no disk would": (Scope.LOG, [1501, 302696]),
    "the simulator forgot a copy that was rolled back after its acknowledgement": (Scope.LOG, [1077080]),
    "the simulator let a successor's folder found the cluster": (Scope.SYSTEM, [1005492]),
    "the simulator gave a machine a folder that left it out": (Scope.SYSTEM, [3005680]),
    "the simulator's clients kept asking a machine that it had retired": (Scope.SYSTEM, [3003937]),
    "the simulator's clients knew only the founders": (Scope.SYSTEM, [120]),
    "the simulator restarted a crashed process after SIGTERM": (Scope.CHANGES, [15000191, 15000731]),
    "recover kept a hole in a log that had no seal yet": (Scope.DISASTERS, [20243]),
}


@pytest.mark.parametrize(
    ("scope", "seed"), [(scope, seed) for scope, seeds in FAILED.values() for seed in seeds]
)
def test_a_seed_that_once_failed_passes(scope, seed):
    assert simulate(scope, seed).failure is None


@pytest.mark.parametrize("seed", range(4))
def test_three_machines_decide_after_all_five_lost_power(seed, monkeypatch):
    async def blackout(nemesis):
        await nemesis.await_recovery()
        for host in nemesis._stage.hosts:
            host.lose_power()

    monkeypatch.setattr(Nemesis, "storm", blackout)
    outcome = simulate(Scope.SYSTEM, seed)
    assert outcome.failure is None
    assert outcome.marks["end: only a majority was healed"]
