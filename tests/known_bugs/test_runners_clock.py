import asyncio
import time
from types import SimpleNamespace

import pytest

from galewatch.actuators import webhook
from galewatch.actuators.base import Outcome
from galewatch.runner import store
from tests.runner.rig import runner_in
from tests.runner.test_lost_record import ask

BEHIND = SimpleNamespace(time=lambda: time.time() - 300, monotonic=time.monotonic)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2283: it compares two machines' clocks")
def test_2283_a_new_runner_whose_clock_is_ahead_of_its_callers_runs_a_command(tmp_path, monkeypatch):
    monkeypatch.setattr(webhook, "time", BEHIND)
    with runner_in(tmp_path) as runner:
        runner.start()
        assert ask(runner, "execute").outcome is Outcome.RUNNING


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2284: a record's age is by the wall clock")
def test_2284_a_corrected_clock_makes_a_record_no_older(tmp_path, monkeypatch):
    began = time.monotonic()
    with monkeypatch.context() as patch:
        patch.setattr(store, "time", BEHIND)
        asyncio.run(store.Store(tmp_path).close())
    reopened = store.Store(tmp_path)
    age_s = reopened.age_s
    asyncio.run(reopened.close())
    assert age_s <= time.monotonic() - began
