import pytest

from tests.runbooks.test_items import UNIT, Fleet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="828: a clear series has no labels in the gate")
def test_828_a_unit_that_recovers_and_then_stops_reporting_is_unknown():
    site = Fleet(f"restart: {{{UNIT}, settles_s: 150}}")
    site.units(10, web=1, db=0)
    site.units(5, web=0, db=0)
    site.units(150, db=0)
    assert site.judged() == ["unknown"]
