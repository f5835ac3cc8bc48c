"""An order that lifts a switch names what its sender saw, and lifts nothing that came after that."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate

SWITCHES = {
    "stop": records.Stop,
    "hold": lambda on, **signed: records.Hold("host", "h5", on, **signed),
    "mode": lambda on, **signed: records.SetMode("drain_host", "shadow" if on else "live", **signed),
}
each_switch = pytest.mark.parametrize("order", SWITCHES.values(), ids=SWITCHES)


def bare(rig):
    """What a gateway fills in for a request with no prefix."""
    return {"prefix": rig.head, "saw": "nothing"}


@each_switch
def test_a_lift_with_no_prefix_may_be_older_than_another_persons_first_order(rig, order):
    rig.record(order(True, author="ann"))
    assert rig.record(order(False, author="script", **bare(rig))).error == "stale"


@each_switch
def test_a_lift_with_no_prefix_may_be_older_than_its_senders_own_first_order(rig, order):
    """Bug 138."""
    rig.record(order(True, author="ann"))
    assert rig.record(order(False, author="ann", **bare(rig))).error == "stale"


def test_a_resume_with_no_prefix_may_be_from_before_a_recovery(rig):
    assert rig.record(records.Stop(False, **bare(rig))).error is None
    rig.record(records.NewGeneration(7, "it was recovered"))
    assert rig.record(records.Stop(False, **bare(rig))).error == "stale"


@pytest.mark.parametrize("seed", range(40))
@pytest.mark.parametrize("switch", SWITCHES)
def test_a_restraint_ends_only_by_a_lift_that_was_given_after_it(rig, switch, seed):
    rng, order, on_their_way, placed = random.Random(seed), SWITCHES[switch], [], None
    for step in range(40):
        signed = {"author": "ann" if switch == "hold" else rng.choice(["ann", "bob"]), "key": str(step)}
        match rng.choice(["place", "send", "send", "arrive", "arrive", "restart"]):
            case "place":
                rig.record(order(True, **signed))
                placed = step
            case "send":
                on_their_way.append((step, rng.choice([None, rig.head]), signed))
            case "arrive" if on_their_way:
                given, prefix, signed = on_their_way.pop(rng.randrange(len(on_their_way)))
                rig.record(order(False, **signed, **({"prefix": prefix} if prefix else bare(rig))))
                if prefix and placed is not None and given > placed:
                    placed = None
            case "restart":
                rig.gate = Gate(rig.gate.checkpoint())
        now = rig.gate.memory.controls
        assert bool(now.stop or now.holds or now.mode("drain_host") == "shadow") == (placed is not None)


@each_switch
@pytest.mark.parametrize("wait_s", [0, 86_400])
def test_a_refused_lift_is_told_the_prefix_and_may_keep_its_key(rig, order, wait_s):
    rig.record(order(True, author="ann"))
    assert rig.record(order(False, prefix=rig.head)).error is None
    rig.wait(wait_s)
    rig.record(order(True, author="ann"))
    set_at, rig.gate = rig.head, Gate(rig.gate.checkpoint())
    refused = rig.record(order(False, key="k", **bare(rig)))
    assert (refused.error, refused.prefix) == ("stale", set_at)
    assert rig.record(order(False, key="k", prefix=refused.prefix, saw="prefix")).error is None
    assert rig.record(order(False, key="k", **bare(rig))) == refused


@pytest.mark.parametrize("first_s", [None, 600])
def test_a_hold_cuts_its_authors_longer_one_short_only_if_its_sender_had_seen_that(rig, first_s):
    def hold(expires_s, author="ann", **seen):
        return rig.record(SWITCHES["hold"](True, author=author, expires_s=expires_s, **seen)).error

    before = rig.head
    hold(first_s)
    assert [hold(5, **bare(rig)), hold(5, prefix=before)] == ["stale", "stale"]
    assert [hold(5, "bob", prefix=before), hold(first_s and 700, prefix=before)] == [None, None]
    rig.wait(6)
    assert [hold.author for hold in rig.gate.memory.controls.all_holds] == ["ann"]
    assert hold(5, prefix=rig.head) is None
    rig.wait(6)
    assert not rig.gate.memory.controls.holds


def test_each_persons_stop_stands_until_a_resume_whose_sender_had_seen_it(rig):
    """Bug 3002."""
    for author, reason in ("ann", "old"), ("ann", "migration"), ("bob", "incident"):
        rig.record(records.Stop(True, author=author, reason=reason))
    anns, bobs = rig.gate.memory.controls.shown_stops()
    assert (anns.reason, bobs.reason) == ("migration", "incident")
    refused = rig.record(records.Stop(False, prefix=anns.prefix - 1))
    assert (refused.error, refused.prefix) == ("stale", bobs.prefix)
    assert "ann's order (migration) is in force. bob's order (incident)" in refused.message
    answer = rig.record(records.Stop(False, prefix=anns.prefix))
    assert (answer.lifted, answer.stops) == ((anns,), (bobs,))
    assert rig.request("drain_host", "h5").rule == "stop"
    assert rig.record(records.Stop(False, prefix=bobs.prefix)).stops == ()
    assert rig.request("drain_host", "h5").outcome == "act"


def test_the_page_of_the_agents_own_stop_ends_with_that_stop(rig):
    rig.record(records.NewGeneration(7, "it was recovered"))
    seen = rig.head
    rig.record(records.Stop(True, author="ann"))
    assert "generation 7" in rig.pages
    assert [stop.author for stop in rig.record(records.Stop(False, prefix=seen)).stops] == ["ann"]
    assert "generation 7" not in rig.pages


def test_a_bare_live_needs_a_prefix_after_a_shadow_that_tightened_another_persons_approve(rig):
    rig.record(records.SetMode("drain_host", "approve", author="ann", reason="trial"))
    rig.wait(3600)
    rig.record(records.SetMode("drain_host", "shadow", author="bob", reason="harm"))
    assert rig.record(records.SetMode("drain_host", "live", **bare(rig))).error == "stale"


def test_a_mode_that_lifts_nothing_needs_no_prefix(rig):
    for mode in "live", "approve", "approve":
        assert rig.record(records.SetMode("drain_host", mode, **bare(rig))).error is None


@each_switch
def test_a_prefix_from_before_a_recovery_lifts_nothing(rig, order):
    rig.record(order(True, author="ann"))
    saw = rig.head
    rig.record(records.NewGeneration(7, "it was recovered"))
    refused = rig.record(order(False, prefix=saw, saw="prefix"))
    assert refused.error == "stale"
    rig.wait(60)
    assert rig.record(order(False, prefix=refused.prefix, saw="prefix")).error is None


@each_switch
@pytest.mark.parametrize(
    ("saw", "age_s", "error"), [("prefix", 3, "stale"), ("prefix", 1, None), ("generation", 3, None)]
)
def test_a_position_that_a_recovered_log_reached_again_counts_only_if_new_or_of_that_generation(
    rig, order, saw, age_s, error
):
    rig.record(order(True, author="ann"))
    rig.record(records.NewGeneration(7, "it was recovered"))
    rig.wait(1)
    prefix = rig.head
    rig.wait(0)
    rig.wait(age_s)
    assert rig.record(order(False, prefix=prefix, saw=saw)).error == error


@each_switch
@pytest.mark.parametrize("was_resumed", [False, True])
def test_an_old_position_with_no_generation_lifts_nothing_after_a_recovery(rig, order, was_resumed):
    rig.record(records.NewGeneration(7, "it was recovered"))
    if was_resumed:
        rig.record(records.Stop(False, prefix=rig.head))
    rig.record(order(True, author="ann"))
    rig.wait(1)
    prefix = rig.head
    rig.wait(0)
    rig.wait(3)
    refused = rig.record(order(False, prefix=prefix, saw="prefix"))
    assert refused.error == "stale"
    assert rig.record(order(False, prefix=refused.prefix, saw="prefix")).error is None


def test_a_persons_action_on_a_prefix_from_before_a_recovery_is_stale(rig):
    saw = rig.head
    rig.record(records.NewGeneration(7, "it was recovered"))
    rig.record(records.Stop(False, prefix=rig.head))
    assert rig.record(records.Request("drain_host", "h5", saw, key="k", author="ann")).error == "stale"
