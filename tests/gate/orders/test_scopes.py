"""A token with a scope reaches only its own targets, and every order is listed once."""

from typing import get_args

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.errors import Refusal
from galewatch.evidence.retraction import Retraction
from galewatch.gate import records
from galewatch.gate.commons.scope_check import check_scope
from galewatch.gate.state.scopes import surely_in_scope
from galewatch.policy.source_labels import OTHER_VALUE_PREFIX
from tests.cluster import small_inventory
from tests.gate.rig import Rig

ADA = {"author": "ada", "scope": (("team=pay",),)}


class TeamRig(Rig):
    """The hosts h0 to h4 and the service s0 are pay's."""

    def __init__(self):
        self.listed, inventory = [], small_inventory()
        for subject in [*inventory["hosts"][:5], inventory["services"][0]]:
            subject["labels"] = {"team": "pay"}
        super().__init__(inventory=inventory)
        self.listed.clear()

    def take(self, output):
        super().take(output)
        self.listed += map(msgspec.json.decode, output.orders)

    def give_to(self, team, host):
        self.patch(hosts=[replace(self.gate.world.topology.host(host), labels={"team": team})])

    def error_of(self, order):
        return self.record(order).error

    @property
    def holders(self):
        return [hold.author for hold in self.gate.memory.controls.all_holds]


@pytest.fixture
def rig():
    return TeamRig()


def test_an_order_is_checked_against_the_labels_at_its_own_position(rig):
    hold = records.Hold("host", "h7", True, **ADA)
    assert rig.error_of(replace(hold, key="early")) == "forbidden"
    rig.give_to("pay", "h7")
    assert rig.error_of(replace(hold, key="early")) == "forbidden", "a late copy gets the first answer"
    assert rig.error_of(hold) is None
    rig.give_to("web", "h7")
    assert rig.error_of(replace(hold, key="again")) == "forbidden"
    assert rig.holders == ["ada"]


@pytest.mark.parametrize("change", ["given away", "removed"])
def test_a_team_releases_its_own_hold_whoever_has_the_target_now(rig, change):
    """Bug 3708."""
    rig.patch(hosts=[{"id": "spare", "rack": "r0", "labels": {"team": "pay"}}])
    rig.record(hold := records.Hold("host", "spare", True, **ADA))
    rig.record(records.Hold("host", "spare", True, author="bob"))
    rig.give_to("web", "spare") if change == "given away" else rig.patch(remove={"hosts": ["spare"]})
    assert [rig.error_of(replace(hold, held=False)) for _ in range(2)] == [None, "forbidden"]
    assert rig.holders == ["bob"]


@pytest.mark.parametrize(
    ("later", "error"),
    [(("team=~pay|billing",), None), (("team!=web",), None), (("rack=r0", "team=pay"), "forbidden")],
)
def test_a_wider_scope_releases_its_own_hold_by_selector(rig, later, error):
    """Bug 5027."""
    rig.record(hold := records.Hold("host", "", True, select=("rack=~r0|r1",), **ADA))
    assert rig.error_of(replace(hold, held=False, scope=(later,))) == error


def test_a_hold_by_selector_follows_its_scope_as_targets_change_hands(rig):
    rig.record(records.Hold("host", "", True, select=("id=~h.*",), **ADA))
    rig.fail("h1", "h17")
    assert (rig.vote("drain_host", "h1"), rig.vote("drain_host", "h17")) == (["hold"], ["act"])
    pending = rig.last_act()
    rig.give_to("pay", "h17")
    assert pending.state == "cancelled"
    rig.give_to("web", "h1")
    assert rig.vote("drain_host", "h1")[-1] == "act"


def test_a_narrower_token_of_the_same_name_neither_replaces_nor_lifts_a_wider_hold(rig):
    wide = records.Hold("host", "", True, select=("id=~h.*",), author="ada")
    rig.record(wide)
    rig.record(narrow := replace(wide, **ADA))
    assert rig.error_of(replace(narrow, held=False)) is None
    assert rig.error_of(replace(narrow, held=False)) == "forbidden"
    assert rig.block_on("drain_host", "h17").rule == "hold"


@pytest.mark.parametrize("other", ["bob", "agent", "admin"])
def test_a_scoped_token_lifts_nobody_elses_stop_or_hold(rig, other):
    signed = ADA | {"author": "admin-0123abcd"}  # Without a scope, this name would speak for `admin`.
    for author in {"author": other}, signed:
        rig.record(records.Stop(True, **author))
        rig.record(records.Hold("host", "h1", True, **author))
    resume, release = records.Stop(False, **signed), records.Hold("host", "h1", False, **signed)
    assert rig.error_of(replace(release, placed_by=other)) == "forbidden"
    assert [rig.error_of(order) for order in (resume, release) * 2] == [None, None, "forbidden", "forbidden"]
    assert [stop.author for stop in rig.gate.memory.controls.stops] == rig.holders == [other]


@pytest.mark.parametrize(("signed", "left"), [(ADA, ["bob"]), ({"author": "ada"}, [])])
def test_a_scoped_action_leaves_other_peoples_vetoes(rig, signed, left):
    rig.fail("h1")
    rig.vote("drain_host", "h1")
    rig.record(records.Approve(rig.last_act().id, False, author="bob"))
    assert rig.error_of(records.Request("drain_host", "h1", rig.head, {}, True, **signed)) is None
    assert (rig.last_act().by, rig.holders) == ("ada", left)


@pytest.mark.parametrize(
    ("signal", "subject", "error"),
    [
        ("hw_errors", {"host": "h1"}, None),
        ("hw_errors", {"host": "h7"}, "forbidden"),
        ("error_rate", {"service": "s0"}, None),
        ("error_rate", {"service": "s1", "host": "h1"}, "forbidden"),
        ("error_rate", {"host": "h1"}, "forbidden"),
    ],
)
def test_a_retraction_takes_only_the_evidence_of_its_own_subjects(rig, signal, subject, error):
    assert rig.error_of(records.Retract(signal, subject, Retraction([], 1, rig.head), **ADA)) == error
    assert bool(rig.gate.memory.retractions) == (error is None)


def test_what_is_unknown_or_in_doubt_is_in_no_scope():
    scope = (("team!=web",),)
    assert surely_in_scope(scope, {"id": "h1"})
    assert not surely_in_scope(scope, None)
    assert not surely_in_scope(scope, {"team": "pay", f"{OTHER_VALUE_PREFIX}team": "web"})


def test_a_new_type_of_order_is_closed_to_scoped_tokens(rig):
    class Novel(records.Order, frozen=True):
        target: str

    with pytest.raises(Refusal, match="limited to team=pay"):
        check_scope(Novel("h1", **ADA), rig.gate.commons.summary)
    assert "scope" in set.intersection(
        *(set(order.__struct_fields__) for order in get_args(records.AnyOrder))
    )


def test_each_order_is_listed_once_with_its_result_and_no_secret(rig):
    setting = records.Setting("pager", "http://pager/hunter2", author="root", key="1")
    for order in (
        *(setting, setting),
        records.Refused(replace(setting, key="2"), "invalid", "hunter2 is wrong"),
        records.Hold("host", "h1", True, reason="upgrade", **ADA),
        records.Request("drain_host", "h1", rig.head + 3, **ADA),
        records.SetMode("drain_host", "shadow", **ADA),
        records.Grant("eve", "hunter2", ["read"], author="root", is_refused=True),
    ):
        rig.record(order)
    assert [
        (row["by"], row["order"], row["target"], row["result"], row.get("error")) for row in rig.listed
    ] == [
        ("root", "settings", "pager", "done", None),
        ("root", "settings", "pager", "refused", "invalid"),
        ("ada", "hold", "h1", "done", None),
        ("ada", "act", "h1", "refused", "blocked"),
        ("ada", "mode", "drain_host", "refused", "forbidden"),
        ("root", "token", "eve", "refused", "invalid"),
    ]
    assert rig.listed[2]["reason"] == "upgrade" and "hunter2" not in str(rig.listed)


@pytest.mark.parametrize(("host", "error"), [("h1", None), ("h17", "forbidden")])
def test_a_person_who_approves_everywhere_cancels_other_actions_only_where_they_operate(rig, host, error):
    action = rig.request("drain_host", host).action.id
    assert rig.error_of(records.Approve(action, False, True, ADA["scope"], author="pia")) == error


def test_an_actions_key_gives_a_scoped_token_no_answer_of_anothers_and_each_refusal_is_listed_once(rig):
    theirs = records.Request("drain_host", "h17", rig.head, author="bob", key="k")
    assert rig.error_of(theirs) is None
    tries = [replace(theirs, **ADA), replace(theirs, target="h1", **ADA), replace(theirs, target="h1")]
    assert [rig.error_of(order) for order in tries * 2] == ["forbidden", "conflict", "conflict"] * 2
    assert [row.get("error") for row in rig.listed] == [None, "forbidden", "conflict", "conflict"]
