"""A recording rule's old errors hold back the rollbacks that rest on it, and no others."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.log.entries import Kind
from galewatch.policy.parse import default_policy_text
from tests.gate.deploys.test_samples_by_host import HOSTS, RULE, BehindAGateway, after_a_hotfix
from tests.gate.deploys.test_version_cohorts import swap
from tests.gate.orders.test_shadows import OUTCOME_CHECKS
from tests.gate.pods import ROLLBACK, Web, pods
from tests.gate.rig import policy_with

INTERVAL = b"scrape_interval_s: 2\n"


@pytest.mark.parametrize("errors_by", [0, RULE])
@pytest.mark.parametrize("listed", ["hosts", "pods", "pods with versions"])
def test_a_shadows_recording_rule_delays_no_real_rollback(listed, errors_by):
    web, are_versioned = Web() if listed == "hosts" else BehindAGateway(3, []), "versions" in listed
    assert web.configure(OUTCOME_CHECKS + INTERVAL).error is None
    if listed != "hosts":
        swap(web, [], pods("v1", HOSTS), are_versioned=are_versioned)
    for turn in range(10):
        web.scrape(HOSTS, times=1, variant=errors_by)
        events = [Event(web.time, "latency_ms", "web", f"h{one}", value=900 + turn) for one in HOSTS]
        web.append(Kind.EVENTS, pack_frame([web.index().rows(events, None, [RULE] * 3)]), 3)
    web.deploy("v2")
    if listed != "hosts":
        swap(web, pods("v1", HOSTS), pods("v2", HOSTS), are_versioned=are_versioned)
    web.scrape(bad=HOSTS, times=10, variant=errors_by)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize("share", [0.1, 0.9])
@pytest.mark.parametrize("were_failing", [1, 2, 3])
def test_a_shadow_with_another_share_changes_no_wait_of_the_real_rollback(share, were_failing):
    shadow = (
        "rollback_trial: {target: service, reverts_deploy_within_s: 900,"
        f" when: [{{condition: service_errors, is: firing, on_more_than: {share}}}]}}"
    )
    web = Web(policy=policy_with(actions=[shadow]) + INTERVAL)
    web.scrape(good=HOSTS[were_failing:], bad=HOSTS[:were_failing], times=10, variant=RULE)
    web.deploy("v2")
    web.scrape(bad=HOSTS, times=10, variant=RULE)
    assert (web.proposed == ("v2", "v1")) == (were_failing == 1)
    actions, notice = web.gate.world.policy.actions, web.gate.decider.cases.status(*ROLLBACK).notices[-1]
    for kind, its in (ROLLBACK[0], 0.5), ("rollback_trial", share):
        assert (notice.counts_from_for(actions[kind]) > web.time) == (were_failing / 3 > its)


@pytest.mark.parametrize("are_versioned", [False, True])
def test_a_condition_that_is_renamed_still_waits_for_the_old_errors_to_pass(are_versioned):
    web = after_a_hotfix(True, are_versioned=are_versioned)
    renamed = default_policy_text().replace(b"service_errors", b"erring")
    assert renamed != default_policy_text() and web.configure(renamed + INTERVAL).error is None
    web.scrape(bad=HOSTS, times=100, variant=RULE)
    assert "act" not in web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})
    web.scrape(bad=HOSTS, times=45, variant=RULE)
    assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"
