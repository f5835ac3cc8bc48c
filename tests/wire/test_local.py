"""The way to a machine's own log that needs neither TCP nor TLS."""

import asyncio
import dataclasses
import os
import secrets
import socket
import sys

import msgspec
import pytest
import uvloop

from galewatch.cluster.config import Port
from galewatch.wire import local
from galewatch.wire.rpc import Link, NotSent
from tests.wire.test_rpc import ECHO, PATIENCE_S, Service, make_local_machine

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="only Linux has abstract sockets")


@pytest.fixture
def local_machine(tmp_path):
    return dataclasses.replace(make_local_machine(tmp_path, tls=True), instance=secrets.token_hex(8))


def uses_tls(link):
    return link._connection.transport.get_extra_info("ssl_object") is not None


@pytest.mark.parametrize("run", [asyncio.run, uvloop.run])
def test_a_machines_own_process_needs_no_tls_and_a_tool_does(local_machine, run):
    async def scene():
        async with Service(local_machine, Port.LOG) as service:
            tool, large = (
                Link(dataclasses.replace(local_machine, instance=""), local_machine.machine, Port.LOG),
                bytes(9 << 20),
            )
            for link in service.link, tool:
                assert await link.call(ECHO, large, PATIENCE_S) == large
            assert uses_tls(tool) and not uses_tls(service.link)

    run(scene())


def test_the_secret_is_still_needed(local_machine):
    async def scene():
        async with Service(local_machine, Port.LOG):
            other = dataclasses.replace(
                local_machine, cluster=msgspec.structs.replace(local_machine.cluster, secret="wrong")
            )
            with pytest.raises(NotSent, match="another secret"):
                await Link(other, local_machine.machine, Port.LOG).call(ECHO, b"x", PATIENCE_S)

    uvloop.run(scene())


def test_between_two_users_only_tls_will_do(local_machine, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)

    async def scene():
        async with Service(local_machine, Port.LOG) as service:
            assert uses_tls(service.link)

    uvloop.run(scene())


def test_another_user_that_holds_the_address_is_told_nothing(local_machine, monkeypatch):
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)

    async def scene():
        async with Service(local_machine, Port.LOG) as service:
            assert uses_tls(service.link)

    with socket.socket(socket.AF_UNIX) as holder:
        holder.bind(local._address(local_machine, Port.LOG))
        holder.listen()
        holder.settimeout(PATIENCE_S)
        uvloop.run(scene())
        with holder.accept()[0] as caller:
            assert caller.recv(1) == b""
