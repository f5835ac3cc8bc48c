import contextlib

import pytest

from galewatch.errors import InvalidInput
from galewatch.matchers import as_typed, compiled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2282: these lists pass for one value")
@pytest.mark.parametrize(
    "text", ["role!~db,cache", 'role!="db","cache"', 'role!~"db"|"cache"', "role!=db;cache"]
)
def test_2282_a_list_of_exclusions_excludes_or_is_refused(text):
    with contextlib.suppress(InvalidInput):
        assert not as_typed([text], "select").match({"role": "db"})


@pytest.mark.xfail(strict=True, raises=InvalidInput, reason="2281: without its quotes it is no regex")
def test_2281_a_matcher_that_0_8_0_stored_can_still_be_read():
    assert not compiled(("id=~'*1'",)).match({"id": "h2"})
