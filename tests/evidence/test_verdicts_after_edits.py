"""Bug 2072: after an edit, a version is not well by a standard to which nobody held it."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.evidence.stage import Stage, edited, fleet

HOSTS = "h0", "h1", "h2"
NEW_KIND = (
    "\nactions:\n",
    """
actions:
  rollback_slow:
    target: service
    reverts_deploy_within_s: 900
    when: [{condition: service_slow, is: firing}]
    unless: [{failing_before_deploy: service_slow, because: the old version is no better}]
""",
)
REPOINTED = (
    ("condition: service_errors", "condition: service_slow"),
    ("deploy: service_errors", "deploy: service_slow"),
)


def errors_above(fires, clears=0.02):
    return "{above: 0.05}, clears: {below: 0.02}", f"{{above: {fires}}}, clears: {{below: {clears}}}"


def serve(stage, errors=0.0, latency=20, scrapes=12):
    for _ in range(scrapes):
        stage.errors(errors, hosts=HOSTS)
        for host in HOSTS:
            stage.send("latency_ms", latency, service="cart", host=host, gap_s=0)
        stage.expire()


def goes_back_to(stage, condition):
    release = stage.release()
    return None if condition in release.failing_before else release.last_good


@pytest.mark.parametrize("was_well", [False, True])
@pytest.mark.parametrize(
    ("edit", "condition"),
    [([NEW_KIND], "service_slow"), (REPOINTED, "service_slow"), ([errors_above(0.025)], "service_errors")],
)
def test_a_replaced_version_is_judged_again_by_what_an_edit_asks(edit, condition, was_well):
    stage = Stage()
    serve(stage, *(() if was_well else (0.03, 900)))
    stage.deploy("v2")
    serve(stage, 0.03, 900)
    stage.edit(edited(*edit))
    serve(stage, 0.03, 900)
    assert goes_back_to(stage, condition) == ("v1" if was_well else None)


def test_a_version_is_in_doubt_on_a_signal_that_was_not_read_while_it_ran():
    stage = Stage()
    serve(stage)
    stage.deploy("v2")
    serve(stage)
    stage.edit(edited(("error_rate", "failures")))
    assert stage.release().in_doubt == "v1"


@pytest.mark.parametrize("seed", range(60))
def test_no_edits_send_a_rollback_to_a_version_that_fails_the_present_policy(seed):
    random, stage, truth = Random(seed), Stage(), {}
    fires, more = 0.05, []
    for number in range(1, 5):
        if number > 1:
            stage.deploy(f"v{number}")
        truth[f"v{number}"] = values = random.choice([0, 0, 0.015, 0.03, 0.3]), random.choice([20, 20, 900])
        serve(stage, *values)
        for _ in range(random.randrange(3)):
            for _ in range(random.choice([0, 0, 0, 7])):  # Until the last verdict is closed.
                stage.expire(50)
                serve(stage, *values, scrapes=1)
            fires, clears = random.choice([(0.05, 0.02), (0.025, 0.02), (0.025, 0.005), (0.01, 0.005)])
            more = random.choice([[], [], [NEW_KIND], REPOINTED])
            stage.edit(edited(errors_above(fires, clears), *more))
            if random.random() < 0.3:
                stage.restart()
            serve(stage, *values, scrapes=random.choice([0, 1, 8]))
            if more != REPOINTED and (to := goes_back_to(stage, "service_errors")):
                assert truth[to][0] <= fires
            if more and (to := goes_back_to(stage, "service_slow")):
                assert truth[to][1] <= 500


def test_a_version_is_not_well_on_a_signal_that_an_earlier_edit_added_after_it():
    stage = Stage(edited(("  latency_ms:", "  # latency_ms:"), ("  service_slow:", "  # service_slow:")))
    stage.errors(*[0] * 12, hosts=HOSTS)
    stage.deploy("v2")
    stage.errors(*[0] * 12, hosts=HOSTS)
    for policy in edited(), edited(NEW_KIND):
        stage.edit(policy)
        serve(stage, latency=900)
    assert goes_back_to(stage, "service_slow") is None


@pytest.mark.parametrize("after_s", [0, 350])
@pytest.mark.parametrize("old_errors", [0.0, 0.03, 0.3])
def test_a_label_that_brings_a_stricter_override_reopens_a_verdict(old_errors, after_s):
    stricter = "overrides: [{select: [tier=gold], fires: {above: 0.025}}], reset_by_deploy"
    stage, listed = Stage(edited(("reset_by_deploy", stricter))), fleet()
    serve(stage, old_errors)
    stage.deploy("v2")
    serve(stage, 0.03)
    for _ in range(after_s // 50):
        stage.expire(50)
        serve(stage, 0.03, scrapes=1)
    for tier, is_good in ("silver", old_errors < 0.05), ("gold", not (old_errors or after_s)):
        stage.edit(inventory=replace(listed, services=[replace(listed.services[0], labels={"tier": tier})]))
        serve(stage, 0.03)
        assert goes_back_to(stage, "service_errors") == ("v1" if is_good else None)
