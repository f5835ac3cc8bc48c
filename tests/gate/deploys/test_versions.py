"""Where a rollback goes does not depend on the order in which notices, patches and samples come."""

import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.log.entries import Kind
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.gate.pods import BAD, ROLLBACK, Web, listed, pods

ENTRIES = range(3)
V1, V2, V3 = (pods(version, ENTRIES) for version in ("v1", "v2", "v3"))


def hold(web, held=True):
    web.record(records.Hold("service", "web", held))


def on_hosts(hosts=3, policy=None):
    web = Web(hosts, policy=policy)
    web.scrape(range(hosts))
    return web


def with_pods_on_v2(policy=None):
    """Under a hold, so that v2 is not rolled back."""
    web = Web(3, V1, policy)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    web.update(V2, V1, version="v2")
    return web


def after_bad_v3(web, names, times=4):
    hold(web, False)
    web.scrape(bad=names, times=times)
    return web.proposed


def inventory_says(web, version):
    web.patch(
        services=[{"id": "web", "group": "g", "tenant": "t", "version": version, "hosts": ["h0", "h1", "h2"]}]
    )


# A version that was failing


@pytest.mark.parametrize("is_dated_at_start", [False, True])
def test_a_notice_that_follows_its_rollout_still_finds_the_old_version_failing(is_dated_at_start):
    web = with_pods_on_v2()
    web.scrape(bad=V2, times=5)
    began = web.time
    for old, new in zip(V2, V3, strict=True):
        web.wait(0.2)
        web.update([new], [old], version="v3")
    web.deploy("v3", age_s=(web.time + 0.5 - began) * is_dated_at_start)
    assert after_bad_v3(web, V3) == ("v3", "v1")


def test_the_same_holds_for_instances_with_no_listed_version():
    def swap(old, new):
        instances = [listed(name) | {"version": None} for name in new]
        web.patch(updates=[{"service": "web", "instances": instances}])
        web.wait(0.1)
        web.update(remove=old)

    web = Web(3, [])
    swap([], V1)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    swap(V1, V2)
    web.scrape(bad=V2, times=5)
    swap(V2, V3)
    web.deploy("v3", age_s=0.605)
    assert after_bad_v3(web, V3) == ("v3", "v1")


@pytest.mark.parametrize("silent_s", [30, 300])
def test_a_version_that_failed_and_fell_silent_is_passed_over(silent_s):
    web = on_hosts()
    hold(web)
    web.deploy("v2")
    web.scrape(bad=ENTRIES)
    web.wait(silent_s)
    web.deploy("v3")
    assert after_bad_v3(web, ENTRIES) == ("v3", "v1")


@pytest.mark.parametrize("names_host", [False, True])
def test_samples_count_for_their_version_after_its_instances_have_left(names_host):
    web = with_pods_on_v2()
    web.scrape(V2)
    queued = []
    for _ in range(4):
        web.wait(2)
        queued += [
            Event(web.time, "error_rate", "web", f"h{host}" if names_host else None, value=BAD, instance=name)
            for host, name in enumerate(V2)
        ]
    web.update(V3, V2, version="v3")
    web.deploy("v3")
    assert after_bad_v3(web, V3) is None
    web.append(Kind.EVENTS, pack_frame([web.index().rows(queued)]), len(queued))
    web.wait(0.1)
    assert web.proposed == ("v3", "v1")


@pytest.mark.parametrize("silent_s", [0, 300])
def test_a_version_whose_few_samples_were_all_bad_is_not_gone_back_to_and_a_person_is_told(silent_s):
    web = on_hosts()
    web.deploy("v2")
    web.scrape(bad=ENTRIES, times=2)
    web.wait(silent_s)
    web.deploy("v3")
    assert after_bad_v3(web, ENTRIES, times=36) is None
    assert "whether v2 was good" in web.pages["deploy cannot tell"].summary


def test_a_half_done_rollback_that_a_person_finishes_is_remembered():
    web = on_hosts()
    web.deploy("v2")
    web.scrape(bad=ENTRIES)
    web.vote(*ROLLBACK, params={"from": "v2", "to": "v1"})
    web.claim(act := web.last_act())
    web.result(act, "failed")
    web.scrape(ENTRIES)
    web.record(records.Resolve(act.id, "done"))
    web.scrape(ENTRIES, times=16)
    web.deploy("v3")
    assert after_bad_v3(web, ENTRIES) == ("v3", "v1")


def test_a_late_notice_finds_errors_that_have_since_cleared_and_come_back():
    web = on_hosts()
    web.scrape(bad=ENTRIES, times=6)
    deployed = web.time
    web.scrape(ENTRIES)
    web.scrape(bad=ENTRIES, times=7)
    web.deploy("v2", age_s=web.time - deployed)
    web.scrape(bad=ENTRIES)
    assert web.outcomes(*ROLLBACK) == ["unless"]


# A version that was good


def test_healthy_samples_count_for_their_version_after_the_next_notice():
    web = on_hosts()
    web.deploy("v2")
    web.wait(20)
    web.deploy("v3")
    web.scrape(ENTRIES, times=5, age_s=15)
    assert after_bad_v3(web, ENTRIES) == ("v3", "v2")


@pytest.mark.parametrize("after_s", [0, 700])
def test_a_retraction_reaches_instances_that_have_been_replaced(after_s):
    web = with_pods_on_v2()
    web.scrape(V2)
    first = web.head
    web.scrape(bad=V2, times=5)
    last, last_time = web.head, web.time
    web.deploy("v3")
    web.update(V3, V2, version="v3")
    web.wait(after_s)
    retraction = Retraction([], first, last, last_time)
    assert web.record(records.Retract("error_rate", {"service": "web"}, retraction)).error is None
    assert after_bad_v3(web, V3) == ("v3", "v2")


# Repeated notices


def test_repeats_do_not_date_a_redeploy_afresh():
    web = on_hosts()
    web.deploy("v2")
    web.scrape(bad=ENTRIES)
    web.roll_back(("v2", "v1"))
    web.scrape(ENTRIES)
    web.deploy("v2")
    for _ in range(10):
        web.wait(100)
        web.scrape(ENTRIES, times=1)
    for _ in range(30):
        web.deploy("v2")
    web.scrape(bad=ENTRIES)
    assert web.proposed is None
    web.scrape(ENTRIES)
    for _ in range(30):
        web.deploy("v3")
    assert after_bad_v3(web, ENTRIES) == ("v3", "v2")


def test_repeats_on_a_wide_service_do_not_hide_a_good_version():
    web = on_hosts(20)
    web.deploy("v2")
    web.scrape(range(20))
    for _ in range(4):
        web.deploy("v2")
    web.deploy("v3")
    assert after_bad_v3(web, range(20)) == ("v3", "v2")


def test_repeats_do_not_lose_a_rollouts_progress():
    web = with_pods_on_v2()
    web.deploy("v2")
    web.wait(1000)
    web.update(rollout={"progress": web.time})
    for _ in range(30):
        web.deploy("v2")
    assert after_bad_v3(web, V2) == ("v2", "v1")


@pytest.mark.parametrize("is_redeploy", [False, True])
def test_no_further_notice_of_a_deploy_lifts_its_veto(is_redeploy):
    web = on_hosts()
    if is_redeploy:
        web.deploy("v2")
        web.scrape(bad=ENTRIES)
        web.roll_back(("v2", "v1"))
        web.scrape(ENTRIES, times=16)
    web.wait(5)
    web.deploy("v2")
    deployed = web.time
    web.scrape(bad=ENTRIES)
    web.vote(*ROLLBACK, params={"from": "v2", "to": "v1"})
    web.record(records.Approve(web.last_act().id, False, author="ann"))
    for age_s in web.time - deployed + 2, *[0] * 30:
        web.deploy("v2", age_s=age_s)
        web.wait(0.1)
        assert web.gate.memory.controls.placed_on("service", "web", ROLLBACK.kind)
    web.deploy("v3")
    web.wait(0.1)
    assert not web.gate.memory.controls.placed_on("service", "web", ROLLBACK.kind)


# An inventory that lags


def test_an_inventory_that_lags_by_a_deploy_does_not_undate_the_next():
    web = on_hosts()
    web.deploy("v2")
    web.scrape(ENTRIES)
    web.deploy("v3")
    inventory_says(web, "v2")
    inventory_says(web, "v3")
    assert after_bad_v3(web, ENTRIES) == ("v3", "v2")


def test_an_inventory_that_shows_a_rollback_only_after_the_redeploy_does_not_undate_that():
    web = on_hosts()
    web.deploy("v2")
    inventory_says(web, "v2")
    web.scrape(bad=ENTRIES)
    web.roll_back(("v2", "v1"))
    web.scrape(ENTRIES, times=16)
    web.deploy("v2")
    for version in "v1", "v2":
        web.wait(1)
        inventory_says(web, version)
    assert after_bad_v3(web, ENTRIES) == ("v2", "v1")


# Errors that are not the deploy's


@pytest.mark.parametrize(("began_before", "expected"), [(True, None), (False, ("v3", "v1"))])
def test_an_alert_that_began_before_a_hotfix_is_not_blamed_on_it(began_before, expected):
    web = Web(3, policy=default_policy_text().replace(b"reset_by_deploy:", b"samples: 1, reset_by_deploy:"))
    hold(web)
    web.deploy("v2")
    web.wait(10)
    alert = variant(Origin.ALERT, {"alertname": "Errors"})
    if not began_before:
        web.scrape(bad=ENTRIES, times=1, variant=alert)
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=ENTRIES, times=1, age_s=7 * began_before, variant=alert)
    assert web.proposed == expected


def test_an_edit_of_the_threshold_does_not_pass_old_pods_to_a_hotfix():
    web, old, new = Web(6), pods("v2", range(6)), pods("v3", range(2))
    hold(web)
    web.deploy("v2")
    web.scrape(bad=old, times=5)
    web.deploy("v3")
    hold(web, False)
    web.scrape(new, old[2:], times=8)
    web.configure(default_policy_text().replace(b"above: 0.05", b"above: 0.06"))
    web.scrape(new, old[2:], times=5)
    assert (web.proposed, web.outcomes(*ROLLBACK)) == (None, ["hold"])


def test_a_rules_errors_linger_though_the_notice_follows_the_pods():
    web, rule = (
        with_pods_on_v2(default_policy_text() + b"scrape_interval_s: 2\n"),
        variant(Origin.RULE, {"a": "b"}),
    )
    web.scrape(bad=V2, times=4, variant=rule)
    web.patch(updates=[{"service": "web", "instances": [listed(name) | {"version": "v3"} for name in V2]}])
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=V2, times=10, variant=rule)
    assert web.proposed is None
    web.scrape(bad=V2, times=150, variant=rule)
    assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"


# A rollback whose result comes late


@pytest.mark.parametrize("errors_last", [False, True])
def test_a_notice_while_a_rollbacks_result_is_outstanding_may_be_a_redeploy(errors_last):
    web = on_hosts()
    web.deploy("v2")
    web.scrape(bad=ENTRIES)
    web.vote(*ROLLBACK, params={"from": "v2", "to": "v1"})
    web.claim(act := web.last_act())
    web.scrape(ENTRIES)
    web.deploy("v2")
    web.claim(act, "another", to_settle=True)
    web.result(act, "done", "another")
    if errors_last:
        web.scrape(bad=ENTRIES, times=17)
        assert web.proposed == ("v2", "v1")
    else:  # Then the healthy samples may be v1's.
        web.scrape(ENTRIES, times=17)
        web.deploy("v3")
        assert after_bad_v3(web, ENTRIES, times=36) is None
        assert "deploy cannot tell" in web.pages


def test_a_bad_deploy_behind_an_unfinished_rollback_is_blocked_by_it_and_then_rolled_back():
    web = on_hosts()
    web.deploy("v2")
    web.scrape(bad=ENTRIES)
    web.vote(*ROLLBACK, params={"from": "v2", "to": "v1"})
    web.claim(act := web.last_act())
    web.result(act, "unknown")
    web.scrape(bad=ENTRIES)
    assert web.outcomes(*ROLLBACK) == ["act"]
    web.deploy("v3")
    web.scrape(bad=ENTRIES, times=40)
    assert web.outcomes(*ROLLBACK) == ["act", "unfinished"]
    assert f"blocked by {act.id}" in web.pages
    web.record(records.Resolve(act.id, "done"))
    web.scrape(bad=ENTRIES, times=16)
    assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"
    assert "deploy too few" not in web.paged


def test_a_verdict_that_was_waiting_is_settled_though_the_log_then_stands_still():
    web = with_pods_on_v2()
    web.scrape(bad=V2)
    web.wait(20)
    web.deploy("v3")
    web.update(V3, V2, version="v3")
    web.wait(1)
    web.wait(600)
    assert after_bad_v3(web, V3) == ("v3", "v1")


def test_an_edit_that_drops_rollbacks_may_follow_a_notice_at_once():
    web, policy = on_hosts(), parse_policy(default_policy_text())
    web.send("deploy", None, service="web", text="v2")
    actions = {kind: one for kind, one in policy.actions.items() if kind != ROLLBACK.kind}
    rules = {name: one for name, one in policy.rules.items() if "rollback" not in name}
    edit = records.Configure(
        web.gate.world.version, "c", replace(policy, actions=actions, rules=rules), "", b"", []
    )
    assert web.record(edit).error is None


def test_instances_with_no_listed_version_that_become_ready_do_not_speak_for_an_earlier_one():
    def runs(names, old, ready):
        instances = [listed(name, ready) | {"version": None} for name in names]
        web.patch(updates=[{"service": "web", "instances": instances, "remove": old}])

    web = Web(3, [])
    runs(V1, [], ready=True)
    web.scrape(V1)
    runs(V2, V1, ready=False)
    web.deploy("v2")
    web.scrape(V2)
    web.deploy("v3")
    runs(V3, V2, ready=True)
    assert after_bad_v3(web, V3) == ("v3", "v1")


def test_instances_that_never_reported_do_not_outvote_the_one_that_failed():
    web = with_pods_on_v2()
    web.scrape(bad=V2[:1], times=80)
    web.deploy("v3")
    web.update(V3, V2, version="v3")
    assert after_bad_v3(web, V3, times=36) is None
    assert "deploy cannot tell" in web.pages


def test_errors_that_begin_after_a_notice_do_not_make_the_old_version_no_better():
    web = Web(3, V1)
    web.deploy("v2")
    web.scrape(bad=V1)
    web.update(V2, V1, version="v2")
    web.update(V1[:1])
    assert after_bad_v3(web, V2) == ("v2", "v1")


def test_instances_that_left_after_a_single_healthy_sample_were_well():
    web = Web(3, V1)
    web.scrape(V1, times=1)
    web.wait(9)
    web.deploy("v2")
    web.update(V2, V1, version="v2")
    assert after_bad_v3(web, V2) == ("v2", "v1")
