"""The runner says whether it turned an attempt away for its fence, to the caller and to whoever settles."""

import json

from tests.runner.rig import request


def test_only_a_low_fence_is_called_fenced(runner):
    def is_fenced(**fields):
        status, body = runner.post("/execute", request(**fields))
        assert status == 409
        return json.loads(body)["fenced"]

    assert runner.execute(fence=5) == 202
    assert [is_fenced(id="low", fence=4) for _ in range(2)] == [True, True]
    assert ((told := runner.settle("low"))["state"], told["fenced"]) == ("void", True)
    assert runner.settle("unsent")["fenced"] is False
    assert is_fenced(id="unsent", fence=4) is False
