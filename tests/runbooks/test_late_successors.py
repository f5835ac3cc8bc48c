"""A successor's first samples change no state, and must still be read before its former signal is judged."""

import pytest

from tests.runbooks.test_items import CRASHING, Fleet


@pytest.mark.parametrize("silent_s", [286, 289, 292, 295])
def test_a_successor_that_first_reports_just_before_the_judgement_shows_help(silent_s):
    site = Fleet(f"replace: {{{CRASHING}, settles_s: 300}}")
    site.place(a="h0", b="h2", c="h2")
    while not site.did():
        site.pods(1, a=1, b=0, c=0)
    site.place(d="h0", b="h2", c="h2")
    site.pods(silent_s, b=0, c=0)
    site.pods(30, b=0, c=0, d=0)
    assert site.judged() == ["helped"]
