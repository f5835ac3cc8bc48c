"""Opens the frozen folders of earlier releases."""

import asyncio
import tarfile
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from galewatch.cluster.config import load_cluster
from galewatch.cluster.folder import write_cluster
from tests.cluster import Cluster


def unpack(name, into):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz")) as archive:
        archive.extractall(into / "cluster", filter="data")
    return into / "cluster"


def rewrite(folder, **changes):
    """Changes `cluster.json`, and writes the `client.json` that goes with it."""
    write_cluster(folder, replace(load_cluster(folder), **changes))


@contextmanager
def started(folder, folders=None):
    """`folders` names the machines to start, each with a folder of its own or None. The default is all."""
    cluster = Cluster(folder)
    try:
        for name, own in (folders or dict.fromkeys(cluster.names)).items():
            cluster.start(name, own)
        asyncio.run(cluster.ready(60))
        yield cluster
    finally:
        for name in cluster.running:
            cluster.kill(name)
