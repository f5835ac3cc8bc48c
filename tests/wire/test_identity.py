"""Who is let in: one instance of each name, of one generation."""

import asyncio
import contextlib
import dataclasses

import msgspec
import pytest

from galewatch.cluster import roster
from galewatch.cluster.certificates import make_authority, make_identity
from galewatch.cluster.config import PORTS_PER_MACHINE, Cluster, LocalMachine, Machine, Port
from galewatch.errors import Unavailable
from galewatch.wire import instances
from galewatch.wire.machine import STATUS, MachineStatus
from galewatch.wire.rpc import Link, Method, Server
from galewatch_lab.bench.ports import free_ports

PING = Method("ping", None, None)
PATIENCE_S = 30


@pytest.fixture
def local_machines(tmp_path, monkeypatch):
    """A server's, a caller's, and one for the caller's name at another port."""
    monkeypatch.setattr(instances, "_live", {})
    first = free_ports(3 * PORTS_PER_MACHINE)
    n1, n2, copy = (
        Machine(name, "127.0.0.1", first + number * PORTS_PER_MACHINE, 0, True)
        for number, name in enumerate(["n1", "n2", "n2"])
    )
    cluster = Cluster(1, "test", [n1, n2], "token", "secret", False)
    return [LocalMachine(tmp_path, cluster, one, tmp_path, f"at {one.port}") for one in (n1, n2, copy)]


async def is_listening(machine):
    with contextlib.suppress(ConnectionRefusedError):
        _, writer = await asyncio.open_connection(machine.host, machine.port + Port.SUPERVISOR)
        writer.close()
        return True
    return False


@contextlib.asynccontextmanager
async def serving(local_machine, listed=None, log_members=()):
    server = Server(local_machine)
    server.dial_back.log_members = lambda: list(log_members)
    server.on(STATUS, lambda _: asyncio.sleep(0, MachineStatus(roster=listed)))
    server.on(PING, lambda _: asyncio.sleep(0))
    task = asyncio.create_task(server.serve(Port.SUPERVISOR))
    while not (task.done() or await is_listening(local_machine.machine)):
        await asyncio.sleep(0.01)
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


def link(caller, callee):
    return Link(caller, callee.machine, Port.SUPERVISOR)


async def ping(caller, callee):
    with contextlib.closing(link(caller, callee)) as one:
        await one.call(PING, None, PATIENCE_S)


def test_only_the_instance_at_the_known_address_is_let_in(local_machines):
    server, real, copy = local_machines

    async def run():
        async with serving(server), serving(copy):
            with pytest.raises(Unavailable, match="cannot reach n2's supervisor"):
                await ping(copy, server)
            async with serving(real):
                await ping(real, server)
                for twin in copy, dataclasses.replace(real, instance="claims the same address"):
                    with pytest.raises(Unavailable, match="reaches another n2"):
                        await ping(twin, server)
                await ping(real, server)

    asyncio.run(run())


def test_a_successor_at_the_same_address_ends_its_predecessors_connections(local_machines):
    server, old, _ = local_machines
    new = dataclasses.replace(old, instance="successor")

    async def run():
        async with serving(server):
            with contextlib.closing(link(old, server)) as established:
                async with serving(old):
                    await established.call(PING, None, PATIENCE_S)
                await established.call(PING, None, PATIENCE_S)
                async with serving(new):
                    await ping(new, server)
                    with pytest.raises(Unavailable):
                        await established.call(PING, None, PATIENCE_S)

    asyncio.run(run())


def test_a_machine_that_was_added_later_is_looked_for_where_the_log_has_it(local_machines):
    server, real, copy = local_machines
    server = dataclasses.replace(
        server, cluster=msgspec.structs.replace(server.cluster, machines=[server.machine])
    )
    roster.write(server, roster.RosterFile(1, [real.machine]))

    async def run():
        async with serving(server), serving(real), serving(copy):
            with pytest.raises(Unavailable, match="reaches another n2"):
                await ping(copy, server)
            await ping(real, server)

    asyncio.run(run())


def listing(local_machine, *machines):
    return dataclasses.replace(
        local_machine, cluster=msgspec.structs.replace(local_machine.cluster, machines=list(machines))
    )


def test_a_removed_worker_that_boots_again_is_refused_and_its_successor_is_not(local_machines):
    server, *workers = local_machines
    old, new = (
        dataclasses.replace(
            local_machine, machine=msgspec.structs.replace(local_machine.machine, holds_log=False)
        )
        for local_machine in workers
    )
    server = listing(server, server.machine, old.machine)
    for index, worker in enumerate([old, new], 1):
        roster.write(server, roster.RosterFile(index, [server.machine, worker.machine]))

    async def run():
        async with serving(server), serving(old):
            with pytest.raises(Unavailable, match="cannot reach n2's supervisor"):
                await ping(old, server)
            async with serving(new):
                await ping(new, server)
                with pytest.raises(Unavailable, match="reaches another n2"):
                    await ping(old, server)

    asyncio.run(run())


@pytest.mark.parametrize("who_knows", ["a peer", "its log"])
def test_a_name_that_it_has_no_list_for_is_looked_for_where_others_have_it(
    local_machines, who_knows, monkeypatch
):
    monkeypatch.setattr("galewatch.wire.fanout.PATIENCE_S", PATIENCE_S)
    server, real, copy = local_machines
    n3 = Machine("n3", "127.0.0.1", free_ports(PORTS_PER_MACHINE), 1, True)
    server, peer = listing(server, server.machine, n3), dataclasses.replace(server, machine=n3)
    listed, members = ([real.machine], []) if who_knows == "a peer" else ([], [real.machine])

    async def run():
        async with (
            serving(server, None, members),
            serving(peer, roster.RosterFile(1, listed)),
            serving(real),
            serving(copy),
        ):
            with pytest.raises(Unavailable, match="reaches another n2"):
                await ping(copy, server)
            await ping(real, server)

    asyncio.run(run())


def test_a_worker_that_nobody_lists_is_heard_since_snapshots_may_be_older_than_it(local_machines):
    server, worker, _ = local_machines
    server = listing(server, server.machine)
    worker = dataclasses.replace(worker, machine=msgspec.structs.replace(worker.machine, holds_log=False))

    async def run():
        async with serving(server), serving(worker):
            await ping(worker, server)

    asyncio.run(run())


def test_another_generation_is_refused_and_told_which_it_met(local_machines):
    server, old, _ = local_machines
    server = dataclasses.replace(server, cluster=msgspec.structs.replace(server.cluster, generation=7))

    async def run():
        async with serving(server), serving(old):
            with contextlib.closing(link(old, server)) as one:
                welcome = await one.greet()
            assert (welcome.generation, welcome.refusal) == (7, "it is in generation 7, not 0")
            with pytest.raises(Unavailable, match="generation 0, not 7"):
                await ping(server, old)

    asyncio.run(run())


def test_with_tls_a_copy_on_another_host_is_refused_though_nobody_lists_its_name(local_machines):
    server, real, copy = local_machines
    cluster = msgspec.structs.replace(server.cluster, machines=[server.machine], tls=True)
    server, real, copy = (
        dataclasses.replace(local_machine, cluster=cluster) for local_machine in local_machines
    )
    authority = make_authority("test")
    server.authority.write_bytes(authority[0])
    server.identity.parent.mkdir()
    for local_machine in server, real:
        local_machine.identity.write_bytes(make_identity(local_machine.machine, *authority))
    copy = dataclasses.replace(copy, machine=msgspec.structs.replace(copy.machine, host="127.0.0.2"))

    async def run():
        async with serving(server), serving(real), serving(copy):
            with pytest.raises(Unavailable, match="cannot reach n2's supervisor"):
                await ping(copy, server)
            await ping(real, server)

    asyncio.run(run())


def test_a_link_is_kept_only_with_the_name_that_it_dialled(local_machines):
    server = local_machines[0]

    async def run():
        async with serving(server):
            with contextlib.closing(
                Link(server, msgspec.structs.replace(server.machine, name="n9"), Port.SUPERVISOR)
            ) as link:
                await link.call(PING, None, PATIENCE_S)

    with pytest.raises(Unavailable, match="n1 answers at its address"):
        asyncio.run(run())
