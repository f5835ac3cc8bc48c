"""A gateway's window holds what the gates can fold in under a second, so dear samples must weigh more."""

import asyncio

import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.event import Event
from galewatch.gateway.intake.intake import NEW_POD_WEIGHT, Intake
from galewatch.gateway.intake.pace import InFlightWindow
from galewatch.gateway.intake.shares import RESERVED_EVENTS
from galewatch.log.entries import FrameBatch
from tests.gate.pods import Web
from tests.gateway.intake.test_shares import MODEST, StuckGates


def test_only_the_first_sample_of_an_unlisted_pod_takes_more_of_the_window(monkeypatch):
    async def send(*pods):
        running, index = asyncio.create_task((intake := Intake(StuckGates())).run()), Web().index()
        for pod in pods:
            rows = index.rows([Event(1.0, "error_rate", "web", "h0", value=0.5, instance=pod)] * 2)
            await intake.store_rows(MODEST, rows, FrameBatch(2), 100)
        running.cancel()

    weights = []
    monkeypatch.setattr(InFlightWindow, "sending", lambda _, events: weights.append(events))
    asyncio.run(send(None, "first", "first", "second"))
    assert weights == [2, 2 + NEW_POD_WEIGHT, 2, 2 + NEW_POD_WEIGHT]


def test_a_flood_of_new_pods_is_refused_once_it_has_begun_to_wait(monkeypatch):
    async def flood():
        intake, pods = Intake(StuckGates()), range(2 * RESERVED_EVENTS // NEW_POD_WEIGHT)
        rows = (
            Web()
            .index()
            .rows([Event(1.0, "error_rate", "web", "h0", value=1, instance=f"p{n}") for n in pods])
        )
        both = (intake.store_rows(MODEST, rows, FrameBatch(len(pods)), 100) for _ in range(2))
        await asyncio.wait_for(asyncio.gather(*both), 60)

    monkeypatch.setattr("galewatch.gateway.intake.intake.NEW_PODS_WAIT_S", -1)
    with pytest.raises(Unavailable, match="new pods"):
        asyncio.run(flood())
