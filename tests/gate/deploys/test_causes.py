"""The gate holds back deploys that the replicas find innocent, names the cause, and takes them up again."""

import pytest

from galewatch.evidence.causes import Culprit
from galewatch.gate import records
from tests.gate.rig import Rig, refolded

DB, RACK, FLEET = Culprit("dependency", "db"), Culprit("rack", "r0"), Culprit("fleet")
BACK = {"from": "v2", "to": "v1"}
APPS = ["a0", "a1", "a2"]


class Shop(Rig):
    """Three services depend on `db`, and `other` does not. Each has two hosts in a rack of its own."""

    def __init__(self):
        names = [*APPS, "db", "other"]
        hosts = [{"id": f"h{number}", "rack": f"r{number // 2}"} for number in range(2 * len(names))]
        services = [
            {
                "id": name,
                "group": "g",
                "tenant": "t",
                "version": "v1",
                "hosts": [f"h{2 * at}", f"h{2 * at + 1}"],
            }
            | {"depends_on": ["db"] * (name in APPS)}
            for at, name in enumerate(names)
        ]
        super().__init__(inventory={"hosts": hosts, "tenants": [{"id": "t"}], "services": services})

    def answer(self, service, letters, cause=None, **more):
        self.vote("rollback_deploy", service, ".....")
        return self.vote("rollback_deploy", service, letters, params=BACK, cause=cause, **more)

    def excuse(self, service, cause=DB):
        self.bad_deploy(service, "v2")
        assert self.answer(service, "nnn", cause) == ["cause"]

    def fail_for(self, seconds, *services):
        for _ in range(seconds // 20):
            self.wait(20)
            for service in services:
                self.errors(service)
        self.wait(0.1)

    def recover(self, cause=DB, workers=("n1", "n2")):
        for worker in workers:
            self.report(worker, recoveries=[records.Recovery(cause, self.time)])


@pytest.fixture
def shop():
    shop = Shop()
    yield shop
    assert refolded(shop.entries, lambda: 5) == shop.gate.checkpoint()


@pytest.mark.parametrize(
    ("letters", "outcomes"),
    [("nn", []), ("nnn", ["cause"]), ("nyy", []), ("nyyy", ["act"]), ("nyynn", ["cause"]), ("yy", ["act"])],
)
def test_three_noes_with_a_cause_excuse_a_deploy_and_one_makes_acting_take_three_ayes(
    shop, letters, outcomes
):
    shop.bad_deploy("a0", "v2")
    assert shop.answer("a0", letters, DB) == outcomes


def test_noes_that_agree_on_another_cause_call_in_no_reserve(shop):
    shop.bad_deploy("a0", "v2")
    shop.answer("a0", "nn", DB)
    assert shop.gate.shard.watches["rollback_deploy", "a0"].poll.mood == "waiting"


def test_the_decision_names_the_cause_that_most_did_and_each_replicas_own(shop):
    shop.bad_deploy("a0", "v2")
    shop.answer("a0", "n", RACK)
    shop.answer("a0", ".nn", DB)
    decision = shop.decisions[-1]
    assert (decision.cause, [voter.cause for voter in decision.supporters]) == (DB, [RACK, DB, DB])


@pytest.mark.parametrize(
    "cause", [Culprit("dependency", "a0"), Culprit("host", "nowhere"), Culprit("fleet", "x")]
)
def test_a_cause_that_could_not_be_one_makes_a_plain_no(shop, cause):
    shop.bad_deploy("a0", "v2")
    assert shop.answer("a0", "nnn", cause) == []
    assert shop.answer("a0", "...n", cause) == ["no_action"]


@pytest.mark.parametrize(("letters", "outcomes"), [("nnn", ["cause"]), ("yyy", [])])
def test_a_finding_from_before_the_episode_can_hold_back_and_never_act(shop, letters, outcomes):
    """And only once its workers have rechecked it on a prefix that includes the episode."""
    before = shop.head
    shop.bad_deploy("a0", "v2")
    assert shop.answer("a0", letters, DB, shared=True, prefix=before) == []
    assert shop.answer("a0", "") == outcomes


def test_an_outage_has_one_page_which_names_it_and_covers_its_deploys(shop):
    shop.errors("a2")
    shop.bad_deploy("a2", "v2")  # The old version was no better, so the replicas are not asked.
    shop.excuse("a0")
    shop.fail_for(200, "a0", "a2")
    shop.excuse("a1")
    shop.fail_for(200, *APPS)
    assert (list(shop.pages), shop.gate.memory.pages.raised) == (["outage dependency db"], 1)
    assert "the dependency db for errors in a0" in shop.pages["outage dependency db"].summary
    assert shop.answer("a0", "yyyyy") == ["cause"]


def test_an_outage_under_many_names_pages_three_times_at_most(shop):
    for service, cause in zip([*APPS, "other"], [Culprit("host", "h0"), RACK, DB, FLEET], strict=True):
        shop.excuse(service, cause)
        shop.wait(15)
    shop.fail_for(100, *APPS, "other")
    shop.excuse("db", Culprit("rack", "r3"))
    shop.fail_for(600, *APPS, "other", "db")
    assert len(shop.pages) == 1 and shop.gate.memory.pages.raised <= 3


def test_outages_that_have_nothing_in_common_each_have_a_page_at_once(shop):
    shop.excuse("a0")
    shop.excuse("other", Culprit("rack", "r4"))
    assert list(shop.pages) == ["outage dependency db", "outage rack r4"]


def test_a_bad_deploy_that_the_outage_does_not_touch_is_rolled_back_as_usual(shop):
    shop.excuse("a0")
    shop.bad_deploy("other", "v2")
    assert shop.answer("other", "yy") == ["act"]


def test_a_dependency_that_is_being_rolled_back_pages_only_if_that_does_not_end_the_outage(shop):
    shop.bad_deploy("db", "v2")
    shop.wait(0.1)
    shop.excuse("a0")
    assert shop.answer("db", "yy") == ["act"]
    shop.finish()
    shop.errors("db", 0)
    shop.fail_for(40, "a0")
    assert not shop.pages
    shop.fail_for(40, "a0")
    assert list(shop.pages) == ["outage dependency db"]


def test_once_the_cause_is_well_a_fresh_run_is_a_new_episode_though_the_window_has_passed(shop):
    shop.excuse("a0")
    shop.fail_for(1000, "a0")
    shop.recover(workers=["n1"])
    shop.errors("a0")
    assert shop.answer("a0", "yy") == ["cause"]
    shop.wait(1)
    shop.recover(workers=["n2"])
    assert shop.answer("a0", "yy") == ["cause"]  # Its samples are from before.
    shop.wait(61)
    shop.errors("a0")
    assert shop.answer("a0", "yy") == ["cause", "act"]
    assert not shop.pages


def test_the_window_goes_on_where_it_stopped(shop):
    shop.send("deploy", None, service="a0", text="v2")
    shop.wait(800)
    shop.errors("a0")
    assert shop.answer("a0", "nnn", DB) == ["cause"]
    shop.fail_for(300, "a0")
    shop.recover()
    shop.errors("a0", 0)
    shop.wait(101)
    shop.errors("a0")
    assert shop.answer("a0", "yy") == ["cause"]


@pytest.mark.parametrize(("well_s", "outcomes"), [(30, ["cause"]), (61, ["cause", "act"])])
def test_an_excuse_outlasts_a_flap_and_ends_when_the_service_stays_well(shop, well_s, outcomes):
    shop.excuse("a0")
    shop.errors("a0", 0)
    shop.wait(0.1)
    shop.wait(well_s)
    shop.errors("a0")
    assert shop.answer("a0", "yy") == outcomes


def test_the_next_deploy_is_not_excused(shop):
    shop.excuse("a0")
    shop.wait(1)
    shop.bad_deploy("a0", "v3")
    shop.wait(0.1)
    assert shop.vote("rollback_deploy", "a0", params={"from": "v3", "to": "v1"}) == ["cause", "act"]


def test_a_finding_whose_culprit_has_left_still_ends_its_replicas_earlier_yes(shop):
    shop.bad_deploy("a0", "v2")
    assert shop.answer("a0", "y") == []
    assert shop.answer("a0", "n", Culprit("host", "departed"), shared=True) == []
    assert shop.answer("a0", " y") == []
    assert shop.answer("a0", "  y") == ["act"]
