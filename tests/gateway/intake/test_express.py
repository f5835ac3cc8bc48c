"""However requests are written and cut up, the express path answers as the HTTP server alone would."""

import asyncio
import random
from contextlib import asynccontextmanager, closing
from functools import partial

import pytest
import uvloop
from aiohttp import web

from galewatch.gateway.http import bodies, connections
from galewatch.gateway.http.connections import Connections, HttpConnection
from galewatch.gateway.http.express import ExpressConnection, ExpressRoute
from galewatch.gateway.http.http import as_json_errors
from galewatch.gateway.http.transfers import Transfers
from tests.gateway.test_connections import answer, tls  # noqa: F401
from tests.programs import free_port


def post(body=b"abc", target=b"/?producer=p&seq=1", more=b"", version=b"1.1"):
    head = b"POST %s HTTP/%s\r\nHost: x\r\n%sContent-Length: %d\r\n\r\n"
    return head % (target, version, more, len(body)) + body


CHUNKED = b"POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n" % len(post())
SOUND = [
    post(),
    post(b""),
    post(post()),
    post(post(), b"/other"),
    post(bytes(600_000) + post()),
    post(bytes(300_000)),
    post(target=b"/?producer=a%20b&seq=1"),
    post(target=b"/?site=east&seq=2&producer=p"),
    post(target=b"/?site=east&site=west"),
    post(target=b"/?site=a=b&other="),
    post(more=b"X:  spaced \r\n"),
    post(more=b"x: a: b\r\nConnection: keep-alive\r\n"),
    post(more=b"Content-Encoding: br\r\n"),
    b"GET /other HTTP/1.1\r\nHost: x\r\n\r\n",
    CHUNKED + post() + b"\r\n0\r\n\r\n",
]
LAST = [
    post(more=b"Content-Length: 3\r\n"),
    post(more=b"transfer-encoding: chunked\r\n"),
    post(more=b"Connection: close\r\n"),
    post(more=b"X: a\nContent-Length: 1\r\n"),
    post(version=b"1.0"),
    post().replace(b"Length: ", b"Length: +"),
]


@asynccontextmanager
async def serving(contexts, is_express=True, meanwhile=None):
    async def handle(request):
        body = await bodies.read_body(request, 1 << 20)
        taken.append(bodies.WHOLE in request)
        if meanwhile:
            await meanwhile(request)
        seen = request.path, dict(request.query), request.headers.get("X"), request.remote, hash(body)
        return web.Response(text=repr(seen))

    app, taken = web.Application(middlewares=[connections.counted, as_json_errors]), []
    app[bodies.UPLOADS] = Transfers(1 << 26)
    app.add_routes([web.route("*", path, handle) for path in ("/", "/other")])
    await (runner := web.AppRunner(app, auto_decompress=False)).setup()
    routes = {"POST /": ExpressRoute(partial(as_json_errors, handler=handle), {"producer", "seq", "site"})}
    held = Connections(
        10, int, kind=partial(ExpressConnection, app, routes) if is_express else HttpConnection
    )
    await held.listen(runner.server, *(address := ("127.0.0.1", free_port())), contexts[0])
    reader, writer = await asyncio.open_connection(*address, ssl=contexts[1])
    with closing(writer):
        async with asyncio.timeout(120):
            yield reader, writer, taken, held


@pytest.mark.parametrize("seed", range(18))
def test_a_stream_of_requests_gets_the_same_answers(tls, seed):  # noqa: F811
    async def answers(is_express):
        rng, found = random.Random(seed), []
        async with serving(tls, is_express) as (reader, writer, *_):
            for _ in range(6):
                data = b"".join(together := rng.choices([post()] * 6 + SOUND, k=rng.choice([1, 1, 1, 3])))
                cut = rng.choice([0, rng.randrange(len(data)), data.rfind(b"POST"), len(data) - 1])
                for piece in data[:cut], data[cut:]:
                    writer.write(piece)
                    await asyncio.sleep(rng.choice([0, 0.002, 0.03]))
                found += [await answer(reader) for _ in together]
            writer.write(LAST[seed % len(LAST)])
            return found, (await answer(reader))[0], await reader.read()

    assert uvloop.run(answers(True)) == uvloop.run(answers(False))


@pytest.mark.parametrize("sent", LAST)
def test_a_request_whose_framing_is_unusual_is_the_servers(sent):
    async def scenario():
        async with serving((None, None)) as (reader, writer, taken, _):
            writer.write(sent)
            await reader.read()
            assert not any(taken)

    uvloop.run(scenario())


@pytest.mark.parametrize("is_express", [True, False])
def test_a_route_sees_that_its_sender_has_gone(tls, is_express):  # noqa: F811
    async def scenario():
        async def hang_up(request):
            assert request.transport is not None
            writer.close()
            while request.transport is not None:
                await asyncio.sleep(0.01)
            has_gone.set()

        has_gone = asyncio.Event()
        async with serving(tls, is_express, hang_up) as (_, writer, *_):
            writer.write(post())
            await has_gone.wait()

    uvloop.run(scenario())


def test_a_storms_body_is_taken_unless_too_many_bytes_are_arriving(tls, monkeypatch):  # noqa: F811
    monkeypatch.setattr("galewatch.gateway.http.express.BODY_PATIENCE_S", 3600)

    async def scenario():
        async with serving(tls) as (reader, writer, taken, held):
            for room in 1 << 20, 1 << 19:
                monkeypatch.setattr("galewatch.gateway.http.express.ARRIVING_BYTES_MAX", room)
                writer.write(post(bytes(1_000_000)))
                assert (await answer(reader))[0] == 200
            assert (taken, held.unread_bytes, held.awaited_bytes) == ([True, False], 0, 0)

    uvloop.run(scenario())


def test_a_connection_comes_back_from_the_server_and_is_charged_nothing(tls, monkeypatch):  # noqa: F811
    monkeypatch.setattr("galewatch.gateway.http.express.BODY_BYTES_MAX", 512 << 10)

    async def scenario():
        async with serving(tls) as (reader, writer, taken, held):
            for sent in post(), post(target=b"/other"), post(), post(bytes(600_000)), post():
                writer.write(sent)
                assert (await answer(reader))[0] == 200
            assert (taken, held.unread_bytes) == ([True, False, True, False, True], 0)

    uvloop.run(scenario())
