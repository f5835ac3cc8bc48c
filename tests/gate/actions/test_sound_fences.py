"""While the log has lost nothing, no fence turns a sound action away, and nothing stops the cluster."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from tests.cluster import small_inventory
from tests.gate.actions.test_fences import be_away, claimed
from tests.gate.rig import Rig

UNDOS = {"drain_host": "undrain_host", "throttle_tenant": "unthrottle_tenant"}


@pytest.fixture
def rig():
    """It has a host and a tenant of one name, and was away."""
    inventory = small_inventory()
    inventory["tenants"].append({"id": "h5"})
    be_away(rig := Rig(inventory=inventory))
    return rig


@pytest.mark.parametrize("news", ["started", "done", "unsent", "silence"])
def test_a_claim_waits_while_a_namesakes_call_may_be_on_its_way(rig, news):
    drain, throttle = claimed(rig), claimed(rig, "throttle_tenant")
    assert (drain.state, throttle.state) == ("claimed", "pending")
    rig.wait(10) if news == "silence" else rig.result(drain, news)
    rig.claim(throttle)
    assert throttle.state == "claimed"


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_further_attempt_keeps_its_fence_unless_a_namesake_has_overtaken_it(rig, is_overtaken):
    highest = (drain := claimed(rig)).fence
    rig.result(drain, "void")
    if is_overtaken:
        highest = (throttle := claimed(rig, "throttle_tenant")).fence
        rig.result(throttle, "done")
    rig.claim(drain)
    assert drain.fence > highest if is_overtaken else drain.fence == highest


@pytest.mark.parametrize("steps", ["hold unsent", "stop unsent", "unsent stop"])
def test_the_fence_after_a_claim_that_may_have_been_aborted_is_higher(rig, steps):
    """Another executor voids the attempt, and so leaves its fence on a Kubernetes object."""
    marked = (act := claimed(rig)).fence
    orders = {"hold": records.Hold("host", "h5", True), "stop": records.Stop(True)}
    for step in steps.split():
        rig.record(orders[step]) if step in orders else rig.result(act, step)
    assert act.state == "cancelled"
    rig.record(records.Hold("host", "h5", False) if "hold" in steps else records.Stop(False))
    rig.wait(60)
    assert claimed(rig).fence > marked


@pytest.mark.parametrize("seed", range(60))
def test_a_target_that_compares_fences_by_name_refuses_no_call_that_comes_in_time(rig, seed):
    rng, highest, ran = random.Random(seed), 0, 0
    acts, kinds = {}, {kind: kind for kind in UNDOS}
    for _ in range(80):
        act = acts.get(family := rng.choice(list(UNDOS)))
        if act is None or act.finished is not None:
            if not any(one.state == "claimed" for one in acts.values()):
                rig.wait(4000)
            if rig.request(kinds[family], "h5", override_hold_down=True).outcome == "act":
                acts[family] = rig.last_act()
        elif act.state == "pending":
            rig.claim(act)
        elif (fate := rng.choice(["done", "done", "void", "unsent", "held", "restart"])) == "restart":
            rig.gate = Gate(rig.gate.checkpoint())
        elif fate == "held":
            rig.record(records.Hold(act.of, "h5", True))
            highest = max(highest, act.fence)
            rig.result(act, "unsent")
            rig.record(records.Hold(act.of, "h5", False))
        else:
            if fate == "done":
                assert act.fence > highest
                highest, ran = act.fence, ran + 1
                kinds[family] = UNDOS[family] if act.kind == family else family
            rig.result(act, fate)
    assert ran
