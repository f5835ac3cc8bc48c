"""When surveys are too many, those that decide go first, and the backlog does not outlast its cause."""

from types import SimpleNamespace

from galewatch.policy.world import Need
from galewatch.replica.causes.surroundings import SURVEY_APART_S_MAX, SURVEYS_AT_ONCE, SurveyPace

NEEDS = [Need("rollback_deploy", f"s{number}") for number in range(2000)]


def test_a_vote_that_an_open_slot_waits_for_passes_the_head_starts_and_keeps_its_turn():
    pace, (deciding, asked, *others) = SurveyPace(), NEEDS
    assert sum(pace.admits(need, False, False) for need in others) == SURVEYS_AT_ONCE
    assert not (pace.admits(asked, True, False) or pace.admits(deciding, True, True))
    assert pace.advance(0.003) == {deciding}
    assert not pace.admits(others[-1], False, False)
    assert pace.admits(deciding, True, True)
    assert pace.advance(0.0045) == {asked}


def test_a_reserve_waits_for_the_first_line_and_passes_the_head_starts():
    pace, (reserve, first, *others) = SurveyPace(), NEEDS
    assert not all(pace.admits(need, False, False) for need in others)
    assert not (pace.admits(reserve, True, False, is_reserve=True) or pace.admits(first, True, False))
    assert pace.advance(0.003) == {first}
    assert pace.admits(first, True, False)
    assert pace.advance(0.0045) == {reserve}


def test_every_queued_need_is_called_once_even_if_no_turn_is_used():
    pace, called = SurveyPace(), []
    queued = [need for number, need in enumerate(NEEDS) if not pace.admits(need, number % 2, number % 3 > 0)]
    for step in range(1, 100):
        called += pace.advance(step / 10)
    assert (sorted(called), pace.has_queued) == (sorted(queued), False)


def test_repeats_are_prompt_again_soon_after_a_bad_deploy_of_the_whole_fleet():
    pace, waiting = SurveyPace(), SimpleNamespace(bearing=None, awaits_s=2.0)
    for number in range(60_000):
        pace.next_at(waiting, True, number / 400)
    later = 150 + SURVEY_APART_S_MAX
    assert pace.next_at(waiting, True, later) < later + 1
