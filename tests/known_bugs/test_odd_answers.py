"""Targets, models and senders whose answers are known to be misread."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from galewatch.replica.models import setting
from tests.models.scene import machine, outcome_of, setting_for


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bug 490: a call ends only if the reasoner lets its cancellation pass")
def test_490_a_call_that_swallows_its_cancellation_is_late_all_the_same(monkeypatch):
    async def scene():
        released = asyncio.Event()

        async def reason(_):
            while not released.is_set():
                with contextlib.suppress(asyncio.CancelledError):
                    await released.wait()

        point = SimpleNamespace(load=lambda: lambda _: SimpleNamespace(reason=reason))
        monkeypatch.setattr(setting, "entry_point", lambda _: point)
        reasoner = machine().open(setting_for("python:x", timeout_s=1))
        await reasoner._opened()
        ended, _ = await asyncio.wait([asyncio.create_task(outcome_of(reasoner))], timeout=3)
        released.set()
        return ended

    assert asyncio.run(scene())
