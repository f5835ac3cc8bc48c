"""The simulator's `retention` scope audits a leader on a timer, even while it cannot run."""

import asyncio

import pytest

from galewatch_lab.simulation.audit import _check_round
from galewatch_lab.simulation.log_stage import Driver
from galewatch_lab.simulation.nemesis import Nemesis
from galewatch_lab.simulation.run import Scope, simulate
from galewatch_lab.simulation.timeline import Broken


@pytest.mark.parametrize("pause_s", [0, 0.2])
def test_a_leader_may_be_paused_just_before_it_ends_a_round(pause_s, monkeypatch):
    work, paused = Driver._work, []

    def pause_once_if_a_tick_is_due(driver):
        try:
            if driver._member.leads and not paused:
                _check_round(driver._host, driver._member)
        except Broken:
            paused.append(driver)
            driver._process.pause(pause_s)
            driver._process.call_later(pause_s, work, driver)
        else:
            work(driver)

    monkeypatch.setattr(Driver, "_work", pause_once_if_a_tick_is_due)
    monkeypatch.setattr(Nemesis, "storm", lambda _: asyncio.sleep(5))
    failure = simulate(Scope.RETENTION, 0).failure
    assert paused
    assert failure is None
