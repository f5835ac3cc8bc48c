"""Errors that a window still holds when the version that made them has gone."""

from tests.known_bugs.test_what_fixes_left import still_open
from tests.runbooks.site import Site
from tests.runbooks.test_rollbacks import POLICY, rollbacks


@still_open("bug 2250: a `rate_s` is allowed for only if it had fired before the deploy")
def test_2250_a_hotfix_that_comes_before_a_rate_has_fired_is_not_rolled_back():
    story = [("v1", 0, 100), ("v1", 500, 2), ("v2", 0, 60)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == []
