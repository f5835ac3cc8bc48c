"""`galewatch stop --local`: the stop switch of a machine that runs on this one."""

import socket
from pathlib import Path

import msgspec
import typer

from galewatch.cli.connection import folder_of
from galewatch.cluster import local_stop
from galewatch.cluster.config import Cluster, Machine, load_cluster
from galewatch.errors import Unavailable


def stop_locally(cluster: Path, reason: str) -> None:
    """Raises `Unavailable` if none of the folder's machines runs here. Exits 1 if others may still act."""
    folder = folder_of(cluster)
    settings, halted, refusal = load_cluster(folder), {}, None
    # No folder lists the Helm chart's workers, but a pod's host name is its machine's name.
    worker = settings.chart.worker(socket.gethostname()) if settings.chart else None
    for machine in [worker] if worker else settings.machines:
        try:
            answer = _ask(settings, machine, reason[: local_stop.REASON_MAX])
        except TimeoutError:
            refusal = f"{machine.name} is running, but has not answered: run this on another machine"
        except (OSError, msgspec.DecodeError):
            continue
        else:
            if answer.outcome == "stopped":
                return
            if answer.outcome == "halted":
                halted[machine.name] = answer
            else:
                refusal = f"{machine.name} refuses: {answer.detail}"
    if not halted:
        raise Unavailable(refusal or f"no machine of {folder} is running on this one")
    typer.echo(
        f"Halted {', '.join(halted)}, but the other machines may still act: run this on each of them.\n"
        f"The stop will be logged as soon as it can be. Just now, {next(iter(halted.values())).detail}.",
        err=True,
    )
    for name, answer in halted.items():
        if answer.unsaved:
            typer.echo(
                f"Do not restart {name}, which would lift its halt. It is not saved yet ({answer.unsaved}).",
                err=True,
            )
    raise typer.Exit(1)


def _ask(cluster: Cluster, machine: Machine, reason: str) -> local_stop.StopReply:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(local_stop.PATIENCE_S)
        connection.connect(local_stop.address(cluster, machine))
        with connection.makefile("rb") as lines:
            proof = local_stop.proof(cluster, lines.readline(local_stop.LINE_BYTES_MAX))
            connection.sendall(msgspec.json.encode(local_stop.StopRequest(proof, reason)) + b"\n")
            return msgspec.json.decode(lines.readline(local_stop.LINE_BYTES_MAX), type=local_stop.StopReply)
