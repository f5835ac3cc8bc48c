"""What a person is told when a file or a URL cannot be read."""

import asyncio
import os
import threading
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.discovery import polled, reading
from galewatch.discovery.open import read_once
from galewatch.discovery.source import SourceFailed
from galewatch.discovery.table import InventoryTable
from galewatch.errors import InvalidInput


@pytest.mark.parametrize(
    ("path", "status", "cause"),
    [("/", 302, "end the URL with /api/v1/targets"), ("/fleet", 200, "a web page, and not JSON$")],
)
def test_a_web_page_is_named_as_the_cause(path, status, cause):
    async def page(_):
        return web.Response(status=status, text="\n<!doctype html>")

    async def read():
        app = web.Application()
        app.router.add_get(path, page)
        async with TestServer(app) as server:
            await read_once(str(server.make_url(path)), None)

    with pytest.raises(InvalidInput, match=cause):
        asyncio.run(read())


@pytest.mark.parametrize("path", ["/fleet", "/api/v1/targets"])
def test_a_source_gets_the_urls_headers_and_its_errors_do_not_show_them(path, tmp_path):
    async def answer(request):
        got.append((request.headers["X-Scope-OrgID"], request.headers["Authorization"], {*request.query}))
        return web.Response(status=401, text=f"refused {dict(request.headers)}")

    async def read():
        app = web.Application()
        app.router.add_get(path, answer)
        async with TestServer(app) as server:
            query = {"header.X-Scope-OrgID": "hunter2", "bearer_token_file": str(tmp_path / "token")}
            await read_once(str(server.make_url(path).with_query(query)), None)

    got = []
    (tmp_path / "token").write_text("hunter3\n")
    with pytest.raises(InvalidInput, match="401: refused") as refusal:
        asyncio.run(read())
    assert got == [("hunter2", "Bearer hunter3", set() if path == "/fleet" else {"state"})]
    assert "hunter" not in str(refusal.value)


def test_a_named_pipe_is_refused_without_waiting_for_a_writer(tmp_path):
    os.mkfifo(tmp_path / "pipe")
    with pytest.raises(InvalidInput, match="is not a file"):
        asyncio.run(read_once(str(tmp_path / "pipe"), None))


def test_a_read_that_hangs_fails_and_the_next_is_not_held_up(tmp_path, monkeypatch):
    (path := tmp_path / "fleet.json").write_text('{"hosts": [], "tenants": [], "services": []}')
    mounted = threading.Event()
    with monkeypatch.context() as patch:
        patch.setattr(reading, "READ_S", 0.1)
        patch.setattr(reading, "_read", lambda *_: mounted.wait())
        with pytest.raises(InvalidInput, match="did not end"):
            asyncio.run(read_once(str(path), None))

    assert asyncio.run(read_once(str(path), None)).hosts == []
    mounted.set()


@pytest.mark.parametrize("status", [429, 503])
def test_a_busy_server_is_left_alone_for_as_long_as_it_asks(status, monkeypatch):
    async def busy(_):
        asked.append(clock.now)
        return web.Response(status=status, headers={"Retry-After": "30"})

    async def read():
        app = web.Application()
        app.router.add_get("/fleet", busy)
        async with TestServer(app) as server:
            source = polled.UrlSource(lambda: server.make_url("/fleet"))
            for clock.now in 0, 10, 29, 40:
                with pytest.raises(SourceFailed) as failure:
                    await source.read(InventoryTable(), None)
                assert failure.value.is_busy
            await source.close()

    asked, clock = [], SimpleNamespace(monotonic=lambda: clock.now)
    monkeypatch.setattr(polled, "time", clock)
    asyncio.run(read())
    assert asked == [0, 40]
