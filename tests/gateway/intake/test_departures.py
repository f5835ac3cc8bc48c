"""A large cluster's gateway writes on a grid, and naps in between unless that would cost a sender."""

import asyncio
from types import SimpleNamespace

import pytest

from galewatch.gateway.intake import departures, intake
from tests.gateway.intake.model import SkippingSelector, on_virtual_time
from tests.gateway.intake.test_shares import StuckGates


def waits_and_naps(gateways, is_hurried=False, is_patch=False):
    async def wait(since):
        await asyncio.sleep(since)
        if is_hurried:
            grid.stay_awake()
        await (grid.before_the_next_nap() if is_patch else grid.next())
        return clock.now - since

    async def scene():
        def nap(seconds):
            naps.append(seconds)
            clock.now += seconds

        departures.time = SimpleNamespace(monotonic=lambda: clock.now, sleep=nap)
        running = asyncio.create_task(grid.run())
        waits = await asyncio.gather(*(wait(number * 0.007) for number in range(100)))
        running.cancel()
        return waits

    clock, naps, grid = SkippingSelector(), [], departures.Departures()
    grid.resize(gateways)
    return on_virtual_time(clock, scene()), naps


def test_sixty_gateways_nap_for_most_of_the_time_and_no_request_misses_a_departure_for_it():
    waits, naps = waits_and_naps(60)
    assert sum(naps) > 0.6 and max(naps) <= departures.NAP_S_MAX
    assert max(waits) < 0.055 + 0.002


@pytest.mark.parametrize("is_hurried", [False, True])
def test_a_patch_waits_for_one_nap_at_most(is_hurried):
    assert max(waits_and_naps(60, is_hurried, is_patch=True)[0]) < departures.NAP_S_MAX + 0.002


@pytest.mark.parametrize(("gateways", "is_hurried", "longest_s"), [(5, False, 0.002), (60, True, 0.057)])
def test_there_are_no_naps_in_a_small_cluster_or_beside_a_hurried_sender(gateways, is_hurried, longest_s):
    waits, naps = waits_and_naps(gateways, is_hurried)
    assert not naps and max(waits) < longest_s


def test_no_vital_task_of_an_idle_gateway_waits_for_ever(monkeypatch):
    """The supervisor would take the gateway for hung, and end it."""

    async def scene():
        running = asyncio.create_task(intake.Intake(StuckGates()).run())
        await asyncio.sleep(1)
        waits = [task._fut_waiter for task in vital]
        await asyncio.sleep(61)
        assert waits and all(wait.done() for wait in waits)
        running.cancel()

    monkeypatch.setattr(intake.pulse, "vital", (vital := []).append)
    on_virtual_time(SkippingSelector(), scene())
