"""The pager, against a plain webhook and a real Alertmanager."""

import asyncio
import json
import socket
import time
from datetime import UTC, datetime

import pytest
from aiohttp import web
from yarl import URL

from galewatch.actuators.receivers.alertmanager import Alertmanager
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.actuators.receivers.open import open_sender
from galewatch.actuators.receivers.webhook import WebhookSender
from tests.actuators.test_webhook import respond, serving
from tests.executor.receiver import running_receiver, why_not_taken
from tests.monitoring import alertmanager, fetch
from tests.programs import eventually, free_port

PAGE = PageMessage("failed drain_host h1", "look", time.time(), {"the host": "h1"}, 7)


def send(url, page, step="page"):
    async def scenario():
        pager = open_sender(None, "pager", url)
        why_not = await why_not_taken(getattr(pager, step)(page))
        await pager.close()
        return why_not

    return asyncio.run(scenario())


def to_webhook(answer, page):
    async def scenario():
        async with serving(answer) as (url, received):
            pager = WebhookSender(lambda: [URL(url)])
            why_not = await why_not_taken(pager.page(page))
            await pager.repeat(page)
            await pager.resolve(page)
            await pager.close()
            return why_not, [body for _, body in received]

    return asyncio.run(scenario())


@pytest.mark.parametrize(("status", "why_not"), [(204, None), (500, "it answered 500")])
def test_a_plain_webhook_gets_a_page_once_as_json(status, why_not):
    body = {"key": PAGE.key, "number": 7, "summary": "look", "details": {"the host": "h1"}}
    assert to_webhook(respond(status), PAGE) == (why_not, [body])


def test_long_texts_are_cut_and_a_refused_page_is_offered_in_brief():
    async def terse(request):
        return web.Response(status=413 if request.content_length > 300 else 200)

    host = "h" * 100_000
    why_not, (whole, brief) = to_webhook(
        terse, PageMessage(f"failed {host}", f"drain of {host} failed", 0, {"a": host})
    )
    assert why_not is None
    assert len(json.dumps(whole)) < 3000
    assert brief["summary"].startswith("drain of hh") and brief["summary"].endswith("hh failed")
    assert brief["key"] != to_webhook(terse, PageMessage(f"failed {host}2", "", 0))[1][-1]["key"]


def test_alertmanager_notifies_of_each_failure_and_its_end_and_recovers_from_a_restart(tmp_path):
    def notified(number, status):
        alerts = [alert for body in receiver.taken for alert in body["alerts"]]
        return any((a["labels"]["number"], a["status"]) == (number, status) for a in alerts)

    with running_receiver() as receiver:
        config = {
            "route": {"receiver": "r", "group_by": ["key"], "group_wait": "0s", "group_interval": "1s"},
            "receivers": [{"name": "r", "webhook_configs": [{"url": receiver.url}]}],
        }
        with alertmanager(tmp_path, config) as address:
            assert send(f"http://{address}/api/v2/alerts", PAGE) is None
            eventually(lambda: notified("7", "firing"), "the first notification")
        with alertmanager(tmp_path, config) as address:
            url = f"http://{address}/api/v2/alerts"
            assert json.loads(fetch(url)) == []
            assert send(url, PAGE, "repeat") is None
            (alert,) = json.loads(fetch(url))
            assert alert["annotations"] == {"summary": "look", "the_host": "h1"}

            assert send(url, PageMessage(PAGE.key, "again", time.time(), {}, 8)) is None
            eventually(lambda: notified("8", "firing"), "the second failure under the same key")
            assert send(url, PAGE, "resolve") is None
            eventually(lambda: notified("7", "resolved"), "the resolution")
            assert [alert["labels"]["number"] for alert in json.loads(fetch(url))] == ["8"]


def test_every_listed_alertmanager_gets_the_page_and_one_that_is_down_is_named(tmp_path):
    config = {"route": {"receiver": "r"}, "receivers": [{"name": "r"}]}
    down = f"127.0.0.1:{free_port()}"
    with alertmanager(tmp_path / "a", config) as one, alertmanager(tmp_path / "b", config) as other:
        urls = [f"http://{address}/api/v2/alerts" for address in (down, one, other)]
        assert send(" ".join(urls), PAGE) is None
        assert [len(json.loads(fetch(url))) for url in urls[1:]] == [1, 1]

        async def failing():
            pager = Alertmanager(lambda: list(map(URL, urls)))
            found = await pager.failing_peers()
            await pager.close()
            return found

        (named,) = asyncio.run(failing())
        assert named.startswith(f"http://{down} (cannot connect")
    assert "cannot connect" in send(" ".join(urls), PAGE)


def test_each_address_of_an_alertmanagers_name_gets_the_page(monkeypatch):
    port, addresses, reached = free_port(), ["127.0.0.1", "127.0.0.2"], []
    found = [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (address, port)) for address in addresses]
    real = socket.getaddrinfo
    monkeypatch.setattr(
        socket, "getaddrinfo", lambda host, *more: found if host == "peers.test" else real(host, *more)
    )

    async def take(request):
        reached.append((request.transport.get_extra_info("sockname")[0], request.host))
        return web.Response()

    async def scenario():
        runner = web.ServerRunner(web.Server(take))
        await runner.setup()
        for address in addresses:
            await web.TCPSite(runner, address, port).start()
        pager = Alertmanager(lambda: [URL(f"http://peers.test:{port}/api/v2/alerts")])
        assert await pager.page(PAGE) is None
        await pager.close()
        await runner.cleanup()

    asyncio.run(scenario())
    assert sorted(reached) == [(address, f"peers.test:{port}") for address in addresses]


@pytest.mark.parametrize("raised_again", [False, True])
def test_a_peer_that_missed_a_resolve_gets_it_later(raised_again):
    async def scenario():
        pager = Alertmanager(lambda: [URL(f"{peer.url}/api/v2/alerts") for peer in (sound, cut)])
        cut.answer = lambda _: missed.append(1) or (503, {})
        assert await pager.resolve(PAGE) is None
        while not missed:
            await asyncio.sleep(0.01)
        await pager.resend_resolves()
        cut.answer = lambda _: (200, {})
        if raised_again:
            await pager.page(PAGE)
        for _ in range(2):
            await pager.resend_resolves()
        await pager.close()

    missed = []
    with running_receiver() as sound, running_receiver() as cut:
        asyncio.run(scenario())
    ended = [datetime.fromisoformat(alert["endsAt"]) < datetime.now(UTC) for (alert,) in cut.taken]
    assert ended == [not raised_again]


def test_a_url_that_cannot_go_on_the_wire_is_a_failure_to_page_and_no_crash():
    assert send(f"http://ann:пароль@127.0.0.1:{free_port()}/hook", PAGE)
