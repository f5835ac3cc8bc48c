"""0.6.0 kept one fact for all of a series' plain events. The log says under which labels it was stated."""

import asyncio
from unittest import mock

import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import PLAIN
from galewatch_compat.from_0_6.pooled_facts import recall_senders
from tests.evidence.facts.test_fact_successors import post
from tests.evidence.stage import Stage


class LogOf:
    def __init__(self, stage, has_log):
        self._entries = stage.entries if has_log else None

    async def entries_at(self, position, count):
        if self._entries is None:
            raise Unavailable("trimmed")
        return [one for one in self._entries if one.first <= position <= one.last]


def upgraded(*tests, has_log=True):
    """A stage on which these tests began under 0.6.0."""
    stage = Stage()
    with mock.patch.object(Samples, "variant_of_statement", return_value=PLAIN):
        for test in tests:
            post(stage, 1, [PLAIN], test=test)
    asyncio.run(recall_senders(LogOf(stage, has_log), stage.observations))
    stage.restart()
    return stage


@pytest.mark.parametrize("tests", [["memory"], ["memory", "disk"], ["disk", "memory"], ["memory", ""]])
def test_a_fact_holds_until_each_of_its_tests_has_ended(tests):
    stage = upgraded(*sorted(tests))
    held = [post(stage, 0, test=test) for test in ("network", *tests)]
    assert held == [True] * len(tests) + [False]


def test_without_the_log_it_pages_and_ends_only_under_no_labels():
    stage = upgraded("memory", has_log=False)
    assert post(stage, 0, test="disk")
    assert stage.observations.outlived_facts(stage.time + 200) == [stage.series("burn_in")]
    assert not post(stage, 0)


@pytest.mark.parametrize("earlier", [[], ["network"]])
def test_a_fact_that_was_stored_just_before_the_upgrade_ends_only_under_its_labels(earlier):
    stage = upgraded(*earlier)
    post(stage, 1, [PLAIN], test="memory")  # 0.6.0 stored it, and the new gates are the first to fold it.
    assert all(
        [post(stage, 0, [PLAIN], test="disk"), *(post(stage, 0, test=one) for one in ("disk", *earlier))]
    )
    assert not post(stage, 0, test="memory")


def test_old_and_new_gateways_may_take_turns():
    stage = upgraded("memory")
    assert all(post(stage, 1, variants, test="memory") for variants in ([], [PLAIN], [], [PLAIN]))
    assert not post(stage, 0, test="memory")
