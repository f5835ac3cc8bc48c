"""A request ends its round, so it shares a position with the claims and results that came just before it."""

import pytest

from galewatch.gate import records
from tests.check.test_stories import Story


class Interrupted(Story):
    """A person asks for the agent's drain in the round that holds its result."""

    def __init__(self, is_result_first):
        self.is_result_first = is_result_first
        super().__init__()

    def _record(self, logged):
        is_result = isinstance(logged, records.Result) and self.actions[logged.action].kind == "drain_host"
        if is_result and not self.is_result_first:
            self.request("drain_host", "h7")
        super()._record(logged)
        if is_result and self.is_result_first:
            self.request("drain_host", "h7")


@pytest.mark.parametrize(("is_result_first", "outcome"), [(True, "helped"), (False, None)])
def test_an_action_is_still_the_agents_if_its_result_came_before_a_persons_request(is_result_first, outcome):
    story = Interrupted(is_result_first)
    story.samples("hw_errors", 20, 3, {"host": "h7"})
    drain = story.until("drain_host", "done")
    story.hardware(0, 90)
    merged = next(decision for decision in story.decisions if decision.outcome == "merged")
    assert (merged.position == drain.finished_position) == is_result_first
    assert story.outcomes.get(drain.number) == outcome
    assert story.taken() == [("drain_host", "h7")]
