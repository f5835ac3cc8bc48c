"""Claims that come in one round cancel no more actions than they would one by one."""

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.gate.commons.test_pools import HOSTS, Pools, host
from tests.gate.rig import ACTUATOR

BUDGET = "type: budget, action: drain, per: {{label: pool}}, share: 0, at_least: {}"


def states_after_claims(rig, actions):
    claims = [records.Claim(action.id, action.attempt, "e", 0, actuator=ACTUATOR) for action in actions]
    rig.record(records.Steps(claims))
    rig.wait(0.01)
    return [rig.acts[action.id].state for action in actions]


def pending_drains(rig, names):
    rig.read(0, *names)
    return [(rig.vote("drain", name), rig.last_act())[1] for name in names]


@pytest.mark.parametrize("deciders", [1, 3])
@pytest.mark.parametrize(
    ("limit", "names", "going_ahead"),
    [(1, ["a0", "b0"], 1), (1, ["a0", "b0", "x0"], 1), (3, ["a0", "a1", "a2", "b0", "b1", "x0", "x1"], 3)],
)
def test_of_actions_that_have_come_to_overfill_a_budget_as_many_as_fit_go_ahead(
    deciders, limit, names, going_ahead
):
    rig = Pools(BUDGET.format(limit))
    actions = pending_drains(rig, names)
    rig.patch(hosts=[host(name, "c") for name in names])
    rig.gate = Gate(rig.gate.checkpoint(), shards=1, deciders=deciders)
    states = states_after_claims(rig, actions)
    assert states == ["cancelled"] * (len(names) - going_ahead) + ["claimed"] * going_ahead


def test_a_claim_stays_blocked_if_the_cancelled_action_frees_nothing():
    rig = Pools(BUDGET.format(1))
    assert rig.drain("x0") is None
    actions = pending_drains(rig, ["a0", "b0"])
    rig.patch(hosts=[host(name, "x") for name in HOSTS])
    assert states_after_claims(rig, actions) == ["cancelled", "cancelled"]
    assert rig.drain("a1") == "the pool without pool has 1 under drain, and allows 1"
