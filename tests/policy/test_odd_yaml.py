"""However odd a policy's YAML is, it is taken or refused with a cause."""

import random
from contextlib import suppress

import pytest

from galewatch.errors import InvalidInput
from galewatch.policy.parse import default_policy_text, parse_policy

ODD = [
    "!!bool maybe",
    '!!int ""',
    "{[[1]]: 2}",
    "{[1]: 2}",
    "{{a: b}: c}",
    "&a [*a]",
    "&a {a: *a}",
    "!!set {a}",
]
ODD += [
    "!!binary AA==",
    "!!timestamp x",
    "2027-13-45",
    "!!omap [a]",
    "!!float ''",
    "{<<: 1}",
    "{null: 1}",
    ".nan",
]


@pytest.mark.parametrize("text", ["%YAML 1.3\n---\nformat: 1", *ODD, *(f"signals: {odd}" for odd in ODD)])
def test_it_is_refused_as_input(text):
    with pytest.raises(InvalidInput, match="policy"):
        parse_policy(text.encode())


@pytest.mark.parametrize("odd", ODD)
def test_it_raises_nothing_else_in_place_of_any_key_or_value(odd):
    lines = default_policy_text().decode().splitlines()
    lines = [line.partition("#")[0].rstrip() for line in lines if line.partition("#")[0].strip()]
    for at in random.Random(odd).sample([at for at, line in enumerate(lines) if ": " in line], 8):
        key, value = lines[at].split(": ", 1)
        for changed in f"{key}: {odd}", f"{key.removesuffix(key.lstrip())}{odd}: {value}":
            with suppress(InvalidInput):
                parse_policy("\n".join([*lines[:at], changed, *lines[at + 1 :]]).encode())
