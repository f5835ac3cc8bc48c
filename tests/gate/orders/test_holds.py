"""Holds by selector, and holds that expire."""

import random
from unittest import mock

import pytest

from galewatch.evidence.portrait import portray
from galewatch.gate.commons import hold_orders
from galewatch.gate.gate import Gate
from galewatch.gate.records import Hold, NewGeneration, Stop
from galewatch.gate.rulebook.inventory_summary import FleetSummary
from galewatch.gate.state.controls import Controls, Placed
from galewatch.gate.state.coverage import Coverage
from galewatch.gate.view.prospects import explain
from galewatch.gateway.api.why_target import as_decided
from galewatch.matchers import Matchers
from galewatch.policy.parse import default_policy_text
from galewatch.policy.world import Need
from tests.cluster import small_inventory
from tests.gate.rig import Rig

DRAIN = "drain_host"


class Held(Rig):
    """h5 has the label role=db."""

    def __init__(self, **options):
        super().__init__(**options)
        self.label("h5", role="db")

    def label(self, host, rack="r0", **labels):
        assert not self.patch(hosts=[{"id": host, "rack": rack, "labels": labels}]).error

    def hold(self, what="role=db", held=True, **fields):
        target, select = ("", (what,)) if "=" in what else (what, None)
        return self.record(Hold("host", target, held, select=select, **{"author": "ann"} | fields))

    def fail(self, *hosts):
        super().fail(*hosts)
        self.wait(0)

    def is_asked(self, host="h5"):
        return Need(DRAIN, host) in self.gate.decider.cases.open

    def pending(self):
        self.fail("h5")
        assert self.vote(DRAIN, "h5")[-1] == "act"
        return self.last_act()


@pytest.fixture
def rig():
    return Held()


@pytest.mark.parametrize("kind", [None, DRAIN])
@pytest.mark.parametrize(
    "free",
    [
        lambda rig, kind: rig.hold(held=False, kind=kind),
        lambda rig, _: rig.wait(10),
        lambda rig, _: rig.label("h5", role="web"),
    ],
    ids=["release", "expiry", "relabelling"],
)
def test_a_held_need_is_decided_as_soon_as_nothing_covers_it(rig, free, kind):
    rig.hold(kind=kind, expires_s=10)
    rig.fail("h5", "h6")
    assert rig.vote(DRAIN, "h5") == ["operator" if kind else "hold"] and rig.is_asked("h6")
    rig.gate = Gate(rig.gate.checkpoint())
    free(rig, kind)
    assert rig.is_asked() or rig.live
    assert rig.vote(DRAIN, "h5")[-1] == "act"


def test_a_target_is_free_only_when_the_last_of_its_holds_has_gone(rig):
    rig.fail("h5")
    for what in "h5", "role=db", "rack=~r.*":
        rig.hold(what)
    for what in "role=db", "h5", "rack=~r.*":
        assert not rig.is_asked()
        rig.hold(what, held=False)
    assert rig.is_asked()


def test_a_host_that_arrives_in_a_held_rack_is_covered(rig):
    assert not rig.hold("rack=new").error
    rig.label("h999", rack="new")
    rig.fail("h999")
    assert rig.vote(DRAIN, "h999") == ["hold"]


@pytest.mark.parametrize("is_claimed", [False, True])
@pytest.mark.parametrize("cover", [Held.hold, lambda rig: rig.label("h5", rack="new")], ids=["order", "move"])
def test_coming_under_a_hold_cancels_or_aborts_an_action(rig, cover, is_claimed):
    rig.hold("rack=new")
    act = rig.pending()
    if is_claimed:
        rig.claim(act)
    cover(rig)
    assert act.state == ("claimed" if is_claimed else "cancelled")
    assert "ann put a hold on hosts with " in (act.abort or act.note)


def test_why_gives_the_holds_reason_and_then_the_rule_that_blocks_in_its_place(rig):
    def why():
        found = explain(rig.gate.view, "h5", portray(rig.gate.shards[0].observations, "host", "h5"))
        return as_decided(found.prospects[DRAIN], rig.decisions[-1]), [one.select for one in found.holds]

    rig.request(DRAIN, "h1")
    rig.request(DRAIN, "h8")
    rig.hold("role=web")
    rig.hold(expires_s=5, reason="migration")
    rig.fail("h5")
    shown, covering = why()
    assert (shown["state"], "migration" in shown["reason"], covering) == ("held", True, [("role=db",)])
    rig.wait(5)
    shown, covering = why()
    assert (shown["state"], shown["rule"], covering) == ("blocked", "rack_budget", [])


def test_a_hold_on_a_kind_binds_only_the_agent(rig):
    rig.hold()
    rig.hold(kind=DRAIN)
    assert rig.request(DRAIN, "h5").rule == "hold"
    rig.hold(held=False)
    assert rig.request(DRAIN, "h5").outcome == "act"


def test_an_undo_waits_for_the_expiry(rig):
    rig.finish(rig.pending())
    rig.hold(expires_s=50)
    rig.wait(40)
    rig.heal("h5")
    assert rig.vote("undrain_host", "h5") == ["hold"]
    rig.wait(10)
    assert rig.vote("undrain_host", "h5") == ["hold", "act"]


@pytest.mark.parametrize("what", ["h5", "role=db"])
@pytest.mark.parametrize(("first", "second", "lasts"), [(5, 20, 1), (5, None, 1), (20, 5, 0), (None, 5, 0)])
def test_holding_again_replaces_the_expiry(rig, what, first, second, lasts):
    rig.hold(what, expires_s=first)
    assert rig.hold(what, expires_s=second).expires == (second and rig.time + second)
    rig.wait(4.9)
    assert rig.gate.memory.controls.holds
    rig.wait(0.2)
    assert len(rig.gate.memory.controls.holds) == lasts


def test_a_repeat_under_its_key_renews_nothing(rig):
    first = rig.hold(expires_s=5, key="k")
    rig.wait(6)
    assert (rig.hold(expires_s=5, key="k"), rig.gate.memory.controls.holds) == (first, {})


def test_a_hold_outlasts_a_recovery_and_the_time_that_the_cluster_was_down_does_not_count(rig):
    rig.hold(expires_s=600)
    rig.record(NewGeneration(1, "it was recovered"))
    rig.record(Stop(False))
    assert rig.request(DRAIN, "h5").rule == "hold"
    rig.time, rig.term = rig.time + 600, 2
    rig.wait(599)
    assert rig.request(DRAIN, "h5").rule == "hold"
    rig.wait(2)
    assert rig.request(DRAIN, "h5").outcome == "act"


def test_a_late_release_of_a_hold_that_has_expired_does_not_lift_the_next(rig):
    rig.hold(expires_s=5)
    observations = rig.head
    rig.wait(6)
    rig.hold()
    assert rig.hold(held=False, prefix=observations).error == "stale"
    assert rig.hold(held=False, prefix=rig.head, saw="nothing").error == "stale"
    assert rig.hold(held=False, prefix=rig.head).error is None


@pytest.mark.parametrize("what", ["h5", "role=db"])
@pytest.mark.parametrize("order", [1, -1], ids=["the hold ends first", "the veto ends first"])
def test_a_veto_that_is_cast_under_an_expiring_hold_ends_by_itself(rig, what, order):
    rig.finish(rig.pending())
    rig.hold(what, kind=DRAIN, expires_s=60)
    rig.request("undrain_host", "h5", override_hold_down=True, reason="it is fine")
    rig.finish()
    rig.wait(35)
    for end in [lambda: rig.wait(30), lambda: rig.heal("h5")][::order]:
        rig.fail("h5")
        assert not rig.is_asked()
        rig.gate = Gate(rig.gate.checkpoint())
        end()
    rig.fail("h5")
    assert rig.is_asked()


def test_a_policy_cannot_drop_a_kind_that_only_a_selector_keeps_off(rig):
    renamed = default_policy_text().replace(b"drain_host", b"empty_host")
    rig.hold(kind=DRAIN)
    assert "drain_host is held back on the hosts with role=db" in rig.configure(renamed).message
    rig.hold()
    assert rig.configure(renamed).error is None
    assert [hold.kind for hold in rig.gate.memory.controls.all_holds] == [None]


@pytest.mark.parametrize(("kinds_s", "error"), [(None, "invalid"), (600, "invalid"), (30, None)])
def test_a_kinds_hold_is_dropped_only_under_one_that_lasts_as_long(rig, kinds_s, error):
    rig.hold(kind=DRAIN, expires_s=kinds_s)
    rig.hold(expires_s=60)
    assert rig.configure(default_policy_text().replace(b"drain_host", b"empty_host")).error == error


def test_orders_that_make_no_sense_are_refused(rig, monkeypatch):
    monkeypatch.setattr(hold_orders, "SELECTORS_MAX", 1)
    assert rig.hold(held=False).message == "there is no hold on hosts with role=db"
    assert "is taken on a tenant" in rig.hold(kind="throttle_tenant").message
    assert [rig.hold(what).error for what in ("role=db", "role=db", "h5", "a=b")] == [None] * 3 + ["invalid"]


def test_a_hold_over_the_whole_fleet_looks_at_no_healthy_host():
    rig = Held(inventory=small_inventory(500))
    rig.fail("h5")
    with mock.patch.object(
        FleetSummary, "labels_of", autospec=True, side_effect=FleetSummary.labels_of
    ) as labels_of:
        rig.hold("id=~.*", expires_s=5)
        rig.wait(6)
    assert {call.args[2] for call in labels_of.call_args_list} == {"h5"}


def place(controls, coverage, select, held=True):
    order = Hold("host", "", held, select=select)
    controls.place(Placed(order, 1, 0)) if held else controls.release(order, 1)
    coverage.follow(order)


@pytest.mark.parametrize("form", ["id=h{}", "env=a id=h{}", "id=~h{}|x", "env=a id=~h{}|x"])
def test_a_target_is_tried_against_few_of_a_thousand_selectors(form):
    coverage = Coverage(controls := Controls(), lambda _, name: {"id": name, "env": "a"})
    for number in range(1000):
        place(controls, coverage, tuple(form.format(number).split()))
    with mock.patch.object(Matchers, "match", autospec=True, side_effect=Matchers.match) as match:
        assert coverage.hold_on("host", "h999") and not coverage.hold_on("host", "h1000")
    assert match.call_count < 200


@pytest.mark.parametrize("seed", range(5))
def test_the_index_finds_what_trying_every_selector_finds(seed, monkeypatch):
    monkeypatch.setattr("galewatch.gate.state.coverage.PATTERNS_PER_BUNDLE", 3)
    rng, labels = random.Random(seed), {"id": "h"}
    coverage = Coverage(controls := Controls(), lambda *_: labels)
    tails = ["=", "=x", "=y", "!=x", "=~", "=~x|z", "=~(?i)Y", "=~Z", r"=~\Qx", "=~(?P<n>z)", "!~[xy]"]
    for _ in range(1000):
        if len(controls.holds) > rng.randrange(12):
            place(controls, coverage, rng.choice(controls.all_holds).select, held=False)
        else:
            place(controls, coverage, tuple(one + rng.choice(tails) for one in rng.sample("abc", 2)))
        labels |= {label: rng.choice(["", "x", "y", "z"]) for label in "abc"}
        matching = [hold for hold in controls.all_holds if Matchers(hold.select).match(labels)]
        assert coverage.hold_on("host", "h") == min(matching, key=lambda hold: hold.name, default=None)
