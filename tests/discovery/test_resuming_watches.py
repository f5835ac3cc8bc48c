"""A watch is resumed after a busy server's refusal, and never on a server that has gone back in time."""

import asyncio
import contextlib
import itertools
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock

import pytest
from kubernetes_asyncio.client import ApiClient

from galewatch.actuators.kubernetes import api
from galewatch.actuators.kubernetes.api import Api
from galewatch.discovery import candidate
from galewatch.discovery.kubernetes import source as following
from galewatch.discovery.kubernetes.cursor import Rewound, WatchCursor
from galewatch.discovery.kubernetes.objects import Metadata, Object
from galewatch.discovery.open import open_source, read_once
from galewatch.discovery.source import SourceFailed
from galewatch.discovery.table import InventoryTable
from tests.actuators.kubernetes.scene import drained
from tests.discovery.test_frozen_source import take_a_turn
from tests.kubernetes import control_plane
from tests.programs import PATIENCE_S


@pytest.fixture(scope="module")
def plane(tmp_path_factory):
    with control_plane(tmp_path_factory.mktemp("kubernetes"), with_controllers=False) as plane:
        yield plane


@contextlib.asynccontextmanager
async def followed(plane):
    """Yields a function that reads until a host is listed, and returns all hosts and the failures so far."""

    async def until_listed(host):
        async with asyncio.timeout(PATIENCE_S):
            while True:
                try:
                    if host in (hosts := (await source.read(InventoryTable(), None)).fleet.hosts):
                        return set(hosts), failures
                except SourceFailed as failure:
                    failures.append(failure)

    source, failures = open_source(plane.actuator_url, None), []
    try:
        yield until_listed
    finally:
        await source.close()


@pytest.mark.parametrize("later_writes", [0, 300], ids=["behind", "overtaken"])
def test_a_restore_that_fails_no_call_is_noticed(plane, monkeypatch, later_writes):
    def write(count):
        for number in range(count):
            plane.call("PATCH", "api/v1/namespaces/default", {"metadata": {"labels": {"n": str(number)}}})

    async def watch_and_pause(*arguments, **selectors):
        """As a balancer would, it lets every watch end well at the old server."""
        await watch(*arguments, **selectors)
        if pausing.is_set() and not restored.is_set():
            paused.release()
            await restored.wait()

    async def follow():
        async with followed(plane) as until_listed:
            await until_listed(lost)
            pausing.set()
            for _ in following._KINDS:
                await paused.acquire()
            await asyncio.to_thread(plane.restore)
            plane.create_node(new)
            write(later_writes)
            restored.set()
            return await until_listed(new)

    lost, new, watch = f"lost-{later_writes}", f"new-{later_writes}", Api.watch
    pausing, paused, restored = asyncio.Event(), asyncio.Semaphore(0), asyncio.Event()
    plane.back_up()
    write(100)
    plane.create_node(lost)
    monkeypatch.setattr(api, "WATCH_S", 1)
    monkeypatch.setattr(Api, "watch", watch_and_pause)

    assert lost not in asyncio.run(follow())[0]


def at(version, name="a"):
    return Object(Metadata(name, resource_version=str(version)))


@pytest.mark.parametrize("witness", [[], [at(15)]], ids=["gone", "changed"])
@pytest.mark.parametrize("is_told", [False, True])
def test_a_change_to_the_witness_must_be_told_by_the_next_watch(witness, is_told):
    cursor = WatchCursor("server")
    cursor.hear_listed([at(3, "b"), at(7)], "10")
    cursor.check(witness, "20")
    cursor.hear("MODIFIED", at(12, "b"))
    cursor.check(witness, "21")
    if is_told:
        cursor.hear("MODIFIED" if witness else "DELETED", at(15))
    cursor.hear("BOOKMARK", at(25, ""))

    with contextlib.nullcontext() if is_told else pytest.raises(Rewound):
        cursor.end_watch()


@pytest.mark.parametrize("refused", ["watch", "continue", "metadata.name"])
def test_a_busy_server_is_waited_for_and_nothing_is_listed_twice(plane, monkeypatch, refused):
    async def busy_once(client, path, method, query_params, **options):
        words = str(query_params)
        if path.endswith("/nodes"):
            if refused in words and not waits:
                plane.create_node(f"{name}-late")
                answer = AsyncMock(status=429, headers={"Retry-After": "7"})
                answer.__aexit__.return_value = False
                return answer
            lists.append("limit" in words and "continue" not in words)
        return await call_api(client, path, method, query_params=query_params, **options)

    async def body_of(response, limit):
        return b"{}" if response.status == 429 else await read_bounded(response, limit)

    async def sleep(seconds):
        if seconds > following.GATHER_S:
            waits.append(seconds)
        await asyncio.sleep(following.GATHER_S)

    async def follow():
        async with followed(plane) as until_listed:
            return await until_listed(f"{name}-late")

    name, waits, lists = f"busy-{refused}", [], []
    call_api, read_bounded = ApiClient.call_api, api.read_bounded
    plane.create_node(f"{name}-1")
    plane.create_node(f"{name}-2")
    monkeypatch.setattr(api, "WATCH_S", 1)
    monkeypatch.setattr(api, "read_bounded", body_of)
    monkeypatch.setattr(ApiClient, "call_api", busy_once)
    monkeypatch.setattr(following, "PAGE_SIZE", 1)
    monkeypatch.setattr(following, "asyncio", SimpleNamespace(**vars(asyncio) | {"sleep": sleep}))

    _, failures = asyncio.run(follow())
    assert (waits, sum(lists), all(one.is_busy for one in failures)) == ([7], 1, True)


@pytest.mark.parametrize(("is_busy", "kept_s"), [(False, 20), (True, 310)])
def test_a_follower_whose_source_is_busy_keeps_its_turn(monkeypatch, is_busy, kept_s):
    async def ten_seconds_pass(_):
        clock.now = follower.stepped_at = next(times)

    times, clock = itertools.count(10, 10), SimpleNamespace(now=0, monotonic=lambda: clock.now)
    follower = MagicMock(run=AsyncMock(), is_current=False, stepped_at=0, unnoticed_s=0)
    follower.failure, follower.source_is_busy = (0, "it answered"), is_busy
    monkeypatch.setattr(candidate, "time", clock)
    monkeypatch.setattr(candidate, "asyncio", SimpleNamespace(sleep=ten_seconds_pass))
    take_a_turn(follower, monkeypatch)
    assert clock.now == kept_s


def test_a_drained_node_is_still_a_ready_host(plane):
    plane.create_node("drained")
    drained(plane, "drained")
    hosts = asyncio.run(read_once(plane.actuator_url, None)).hosts
    assert [(host.ready, host.protected) for host in hosts if host.id == "drained"] == [(True, False)]
