"""A rollback's second group is another on its owner's worker. It outvotes no named cause."""

import random

import pytest

from galewatch.evidence.causes import Culprit
from galewatch.gate import records
from galewatch.gate.state.roster import zone_of
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.gate.rig import Rig

ROLLBACK = Need("rollback_deploy", "s1")
BACK = {"from": "v2", "to": "v1"}
CAUSE = Culprit("fleet")


class Failing(Rig):
    def __init__(self, *policy):
        super().__init__(*policy)
        self.errors("s1", 0)
        self.bad_deploy("s1", "v2")
        self.owner = self.gate.world.owner(ROLLBACK)
        self.others = sorted(set(self.gate.world.groups) - {self.owner})

    def say(self, votes, second="", **more):
        return self.vote(*ROLLBACK, votes, params=BACK, second=second, **more)


def test_another_group_of_the_worker_votes_under_its_own_name():
    rig = Failing()
    assert rig.say("y") == rig.say("y", rig.others[0]) == []
    assert rig.say(".y", rig.others[1]) == ["act"]
    supporters = {voter.replica for voter in rig.decisions[-1].supporters}
    assert supporters == {f"{rig.owner}/r1", f"{rig.others[0]}/r1", f"{rig.others[1]}/r2"}


def test_neither_the_owner_again_nor_a_group_that_the_worker_lacks_has_that_seat():
    rig = Failing()
    assert rig.say("yyyyy", rig.owner) == rig.say("yyyyy", "unknown") == []


def test_the_policy_may_do_without_it():
    rig = Failing(default_policy_text().replace(b"second_group: true", b"second_group: false"))
    assert rig.say("yyyyy", rig.others[0]) == []


def test_its_vote_can_be_withdrawn_after_the_group_has_gone():
    rig = Failing()
    rig.say("y", rig.others[0])
    seq = rig.gate.memory.roster.workers["n1"].seq + 1
    rig.record(records.Report("n1", "s", seq, rig.head, [records.Withdrawal(ROLLBACK, "gone")]))
    assert rig.say(".y") == []


def test_two_machines_do_not_outvote_a_named_cause_with_their_second_groups():
    rig = Failing()
    rig.say("    n", cause=CAUSE)
    assert rig.say("yy...") == rig.say("yy...", rig.others[0]) == []
    assert rig.say("..y..") == ["act"]


@pytest.mark.parametrize("seed", range(20))
def test_a_zone_has_two_votes_at_most_and_three_zones_must_outvote_a_cause(seed):
    rig, rng = Failing(), random.Random(seed)
    rig.say("    n", cause=CAUSE)
    for _ in range(25):
        votes = "." * rng.randrange(4) + rng.choice("yyyn")
        outcomes = rig.say(votes.ljust(5, "."), rng.choice(["", *rig.others]))
        zones = [zone_of(vote.replica) for vote in rig.gate.shard.poll(ROLLBACK).votes.values()]
        assert max(map(zones.count, zones), default=0) <= 2
        if "act" in outcomes:
            assert len({zone_of(voter.replica) for voter in rig.decisions[-1].supporters}) >= 3
            break
