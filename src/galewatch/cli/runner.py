"""`galewatch runner`."""

import asyncio
import re
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from galewatch.cluster.config import Machine
from galewatch.errors import InvalidInput
from galewatch.node.logs import start_logging
from galewatch.runner.server import RunnerFiles, serve

_ADDRESS = re.compile(r"(?:\[(?P<v6>[0-9a-fA-F:.]+)\]|(?P<host>[\w.-]+)):(?P<port>\d{1,5})", re.ASCII)


def runner(
    file: Annotated[Path, Argument(metavar="FILE", help="The command for each kind of action, in YAML.")],
    listen: Annotated[str, Option(metavar="HOST:PORT", help="Off loopback, it needs --cert and --key.")],
    data: Annotated[Path, Option(metavar="DIR", help="Where it records attempts. Keep it across restarts.")],
    password_file: Annotated[Path, Option(metavar="PATH", help="Its first line is the password.")],
    cert: Annotated[Path | None, Option(metavar="PATH", help="A certificate chain, in PEM.")] = None,
    key: Annotated[Path | None, Option(metavar="PATH", help="That certificate's key.")] = None,
) -> None:
    """Serve an actuator that runs the commands in FILE, and never runs an attempt twice."""
    address = _ADDRESS.fullmatch(listen)
    if address is None or not 0 < int(address["port"]) < 65536:
        raise InvalidInput(f"--listen: {listen!r} is not HOST:PORT, with a port from 1 to 65535")
    host, port = address["v6"] or address["host"], int(address["port"])
    if (cert is None) != (key is None):
        raise InvalidInput("give both --cert and --key, or neither")
    if cert is None and not Machine("runner", host, port, 0, False).on_loopback:
        raise InvalidInput(
            f"{host} is not loopback, so the password needs a certificate: give --cert and --key"
        )
    start_logging(listen, "runner")
    asyncio.run(serve(RunnerFiles(file, password_file, cert, key), data, host, port))
