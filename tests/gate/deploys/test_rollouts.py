"""Rollbacks rest on what each instance runs."""

import pytest

from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations
from galewatch.gate import records
from galewatch.native.table import ConditionTable
from galewatch.policy.parse import default_policy_text
from tests.gate.pods import ROLLBACK, Web, pods
from tests.gate.rig import refolded

HOSTS = range(6)
V1, V2, V3 = (pods(version, HOSTS) for version in ("v1", "v2", "v3"))


def hold(web, held=True):
    web.record(records.Hold("service", "web", held))


def rolled_out(web, version, old, new):
    web.deploy(version)
    web.update(new, old, version=version)


@pytest.fixture
def web():
    """Its pods are listed, and v1 is well."""
    web = Web(6, V1)
    web.scrape(V1)
    return web


# Whose errors they are


@pytest.mark.parametrize("are_listed", [False, True])
def test_a_hotfix_is_not_blamed_for_the_old_pods_that_are_left(are_listed):
    web = Web(6, V1 if are_listed else None)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    if are_listed:
        web.update(V2, V1)
    web.scrape(bad=V2, times=5)
    web.deploy("v3")
    hold(web, False)
    for done in range(1, 7):
        if are_listed:
            web.update([V3[done - 1]], [V2[done - 1]])
        web.scrape(V3[:done], V2[done:], times=5)
        assert web.proposed is None


def test_a_hotfix_that_fails_too_goes_back_past_the_version_that_it_was_to_fix():
    web = Web(6)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    web.scrape(bad=V2, times=5)
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=V3[:3] + V2[3:], times=5)
    assert web.proposed == ("v3", "v1")


@pytest.mark.parametrize(("failing", "expected"), [(2, None), (6, None), (7, ("v2", "v1"))])
def test_more_than_half_is_of_pods_and_not_of_hosts(failing, expected):
    web, names = Web(3), sorted(pods("v2", range(3), 4), key=lambda name: name[-1])
    web.deploy("v2")
    web.scrape(names[failing:], names[:failing])
    assert web.proposed == expected


def test_pods_that_have_missed_three_scrapes_no_longer_outnumber_those_that_fail():
    web = Web(6)
    web.scrape(V1)
    web.deploy("v2")
    web.scrape(V1, V2)
    assert web.proposed is None
    web.scrape(bad=V2, times=4)
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize(("new", "expected"), [(1, None), (2, ("v2", "v1"))])
def test_a_rollout_is_judged_by_its_own_instances_and_by_two_at_least(web, new, expected):
    web.deploy("v2")
    web.update(V2[:new], ready=False)
    web.scrape(V1, V2[:new])
    assert web.proposed == expected


def test_a_service_with_one_instance_needs_no_second():
    web = Web(1, V1[:1])
    rolled_out(web, "v2", V1[:1], V2[:1])
    web.scrape(bad=V2[:1])
    assert web.proposed == ("v2", "v1")


def test_a_deploy_resets_only_the_instances_that_pass_to_it(web):
    def states():
        series = web.gate.world.series_about("error_rate", "service", "web")
        return sorted(web.gate.observations.reading(one, "service_errors").state for one in series)

    web.scrape(V1[2:], V1[:2])
    web.deploy("v2")
    assert states().count("firing") == 2
    web.patch(updates=[{"service": "web", "instances": [{"id": V1[0], "host": "h0", "version": "v2"}]}])
    assert states().count("firing") == 1


@pytest.mark.parametrize(("successors", "expected"), [(pods("v2", HOSTS, 2)[1::2], ("v2", "v1")), (V3, None)])
def test_a_successor_inherits_a_failure_only_on_the_same_version(web, successors, expected):
    hold(web)
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2)
    web.deploy(successors[0][:2])
    web.update(successors, V2)
    hold(web, False)
    assert web.proposed == expected
    assert web.gate.decider.cases[ROLLBACK].status.has_gone == (expected is None)


@pytest.mark.parametrize(("origin", "at_first"), [(Origin.RULE, None), (Origin.SCRAPE, ("v3", "v1"))])
@pytest.mark.parametrize("leaves", ["never", "before the deploy", "after the deploy"])
def test_a_recording_rule_carries_a_pods_errors_over_to_one_of_the_same_name(origin, at_first, leaves):
    web, series = (
        Web(6, V1, default_policy_text() + b"scrape_interval_s: 2\n"),
        variant(origin, {"job": "web"}),
    )
    hold(web)
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2, times=4, variant=series)
    if leaves == "before the deploy":
        web.update(remove=V2)
    web.deploy("v3")
    if leaves == "after the deploy":
        web.update(remove=V2)
    web.wait(3)
    instances = [{"id": name, "host": f"h{host}", "version": "v3"} for host, name in enumerate(V2)]
    web.patch(updates=[{"service": "web", "instances": instances}])
    hold(web, False)
    web.scrape(bad=V2, times=4, variant=series)
    assert web.proposed == at_first
    if at_first is None:
        web.scrape(bad=V2, times=150, variant=series)
        assert web.paged == ["deploy too soon"]
        assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"


def unversioned(web, add=(), remove=()):
    instances = [{"id": name, "host": f"h{V1.index(name)}"} for name in add]
    web.patch(updates=[{"service": "web", "instances": instances, "remove": list(remove)}])


@pytest.mark.parametrize(
    ("steps", "origin", "at_first"),
    [
        ("deploy leave return", Origin.RULE, None),
        ("leave deploy return", Origin.RULE, None),
        ("leave return deploy", Origin.RULE, None),
        ("deploy leave return", Origin.SCRAPE, ("v3", "v1")),
        ("leave return", Origin.RULE, ("v2", "v1")),
    ],
)
def test_a_rules_errors_linger_on_pods_with_no_listed_version(steps, origin, at_first):
    web = Web(6, [], default_policy_text() + b"scrape_interval_s: 2\n")
    series = variant(origin, {"job": "web"})
    unversioned(web, V1)
    web.scrape(V1, variant=series)
    hold(web)
    web.deploy("v2")
    web.scrape(bad=V1, times=5, variant=series)
    for step in steps.split():
        if step == "deploy":
            web.deploy("v3")
        else:
            unversioned(web, **{"remove" if step == "leave" else "add": V1})
        web.wait(1)
    hold(web, False)
    web.scrape(bad=V1, times=10, variant=series)
    assert web.proposed == at_first
    if at_first is None:
        web.scrape(bad=V1, times=150, variant=series)
        assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"


@pytest.mark.parametrize(
    ("failing", "origin", "at_first"),
    [(6, Origin.RULE, None), (6, Origin.SCRAPE, ("v3", "v1")), (1, Origin.RULE, ("v3", "v2"))],
)
def test_a_rules_errors_linger_on_hosts_that_are_restarted_in_place(failing, origin, at_first):
    web = Web(6, None, default_policy_text() + b"scrape_interval_s: 2\n")
    series = variant(origin, {"job": "web"})
    web.scrape(HOSTS, variant=series)
    hold(web)
    web.deploy("v2")
    web.scrape(HOSTS[failing:], HOSTS[:failing], times=10, variant=series)
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=HOSTS, times=10, variant=series)
    assert web.proposed == at_first
    if at_first is None:
        web.scrape(bad=HOSTS, times=150, variant=series)
        assert web.vote(*ROLLBACK, params={"from": "v3", "to": "v1"})[-1] == "act"


def test_pods_that_failed_on_the_restored_version_say_nothing_of_a_redeploy():
    web = Web(6)
    web.deploy("v2")
    web.scrape(bad=V2)
    web.roll_back(("v2", "v1"))
    web.scrape(bad=V1, times=20)
    web.deploy("v2")
    web.scrape(bad=V1, times=5)
    assert (web.proposed, web.outcomes(*ROLLBACK)) == (None, ["act"])


# Where it goes back to


@pytest.mark.parametrize("late_s", [0, 60])
def test_a_version_of_which_no_sample_speaks_is_passed_over(late_s):
    web, entries = Web(3), range(3)
    web.scrape(entries)
    web.deploy("v2")
    web.wait(20)
    began = web.time
    web.scrape(bad=entries, times=late_s // 2)
    web.deploy("v3", age_s=web.time - began)
    web.scrape(bad=entries)
    web.roll_back(("v3", "v1"))
    assert web.last_act().known_bad == ("v2",)


def test_a_service_has_reported_though_every_instance_that_did_has_been_replaced(web):
    web.update(restarted := [name + "1" for name in V1], V1)
    rolled_out(web, "v2", restarted, V2)
    rolled_out(web, "v3", V2, V3)
    web.scrape(bad=V3)
    assert web.proposed == ("v3", "v1")


def test_a_service_that_had_never_reported_may_go_back_to_any_version():
    web = Web(3)
    web.deploy("v2")
    web.deploy("v3")
    web.scrape(bad=range(3))
    assert web.proposed == ("v3", "v2")


def test_old_pods_that_go_on_failing_do_not_speak_for_a_version_that_never_started():
    web = Web(6)
    web.scrape(V1)
    hold(web)
    web.deploy("v2")
    web.scrape(bad=V2, times=5)
    web.deploy("never")
    web.scrape(bad=V2, times=5)
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=V3, times=5)
    assert web.proposed == ("v3", "v1")


@pytest.mark.parametrize(("ready", "last_good"), [(3, "v1"), (4, "v2")])
def test_a_version_has_served_once_most_instances_were_ready_on_it(web, ready, last_good):
    web.deploy("v2")
    web.update(V2[:ready], V1[:ready])
    web.scrape(V2[:ready] + V1[ready:])
    web.update(V2[:ready], ready=False)
    rolled_out(web, "v3", V2[:ready] + V1[ready:], V3)
    web.scrape(bad=V3)
    assert web.proposed == ("v3", last_good)


@pytest.mark.parametrize("in_place", [False, True])
@pytest.mark.parametrize(("good", "bad", "last_good"), [(V2, [], "v2"), ([], V2, "v1")])
def test_instances_that_go_before_the_notice_comes_still_bear_witness(web, in_place, good, bad, last_good):
    hold(web)
    rolled_out(web, "v2", V1, V2)
    web.scrape(good, bad)
    if in_place:
        instances = [{"id": name, "host": f"h{host}", "version": "v3"} for host, name in enumerate(V2)]
        web.patch(updates=[{"service": "web", "instances": instances}])
    else:
        web.update(V3, V2)
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=V2 if in_place else V3)
    assert web.proposed == ("v3", last_good)


def test_the_last_old_pod_alone_does_not_make_its_version_a_failing_one(web):
    hold(web)
    rolled_out(web, "v2", V1, V2)
    web.scrape(V2[1:], V2[:1])
    web.update(V3[1:], V2[1:])
    web.update(V3[:1], V2[:1])
    web.deploy("v3")
    hold(web, False)
    web.scrape(bad=V3)
    assert web.proposed == ("v3", "v2")


@pytest.mark.parametrize(("unready_s", "last_good"), [(5, "v2"), (35, "v1")])
def test_a_version_whose_instances_have_crashed_is_passed_over(web, unready_s, last_good):
    rolled_out(web, "v2", V1, V2)
    web.scrape(V2)
    web.update(V2, ready=False)
    web.wait(unready_s)
    rolled_out(web, "v3", V2, V3)
    web.scrape(bad=V3)
    assert web.proposed == ("v3", last_good)


def test_a_version_that_was_rolled_back_must_serve_anew_before_it_is_gone_back_to(web):
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2)
    web.roll_back(("v2", "v1"))
    web.update(V1, V2)
    web.scrape(V1, times=16)
    web.deploy("v2")
    rolled_out(web, "v3", V1, V3)
    web.scrape(bad=V3)
    assert web.proposed == ("v3", "v1")


def test_a_service_that_joined_with_a_version_that_never_started_has_none_to_go_back_to(web):
    unready = [{"id": name, "host": "h0", "version": "v1", "ready": False} for name in V1]
    web.patch(remove={"services": ["web"]})
    web.patch(services=[{"id": "web", "group": "g", "tenant": "t", "version": "v1", "instances": unready}])
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2, times=35)
    assert (web.proposed, web.paged) == (None, ["deploy no good version"])


@pytest.mark.parametrize("are_listed", [False, True])
def test_late_samples_can_show_that_the_old_version_was_no_better(are_listed):
    web = Web(6, V1 if are_listed else None)
    web.wait(30)
    web.deploy("v2")
    web.scrape(bad=V1, age_s=20)
    if are_listed:
        web.update(V2, V1)
    web.scrape(bad=V2, times=15)  # Until then, the old pods' sender may be catching up.
    assert web.outcomes(*ROLLBACK) == ["unless"]


def test_a_label_does_not_outrank_a_dated_notice():
    web = Web(3, version_by_label=True)
    web.deploy("v2")
    service = {
        "id": "web",
        "group": "g",
        "tenant": "t",
        "hosts": ["h0", "h1", "h2"],
        "version_by_label": True,
    }
    web.patch(services=[service | {"version": "canary"}])
    web.scrape(bad=range(3))
    assert web.proposed == ("v2", "v1")


@pytest.mark.parametrize(("progresses", "expected"), [(False, None), (True, ("v2", "v1"))])
def test_the_window_runs_from_a_rollouts_latest_progress(web, progresses, expected):
    web.deploy("v2")
    web.update(version="v2", rollout={"progress": web.time})
    web.wait(1000)
    web.update(V2, V1, **{"rollout": {"progress": web.time}} if progresses else {})
    web.scrape(bad=V2)
    assert web.proposed == expected


# Afterwards


def test_pods_that_were_rolled_back_end_with_no_page_and_are_not_held_against_the_restored_version():
    web = Web(6)
    web.deploy("v2")
    web.scrape(bad=V2)
    web.roll_back(("v2", "v1"))
    web.scrape(V1, V2)
    web.scrape(V1, times=75)
    assert web.paged == []
    web.deploy("v3")
    web.scrape(bad=V3, times=5)
    assert web.proposed == ("v3", "v1")


def test_failing_pods_that_outlast_a_rollback_do_not_make_the_restored_version_no_better():
    web = Web(6)
    web.deploy("v2")
    web.scrape(bad=V2)
    web.roll_back(("v2", "v1"))
    web.scrape(V1[:2], V2, times=17)
    web.deploy("v3")
    web.scrape(bad=V3, times=5)
    assert web.proposed == ("v3", "v1")


def test_a_pod_that_ends_while_firing_and_is_not_replaced_pages():
    web = Web(6)
    web.scrape(V1[1:], V1[:1])
    web.scrape(V1[1:], times=70)
    assert "lost error_rate" in web.paged


def test_a_rollback_that_the_inventory_shows_before_it_has_finished_is_still_watched(web):
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2)
    web.vote(*ROLLBACK, params={"from": "v2", "to": "v1"})
    web.claim(act := web.last_act())
    web.wait(1)
    web.update(V1, V2, version="v1")
    web.wait(1)
    web.result(act, "done")
    web.scrape(bad=V1, times=35)
    assert (act.state, web.paged) == ("done", ["no better rollback_deploy"])


# A deploy that leads to no action


def test_a_failing_canary_pages_once_after_a_minute_and_says_why(web):
    web.deploy("v2")
    web.update(V2[:1])
    web.scrape(V1, V2[:1], times=30)
    assert not web.pages
    web.scrape(V1, V2[:1], times=4)
    assert "v2 to web is failing" in web.pages["deploy too few"].summary
    web.scrape(V1 + V2[:1])
    assert not web.pages
    web.scrape(V1, V2[:1], times=40)
    assert (web.pages, web.gate.memory.pages.raised) == ({}, 1)


def test_a_failing_canary_pages_though_its_samples_have_gaps():
    web = Web(6, V1, default_policy_text().replace(b"unknown_after_s: 120", b"unknown_after_s: 10"))
    web.scrape(V1)
    web.deploy("v2")
    web.update(V2[:1])
    web.scrape(V1, V2[:1], times=20)
    web.scrape(V1, times=8)
    web.scrape(V1, V2[:1], times=8)
    assert "deploy too few" in web.pages


def test_a_rollout_past_its_progress_deadline_pages_though_nothing_fires(web):
    web.deploy("v2")
    web.update(V2[:2], ready=False, version="v2", rollout={"progress": web.time, "stalled": True})
    assert "progress deadline" in web.pages["deploy no errors"].summary
    web.update(V2, V1, rollout={"progress": web.time, "complete": True})
    assert not web.pages


@pytest.mark.parametrize(
    ("unready", "paged"), [(V2, ["deploy not ready"]), ([n + e for n in V2 for e in "12"], [])]
)
def test_instances_that_cease_to_be_ready_page_and_new_ones_that_are_slow_to_start_do_not(
    web, unready, paged
):
    rolled_out(web, "v2", V1, V2)
    web.scrape(V2)
    web.update(unready, ready=False)
    web.wait(61)
    assert web.paged == paged


@pytest.mark.parametrize("are_bad", [False, True])
def test_instances_that_are_replaced_before_their_bad_samples_make_a_run_page(web, are_bad):
    rolled_out(web, "v2", V1, names := V2)
    for _ in range(20):
        web.scrape(*([], names) if are_bad else (names, []), times=2)
        web.update(successors := [name + "1" for name in names], names)
        names = successors
    assert web.paged == ["deploy cut short"] * are_bad


@pytest.mark.parametrize("protected", [False, True])
def test_a_deploy_over_a_version_that_was_no_better_pages(protected):
    web = Web(3, protected=protected)
    web.scrape(bad=range(3))
    web.deploy("v2")
    web.scrape(bad=range(3), times=35)
    assert "no better" in web.pages["deploy look-alike"].summary


@pytest.mark.parametrize("excuse", ["held", "old"])
def test_no_page_for_a_deploy_that_a_person_holds_or_for_errors_that_begin_long_after_it(excuse):
    web = Web(3)
    web.deploy("v2")
    hold(web) if excuse == "held" else web.wait(1000)
    web.scrape(bad=range(3), times=40)
    assert web.paged == []


def test_a_dismissal_pages_and_ends_with_the_next_deploy(web):
    rolled_out(web, "v2", V1, V2)
    web.scrape(bad=V2)
    web.vote(*ROLLBACK, ".....")
    assert web.vote(*ROLLBACK, "nnnnn") == ["no_action"]
    web.scrape(bad=V2, times=29)
    web.wait(1.99)
    assert web.paged == ["deploy dismissed"]
    web.deploy("v3")
    web.update(V3[:2])
    web.scrape(bad=V2 + V3[:2])
    web.vote(*ROLLBACK, ".....")
    web.roll_back(("v3", "v1"))


# Wide services


def test_pods_that_each_announce_their_version_cost_a_few_surveys(monkeypatch):
    web, reads, read = Web(100), [], ConditionTable.pasts_at
    web.scrape(bad=range(100))
    monkeypatch.setattr(
        ConditionTable, "pasts_at", lambda table, slots: reads.extend(slots) or read(table, slots)
    )
    for turn in range(50):
        web.send("deploy", None, service="web", text=f"v{2 - turn % 2}")
        web.wait(0.001)
    assert 100 <= len(reads) <= 800


def test_a_wide_service_is_read_in_proportion_to_what_changes(monkeypatch):
    """Its pods fail one by one, and are replaced one by one. A gate that is restored agrees at each turn."""
    hosts, reads, read = range(100), [], Observations.pods_of_each
    old, new = pods("v2", hosts), pods("v3", hosts)
    web = Web(len(hosts), pods("v1", hosts))
    hold(web)
    rolled_out(web, "v2", pods("v1", hosts), old)
    web.scrape(old)
    monkeypatch.setattr(Observations, "pods_of_each", lambda *args: reads.extend(args[1]) or read(*args))
    for name in old:
        web.send("error_rate", 0.5, 0.5, 0.5, service="web", instance=name)
        web.wait(0.1)
    web.deploy("v3")
    for was, name in zip(old, new, strict=True):
        web.update([name], [was])
    assert len(reads) < 8 * len(hosts)

    assert refolded(web.entries, lambda: 7) == web.gate.checkpoint()


@pytest.mark.parametrize("hosts_first", [True, False])
def test_instances_that_go_down_with_their_hosts_are_no_failing_deploy(web, hosts_first):
    rolled_out(web, "v2", V1, V2)
    web.scrape(V2)
    down = [{"id": f"h{host}", "rack": "r", "ready": False} for host in range(4)]
    for is_of_hosts in hosts_first, not hosts_first:
        web.wait(2)
        if is_of_hosts:
            web.patch(hosts=down)
        else:
            web.update(V2[:4], ready=False)
    web.scrape(V2[4:], times=40)
    assert not [key for key in web.paged if key.startswith("deploy")]
    web.update(V2[4:], ready=False)
    web.wait(65)
    assert "deploy not ready" in web.paged


@pytest.mark.parametrize("is_late", [False, True])
def test_a_version_that_was_never_ready_is_passed_over_whenever_its_notice_comes(is_late):
    web = Web(1, V1[:1])
    web.scrape(V1[:1])
    web.patch(updates=[{"service": "web", "instances": [{"id": V1[0], "host": "h0", "ready": False}]}])
    web.wait(1)
    began = web.time
    if not is_late:
        web.deploy("v2")
    web.scrape(V1[:1])
    web.deploy("v3")
    if is_late:
        web.deploy("v2", age_s=web.time - began)
    web.scrape(bad=V1[:1])
    assert web.proposed == ("v3", "v1")
