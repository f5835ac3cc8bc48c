"""A gateway tells a pause or a long way from a queue by what the gates fold, and can be wrong."""

from galewatch.gate.state.clock import LAG_S_MAX
from tests.gateway.intake import test_pauses
from tests.gateway.intake.test_uneven_delay import END_S, LOAD_PER_S, Uneven
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 3660: a window that closed before the gates showed their capacity stays closed")
def test_3660_a_delay_that_never_varies_does_not_hold_small_batches_back_after_a_cold_start():
    cluster = Uneven(1.3 * LOAD_PER_S, 0, (0, 0), (1.2, 1.2), largest=40_000).storm()
    assert cluster.taken.total() > LOAD_PER_S * (END_S - 1)


@still_open("bug 3661: one pause in an overload makes the gates seem far for a while")
def test_3661_an_overload_has_fresh_votes_as_soon_as_the_gates_have_caught_up_with_a_pause():
    assert test_pauses.overload_with_a_pause().worst_lag(26) < LAG_S_MAX


@still_open("bug 3662: gates that falter before they have regained any ground seem overloaded")
def test_3662_ordinary_load_is_taken_by_gates_that_falter_just_after_a_long_pause():
    test_pauses.test_ordinary_load_is_taken_by_gates_that_falter_while_they_catch_up(50.1)
