"""A kind in shadow mode changes nothing that is real."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.view.feed import Feeds
from galewatch.policy.world import Need
from tests.gate.rig import Rig, policy_with

OUTCOME_CHECKS = policy_with(
    actions=[
        "rollback_slow: {target: service, reverts_deploy_within_s: 900,"
        " when: [{condition: service_slow, is: firing}]}",
        "reboot: {target: host, when: [{condition: host_faulty, is: firing}]}",
    ]
)


def with_outcome_checks():
    rig = Rig()
    assert rig.configure(OUTCOME_CHECKS).error is None
    return rig


def test_a_shadow_rollback_does_not_hide_the_real_one():
    rig = with_outcome_checks()
    rig.errors("s4", 0, instances=3)
    rig.send("deploy", None, service="s4", text="v2")
    rig.errors("s4", 0, instances=3)  # These show that no sample of v1 is still on its way.
    rig.wait(11)
    assert rig.request("rollback_slow", "s4").action.params == {"from": "v2", "to": "v1"}
    assert rig.last_act().state == "shadow"
    rig.errors("s4")
    assert rig.vote("rollback_deploy", "s4", params={"from": "v2", "to": "v1"}) == ["act"]


@pytest.mark.parametrize("seed", range(10))
def test_shadows_change_no_real_decision_and_nothing_that_real_replicas_are_told(seed):
    def story(pretends):
        rig, rng, told = with_outcome_checks(), random.Random(seed), []
        for number in range(2, 30):
            kind, target = rng.choice([("rollback_slow", "s4"), ("reboot", "h5")])
            if pretends:
                rig.record(records.Request(kind, target, rig.head, override_hold_down=True))
            else:
                rig.wait(0)
            if rng.random() < 0.5:
                rig.send("deploy", None, service="s4", text=f"v{number}")
            rig.errors("s4", 0, instances=3)
            kind, target = rng.choice(
                [("rollback_deploy", "s4"), ("drain_host", "h5"), ("undrain_host", "h5")]
            )
            rig.record(records.Request(kind, target, rig.head))
            for act in list(rig.live.values()):
                rig.claim(act)
                rig.result(act, "done")
            rig.wait(rng.choice([1, 40]))
            told += [rig.gate.decider.targets.standing(key) for key in ("host:h5", "service:s4")]
        real = [one for one in rig.decisions if one.kind not in ("rollback_slow", "reboot")]
        assert (len(real) < len(rig.decisions)) == pretends
        return told, [(one.kind, one.outcome, one.rule, one.action and one.action.params) for one in real]

    assert story(pretends=True) == story(pretends=False)


def test_only_the_replicas_of_a_shadow_wait_for_a_shadows_hold_down():
    rig = with_outcome_checks()
    rig.request("reboot", "h5")
    update = Feeds(rig.gate.view).open("n1", "s").take()
    assert update.standings["host:h5"].free_at == 0
    assert {kind: one.free_at for kind, one in update.shadow_standings["host:h5"].items()} == {
        "reboot": rig.time + 30
    }
    assert rig.gate.decider.targets.standing_for(Need("drain_host", "h5")).settled_at == 0


@pytest.mark.parametrize(("mode", "last_good"), [("shadow", "v2"), ("live", "v1")])
def test_only_a_real_kinds_condition_makes_a_real_rollback_pass_over_a_version(mode, last_good):
    rig = with_outcome_checks()
    rig.record(records.SetMode("rollback_slow", mode))
    rig.errors("s4", 0, instances=3)
    rig.send("deploy", None, service="s4", text="v2")
    rig.errors("s4", 0, instances=3)
    for host in rig.gate.world.topology["s4"].hosts:
        rig.send("latency_ms", 900, 900, 900, service="s4", host=host)
    rig.send("deploy", None, service="s4", text="v3")
    rig.errors("s4", instances=3)
    rig.wait(11)
    told = Feeds(rig.gate.view).open("n1", "s").take().unheeded
    slow = ("service_slow", 0.5), ("service_slow", None)
    assert told == ({"rollback_deploy": slow} if mode == "shadow" else {})
    assert rig.vote("rollback_deploy", "s4", params={"from": "v3", "to": last_good}) == ["act"]
