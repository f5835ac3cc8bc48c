"""`galewatch up` and `node`. They import little, since a restart waits for that."""

import asyncio
import os
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from galewatch.cluster.bundle import unpack_bundle
from galewatch.cluster.config import PROCESSES, LocalMachine, load_cluster
from galewatch.node import supervisor
from galewatch.node.logs import start_logging

Folder = Annotated[Path, Argument(metavar="DIR", help="The cluster's folder.")]
Processes = Annotated[
    str,
    Option(
        envvar=PROCESSES,
        metavar="KIND=N,...",
        help="Fix how many shards, deciders, workers or gateways run. By default they follow the fleet.",
    ),
]


def up(folder: Folder, processes: Processes = "") -> None:
    """Run every machine of DIR on this one."""
    os.environ[PROCESSES] = processes
    start_logging("all", "up")
    asyncio.run(
        supervisor.serve_all(
            [LocalMachine.load(folder, machine.name) for machine in load_cluster(folder).machines]
        )
    )


def node(
    folder: Folder,
    name: Annotated[str, Argument(help="The machine's name in DIR.")],
    data: Annotated[Path | None, Option(help="Its data folder, if not DIR/data/NAME.")] = None,
    processes: Processes = "",
    bundle: Annotated[
        Path | None, Option(help="A bundle from `machine secrets`, to unpack over DIR first.")
    ] = None,
) -> None:
    """Run one machine's processes."""
    if bundle:
        unpack_bundle(bundle, folder)
    os.environ[PROCESSES] = processes
    local_machine = LocalMachine.load(folder, name, data)
    # Leaving the terminal's foreground group would put the machine out of the reach of Ctrl-C.
    if os.getpgrp() != os.getpid() and not os.isatty(0):
        os.setpgrp()
    start_logging(name, "machine")
    asyncio.run(supervisor.serve(local_machine))
