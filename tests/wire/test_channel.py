"""A channel never waits to send, keeps its messages whole and in order, and admits only the cluster's own."""

import asyncio
import contextlib
import random
import socket

import pytest
import uvloop
from msgspec.structs import replace

from galewatch.cluster.config import Port
from galewatch.wire import channel as channels
from galewatch.wire.channel import TOKEN_BYTES, Channel
from tests.wire.test_rpc import make_local_machine

TOKEN = "t" * TOKEN_BYTES


async def connect(dialler, acceptor, greeting=b"hello"):
    """Plays the supervisor. Returns what `dial` and `accept` came to, which may be their errors."""
    loop = asyncio.get_running_loop()
    with socket.create_server((acceptor.machine.host, 0)) as listener:
        listener.setblocking(False)
        far = replace(acceptor.machine, name="far", port=listener.getsockname()[1] - Port.PARTS)

        async def accept():
            with contextlib.ExitStack() as on_failure:
                on_failure.enter_context(connection := (await loop.sock_accept(listener))[0])
                assert await loop.sock_recv(connection, TOKEN_BYTES) == TOKEN.encode()
                accepted = await channels.accept(acceptor, connection)
                on_failure.pop_all()
                return accepted

        return await asyncio.gather(
            channels.dial(dialler, far, TOKEN, greeting), accept(), return_exceptions=True
        )


async def next_message(channel):
    while (message := channel.read()) is None:
        await asyncio.sleep(0)
    return message


@pytest.mark.parametrize("tls", [False, True])
def test_far_more_than_a_socket_holds_is_sent_before_any_is_read(tmp_path, tls):
    rng, machine = random.Random(0), make_local_machine(tmp_path, tls=tls)
    sent = [(rng.randbytes(rng.choice([0, 1, 7, 9, 1000, 1 << 20])), rng.random() < 0.5) for _ in range(150)]

    async def scene():
        near, (far, greeting) = await connect(machine, machine)
        assert greeting == b"hello"
        for sender, receiver in (near, far), (far, near):
            received, rest = [], sent[100:]
            for message in sent[:100]:
                sender.send(*message)
            while len(received) < len(sent):
                received.append(await next_message(receiver))
                if rest:
                    sender.send(*rest.pop(0))
            assert received == sent
        near.close()
        with pytest.raises(EOFError):
            await next_message(far)
        far.close()

    uvloop.run(scene())


def test_with_tls_nothing_crosses_the_network_in_the_clear(tmp_path):
    machine = make_local_machine(tmp_path, tls=True)

    async def scene():
        near, (far, _) = await connect(machine, machine)
        near.send(b"secret" * 100)
        assert b"secret" not in far._socket.recv(600, socket.MSG_WAITALL)
        near.close()
        far.close()

    uvloop.run(scene())


def test_a_dialler_with_another_authoritys_certificate_is_refused(tmp_path):
    ours = make_local_machine(tmp_path / "ours", tls=True)
    stranger = make_local_machine(tmp_path / "other", tls=True, authority=ours.authority.read_bytes())
    dialled, accepted = uvloop.run(connect(stranger, ours))
    dialled.close()
    assert "certificate verify failed" in str(accepted)


def test_a_long_greeting_is_refused_before_it_is_read(tmp_path):
    machine = make_local_machine(tmp_path)
    dialled, accepted = uvloop.run(connect(machine, machine, bytes(5000)))
    dialled.close()
    assert "over the limit" in str(accepted)


def test_half_a_message_is_never_delivered():
    ours, theirs = socket.socketpair()
    with contextlib.closing(Channel(ours)) as channel:
        with theirs:
            theirs.sendall((2 * 10).to_bytes(8) + b"half.")
            assert channel.read() is None
        channel.send(b"lost")
        with pytest.raises(EOFError):
            channel.read()
