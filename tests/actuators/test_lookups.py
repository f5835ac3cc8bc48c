"""Names that are slow to look up, or whose addresses keep changing."""

import asyncio
import gc
import socket
import threading
from collections import Counter
from types import SimpleNamespace

import aiohttp
import pytest
import uvloop
from yarl import URL

from galewatch.actuators import http
from galewatch.actuators.receivers.alertmanager import Alertmanager
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.actuators.receivers.webhook import WebhookSender
from tests.executor.receiver import running_receiver, why_not_taken

PAGE = PageMessage("key", "look", 0)


@pytest.fixture
def dns(monkeypatch):
    """Every name leads to `address`, and those in `hung` only once `answers` is set."""

    def getaddrinfo(host, port, *_):
        dns.asked[host] += 1
        if host in dns.hung:
            dns.answers.wait()
        return [(socket.AF_INET, socket.SOCK_STREAM, 6, "", (dns.address, port or 0))]

    dns = SimpleNamespace(asked=Counter(), hung=set(), answers=threading.Event(), address="127.0.0.1")
    monkeypatch.setattr(socket, "getaddrinfo", getaddrinfo)
    monkeypatch.setattr(http, "CONNECT_TIMEOUT_S", 60)
    yield dns
    dns.answers.set()


def run(dns, scenario):
    """As in uvloop, the loop's own lookups share two threads. Here they go to `dns`."""

    async def getaddrinfo(host, port, **_):
        async with threads:
            return await asyncio.to_thread(socket.getaddrinfo, host, port)

    async def bounded():
        asyncio.get_running_loop().getaddrinfo = getaddrinfo
        try:
            await asyncio.wait_for(scenario, 30)
        finally:
            dns.answers.set()

    threads = asyncio.Semaphore(2)
    uvloop.run(bounded())


def at(receiver, host):
    return lambda: [URL(receiver.url).with_host(host)]


@pytest.mark.parametrize("sort", [Alertmanager, WebhookSender])
def test_names_that_hang_delay_no_other(dns, sort):
    async def scenario():
        slow, sound = (
            [sort(at(receiver, host)) for host in dns.hung],
            WebhookSender(at(receiver, "sound.test")),
        )
        waiting = asyncio.gather(*(why_not_taken(one.page(PAGE)) for one in slow for _ in range(16)))
        while dns.asked.total() < 2:
            await asyncio.sleep(0.01)
        await sound.page(PAGE)
        assert set(dns.asked.values()) == {1}
        dns.answers.set()
        await waiting
        for one in sound, *slow:
            await one.close()

    dns.hung = {"a.test", "b.test", "c.test"}
    with running_receiver() as receiver:
        run(dns, scenario())


def test_an_alertmanager_whose_name_hangs_is_paged_where_it_was_last(dns):
    async def scenario():
        sender = Alertmanager(at(receiver, "last.test"))
        await sender.page(PAGE)
        dns.hung.add("last.test")
        await sender.page(PAGE)
        await sender.close()

    with running_receiver() as receiver:
        run(dns, scenario())
    assert len(receiver.taken) == 2


def test_no_session_is_kept_for_an_address_that_a_peer_has_left(dns):
    def sessions():
        return sum(type(one) is aiohttp.ClientSession and not one.closed for one in gc.get_objects())

    async def scenario():
        hosts, before = [], sessions()
        sender = Alertmanager(lambda: at(receiver, hosts[-1])())
        for number in range(5):
            hosts.append(f"pod{number}.test")
            await sender.page(PAGE)
        assert sessions() <= before + 1
        await sender.close()

    with running_receiver() as receiver:
        run(dns, scenario())
