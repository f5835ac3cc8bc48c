"""An outage strikes one service after another, and a yes must not outrun it."""

import numpy as np
import pytest

from galewatch.replica.reasoner import Conclusion
from tests.replica.causes.test_causes import OTHERS, USERS, Shop
from tests.replica.causes.test_hearing_witnesses import worker
from tests.replica.outages import Scene


def test_a_dependencys_own_word_does_not_clear_it_before_any_dependant_has_reported():
    periods = np.full(40, 10.0)
    periods[[0, 1]] = 0.1
    scene = Scene({n: [1] for n in (0, 2, 3, 4)}, periods=periods, noise=0)
    scene._due[np.isin(scene.service, (2, 3, 4))] = scene.time + 5
    scene.deploy(0)
    scene.fail(0, 2, 3, 4)
    assert scene.verdict(0) == "the dependency s1"


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("spreads", [False, True])
def test_neighbours_that_are_still_well_do_not_clear_a_place_where_others_begin_to_fail(seed, spreads):
    on = {0: [0, 1]} | {n: [n % 2 if n < 7 else 2 + n % 18] for n in range(1, 200)}
    scene = Scene(services=200, periods=0.2, noise=0, seed=seed, on=on)
    scene.deploy(0)
    scene.fail(0, 1, 2)
    for _ in range(40):
        scene.run(0.1)
        assert not scene.is_due(0)
    scene.fail(*range(3, 7 * spreads))
    assert (scene.verdict(0) == "the deploy") != spreads


def asking():
    """A shop whose own replicas never end a call, and a worker whose call about a bad deploy is in flight."""
    shop = Shop()
    shop._reasoner.think = lambda question: (1000, None)
    ours = worker(shop, "shop", "rest")
    shop.deploy("user0")
    shop.run(4, failing=["user0"])
    (question,) = (one for one in ours.calls.values() if not one.seat.second)
    return shop, ours, lambda: ours.conclude(question, Conclusion(True, question.params, "", []))


def told(stances):
    report = stances.report("me", "s", 1)
    return len(report.proposals), len(report.withdrawals)


def test_a_yes_is_taken_back_while_much_is_beginning_to_fail_and_needs_no_new_call():
    shop, ours, say_yes = asking()
    say_yes()
    assert told(ours) == (1, 0)
    shop.run(3, failing=["user0", *OTHERS[:12]])
    assert told(ours) == (0, 1)
    shop.run(5, failing=["user0", *OTHERS[:12]])
    assert told(ours) == (0, 0)
    shop.run(10, failing=["user0"])
    assert told(ours) == (1, 0)


def test_a_yes_is_not_cast_on_a_survey_that_the_evidence_has_overtaken():
    shop, ours, say_yes = asking()
    for stance in ours._stances.values():
        stance.survey_at = shop.time + 10  # As when many surveys wait for their turn.
    shop.run(3, failing=["db", *USERS])
    say_yes()
    assert told(ours) == (0, 0)


@pytest.mark.parametrize("db_fails", [False, True])
def test_a_person_is_paged_within_15_s_while_only_a_dependencys_next_sample_can_tell(db_fails):
    """Until that sample the two logs are the same, and the right answers are opposite."""
    shop = Shop(db_period_s=30)
    shop.run(40)
    shop.deploy("user0")
    failing = ["user0", *["db"] * db_fails]
    shop.run(17, failing)
    assert [one.outcome for one in shop.decisions] == ["escalated"]
    assert [page.key for page in shop.pages] == ["escalated rollback_deploy"]
    shop.run(12, failing)
    assert not shop.rolled_back()
    shop.run(5, failing)
    assert shop.rolled_back() == ["user0"] * (not db_fails)
    shop.run(35, failing)
    assert shop.rolled_back() == ["user0"] * (not db_fails)
    assert any(one.cause for one in shop.decisions) == db_fails
