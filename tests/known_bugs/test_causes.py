"""Open bugs of how replicas weigh causes. Each test asserts what is promised."""

import pytest

from tests.replica.test_causes import USERS, Shop


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 231: a rollback does not wait for an outage of which no witness shows any sign yet",
)
def test_231_an_outages_first_victim_is_not_rolled_back():
    shop = Shop()
    shop.deploy("user0")
    shop.run(6, failing=["user0"])
    shop.run(10, failing=["db", *USERS])
    assert not shop.rolled_back()
