"""Connections hold bounded memory and descriptors, and a request that has ended holds nothing."""

import asyncio
import gc
import random
import socket
import ssl
import subprocess
import weakref
from contextlib import asynccontextmanager, suppress
from itertools import pairwise

import numpy as np
import pytest
import uvloop
from aiohttp import web

from galewatch.errors import InvalidInput, Unavailable
from galewatch.evidence.frames.frame import Rows
from galewatch.gateway.http import bodies, connections, garbage
from galewatch.gateway.http.connections import Connections
from galewatch.gateway.http.http import as_json_errors
from galewatch.gateway.http.transfers import Transfers
from galewatch.gateway.intake import intake
from galewatch.log.entries import FrameBatch
from tests.gateway.intake.test_shares import StuckGates
from tests.programs import free_port

MIB = 1 << 20
GET = b"GET / HTTP/1.1\r\nHost: x\r\n"
LONG_HEADERS = b"".join(b"X-%d: %s\r\n" % (number, b"a" * 8000) for number in range(100))


@pytest.fixture(params=["plain", "tls"])
def tls(request, tmp_path):
    """The server's context, and the client's."""
    if request.param == "plain":
        return None, None
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=x -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        [*command.split(), "-keyout", "k", "-out", "c"], cwd=tmp_path, check=True, capture_output=True
    )
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tmp_path / "c", tmp_path / "k")
    return context, ssl.create_default_context(cafile=tmp_path / "c")


@asynccontextmanager
async def serving(tls, most=100, room=4 * MIB):
    async def handle(request):
        if request.path == "/store":
            await bodies.read_body(request, 16 * MIB)
            request.transport.write(b"stored")
        if request.path != "/":
            await asyncio.Event().wait()
        return web.Response(text=str(len(await bodies.read_body(request, 16 * MIB))))

    async def send(data, secure=True):
        reader, writer = await asyncio.open_connection(*address, ssl=tls[1] if secure else None)
        writers.append(writer)
        writer.write(data)
        return reader, writer

    app, writers = web.Application(middlewares=[connections.counted, as_json_errors]), []
    app[bodies.UPLOADS] = Transfers(64 * MIB)
    app.add_routes([web.route("*", path, handle) for path in ("/", "/wait", "/store")])
    runner, held = web.AppRunner(app, read_bufsize=connections.READ_AHEAD_BYTES), Connections(most, int, room)
    await runner.setup()
    await held.listen(runner.server, *(address := ("127.0.0.1", free_port())), tls[0])
    try:
        async with asyncio.timeout(120):
            yield held, send
    finally:
        for writer in writers:
            writer.transport.abort()


async def answer(reader):
    head = await reader.readuntil(b"\r\n\r\n")
    return int(head[9:12]), await reader.readexactly(int(head.split(b"Length: ")[1].split()[0]))


async def closing(reader):
    with suppress(OSError):
        await reader.read()


async def until_closed(readers, count):
    for _, closed in zip(range(count), asyncio.as_completed(map(closing, readers)), strict=False):
        await closed


@pytest.mark.parametrize(
    "stalled",
    [
        GET + LONG_HEADERS,
        b"GET /wait HTTP/1.1\r\nHost: x\r\n\r\n" + GET + LONG_HEADERS + b"\r\n",
        b"POST /wait HTTP/1.1\r\nHost: x\r\nContent-Length: 9000000\r\n\r\n" + bytes(MIB),
        b"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n" + LONG_HEADERS,
    ],
    ids=["headers", "pipelined", "unread body", "trailers"],
)
def test_unread_bytes_are_bounded_and_shut_out_nobody(tls, stalled):
    async def scenario():
        async with serving(tls, room=MIB) as (held, send):
            await until_closed([(await send(stalled))[0] for _ in range(20)], 10)
            assert held.unread_bytes <= MIB
            assert await answer((await send(GET + b"\r\n"))[0]) == (200, b"0")

    uvloop.run(scenario())


@pytest.mark.parametrize("leaked", [b"", GET + b"\r\n", b"GET /wait HTTP/1.1\r\nHost: x\r\n\r\n"])
def test_a_new_connection_gets_in_however_many_are_left_open(tls, leaked):
    async def scenario():
        async with serving(tls, most=10) as (held, send):
            await until_closed([(await send(leaked, bool(leaked)))[0] for _ in range(30)], 20)
            assert await answer((await send(GET + b"\r\n"))[0]) == (200, b"0")
            assert len(held) == 10

    uvloop.run(scenario())


def test_idle_connections_keep_only_so_many_large_tls_buffers(tls, monkeypatch):
    async def scenario():
        async with serving(tls) as (held, send):
            for _ in range(30):
                reader, _ = await send(
                    b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % MIB + bytes(MIB)
                )
                assert await answer(reader) == (200, b"%d" % MIB)
            assert len(held) == (10 if tls[0] else 30)

    monkeypatch.setattr(connections, "TLS_BUFFER_BYTES_MAX", 8 * MIB)
    uvloop.run(scenario())


def test_unfinished_headers_have_a_deadline_and_an_idle_connection_has_none(tls, monkeypatch):
    async def scenario():
        async with serving(tls) as (_, send):
            (idle, its_writer), (second, writer) = [await send(GET + b"\r\n") for _ in range(2)]
            await answer(idle), await answer(second)
            monkeypatch.setattr(connections, "HEADERS_PATIENCE_S", 0.2)
            writer.write(GET)
            await until_closed([second, (await send(b"", secure=False))[0]], 2)
            monkeypatch.undo()
            its_writer.write(GET + b"\r\n")
            assert await answer(idle) == (200, b"0")

    uvloop.run(scenario())


@pytest.mark.parametrize("seed", range(3))
def test_sound_requests_leave_no_charge_however_they_are_framed(tls, seed):
    async def scenario():
        async with serving(tls) as (held, send):
            rng, (reader, writer) = random.Random(seed), await send(b"")
            for _ in range(60):
                body, path = (
                    bytes(rng.choice([1, 5000, 300_000, 6 * MIB])),
                    rng.choice([b"/", b"/", b"/none"]),
                )
                head = b"POST %s HTTP/1.1\r\nHost: x\r\n" % path + LONG_HEADERS * (rng.random() < 0.2)
                if rng.random() < 0.5:
                    writer.write(head + b"Content-Length: %d\r\n\r\n" % len(body) + body)
                else:
                    chunked = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
                    writer.write(head + b"Transfer-Encoding: chunked\r\n\r\n" + chunked)
                status, text = await answer(reader)
                assert (status, text) == (200, b"%d" % len(body)) if path == b"/" else status == 404
            writer.write(GET + b"\r\n")
            await answer(reader)
            assert held.unread_bytes == 0

    uvloop.run(scenario())


@pytest.fixture
def no_automatic_collection():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize("failure", [Unavailable, InvalidInput])
def test_a_frame_that_fails_costs_only_its_requests_and_keeps_none(failure, no_automatic_collection):
    async def append(*_, **__):
        raise failure("it cannot be appended")

    async def scenario():
        (backend := StuckGates()).log.append = append
        taking = intake.Intake(backend)
        running, sent = asyncio.create_task(taking.run()), []
        for _ in range(10):
            rows = Rows(np.ones(1, np.int64), np.ones(1), np.ones(1), [], 0)
            sent.append(weakref.ref(rows.ts))
            with suppress(Unavailable):
                async with asyncio.timeout(30):
                    await taking.store_rows(1, rows, FrameBatch(1), 100)
        assert not running.done()
        if failure is Unavailable:  # The other is logged, and pytest keeps its traceback.
            assert not any(ref() is not None for ref in sent[:-1])

    asyncio.run(scenario())


def test_cycles_are_collected_once_enough_bytes_have_arrived(no_automatic_collection, monkeypatch):
    class Cycle:
        def __init__(self):
            self.own = self

    async def scenario():
        collector, freed = garbage.Garbage(), asyncio.Event()
        running = asyncio.create_task(collector.keep_collecting())
        weakref.finalize(Cycle(), freed.set)
        await asyncio.sleep(0.01)
        assert not freed.is_set()
        collector.note(garbage.BYTES_BETWEEN)
        await asyncio.wait_for(freed.wait(), 60)
        running.cancel()

    monkeypatch.setattr(garbage, "SECONDS_BETWEEN_MAX", 3600)
    asyncio.run(scenario())


@pytest.mark.parametrize("others", [b"", b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n"])
def test_a_change_that_has_arrived_is_not_displaced_while_others_can_be(tls, others):
    async def scenario():
        async with serving(tls, most=10) as (_, send):
            head = b"POST /store HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n"
            changes = []
            for size in [1, 300_000] * 3 + [1]:
                changes.append((await send(head % size + bytes(size)))[0])
                await changes[-1].readuntil(b"stored")
            await until_closed([(await send(others, bool(others)))[0] for _ in range(30)], 27)
            for reader in changes:
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(closing(reader), 0.01)

    uvloop.run(scenario())


def test_a_new_connection_gets_in_when_all_others_wait_for_their_changes(tls):
    async def scenario():
        async with serving(tls, most=10) as (_, send):
            for _ in range(15):
                reader, _ = await send(b"POST /store HTTP/1.1\r\nHost: x\r\nContent-Length: 0\r\n\r\n")
                await reader.readuntil(b"stored")
            assert await answer((await send(GET + b"\r\n"))[0]) == (200, b"0")

    uvloop.run(scenario())


@pytest.mark.parametrize("tls", ["tls"], indirect=True)
def test_handshakes_begin_one_in_a_turn_and_never_for_a_client_that_has_gone(tls, monkeypatch):
    async def scenario():
        await Connections(100, int).listen(asyncio.Protocol, *address, tls[0])
        clients = [socket.create_connection(address) for _ in range(20)]
        for client in clients[:10]:
            client.close()
        counts = [0]
        while len(begun) < 10:
            await asyncio.sleep(0)
            counts.append(len(begun))
        assert max(later - earlier for earlier, later in pairwise(counts)) == 1
        assert [one.getpeername() for one in begun] == [one.getsockname() for one in clients[10:]]
        for one in *clients, *begun:
            one.close()

    begun, address = [], ("127.0.0.1", free_port())
    monkeypatch.setattr(connections.HttpConnection, "shake_hands", lambda _, one, __: begun.append(one))
    monkeypatch.setattr(connections, "_CPU_S_PER_ACCEPT", 1e6)
    uvloop.run(scenario())


def test_the_address_of_a_connection_that_is_displaced_unread_is_told(tls):
    async def scenario():
        async with serving(tls, most=1) as (held, send):
            held.on_cut = (told := []).append
            reader, _ = await send(b"", secure=False)
            await send(b"", secure=False)
            await closing(reader)
            assert told == ["127.0.0.1"]

    uvloop.run(scenario())
