"""A new policy is refused where it may not mean what was typed. One that a cluster has still reads."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.matchers import Matchers
from galewatch.policy.parse import parse_accepted_policy, parse_policy
from galewatch.runner.commands import Command, ExecuteRequest

POLICY = """format: 1
signals: {heat: {of: host, where: [WHERE]}}
conditions:
  hot: {signal: heat, fires: {above: 9}, clears: {below: 1},
    overrides: [{select: [OVERRIDE], fires: {above: 5}}]}
actions:
  cool: {target: host, when: [{condition: hot, is: firing}], select: [ACTION], params: {by: {value: PARAM}}}
rules:
  storm: {type: brake, actions: [cool], condition: hot, min_healthy: 0.5, select: [BRAKE]}
  nights: {type: window, actions: [cool], zone: UTC, select: [WINDOW]}
"""
PLACES = {
    "WHERE": "signals.heat.where",
    "OVERRIDE": "conditions.hot.overrides",
    "ACTION": "actions.cool.select",
    "BRAKE": "rules.storm.select",
    "WINDOW": "rules.nights.select",
    "PARAM": "actions.cool.params.by",
}


@pytest.mark.parametrize("odd", PLACES)
def test_an_ambiguous_matcher_or_an_inexact_number_is_refused_with_its_place(odd):
    text = POLICY.replace(odd, "9007199254740993" if odd == "PARAM" else '"role!=db,web"')
    for mark in PLACES:
        text = text.replace(mark, "role=db")
    assert "cool" in parse_accepted_policy(text.encode()).actions
    with pytest.raises(InvalidInput, match=PLACES[odd]):
        parse_policy(text.encode())


def test_a_negative_number_reaches_a_command_but_text_like_it_does_not():
    command = Command(["/bin/scale", "{params.by}"], Matchers([]))
    assert command.arguments(ExecuteRequest("a", 1, 1, "scale", "s", {"by": -1.0})) == ["/bin/scale", "-1"]
    with pytest.raises(InvalidInput, match="begins with -"):
        command.arguments(ExecuteRequest("a", 1, 1, "scale", "s", {"by": "-1"}))


def with_parameter(written):
    text = POLICY.replace("PARAM", written)
    for mark in PLACES:
        text = text.replace(mark, "role=db")
    return text.encode()


@pytest.mark.parametrize("written", ["1.10", "0.50", "007", "1234e5", "0x1f", "1_000", "+1"])
def test_a_parameter_that_would_lose_its_spelling_is_refused_unless_it_is_quoted(written):
    with pytest.raises(InvalidInput, match=r"actions\.cool\.params\.by: .* is ambiguous"):
        parse_policy(with_parameter(written))
    assert parse_policy(with_parameter(f'"{written}"')).actions["cool"].params["by"].value == written
    assert isinstance(
        parse_accepted_policy(with_parameter(written)).actions["cool"].params["by"].value, float
    )


@pytest.mark.parametrize("written", ["1.1", "2", "2.0", "-0.5", "0.00001", "1000000000000000"])
def test_a_plainly_written_number_is_a_number(written):
    assert parse_policy(with_parameter(written)).actions["cool"].params["by"].value == float(written)


def test_a_no_break_space_is_named_with_its_line():
    with pytest.raises(InvalidInput, match="Line 1 has a no-break space"):
        parse_policy(with_parameter("1").replace(b"format: ", "format:\N{NO-BREAK SPACE}".encode()))
