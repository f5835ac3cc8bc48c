"""What the chaos tests let pass in the verdict of a run."""

import json
from subprocess import CompletedProcess

import pytest

from tests.chaos.test_chaos import kept
from tests.known_bugs.staging import bug, given

IGNORED = bug("2122: a missed or unscripted action fails no chaos test")


def passes(*checks):
    verdict = {"violations": [{"check": check} for check in checks], "broken": checks}
    try:
        kept(CompletedProcess([], int(bool(checks)), json.dumps(verdict), ""))
    except AssertionError:
        return False
    return True


@pytest.mark.parametrize(
    "check",
    ["RUNS_ONCE", *(pytest.param(check, marks=IGNORED) for check in ("NEED_MET", "MISS_PAGES", "SCRIPTED"))],
)
def test_2122_a_violation_fails_a_chaos_test(check):
    given(passes())
    assert not passes(check)
