"""Targets, models and senders whose answers are known to be misread."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest
from yarl import URL

from galewatch.actuators.base import Outcome
from galewatch.actuators.kubernetes.api import Api, ApiError
from galewatch.actuators.webhook import Webhook
from galewatch.evidence.variants import Origin
from galewatch.gate.overview import overview
from galewatch.replica.models import setting
from tests.actuators.kubernetes.scene import abort, action, execute
from tests.actuators.test_webhook import ATTEMPT
from tests.evidence.stage import START, Stage
from tests.evidence.test_facts import state, under
from tests.evidence.test_variants import alerting, notify
from tests.executor.test_core import Scene, answers
from tests.kubernetes import control_plane
from tests.models.scene import machine, outcome_of, setting_for


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("bug 482: a 5xx is taken to mean that the write was not made")
def test_482_an_aborted_drain_whose_cordon_was_answered_502_is_in_force(tmp_path, monkeypatch):
    async def made_but_502(*arguments):
        monkeypatch.undo()
        await Api.write(*arguments)
        raise ApiError(502, b"")

    with control_plane(tmp_path, with_controllers=False) as plane:
        plane.create_node("node-1")
        monkeypatch.setattr(Api, "write", made_but_502)
        drain = action("drain_host", "node-1")
        outcomes = execute(plane, drain), abort(plane, drain)
    scene = Scene().run(answers(*outcomes), 10)
    assert overview(scene.rig.gate).in_force, "the node is cordoned, and no drain is in force"


@known("bug 483: an error in reading the body throws the status away")
def test_483_a_202_whose_body_is_cut_short_has_started():
    async def answer(reader, writer):
        await reader.readuntil(b"}}")
        writer.write(b"HTTP/1.1 202 Accepted\r\nContent-Length: 100\r\n\r\n{")
        writer.close()

    async def scene():
        async with asyncio.timeout(30), await asyncio.start_server(answer, "127.0.0.1", 0) as server:
            webhook = Webhook(lambda: URL(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"))
            reply = await webhook.execute(ATTEMPT)
            await webhook.close()
            return reply.outcome

    assert asyncio.run(scene()) is Outcome.RUNNING


@known("bug 486: a resolved that ends as it did before is ignored, even while the firing one is in doubt")
def test_486_an_alert_is_clear_once_the_slow_peer_has_resolved_it_too():
    stage, firing, resolved = alerting(), (1, START - 60), (0, START)
    states = [notify(stage, *one, after_s=15) for one in (firing, resolved, firing, resolved)]
    assert states[-1] == "clear"


@known("bug 486: a resolved that ends as it did before is taken for a repeat")
def test_486_a_look_alike_ends_once_the_slow_peer_has_resolved_it_too():
    stage, alert = Stage(), under("memory", Origin.ALERT)
    notifications = [(1, START - 60), (0, START)] * 2
    holds = [state(stage, value, alert, ts, after_s=15) for value, ts in notifications]
    assert not holds[-1]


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
