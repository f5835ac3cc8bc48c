"""Rotating a real cluster's credentials, to shut out a machine that left with a copy of the folder."""

import asyncio
import itertools
import shutil
import subprocess
import sys
from contextlib import closing, contextmanager
from functools import partialmethod

import msgspec
import pytest
from cryptography import x509

from galewatch.client import Client, Producer, Rejected
from galewatch.cluster.config import Cluster as Settings
from galewatch.cluster.config import LocalMachine, Machine, Port, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.cluster.rotation import Rotation
from galewatch.errors import Unavailable
from galewatch.log import api
from galewatch.wire.rpc import Link
from tests.cluster import QUICK, Cluster, samples, small_inventory


@contextmanager
def rotating(cluster):
    words = sys.executable, "-m", "galewatch", "machine", "rotate", "--cluster", cluster.folder
    with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as command:
        try:
            yield command
        finally:
            command.kill()


def said(command, start):
    return next(line for line in command.stdout if line.startswith(start))


async def ask_as_a_peer(folder):
    local_machine = LocalMachine.load(folder, "n1")
    with closing(Link(local_machine, local_machine.cluster.machine("n2"), Port.LOG)) as link:
        return await link.call(api.STATUS, None, 30)


async def write(client_json, **options):
    async with Client(client_json, patience_s=60, **options) as client:
        await Producer(client).send(samples("latency_ms", 1, service="s0", host="h0"))


async def restart(cluster, *waves):
    """While the last wave is down, a write needs machines of both steps."""
    for wave in waves:
        for name in wave:
            cluster.kill(name)
        await write(cluster.client)
        for name in wave:
            cluster.start(name)
        await cluster.ready()


def test_an_old_copy_of_the_folder_opens_nothing_afterwards_and_writes_never_stop(tmp_path):
    waves = ["n1", "n2"], ["n3"], ["n4", "n5"]
    kept = tmp_path / "kept"

    async def run():
        async with Cluster(tmp_path / "cluster") as cluster:
            await cluster.init(small_inventory(), None, QUICK)
            write_cluster(cluster.folder, msgspec.structs.replace(load_cluster(cluster.folder), tls=True))
            shutil.copytree(cluster.folder, kept)
            await cluster.start_all()
            assert (await ask_as_a_peer(kept)).ready
            async with Client(cluster.client) as client:
                await client.call("POST", "/v1/tokens", {"name": "admin-20270109", "roles": ["admin"]})

            with rotating(cluster) as command:
                said(command, "Step 1")
                await restart(cluster, *waves[:2])
                said(command, "Waiting for n4, n5.")
            await write(kept / "client.json")
            with rotating(cluster) as command:
                said(command, "Step 1")
                await restart(cluster, waves[2])
                for step in "23":
                    said(command, f"Step {step}")
                    await restart(cluster, *waves)
                said(command, "Rotated")
                assert command.wait() == 0
            async with Client(cluster.client) as client:
                assert "admin-20270109" in [one["name"] for one in await client.call("GET", "/v1/tokens")]

            # It may well get hold of the new authority's certificate, which is no secret.
            later = shutil.copytree(kept, tmp_path / "later")
            shutil.copy(cluster.folder / "ca.pem", later)
            assert (await ask_as_a_peer(cluster.folder)).ready
            with pytest.raises(Unavailable, match="cannot reach"):
                await ask_as_a_peer(later)
            with pytest.raises(Rejected, match="revoked"):
                await write(later / "client.json")

    asyncio.run(run())


def test_a_rotation_goes_on_from_wherever_it_was_killed(tmp_path, monkeypatch):
    machines = [Machine(f"n{n}", f"host{n}", 7100, n, True) for n in range(5)]
    replace = type(tmp_path).replace

    def replace_or_die(draft, path, left):
        if next(left) == 0:
            raise InterruptedError
        replace(draft, path)

    for lives in itertools.count():
        folder, left = tmp_path / str(lives), itertools.count(lives, -1)
        write_cluster(folder, Settings(1, "id", machines, "token", "secret", tls=True))
        old, rotation, killed = (folder / "ca.pem").read_bytes(), Rotation(folder), False
        monkeypatch.setattr(type(folder), "replace", partialmethod(replace_or_die, left=left))
        while rotation.step < 3:
            try:
                rotation.advance()
            except InterruptedError:
                killed = True
        monkeypatch.undo()
        authority = x509.load_pem_x509_certificates(trusted := (folder / "ca.pem").read_bytes())
        assert len(authority) == 1 and trusted != old
        for local_machine in rotation.local_machines:
            x509.load_pem_x509_certificate(local_machine.identity.read_bytes()).verify_directly_issued_by(
                *authority
            )
        if not killed:
            break
    assert lives > len(machines)
