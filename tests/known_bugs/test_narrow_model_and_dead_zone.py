"""While calls queue, a reserve cannot tell a dead first line from a slow one, so votes lapse unpaired."""

import pytest

from galewatch.replica.models import bounds
from tests.known_bugs.staging import run_in_virtual_time, with_control
from tests.models.crowd import VIRTUAL_TIME, Crowd, Server


@pytest.fixture(autouse=True)
def virtual_time(monkeypatch):
    monkeypatch.setattr(bounds, "time", VIRTUAL_TIME)


@with_control("down", (), (0,), "3032: with a zone down, a narrow model server does not work off a storm")
def test_a_narrow_server_works_off_a_storm(down):
    async def scene():
        crowd = Crowd(Server(8, 0), down)
        await crowd.run(30)
        storm = crowd.fail(100)
        await crowd.run(300)
        assert crowd.waits_s(storm)[-1] < 300

    run_in_virtual_time(scene())
