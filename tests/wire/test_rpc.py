"""Calls over real loopback sockets."""

import asyncio
import contextlib
import dataclasses
import random

import msgspec
import pytest
import uvloop

from galewatch.cluster.certificates import make_authority, make_identity
from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port
from galewatch.errors import InvalidInput, Unavailable
from galewatch.wire import connection, frames
from galewatch.wire import link as link_module
from galewatch.wire import server as server_module
from galewatch.wire.rpc import Link, Method, NotSent, Server, Topic
from tests.programs import free_port

ECHO = Method("echo", bytes | None, bytes | None)
FAIL = Method("fail", str, None)
WAIT = Method("wait", None, None)
NEWS = Topic("news", int)
PATIENCE_S = 30


def make_local_machine(folder, tls=False, authority=None):
    machine = Machine("n1", "127.0.0.1", free_port(), 0, True)
    local_machine = LocalMachine(
        folder, Cluster(1, "test", [machine], "token", "secret", tls), machine, folder
    )
    if tls:
        local_machine.identity.parent.mkdir(parents=True)
        ours = make_authority("test")
        local_machine.authority.write_bytes(authority or ours[0])
        local_machine.identity.write_bytes(make_identity(machine, *ours))
    return local_machine


class Service:
    def __init__(self, local_machine, port=Port.HTTP):
        self.local_machine, self.port, self.heard, self.released = local_machine, port, [], asyncio.Event()
        self.link = Link(local_machine, local_machine.machine, port)
        self.server = Server(local_machine)
        self.server.on(ECHO, self.echo)
        self.server.on(FAIL, self.fail)
        self.server.on(WAIT, self.wait)
        self.server.on_notice(NEWS, self.heard.append)

    async def echo(self, data):
        self.heard.append(data)
        return data

    async def fail(self, how):
        raise {"invalid": InvalidInput, "unavailable": Unavailable, "bug": KeyError}[how](how)

    async def wait(self, _):
        await self.released.wait()

    async def __aenter__(self):
        self.serving = asyncio.create_task(self.server.serve(self.port))
        while not self.serving.done():
            with contextlib.suppress(NotSent):
                await self.link.call(ECHO, None, PATIENCE_S)
                break
        self.heard.clear()
        return self

    async def __aexit__(self, *_):
        self.link.close()
        self.serving.cancel()
        await asyncio.gather(self.serving, return_exceptions=True)


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
@pytest.mark.parametrize("tls", [False, True])
def test_calls_run_concurrently_and_start_in_order(tmp_path, tls, run):
    async def scene():
        async with Service(make_local_machine(tmp_path, tls)) as service:
            link = Link(service.local_machine, service.local_machine.machine, Port.HTTP)
            waiting = asyncio.create_task(link.call(WAIT, None, PATIENCE_S))
            sent = [*(b"%d" % number for number in range(200)), None, bytes(40 << 20)]
            assert await asyncio.gather(*(link.call(ECHO, data, PATIENCE_S) for data in sent)) == sent
            assert service.heard == sent and not waiting.done()
            service.released.set()
            await waiting

    run(scene())


def test_expected_errors_reach_the_caller_and_a_bug_ends_the_server(tmp_path):
    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            with pytest.raises(InvalidInput, match="invalid"):
                await service.link.call(FAIL, "invalid", PATIENCE_S)
            with pytest.raises(Unavailable, match="unavailable"):
                await service.link.call(FAIL, "unavailable", PATIENCE_S)
            with pytest.raises(InvalidInput, match="no method"):
                await service.link.call(Method("other", None, None), None, PATIENCE_S)
            with pytest.raises(Unavailable, match="did not answer") as timeout:
                await service.link.call(WAIT, None, 0.05)
            assert not isinstance(timeout.value, NotSent)
            with pytest.raises(Unavailable, match="was lost"):
                await service.link.call(FAIL, "bug", PATIENCE_S)
            with pytest.raises(KeyError):
                await service.serving
            with pytest.raises(NotSent):
                await service.link.call(ECHO, None, PATIENCE_S)
            async with Service(service.local_machine):
                assert await service.link.call(ECHO, b"back", PATIENCE_S) == b"back"

    asyncio.run(scene())


def test_a_notice_sent_before_the_first_dial_still_arrives(tmp_path):
    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            link = Link(service.local_machine, service.local_machine.machine, Port.HTTP)
            link.notify(NEWS, 7)
            await link.call(ECHO, None, PATIENCE_S)
            assert service.heard == [7, None]

    asyncio.run(scene())


@pytest.mark.parametrize("change", [{"id": "another"}, {"secret": "wrong"}])
def test_another_cluster_is_turned_away(tmp_path, change):
    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            local_machine = service.local_machine
            other = dataclasses.replace(
                local_machine, cluster=msgspec.structs.replace(local_machine.cluster, **change)
            )
            with pytest.raises(NotSent, match="another cluster, or has another secret"):
                await Link(other, local_machine.machine, Port.HTTP).call(ECHO, b"x", PATIENCE_S)
            assert not service.heard

    asyncio.run(scene())


def test_each_side_needs_a_certificate_from_the_clusters_authority(tmp_path):
    async def scene():
        async with Service(make_local_machine(tmp_path / "ours", tls=True)) as service:
            distrusts_us = make_local_machine(tmp_path / "a", tls=True)
            is_not_trusted = make_local_machine(
                tmp_path / "b", True, service.local_machine.authority.read_bytes()
            )
            for local_machine in (distrusts_us, is_not_trusted, make_local_machine(tmp_path)):
                with pytest.raises(NotSent):
                    await Link(local_machine, service.local_machine.machine, Port.HTTP).call(
                        ECHO, b"x", PATIENCE_S
                    )
            assert not service.heard

    asyncio.run(scene())


def test_a_bad_certificate_is_not_tried_again_at_once(tmp_path, monkeypatch):
    handshakes, dialling = [], link_module.tls.dialling
    monkeypatch.setattr(
        link_module.tls,
        "dialling",
        lambda local_machine: handshakes.append(local_machine) or dialling(local_machine),
    )
    monkeypatch.setattr(link_module, "_DISTRUST_S", 3600)

    async def scene():
        async with Service(make_local_machine(tmp_path / "ours", tls=True)) as service:
            link = Link(
                make_local_machine(tmp_path / "old", tls=True), service.local_machine.machine, Port.HTTP
            )
            for _ in range(5):
                with pytest.raises(NotSent, match="certificate verify failed"):
                    await link.call(ECHO, b"x", PATIENCE_S)

    asyncio.run(scene())
    assert [local_machine.folder.name for local_machine in handshakes].count("old") == 1


def test_a_peer_that_is_slow_to_greet_is_still_reached(tmp_path, monkeypatch):
    def greet_late(accepted, hello):
        asyncio.get_running_loop().call_later(link_module._DIAL_TIMEOUT_S + 0.1, greet, accepted, hello)

    greet = server_module._Accepted._greet

    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            monkeypatch.setattr(server_module._Accepted, "_greet", greet_late)
            with contextlib.closing(
                Link(service.local_machine, service.local_machine.machine, Port.HTTP)
            ) as link:
                assert await link.call(ECHO, b"x", PATIENCE_S) == b"x"

    asyncio.run(scene())


HELLO = frames.encode(frames.Hello(frames.VERSION, "test", "secret"))


@pytest.mark.parametrize(
    "stream",
    [
        b"GET / HTTP/1.1\r\n\r\n",
        frames.encode(frames.Call(1, "echo", b"x")),
        frames.encode(frames.Hello(frames.VERSION + 1, "test", "secret")),
        HELLO + HELLO,
        HELLO + b"\x00\x00\x00\x02\xc1\xc1",
        HELLO + b"\xff\xff\xff\xff",
        HELLO + frames.encode(frames.Call(1, "echo", 1.5)),
        HELLO + frames.encode(frames.NoticeFrame("gossip", 1)),
    ],
)
def test_malformed_bytes_close_one_connection_and_nothing_more(tmp_path, stream):
    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            waiting = asyncio.create_task(service.link.call(WAIT, None, PATIENCE_S))
            reader, writer = await asyncio.open_connection("127.0.0.1", service.local_machine.machine.port)
            writer.write(stream)
            with contextlib.suppress(ConnectionResetError):
                await asyncio.wait_for(reader.read(), 8)  # Sooner than silence alone would close it.
            writer.close()
            service.released.set()
            await waiting
            assert not service.heard

    asyncio.run(scene())


def test_a_silent_connection_is_replaced_while_its_calls_wait_on(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "BEAT_S", 0.1)

    async def scene():
        async with Service(make_local_machine(tmp_path)) as service, asyncio.timeout(PATIENCE_S):
            (accepted,) = service.server.connections
            accepted.transport.pause_reading()
            patient = asyncio.create_task(service.link.call(ECHO, b"patient", PATIENCE_S))
            while not service.heard:
                with contextlib.suppress(Unavailable):
                    await service.link.call(ECHO, b"new", 0.05)
            assert not patient.done()
            accepted.transport.resume_reading()
            assert await patient == b"patient"

    asyncio.run(scene())


def test_a_connection_outlives_idleness_one_way_traffic_and_a_long_wait(tmp_path, monkeypatch):
    monkeypatch.setattr(connection, "BEAT_S", 0.005)

    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            before = set(service.server.connections)
            await asyncio.sleep(1)
            for number in range(50):
                service.link.notify(NEWS, number)
                await asyncio.sleep(0.003)
            asyncio.get_running_loop().call_later(0.2, service.released.set)
            await service.link.call(WAIT, None, PATIENCE_S)
            await service.link.call(ECHO, None, PATIENCE_S)
            assert service.server.connections == before and service.heard == [*range(50), None]

    asyncio.run(scene())


def test_a_peer_that_stops_reading_does_not_grow_our_memory(tmp_path):
    async def scene():
        async with Service(make_local_machine(tmp_path)) as service:
            (accepted,) = service.server.connections
            accepted.transport.pause_reading()
            calls = [service.link.call(ECHO, bytes(8 << 20), 0.2) for _ in range(20)]
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert sum(isinstance(error, NotSent) for error in errors) >= 12

    asyncio.run(scene())


@pytest.mark.parametrize("beats", [0.1, 2.5])
def test_a_call_times_out_whether_or_not_a_beat_comes_first(tmp_path, beats):
    async def scenario():
        async with Service(make_local_machine(tmp_path)) as service:
            with pytest.raises(Unavailable, match="did not answer within"):
                await service.link.call(WAIT, None, beats * connection.BEAT_S)

    uvloop.run(scenario())


def test_a_call_that_is_given_up_before_it_was_sent_is_never_sent(tmp_path):
    async def scenario():
        async with Service(local_machine := make_local_machine(tmp_path)) as service:
            with contextlib.closing(Link(local_machine, local_machine.machine, Port.HTTP)) as link:
                link.start(ECHO, b"first", PATIENCE_S).cancel()
                await link.call(ECHO, b"second", PATIENCE_S)
            assert service.heard == [b"second"]

    uvloop.run(scenario())


def test_calls_that_end_together_are_answered_in_one_write(tmp_path, monkeypatch):
    writes, send = [], connection.Connection.send_encoded

    def counted(self, data):
        writes.append(
            sum(isinstance(one, frames.ReplyFrame) for one in frames.FrameReader().feed(bytes(data)))
        )
        send(self, data)

    async def scenario():
        async with Service(make_local_machine(tmp_path)) as service:
            calls = [service.link.start(WAIT, None, PATIENCE_S) for _ in range(50)]
            await service.link.call(ECHO, None, PATIENCE_S)
            monkeypatch.setattr(server_module._Accepted, "send_encoded", counted)
            service.released.set()
            await asyncio.gather(*calls)
            assert list(filter(None, writes)) == [50]

    uvloop.run(scenario())


def test_calls_that_may_wait_share_a_write_and_are_never_overtaken(tmp_path, monkeypatch):
    writes, send = [], connection.Connection.send_encoded

    def counted(self, data):
        send(self, data)
        writes.append(sum(isinstance(one, frames.Call) for one in frames.FrameReader().feed(bytes(data))))

    async def scenario():
        async with Service(make_local_machine(tmp_path)) as service:
            monkeypatch.setattr(link_module._Dialled, "send_encoded", counted)
            sent = [b"%d" % number for number in range(6)]
            await asyncio.gather(*(service.link.start(ECHO, one, PATIENCE_S, one != b"3") for one in sent))
            assert service.heard == sent and list(filter(None, writes)) == [3, 1, 2]

    uvloop.run(scenario())


def test_with_tls_a_peer_that_stops_reading_holds_calls_back_until_it_reads_again(tmp_path):
    async def scene():
        async with Service(make_local_machine(tmp_path, tls=True)) as service, asyncio.timeout(PATIENCE_S):
            service.server.on_notice(bulk := Topic("bulk", bytes), lambda _: None)
            (accepted,), dialled = service.server.connections, service.link._connection
            accepted.transport._tcp.pause_reading()
            for _ in range(20):
                service.link.notify(bulk, bytes(8 << 20))
            assert not dialled.writable.is_set() and dialled.transport.get_write_buffer_size() < 64 << 20
            accepted.transport._tcp.resume_reading()
            await dialled.writable.wait()
            assert await service.link.call(ECHO, b"after", PATIENCE_S) == b"after"

    asyncio.run(scene())


@pytest.mark.parametrize("tls", [False, True])
def test_large_and_small_messages_keep_their_order(tmp_path, tls):
    rng = random.Random(0)
    sent = [rng.randbytes(rng.choice([1, 20_000, 200_000, 1 << 20])) for _ in range(60)]

    async def scenario():
        async with Service(make_local_machine(tmp_path, tls)) as service, asyncio.timeout(PATIENCE_S):
            reply = frames.SharedReply(sent[-1])
            service.server.on(WAIT, lambda _: asyncio.sleep(0, reply))
            calls = [service.link.start(ECHO, content, PATIENCE_S) for content in sent]
            assert await asyncio.gather(*calls) == service.heard == sent
            shared = Method(WAIT.name, None, bytes)
            calls = [service.link.start(shared, None, PATIENCE_S) for _ in range(2)]
            assert await asyncio.gather(*calls) == [sent[-1]] * 2

    uvloop.run(scenario())
