"""Folding, sealing and memory all follow the number of rows, so that stands in for CPU time."""

import json

import pytest

from benchmarks.runbooks import policy_with
from galewatch.evidence.conditions.tables import conditions_by_signal
from galewatch.policy.parse import parse_policy


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1091: each condition has a table")
def test_1091_fifty_runbooks_keep_a_hosts_sample_in_few_tables():
    policy = parse_policy(json.dumps(policy_with(50)).encode())
    assert len(conditions_by_signal(policy)["hw_errors"]) <= 20
