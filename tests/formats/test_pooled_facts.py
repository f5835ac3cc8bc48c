"""0.6.0 kept one fact for all of a series' plain events. The log says under which labels it was stated."""

import asyncio

import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.variants import PLAIN
from galewatch.gate.released.pooled_facts import recall_senders
from tests.evidence.stage import Stage
from tests.evidence.test_fact_successors import post


def upgraded(*tests, has_log=True):
    """A stage on which these tests began under 0.6.0."""
    stage = Stage()
    for test in tests:
        post(stage, 1, [PLAIN], test=test)

    class Log:
        async def entries_at(self, position, count):
            if not has_log:
                raise Unavailable("trimmed")
            return [one for one in stage.entries if one.first <= position <= one.last]

    asyncio.run(recall_senders(Log(), stage.seen))
    stage.restart()
    return stage


@pytest.mark.parametrize("tests", [["memory"], ["memory", "disk"], ["disk", "memory"], ["memory", ""]])
def test_a_fact_holds_until_each_of_its_tests_has_ended(tests):
    stage = upgraded(*sorted(tests))
    held = [post(stage, 0, test=test) for test in ("network", *tests)]
    assert held == [True] * len(tests) + [False]


def test_without_the_log_any_plain_labels_end_it():
    assert not post(upgraded("memory", has_log=False), 0, test="disk")


def test_old_and_new_gateways_may_take_turns():
    stage = upgraded("memory")
    assert all(post(stage, 1, variants, test="memory") for variants in ([], [PLAIN], [], [PLAIN]))
    assert not post(stage, 0, test="memory")
