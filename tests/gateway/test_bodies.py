"""Bodies in both directions, against a small server with little room."""

import asyncio
import gzip
import zlib
from contextlib import asynccontextmanager, suppress

import cramjam
import pytest
import zstandard
from aiohttp import web
from aiohttp.test_utils import TestClient, TestServer

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.http import bodies
from galewatch.gateway.http.http import as_json_errors
from galewatch.gateway.http.transfers import SMALL_BYTES, STALLED_AFTER_S, STEP_BYTES, Room, Transfers

MIB = 1 << 20
TEXT = b"".join(b"line %d\n" % number for number in range(500))
COMPRESS = {"gzip": gzip.compress, "deflate": zlib.compress, "zstd": zstandard.compress}
COMPRESS["snappy"] = lambda plain: bytes(cramjam.snappy.compress_raw(plain))
COMPRESS["lz4"] = lambda plain: bytes(cramjam.lz4.compress(plain))


@pytest.mark.parametrize("encoding", COMPRESS)
def test_a_body_that_ends_at_any_other_byte_than_its_last_is_refused(encoding):
    whole = COMPRESS[encoding](TEXT)
    assert bodies.inflate(whole, encoding, len(TEXT)) == TEXT
    for end in range(1, len(whole)):
        with pytest.raises(InvalidInput, match="not whole"):
            bodies.inflate(whole[:end], encoding, MIB)
    with pytest.raises(web.HTTPRequestEntityTooLarge):
        bodies.inflate(whole, encoding, len(TEXT) - 1)


@pytest.mark.parametrize("encoding", ["gzip", "zstd", "lz4"])
def test_every_member_is_read_and_every_member_must_be_whole(encoding):
    member = COMPRESS[encoding](TEXT)
    assert bodies.inflate(member * 3, encoding, MIB) == TEXT * 3
    with pytest.raises(InvalidInput):
        bodies.inflate(member + member[:-1], encoding, MIB)


@pytest.mark.parametrize("encoding", COMPRESS)
def test_nothing_after_the_end_of_a_stream_is_dropped_in_silence(encoding):
    whole = COMPRESS[encoding](TEXT)
    with suppress(InvalidInput):
        assert bodies.inflate(whole * 2, encoding, MIB) == TEXT * 2
    with pytest.raises(InvalidInput):
        bodies.inflate(whole + TEXT, encoding, MIB)


def test_the_stalled_go_first_then_the_newest_large_one_and_never_a_small_one():
    now, cut, blocks = 0.0, [], []
    transfers = Transfers(4 * MIB, lambda: now)

    def start(name, size):
        nonlocal now
        now += 0.001
        blocks.append(transfers.open(lambda: cut.append(name)))
        transfer = blocks[-1].__enter__()
        transfers.hold(transfer, size)
        return transfer

    oldest, trickling, newer = start("oldest", 2 * MIB), start("trickling", MIB), start("newer", MIB)
    now += 2 * STALLED_AFTER_S
    for transfer, count in (oldest, STEP_BYTES), (trickling, 10), (newer, STEP_BYTES):
        transfers.moved(transfer, count)
    start("newest", MIB)
    assert cut == ["trickling"]
    start("small", SMALL_BYTES)
    assert cut == ["trickling", "newest"]
    for block in blocks:
        block.__exit__(None, None, None)
    assert transfers.held_bytes == 0


@asynccontextmanager
async def server(room):
    async def upload(request):
        return web.Response(text=str(len(await bodies.read_body(request, room))))

    async def download(request):
        return web.Response(body=bytes(room // 2))

    app = web.Application(middlewares=[as_json_errors, bodies.bounded_answers])
    app[bodies.UPLOADS], app[bodies.DOWNLOADS] = Transfers(room), Transfers(room)
    app.add_routes([web.post("/", upload), web.get("/", download)])
    writers = []

    async def stall(request):
        reader, writer = await asyncio.open_connection(client.host, client.port)
        writers.append(writer)
        writer.write(request)
        return reader

    async with asyncio.timeout(60), TestClient(TestServer(app)) as client:
        try:
            yield client, stall
        finally:
            for writer in writers:
                writer.transport.abort()


async def until_held(transfers, size):
    while transfers.held_bytes != size:
        await asyncio.sleep(0.01)


def test_uploads_are_charged_for_what_came_and_give_way_once_they_stall(caplog):
    head = b"POST / HTTP/1.1\r\nHost: x\r\nContent-Length: %d\r\n\r\n" % (4 * MIB)

    async def run():
        async with server(4 * MIB) as (client, stall):
            for _ in range(20):
                await stall(head + b"x")
            stalled = [await stall(head + bytes(2 * MIB - 10)) for _ in range(2)]
            await until_held(client.app[bodies.UPLOADS], 4 * MIB)
            await asyncio.sleep(STALLED_AFTER_S + 0.1)
            assert await (await client.post("/", data=bytes(MIB))).text() == str(MIB)
            assert b" 503 " in await next(asyncio.as_completed([one.readline() for one in stalled]))

    asyncio.run(run())
    assert "Unhandled exception" not in caplog.text


def test_readers_that_stall_give_way_to_one_that_reads_and_are_dropped_in_the_end(monkeypatch):
    monkeypatch.setattr(bodies, "DOWNLOAD_PATIENCE_S", 4)

    async def run():
        async with server(64 * MIB) as (client, stall):
            readers = [await stall(b"GET / HTTP/1.1\r\nHost: x\r\n\r\n") for _ in range(5)]
            statuses = [(await reader.readline()).split()[1] for reader in readers]
            assert sorted(statuses) == [b"200"] * 2 + [b"503"] * 3
            while (response := await client.get("/")).status == 503:
                await asyncio.sleep(0.1)
            assert len(await response.read()) == 32 * MIB
            assert client.app[bodies.DOWNLOADS].held_bytes
            await until_held(client.app[bodies.DOWNLOADS], 0)

    asyncio.run(run())


@pytest.mark.parametrize("encoding", ["snappy", "x-snappy-framed"])
def test_framed_snappy_is_read_within_the_limit_and_only_whole(encoding):
    plain = bytes(range(256)) * 1000
    body = bytes(cramjam.snappy.compress(plain))
    assert bodies.inflate(body, encoding, len(plain)) == plain
    with pytest.raises(web.HTTPRequestEntityTooLarge):
        bodies.inflate(body, encoding, len(plain) - 1)
    with pytest.raises(InvalidInput):
        bodies.inflate(body[:-1], encoding, len(plain))


def test_bodies_that_wait_share_a_bounded_room_and_the_largest_can_still_pass():
    room = Room(100, "bodies")
    with room.hold(1000), room.hold(50), pytest.raises(Unavailable, match="too many bodies"), room.hold(1):
        pass
    with room.hold(50), room.hold(50):
        pass


@pytest.mark.parametrize("encoding", COMPRESS)
def test_small_compressed_bodies_come_out_whole_on_either_side_of_the_room_that_is_kept(encoding):
    kept, limit = bodies.KEPT_ROOM_BYTES, 4 * bodies.KEPT_ROOM_BYTES
    for size in kept, 10, kept + 1, limit, 20:
        plain = (b"%d" % size * size)[:size]
        assert bodies._inflate_in_line(COMPRESS[encoding](plain), encoding, limit) == plain
    for most in 100, kept, limit:
        with pytest.raises(web.HTTPRequestEntityTooLarge) as raised:
            bodies._inflate_in_line(COMPRESS[encoding](bytes(most + 1)), encoding, most)
        assert f"limit of {most} bytes" in raised.value.text
