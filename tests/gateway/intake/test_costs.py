"""A gateway's window holds what the gates can fold in under a second, so dear samples must weigh more."""

import asyncio

import msgspec
import pytest

from galewatch.errors import Unavailable
from galewatch.evidence.event import Event
from galewatch.gateway.intake.costs import NEW_POD_WEIGHT, CostEstimator
from galewatch.gateway.intake.intake import Intake
from galewatch.gateway.intake.window import BURST_MIN, FoldWindow
from galewatch.log.entries import FrameBatch
from tests.gate.pods import Web
from tests.gateway.intake.model import SkippingSelector, on_virtual_time
from tests.gateway.intake.test_shares import MODEST, StuckGates


@pytest.mark.parametrize("signal", ["error_rate", "up"])
@pytest.mark.parametrize("as_lines", [False, True])
def test_labels_are_no_text_however_many_there_are(signal, as_lines):
    def text_bytes(text):
        events = [Event(1.0, signal, "web", "h0", value=0.5, labels=labels, text=text)] * 100
        lines = msgspec.json.Encoder().encode_lines(events)
        rows = index.rows_of_lines(lines) if as_lines else index.rows(events)
        return CostEstimator().estimate(rows, {}).cost.text_bytes

    index, labels = Web().index(), {f"label_{number}": "x" * 30 for number in range(20)}
    assert (text_bytes(None), text_bytes("x" * 2000)) == (0, pytest.approx(190_000, rel=0.02))


def test_only_the_first_sample_of_an_unlisted_pod_takes_more_of_the_window(monkeypatch):
    async def send(*pods):
        running, index = asyncio.create_task((intake := Intake(StuckGates())).run()), Web().index()
        for pod in pods:
            rows = index.rows([Event(1.0, "error_rate", "web", "h0", value=0.5, instance=pod)] * 2)
            await intake.store_rows(MODEST, rows, FrameBatch(2), 100)
        running.cancel()

    weights = []
    monkeypatch.setattr(FoldWindow, "offer", lambda _, work, now: weights.append(work))
    asyncio.run(send(None, "first", "first", "second"))
    assert weights == [2, 2 + NEW_POD_WEIGHT, 2, 2 + NEW_POD_WEIGHT]


def test_a_flood_of_new_pods_is_refused_once_it_has_waited_too_long():
    async def flood():
        intake, pods = Intake(StuckGates()), range(2 * BURST_MIN // NEW_POD_WEIGHT)
        rows, more_rows = (
            Web()
            .index()
            .rows([Event(1.0, "error_rate", "web", "h0", value=1, instance=f"{name}{n}") for n in pods])
            for name in "pq"
        )
        running = asyncio.create_task(intake.run())
        await intake.store_rows(MODEST, rows, FrameBatch(len(pods)), 100)
        with pytest.raises(Unavailable, match="overloaded"):
            await intake.store_rows(MODEST, more_rows, FrameBatch(len(pods)), 100)
        running.cancel()

    on_virtual_time(SkippingSelector(), flood())
