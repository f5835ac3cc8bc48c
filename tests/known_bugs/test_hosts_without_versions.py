"""v1 begins to fail just as a good v2 is announced. The logs are those of a bad v2, deployed in place."""

import pytest

from tests.gate.test_newcomers import OLD, on_v2, runs_on


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 229: hosts do not say which version fails")
@pytest.mark.parametrize("new", [[], [5]], ids=["before its first host", "one host, and a stale version"])
def test_229_a_good_hotfix_is_not_rolled_back(new):
    web, old = on_v2(), OLD[len(new) :]
    runs_on(web, old + new)
    web.scrape(new, old)
    assert web.proposed is None
