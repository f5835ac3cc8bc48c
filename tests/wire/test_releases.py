"""A release shares a log only with the one before it. Each peer here greets as a released build does."""

import asyncio
import contextlib
import dataclasses
import secrets

import msgspec
import pytest

from galewatch.cluster.config import Cluster, LocalMachine, Machine, Port
from galewatch.errors import InvalidInput
from galewatch.wire import frames
from galewatch.wire.releases import require_no_old_cluster
from galewatch.wire.rpc import Link, Server
from tests.programs import free_port

WIRE_VERSIONS = {"0.4.0": 1, "0.7.0": 4, "0.8.0": 5, "0.9.0": 6, "0.10.0": 7}
EVERY_PORT = Port.LOG, Port.SUPERVISOR, Port.GATE, Port.REPLICAS, Port.EXECUTOR


@pytest.fixture
def local_machine(tmp_path):
    """Of n1. Each machine has a loopback address of its own, since a machine takes a range of ports."""
    network, port = f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}", free_port()
    machines = [Machine(f"n{zone + 1}", f"{network}.{zone + 1}", port, zone, True) for zone in range(5)]
    return LocalMachine(
        tmp_path, Cluster(1, "test", machines, "token", "secret", False), machines[0], tmp_path
    )


@contextlib.asynccontextmanager
async def running(release, machines, ports=EVERY_PORT):
    """It gives the instance that they all say they are."""
    instance = secrets.token_hex(8)

    async def listen(machine, port):
        version = WIRE_VERSIONS[release]
        version = min(version, frames.LOG_VERSION) if port in (Port.LOG, Port.SUPERVISOR) else version

        async def greet(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
                hello = msgspec.msgpack.decode(
                    await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
                )
                refusal = None if hello[1] == version else f"it speaks wire version {version}, not {hello[1]}"
                own = [WIRE_VERSIONS[release]] * (release == "0.10.0")  # No earlier one says it.
                writer.write(frames.encode([1, refusal, 0, machine.name, instance, False, *own]))
                await reader.read()

        return await asyncio.start_server(greet, machine.host, machine.port + port)

    with contextlib.ExitStack() as servers:
        for machine in machines:
            for port in ports:
                servers.callback((await listen(machine, port)).close)
        yield instance


async def refusal_of(local_machine, machine):
    with contextlib.closing(Link(local_machine, machine, Port.LOG)) as link:
        return (await link.greet()).refusal


@pytest.mark.parametrize(("release", "is_refused"), [("0.8.0", True), ("0.9.0", True), ("0.10.0", False)])
def test_the_logs_greeting_shows_whether_a_machine_may_share_the_log(local_machine, release, is_refused):
    async def scene():
        async with running(release, [peer := local_machine.cluster.machines[1]], [Port.LOG]):
            return await refusal_of(local_machine, peer)

    assert asyncio.run(scene()) == (f"it runs {frames.TOO_OLD}" if is_refused else None)


@pytest.mark.parametrize(("release", "is_admitted"), [("0.8.0", False), ("0.9.0", False), ("0.10.0", True)])
def test_the_log_takes_no_call_from_a_machine_that_is_too_old(local_machine, release, is_admitted):
    async def scene():
        own = dataclasses.replace(local_machine, instance="own")
        serving = asyncio.create_task(Server(own).serve(Port.LOG))
        async with running(release, [peer := local_machine.cluster.machines[1]]) as instance:
            caller = dataclasses.replace(local_machine, machine=peer, instance=instance)
            with contextlib.closing(Link(caller, local_machine.machine, Port.LOG)) as link:
                while not (welcome := await link.greet()):
                    assert not serving.done()
        serving.cancel()
        return welcome.refusal is None

    assert asyncio.run(scene()) == is_admitted


@pytest.mark.parametrize("release", WIRE_VERSIONS)
@pytest.mark.parametrize("count", [2, 3, 4])
def test_a_start_is_refused_only_beside_a_majority_that_is_too_old(
    local_machine, release, count, monkeypatch
):
    monkeypatch.setattr("galewatch.wire.releases.PATIENCE_S", 60)

    async def scene():
        async with running(release, local_machine.cluster.machines[1 : 1 + count]):
            await require_no_old_cluster(local_machine)

    is_refused = count >= 3 and release != "0.10.0"
    with pytest.raises(InvalidInput, match="Stop every machine") if is_refused else contextlib.nullcontext():
        asyncio.run(scene())
