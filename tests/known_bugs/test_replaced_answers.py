"""A proxy puts other JSON in the place of an answer."""

import pytest

from tests.client.test_client import run
from tests.client.test_damaged_answers import UNDELIMITED, answers  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 638: any object passes for a decision")
def test_638_an_empty_object_is_not_returned_as_an_actions_decision(tmp_path, answers):  # noqa: F811
    async def scenario(_, client):
        answers.append(UNDELIMITED + b"{}")
        assert await client.act("drain_host", "h1", prefix=1) != {}

    run(tmp_path, scenario)
