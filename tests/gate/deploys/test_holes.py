"""No rollback crosses a place where an unknown version ran, and a person hears why."""

import random

import pytest

from galewatch.evidence.deploys.releases import UNKNOWN
from galewatch.evidence.deploys.storage import holes
from galewatch.evidence.deploys.updates import timeline
from galewatch.evidence.event import Event
from galewatch.evidence.facts import early
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.variants import ENDED, Origin, variant
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from tests.evidence.rationing import limit, neighbours
from tests.evidence.stage import Stage, edited, fleet
from tests.gate.deploys.test_version_cohorts import deploy, on_v1, once_settled, swap
from tests.gate.deploys.test_versions import ENTRIES, V1, V2, V3, hold, inventory_says, on_hosts
from tests.gate.pods import ROLLBACK, Web
from tests.gate.test_facts_set_aside import frame_of, resume, set_aside

WEB = {"id": "web", "group": "g", "tenant": "t", "hosts": ["h0", "h1", "h2"], "version": "v1"}
SCRAPED = variant(Origin.SCRAPE, {"job": "versions"})


def notice(web, version, ts=None, service="web"):
    return Event(ts or web.time, "deploy", service, text=version)


def send(web, *events):
    web.append(Kind.EVENTS, *frame_of(web, *events))


def after_bad_v3(web):
    web.scrape(ENTRIES, times=10)
    web.deploy("v3")
    return once_settled(web, ENTRIES)


def cannot_tell(web):
    page = web.gate.memory.pages.listed.get("deploy cannot tell")
    return page is not None and "web" in page.summary and "named no version" in page.summary


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("blanks", [1, 2, 3 * holes.HOLES_MAX])
def test_no_rollback_skips_a_deploy_whose_notice_named_no_version(restarts, blanks):
    web = on_hosts()
    for _ in range(blanks):
        web.deploy(None)
        web.scrape(ENTRIES, times=1)
    if restarts:
        web.gate = Gate(web.gate.checkpoint())
    assert after_bad_v3(web) is None
    assert cannot_tell(web)


def test_a_service_is_paged_for_though_another_has_had_this_hours_page_about_blank_notices():
    web = on_hosts()
    web.record(records.Warn("no version", "A deploy notice for the service 'db' names no version"))
    web.deploy(None)
    assert after_bad_v3(web) is None
    assert cannot_tell(web)


def test_a_hole_lies_between_a_version_that_is_passed_over_and_the_one_before():
    web = on_hosts()
    web.deploy(None)
    web.scrape(ENTRIES, times=10)
    web.deploy("v2")
    web.scrape(bad=ENTRIES, times=10)
    web.deploy("v3")
    assert once_settled(web, ENTRIES) is None


def test_a_good_version_after_a_hole_is_gone_back_to():
    web = on_hosts()
    web.deploy(None)
    web.scrape(ENTRIES, times=10)
    web.deploy("v2")
    assert after_bad_v3(web) == ("v3", "v2")


@pytest.mark.parametrize("are_listed", [False, True])
def test_a_bad_deploy_with_no_version_is_paged_and_not_taken_for_the_one_before(are_listed):
    web = on_v1() if are_listed else on_hosts()
    if are_listed:
        deploy(web, "v2", V1, V2)
    else:
        web.deploy("v2")
    web.scrape(names := V2 if are_listed else ENTRIES, times=5)
    web.deploy(None)
    assert once_settled(web, names) is None
    assert cannot_tell(web)


def test_a_person_can_roll_back_from_a_hole():
    web = on_hosts()
    web.deploy(None)
    web.scrape(bad=ENTRIES)
    request = records.Request(*ROLLBACK, web.head, {"from": "v2", "to": "v1"}, author="ann")
    assert web.record(request).error is None
    (act,) = web.live.values()
    assert (act.params, act.known_bad) == ({"from": "v2", "to": "v1"}, ())


@pytest.mark.parametrize("named_first", [False, True])
def test_the_same_notice_with_its_version_closes_the_hole(named_first):
    web = on_hosts()
    web.wait(1)
    first, second = [notice(web, version) for version in ((None, "v2"), ("v2", None))[named_first]]
    send(web, first)
    web.scrape(ENTRIES, times=10)
    send(web, second)
    assert once_settled(web, ENTRIES) == ("v2", "v1")


def test_a_hole_in_which_nothing_ran_is_none():
    web = on_hosts()
    web.deploy(None)
    web.deploy("v2")
    assert once_settled(web, ENTRIES) == ("v2", "v1")


@pytest.mark.parametrize("inventory_first", [False, True])
def test_a_version_that_the_inventory_names_fills_the_hole(inventory_first):
    web = on_hosts()
    steps = [lambda: web.deploy(None), lambda: inventory_says(web, "v2")]
    for step in steps[:: -1 if inventory_first else 1]:
        step()
        web.scrape(ENTRIES, times=5)
    assert after_bad_v3(web) == ("v3", "v2")


def test_a_version_that_fills_a_hole_pages_if_it_fails():
    web = on_hosts()
    web.deploy(None)
    inventory_says(web, "v2")
    assert once_settled(web, ENTRIES) is None
    assert cannot_tell(web)


@pytest.mark.parametrize("seed", range(12))
def test_the_next_deploys_version_fills_no_hole_in_whichever_order_they_come(seed):
    web = on_hosts()
    web.wait(1)
    blank = notice(web, None)
    web.scrape(ENTRIES, times=10)
    named = notice(web, "v3")
    steps = [lambda: send(web, blank), lambda: send(web, named), lambda: inventory_says(web, "v3")]
    hold(web)
    for step in random.Random(seed).sample(steps, 3):
        step()
        web.scrape(bad=ENTRIES, times=2)
    assert once_settled(web, ENTRIES) is None
    assert cannot_tell(web)


@pytest.mark.parametrize(
    ("ran", "is_listed", "expected"), [(V1, True, ("v3", "v1")), (V2, True, None), (V2, False, None)]
)
def test_listed_instances_show_whether_anything_else_ran_in_a_hole(ran, is_listed, expected):
    web = on_v1()
    web.deploy(None)
    if is_listed and ran != V1:
        swap(web, V1, ran)
    web.scrape(ran, times=10)
    deploy(web, "v3", ran if is_listed else V1, V3)
    assert once_settled(web, V3) == expected


@pytest.mark.parametrize("is_listed", [False, True])
def test_a_stale_marker_makes_no_hole(is_listed):
    web = on_hosts()
    if not is_listed:
        web.patch(remove={"services": ["web"]})
    rows = web.index().rows([notice(web, None)], "prometheus", [SCRAPED | ENDED])
    web.append(Kind.EVENTS, pack_frame([rows]), 1)
    web.patch(services=[WEB])
    assert after_bad_v3(web) == ("v3", "v1")


# Before the service joins


def joining_after(versions, others=0):
    web = Web()
    web.patch(remove={"services": ["web"]})
    for version in versions:
        web.deploy(version)
    send(web, *(notice(web, "v2", service=one) for one in neighbours("web", others + 1)))
    web.gate = Gate(web.gate.checkpoint())
    assert web.patch(services=[WEB]).error is None
    return web


@pytest.mark.parametrize(("others", "expected"), [(3, ("v3", "v2")), (5, None)])
def test_a_notice_that_others_push_out_of_the_waiting_room_leaves_a_hole(monkeypatch, others, expected):
    limit(monkeypatch, "awaited", 5)
    web = joining_after(["v2"], others)
    assert after_bad_v3(web) == expected
    assert expected or cannot_tell(web)


@pytest.mark.parametrize(("others", "expected"), [(0, "v2"), (5, UNKNOWN)])
def test_what_waits_outlasts_a_new_name_for_the_signal_of_deploys(monkeypatch, others, expected):
    limit(monkeypatch, "awaited", 5)
    stage = Stage()
    for service in "web", *neighbours("web", others):
        stage.deploy("v2", service)
    stage.edit(edited(("  deploy: {", "  release: {")))
    stage.edit(inventory=fleet(services=("cart", "web")))
    assert stage.release(service="web").version == expected


def test_a_blank_notice_waits_for_its_service():
    assert after_bad_v3(joining_after([None])) is None


def test_repeats_push_out_no_earlier_version_of_a_service_that_has_yet_to_join():
    web = joining_after(["v2", *["v3"] * 2 * early.EVENTS_MAX])
    assert [one.version for one in web.gate.observations.notices("web")] == ["v1", "v2", "v3", "v3"]
    assert early.EVENTS_MAX >= 2 * timeline.STINTS_MAX


# In a frame that is set aside


def test_a_notice_counts_though_its_frame_was_set_aside():
    web = on_hosts()
    web.wait(1)
    set_aside(web, frame_of(web, notice(web, "v2")))
    resume(web)
    assert after_bad_v3(web) == ("v3", "v2")


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("is_sent_again", [False, True])
def test_a_notice_that_fails_again_leaves_a_hole(monkeypatch, is_listed, is_sent_again):
    web = on_hosts()
    if not is_listed:
        web.patch(remove={"services": ["web"]})
    web.wait(1)
    lost = notice(web, "v2")
    with monkeypatch.context() as patched:
        patched.setattr(timeline, "arranged", None)
        patched.setattr(early.WaitingRoom, "add_notice", None)
        set_aside(web, frame_of(web, lost))
    web.patch(services=[WEB])
    if is_sent_again:
        send(web, lost if is_listed else notice(web, "v2"))
    resume(web)
    assert after_bad_v3(web) == (("v3", "v2") if is_sent_again else None)


@pytest.mark.parametrize("was_deployed", [False, True])
def test_a_frame_that_cannot_be_read_leaves_a_hole_in_every_history(was_deployed):
    web = on_hosts()
    if was_deployed:
        web.deploy("v2")
        web.scrape(ENTRIES)
    set_aside(web, (b"not a frame", 3))
    resume(web)
    if was_deployed:
        assert once_settled(web, ENTRIES) is None
    else:
        assert after_bad_v3(web) is None
    assert cannot_tell(web)
