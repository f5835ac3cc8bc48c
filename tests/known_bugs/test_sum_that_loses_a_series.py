"""Admitted in the journal's entry for bug 2420, and in no list: a sum that loses its bad series recovers."""

from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import serving, states

SUM = "sum by (host) (rate(errors[1m]))"


@with_control("has_sibling", False, True, "2420: a live sibling dates the sum")
def test_a_sum_whose_bad_series_has_vanished_shows_no_recovery(tmp_path, has_sibling):
    """The bad disk counts 100 errors a second, and is then no longer exported."""
    history = {'errors{host="h0",disk="bad"}': [1500 * n for n in range(20)]}
    history |= {'errors{host="h0",disk="good"}': [0] * 60} if has_sibling else {}
    with serving(tmp_path, history) as ask:
        found = states(ask, SUM, 890)
    given("firing" in found)
    assert "clear" not in found[found.index("firing") :]
