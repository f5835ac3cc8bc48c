"""A version is judged by its own samples, whichever of its instances sent them."""

import math

import pytest

from galewatch.evidence.deploys.releases import DeployNotice, Verdict, VersionFailure, current_release
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.log.entries import Kind
from tests.gate.deploys.test_versions import V1, V2, V3, after_bad_v3, hold, with_pods_on_v2
from tests.gate.pods import ROLLBACK, Web, listed, pods

V2_AGAIN = [name[:-1] + "1" for name in V2]


def swap(web, old, new, ready=True, are_versioned=True, **fields):
    instances = [listed(name, ready) | ({} if are_versioned else {"version": None}) for name in new]
    web.patch(updates=[{"service": "web", "instances": instances, "remove": list(old), **fields}])


def deploy(web, version, old, new, **how):
    web.deploy(version)
    swap(web, old, new, version=version, **how)


def once_settled(web, failing):
    """The first rollback that is proposed within 140 s."""
    return next(filter(None, (after_bad_v3(web, failing, times=1) for _ in range(70))), None)


def on_v1(are_versioned=True):
    web = Web(3, [])
    swap(web, [], V1, are_versioned=are_versioned)
    web.scrape(V1, times=10)
    return web


@pytest.mark.parametrize("after_s", [30, 310, 700])
@pytest.mark.parametrize(("reports", "last_good"), [(False, "v1"), (True, "v2")])
def test_instances_that_pass_to_a_version_in_place_bring_no_samples_along(after_s, reports, last_good):
    def pass_to(version):
        web.deploy(version)
        instances = [listed(name) | {"version": version} for name in V1]
        web.patch(updates=[{"service": "web", "instances": instances, "version": version}])

    web = on_v1()
    pass_to("v2")
    for _ in range(after_s // 10):
        web.wait(8)
        web.scrape(V1 * reports, times=1)
    pass_to("v3")
    assert once_settled(web, V1) == ("v3", last_good)


@pytest.mark.parametrize("reports", [False, True])
def test_a_version_that_failed_has_not_served_by_that_when_it_is_tried_again(reports):
    web = with_pods_on_v2()
    web.scrape(bad=V2, times=6)
    deploy(web, "v1", V2, V1)
    web.scrape(V1, times=6)
    deploy(web, "v2", V1, V2_AGAIN, ready=False)
    web.scrape(V2_AGAIN * reports, times=10)
    deploy(web, "v3", V2_AGAIN, V3)
    assert after_bad_v3(web, V3) == ("v3", "v1")


@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize("successors", [1, 3])
@pytest.mark.parametrize(("was_good", "last_good"), [(True, "v2"), (False, "v1")])
def test_successors_that_never_started_leave_the_word_to_those_they_replaced(
    are_versioned, successors, was_good, last_good
):
    web = on_v1(are_versioned)
    hold(web)
    deploy(web, "v2", V1, V2, are_versioned=are_versioned)
    web.scrape(V2 * was_good, V2 * (not was_good), times=10)
    swap(web, V2, V2_AGAIN[:successors], ready=False, are_versioned=are_versioned)
    web.wait(20)
    deploy(web, "v3", V2_AGAIN[:successors], V3, are_versioned=are_versioned)
    assert after_bad_v3(web, V3) == ("v3", last_good)


def test_unversioned_pods_of_the_version_before_do_not_speak_for_silent_successors():
    web = on_v1(are_versioned=False)
    web.deploy("v2")
    web.scrape(V1, times=5)
    swap(web, V1, V2, ready=False, are_versioned=False, version="v2")
    web.wait(20)
    deploy(web, "v3", V2, V3, are_versioned=False)
    assert after_bad_v3(web, V3) == ("v3", "v1")


@pytest.mark.parametrize("early", [1, 2])
@pytest.mark.parametrize("replaced", [2, 3])
def test_a_few_bad_samples_of_new_pods_before_their_notice_cast_no_doubt_on_the_old_version(early, replaced):
    web = on_v1(are_versioned=False)
    swap(web, V1[:replaced], V2[:replaced], are_versioned=False, version="v2")
    web.scrape(V1[replaced:], V2[:replaced], times=early)
    web.deploy("v2")
    swap(web, V1[replaced:], V2[replaced:], are_versioned=False)
    assert after_bad_v3(web, V2) == ("v2", "v1")


def test_instances_that_came_just_before_a_deploy_cast_no_doubt_on_a_version_that_was_well():
    web, more = on_v1(), pods("v2", range(3), each=2)
    deploy(web, "v2", V1, more[:2])
    web.scrape(more[:2], times=10)
    swap(web, [], more[2:])
    web.wait(1)
    deploy(web, "v3", more, V3)
    assert after_bad_v3(web, V3) == ("v3", "v2")


@pytest.mark.parametrize("are_versioned", [False, True])
def test_healthy_instances_that_stopped_before_a_deploy_are_waited_for_only_so_long(are_versioned):
    web = on_v1(are_versioned)
    web.wait(10)
    deploy(web, "v2", V1, V2, are_versioned=are_versioned)
    assert once_settled(web, V2) == ("v2", "v1")


def test_aliases_prolong_no_wait_for_instances_whose_events_name_their_ids():
    web, instances = on_v1(), [listed(one) | {"aliases": [f"{one}:80"]} for one in V1]
    web.patch(updates=[{"service": "web", "instances": instances}])
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert once_settled(web, V2) == ("v2", "v1")


@pytest.mark.parametrize(("had_failed", "expected"), [(False, ("v2", "v1")), (True, None)])
def test_instances_that_stopped_and_instances_whose_errors_are_late_give_one_log_at_first(
    had_failed, expected
):
    """So no rollback in the first minute can be right in both, and a page comes when one was due."""
    web = on_v1()
    last_heard = web.time
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert after_bad_v3(web, V2, times=3 + 7) is None
    assert "stale markers" in web.pages["deploy cannot tell"].summary
    assert after_bad_v3(web, V2, times=20) is None
    web.scrape(bad=V1 * had_failed, age_s=web.time - last_heard)
    assert once_settled(web, V2) == expected
    if had_failed:  # The page that told a person to wait must not stand once no rollback will come.
        assert list(web.pages) == ["deploy look-alike"]


@pytest.mark.parametrize("proof", ["stale markers", "a patch"])
def test_proof_that_the_old_instances_stopped_spares_the_wait_and_the_page(proof):
    web = on_v1()
    web.wait(2)
    if proof == "a patch":
        swap(web, V1, [])
    else:
        events = [Event(web.time, "error_rate", "web", value=math.nan, instance=name) for name in V1]
        web.append(Kind.EVENTS, pack_frame([web.index().rows(events, None, [ENDED] * len(V1))]), len(V1))
    web.wait(8)
    deploy(web, "v2", V1 * (proof != "a patch"), V2)
    assert (after_bad_v3(web, V2, times=3), web.paged) == (("v2", "v1"), [])


def test_a_failing_version_is_passed_over_though_it_was_scaled_down_to_one():
    web = with_pods_on_v2()
    web.scrape(bad=V2, times=6)
    swap(web, V2[1:], [])
    web.scrape(bad=V2[:1], times=5)
    deploy(web, "v3", V2[:1], V3)
    assert after_bad_v3(web, V3) == ("v3", "v1")


@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize(("healthy", "last_good"), [(1, "v1"), (2, "v1"), (3, "v2")])
def test_successors_of_failing_instances_clear_their_version_only_by_a_healthy_run(
    are_versioned, healthy, last_good
):
    web = on_v1(are_versioned)
    hold(web)
    deploy(web, "v2", V1, V2, are_versioned=are_versioned)
    web.scrape(bad=V2, times=10)
    swap(web, V2, [])
    swap(web, [], V2_AGAIN, are_versioned=are_versioned)
    web.scrape(V2_AGAIN, times=healthy)
    web.scrape(bad=V2_AGAIN, times=1)
    deploy(web, "v3", V2_AGAIN, V3, are_versioned=are_versioned)
    assert once_settled(web, V3) == ("v3", last_good)


@pytest.mark.parametrize("are_versioned", [False, True])
@pytest.mark.parametrize("healthy", [0, 5])
def test_failing_instances_that_gave_way_to_unready_ones_count_beside_the_last(are_versioned, healthy):
    web = on_v1(are_versioned)
    hold(web)
    deploy(web, "v2", V1, V2, are_versioned=are_versioned)
    web.scrape(V2, times=healthy)
    web.scrape(bad=V2, times=10)
    swap(web, V2[:2], [])
    swap(web, [], V2_AGAIN[:2], ready=False, are_versioned=are_versioned)
    web.scrape(bad=V2[2:], times=12)
    deploy(web, "v3", [*V2_AGAIN[:2], *V2[2:]], V3, are_versioned=are_versioned)
    assert after_bad_v3(web, V3) == ("v3", "v1")


def test_the_heirs_of_failing_instances_fail_for_the_restored_version_by_their_own_runs():
    web = on_v1(are_versioned=False)
    deploy(web, "v2", V1, V2, are_versioned=False)
    web.scrape(bad=V2, times=6)
    web.roll_back(("v2", "v1"))
    swap(web, V2, V1, are_versioned=False)
    web.scrape(bad=V1, times=40)
    deploy(web, "v3", V1, V3, are_versioned=False)
    web.scrape(bad=V3, times=6)
    assert web.proposed is None
    assert web.gate.decider.cases[ROLLBACK].rests


@pytest.mark.parametrize("are_heirs_replaced", [False, True])
def test_heirs_that_sent_nothing_do_not_fail_for_the_restored_version(are_heirs_replaced):
    web, heirs = on_v1(are_versioned=False), V1
    deploy(web, "v2", V1, V2, are_versioned=False)
    web.scrape(bad=V2, times=6)
    web.roll_back(("v2", "v1"))
    web.wait(1)
    swap(web, V2, heirs, are_versioned=False)
    if are_heirs_replaced:
        swap(web, V1, heirs := V2_AGAIN, are_versioned=False)
    web.wait(5)
    deploy(web, "v3", heirs, V3, are_versioned=False)
    assert once_settled(web, V3) == ("v3", "v1")


def test_the_heirs_of_failing_instances_are_of_a_deploy_whose_notice_comes_after_them():
    web = on_v1(are_versioned=False)
    hold(web)
    deploy(web, "v2", V1, V2, are_versioned=False)
    web.scrape(bad=V2, times=6)
    deployed = web.time
    web.wait(1)
    swap(web, V2, V3, are_versioned=False)
    web.scrape(bad=V3, times=2)
    web.deploy("v3", age_s=web.time + 0.5 - deployed)
    assert once_settled(web, V3) == ("v3", "v1")


@pytest.mark.parametrize(("calm_to", "last_good", "in_doubt"), [(50, None, "v1"), (205, "v1", None)])
def test_a_version_that_failed_is_unknown_until_it_has_been_well_again(calm_to, last_good, in_doubt):
    failing = (VersionFailure("service_errors"),)
    notices = [
        DeployNotice("v1", -math.inf, 0),
        DeployNotice("v2", 100, 1, 100, before=Verdict("v1", -math.inf, 100, failing)),
        DeployNotice("v1", 200, 2, before=Verdict("v2", 100, 200)),
        DeployNotice("v3", 210, 3, 210, before=Verdict("v1", 200, 210, calm_to={"service_errors": calm_to})),
    ]
    release = current_release(notices, (), 900)
    assert (release.last_good, release.in_doubt) == (last_good, in_doubt)


def test_a_healthy_series_does_not_speak_for_a_failing_sibling_whose_past_has_blurred():
    def scrape(is_bad, times):
        for _ in range(times):
            web.scrape(range(3), times=1, variant=calm)
            web.scrape([*range(3)] * (not is_bad), [*range(3)] * is_bad, times=1, variant=other)

    web, (calm, other) = Web(3), (variant(Origin.PLAIN, {"route": name}) for name in "ab")
    hold(web)
    scrape(False, 4)
    web.deploy("v2")
    scrape(True, 5)
    web.deploy("v3")
    for is_bad in False, True, False, True, False:
        scrape(is_bad, 5)
    hold(web, False)
    web.deploy("v3")
    scrape(True, 5)
    assert web.proposed == ("v3", "v1")


def after_a_bad_v2(samples):
    """The rollback of a bad v3, and the pages."""
    web = on_v1()
    deploy(web, "v2", V1, V2)
    web.scrape(bad=V2, times=samples)
    deploy(web, "v3", V2, V3)
    return once_settled(web, V3), [page.key for page in web.pages.values()]


@pytest.mark.parametrize(("was_warming_up", "last_good"), [(True, "v2"), (False, "v1")])
def test_a_warm_up_and_a_failure_give_one_log_if_only_two_samples_get_through(was_warming_up, last_good):
    """So no rollback on those two can be right in both."""
    web = on_v1()
    deploy(web, "v2", V1, V2)
    web.scrape(bad=V2, times=2)
    last_heard = web.time
    web.wait(7)
    deploy(web, "v3", V2, V3)
    assert after_bad_v3(web, V3, times=30) is None
    web.scrape(V2 * was_warming_up, V2 * (not was_warming_up), age_s=web.time - last_heard)
    assert once_settled(web, V3) == ("v3", last_good)


def well_only_after_the_next_notice():
    web = on_v1()
    deploy(web, "v2", V1, V2)
    web.scrape(bad=V2, times=1)
    web.deploy("v3")
    web.scrape(V2, times=2)
    return web


@pytest.mark.parametrize("leaving", [V2, V2[:1], []])
def test_a_healthy_sample_after_the_next_notice_counts_for_the_version_that_its_instance_still_ran(leaving):
    web = well_only_after_the_next_notice()
    swap(web, leaving, V3, version="v3")
    assert once_settled(web, V3) == ("v3", "v2")


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("hosts_further", [0, 1])
def test_it_does_not_count_if_a_late_patch_gives_that_id_the_next_version(has_left, hosts_further):
    """Until that patch the log is the same as in the last test, so no earlier rollback is right in both."""
    web = well_only_after_the_next_notice()
    swap(web, V2 * has_left, V3, version="v3")
    assert after_bad_v3(web, V3, times=50) is None
    again = [
        {"id": one, "host": f"h{(at + hosts_further) % 3}", "version": "v3"} for at, one in enumerate(V2)
    ]
    web.patch(updates=[{"service": "web", "instances": again}])
    web.wait(1)
    swap(web, V2, [])
    assert once_settled(web, V3) is None
    assert "deploy cannot tell" in web.paged


def test_a_version_with_only_bad_samples_is_passed_over_if_they_make_a_run_and_is_otherwise_paged():
    assert after_a_bad_v2(samples=3) == (("v3", "v1"), [])
    assert after_a_bad_v2(samples=2) == (None, ["deploy cannot tell"])
