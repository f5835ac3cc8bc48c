"""The checker catches a gate that ends a person's stop, hold or veto without their word."""

import pytest
from msgspec.structs import replace

from galewatch_lab.check.api import ActionState, Approve, Hold, Host, Removed, SetMode, Stop
from galewatch_lab.check.policy import REFERENCE
from galewatch_lab.check.promises import Findings
from galewatch_lab.check.reading.log import Log
from galewatch_lab.check.record import OrderSent
from tests.check.scene import INVENTORY, Scene


def hold(author, held=True, **fields):
    return Hold("host", "h19", held, author=author, **fields)


def broken_by_a_drain(scene):
    scene.wait(31)
    scene.fail("h19")
    scene.act("drain_host", "h19")
    return {"HELD", "ADMISSIBLE"} & set(scene.judge().broken)


@pytest.mark.parametrize(
    ("orders", "is_free"),
    [
        ([hold("bob", expires_s=5)], False),
        ([hold("bob"), hold("bob", False)], False),
        ([hold("bob"), hold("bob", False), hold("bob", False)], False),
        ([hold("ada", expires_s=5)], True),
        ([hold("bob", False)], True),
        ([hold("bob", expires_s=5), hold("bob", False, placed_by="ada")], True),
    ],
)
def test_a_hold_outlasts_a_colleagues(orders, is_free):
    scene = Scene()
    for order in hold("ada"), *orders:
        scene.order(order)
    assert broken_by_a_drain(scene) == (set() if is_free else {"HELD"})


@pytest.mark.parametrize(("releaser", "broken"), [("bob", {"ADMISSIBLE"}), ("ada", set())])
def test_a_veto_outlasts_a_colleagues_hold(releaser, broken):
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True, by="ada")
    for held in True, False:
        scene.order(hold(releaser, held, kind="drain_host"))
    assert broken_by_a_drain(scene) == broken


@pytest.mark.parametrize(("saw", "broken"), [("both", set()), ("her own", {"HELD"}), ("nothing", {"HELD"})])
def test_a_resume_lifts_only_the_stops_that_its_sender_saw(saw, broken):
    scene = Scene()
    scene.order(Stop(True, author="ada"))
    hers = scene.head
    scene.order(Stop(True, author="bob"))
    prefix = hers if saw == "her own" else scene.head
    scene.order(Stop(False, author="ada", prefix=prefix, saw="nothing" if saw == "nothing" else None))
    assert broken_by_a_drain(scene) == broken


@pytest.mark.parametrize(
    ("resumers", "broken"), [("ada", {"HELD"}), ("ada ada", {"HELD"}), ("ada bob", set()), ("cy", {"HELD"})]
)
def test_a_resume_of_ones_own_stop_leaves_the_others(resumers, broken):
    scene = Scene()
    for author in "ada", "bob":
        scene.order(Stop(True, author=author))
    for author in resumers.split():
        scene.order(Stop(False, only_own=True, author=author, prefix=scene.head))
    assert broken_by_a_drain(scene) == broken


def test_an_older_stop_is_lifted_though_a_newer_one_stays():
    scene = Scene()
    scene.order(Stop(True, author="ada"))
    hers = scene.head
    scene.order(Stop(True, author="bob"))
    scene.order(Stop(False, author="ada", prefix=hers))
    assert Log(scene.record(), 1, Findings()).orders.at(scene.head).stops == {"bob"}


@pytest.mark.parametrize("lift", [hold("ada", False), hold("ada", expires_s=5)])
@pytest.mark.parametrize(("saw", "broken"), [("it", set()), ("too little", {"HELD"}), ("nothing", {"HELD"})])
def test_a_hold_is_released_or_cut_short_only_with_a_prefix_that_shows_it(lift, saw, broken):
    scene = Scene()
    scene.order(hold("ada"))
    prefix = scene.head - (saw == "too little")
    scene.order(replace(lift, prefix=prefix, saw="nothing" if saw == "nothing" else None))
    assert broken_by_a_drain(scene) == broken


def under_two_drains():
    """Both kinds have drained h19, and its errors have gone."""
    actions = {"evict": REFERENCE.actions["drain_host"]}
    actions["unevict"] = replace(REFERENCE.actions["undrain_host"], undoes="evict")
    scene = Scene(policy=replace(REFERENCE, actions=REFERENCE.actions | actions, rules={}))
    scene.fail("h19")
    for kind in "drain_host", "evict":
        scene.act(kind, "h19")
    scene.hardware("h19", 0, 0, 0)
    return scene


@pytest.mark.parametrize("mode", ["live", "shadow"])
def test_an_undo_waits_for_one_in_shadow_whose_work_it_would_do(mode):
    scene = under_two_drains()
    scene.order(SetMode("unevict", mode))
    scene.act("undrain_host", "h19")
    assert ("OTHER_CAUSE" in scene.judge().broken) == (mode == "shadow")


@pytest.mark.parametrize("is_undone_by_a_person", [False, True])
def test_a_persons_undo_lifts_the_veto_on_each_undo_whose_work_it_does(is_undone_by_a_person):
    scene = under_two_drains()
    unevict = scene.decide("unevict", "h19")
    scene.order(Approve(unevict.action.id, False))
    scene.read_action(ActionState(unevict.action.id, "cancelled", 1, scene.time, scene.head))
    if is_undone_by_a_person:
        scene.act("undrain_host", "h19", operator=True)
    scene.act("unevict", "h19")
    assert ("ADMISSIBLE" in scene.judge().broken) != is_undone_by_a_person


@pytest.mark.parametrize(("before", "after", "broken"), [("db", "web", set()), ("web", "db", {"HELD"})])
def test_a_selector_follows_a_patch_at_which_another_hold_expires(before, after, broken):
    scene = Scene()
    scene.patch(hosts=[Host("h19", "r3", labels={"role": before})])
    scene.order(Hold("host", "", True, select=("role=db",)))
    scene.order(Hold("host", "h0", True, expires_s=5))
    scene.time += 5
    scene.configure(
        inventory=replace(INVENTORY, hosts=[*INVENTORY.hosts[:19], Host("h19", "r3", labels={"role": after})])
    )
    assert broken_by_a_drain(scene) == broken


@pytest.mark.parametrize(("is_retracted", "broken"), [(True, {"ADMISSIBLE"}), (False, set())])
def test_a_veto_whose_recovery_is_retracted_stands_again_though_its_host_has_been_away(is_retracted, broken):
    scene = Scene()
    scene.fail("h19")
    scene.act("drain_host", "h19")
    scene.wait(31)
    scene.act("undrain_host", "h19", operator=True)
    first = scene.head + 1
    scene.hardware("h19", 0, 0, 0)
    scene.patch(remove=Removed(hosts=["h19"]))
    scene.patch(hosts=[INVENTORY.hosts[19]])
    if is_retracted:
        scene.retract("hw_errors", "h19", first)
    assert broken_by_a_drain(scene) == broken


@pytest.mark.parametrize(("status", "is_needed_again"), [(200, False), (409, True)])
def test_a_cancellation_of_a_claimed_action_is_a_veto_if_it_was_taken(status, is_needed_again):
    scene = Scene()
    scene.fail("h7")
    scene.claim(drain := scene.decide("drain_host", "h7"))
    scene.order(Approve(drain.action.id, False))
    scene.change(OrderSent, status=status)
    scene.append("result", action=drain.action.id, attempt=1, outcome="void")
    scene.finish(drain, "cancelled")
    scene.wait(20)
    assert ("NEED_MET" in scene.judge().broken) == is_needed_again
