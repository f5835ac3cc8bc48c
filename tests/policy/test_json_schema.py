"""The JSON Schema that editors get agrees with the parser."""

import json
from pathlib import Path

import pytest
from jsonschema import Draft202012Validator
from typer.testing import CliRunner

from galewatch.cli.configure import policy
from galewatch.policy.parse import default_policy_text, load_yaml

EXAMPLES = sorted((Path(__file__).parents[2] / "examples").rglob("policy*.yaml"))


@pytest.fixture(scope="module")
def validator():
    schema = json.loads(CliRunner().invoke(policy, ["schema"]).stdout)
    Draft202012Validator.check_schema(schema)
    return Draft202012Validator(schema)


def test_it_takes_every_shipped_policy_and_describes_fields(validator):
    for text in default_policy_text(), *map(Path.read_bytes, EXAMPLES):
        validator.validate(load_yaml(text))
    assert (
        EXAMPLES and "counter" in validator.schema["$defs"]["Signal"]["properties"]["rate_s"]["description"]
    )


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (b"above: 10", b"abve: 10"),
        (b"is: firing", b"is: on"),
        (b"share: 0.2", b"share: 20"),
        (b"keep", b"kept"),
    ],
)
def test_it_refuses_a_slip(validator, old, new):
    assert not validator.is_valid(load_yaml(default_policy_text().replace(old, new)))
