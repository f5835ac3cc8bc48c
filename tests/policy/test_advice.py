"""A refusal says what to write instead of a habit from Prometheus's rules, or of a misspelling."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.policy.parse import parse_policy
from tests.examples.files import policy_text


@pytest.mark.parametrize(
    ("example", "right", "wrong", "ending"),
    [
        ("nic-errors", "for_s: 3600", "for: 1h", "Did you mean `for_s`?"),
        ("nic-errors", "for_s: 3600", "for_s: 1h", "a number of seconds, such as 300"),
        ("nic-errors", "query:", "expr:", "Did you mean `query`?"),
        ("nic-errors", "at_least", "atleast", "Did you mean `at_least`?"),
        ("nic-errors", "rules:", "rule:", "Did you mean `rules`?"),
        ("nic-errors", "for_s: 3600", "annotations: {}", "unknown field `annotations`"),
        ("raid-disk", "[state=failed]", "{state: failed}", "such as [state=failed, name=~app-.*]"),
        ("disk-full", "{label: mountpoint}", "/var", "{value: VALUE} or {label: LABEL}"),
        ("playbook", "entries_limit", 'entries_limit{job="node"}', "in single quotes."),
    ],
)
def test_a_refusal_says_what_to_write_instead(example, right, wrong, ending):
    with pytest.raises(InvalidInput) as refusal:
        parse_policy(policy_text(example).replace(right.encode(), wrong.encode()))
    assert str(refusal.value).endswith(ending)
