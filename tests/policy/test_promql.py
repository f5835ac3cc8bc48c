"""How far back a query looks, and queries that the parser must not be given."""

import pytest

from galewatch.policy.promql import outline_of


@pytest.mark.parametrize(
    ("query", "seconds"),
    [
        ('errors{path="[1h]"} # [2h]', 0),
        ("rate(errors[1m]) / rate(requests[5m])", 300),
        ("max_over_time(rate(errors[1m])[10m:] offset 30s)", 690),
        ("rate(errors[2m]) / rate(errors[2m] offset 1w)", 120),
        ("job:errors:rate5m", 300),
        ("another_dialect(errors)", 300),
    ],
)
def test_look_back(query, seconds):
    assert outline_of(query).look_back_s == seconds


@pytest.mark.parametrize("query", ["a+" * 7000 + "a", "(" * 7000, '"\\' * 7000, r'a{b="\xc3\xa9"}'], ids=len)
def test_a_query_that_would_crash_or_mislead_the_parser_has_no_known_inputs(query):
    assert outline_of(query).inputs is None


@pytest.mark.parametrize("query", ["max_over_time(errors[1e30])", "errors offset NaN"])
def test_a_query_that_the_parser_panics_on_is_left_to_prometheus(query):
    assert outline_of(query).inputs is None


def test_a_label_that_would_be_read_as_a_number_keeps_its_quotes():
    (one,) = outline_of('sum by ("inf", host) (errors)').inputs
    assert str(one.grouping) == 'by(host,"inf")'
