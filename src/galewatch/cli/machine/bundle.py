"""`galewatch machine bundle`, `secrets` and `renew`, which need only the folder, and no running cluster."""

import base64
import json
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument

from galewatch.cli.connection import HERE, ClusterOption, folder_of
from galewatch.cluster.bundle import pack_bundle, write_bundle
from galewatch.cluster.certificates import is_fit
from galewatch.cluster.config import LocalMachine, load_cluster
from galewatch.cluster.folder import prepare_certificates
from galewatch.cluster.rotation import Rotation
from galewatch.errors import InvalidInput

SECRET_BYTES_MAX = 1 << 20
"""Kubernetes refuses a larger one."""


def bundle(
    name: Annotated[str, Argument(help="The machine.")],
    out: Annotated[Path, Argument(file_okay=False, help="The folder to write.")],
    cluster: ClusterOption = HERE,
) -> None:
    """Write the folder that one machine needs: its own key, no other's, and no token."""
    write_bundle(LocalMachine.load(folder_of(cluster), name), out)
    typer.echo(f"Wrote {out}. Copy it to {name}, and there run `galewatch node BUNDLE {name}`.")


def secrets(cluster: ClusterOption = HERE) -> None:
    """Print the bundles as the Secrets that the Helm chart mounts, for `kubectl apply --server-side`."""
    folder = folder_of(cluster)
    settings, items = load_cluster(folder), []
    if not settings.chart:
        raise InvalidInput(f"{folder} is not for the Helm chart: make one with `galewatch init --chart`")
    for machine in settings.key_holders:
        packed = pack_bundle(LocalMachine(folder, settings, machine, folder))
        if len(packed) > SECRET_BYTES_MAX:
            raise InvalidInput(
                f"{machine.name}'s bundle has {len(packed):,} bytes, and a Secret holds {SECRET_BYTES_MAX:,}:"
                " give `init` no inventory, and apply it once the cluster runs"
            )
        metadata = {"name": machine.name, "namespace": settings.chart.namespace}
        data = {"bundle": base64.b64encode(packed).decode()}
        items.append({"apiVersion": "v1", "kind": "Secret", "metadata": metadata, "data": data})
    typer.echo(json.dumps({"apiVersion": "v1", "kind": "List", "items": items}))


def renew(cluster: ClusterOption = HERE) -> None:
    """Issue fresh certificates, before or after the old ones expire."""
    folder = folder_of(cluster)
    settings = load_cluster(folder)
    if not settings.tls:
        raise InvalidInput("this cluster was made on loopback, so it has no certificates to renew")
    if (rotation := Rotation(folder)).step and all(map(is_fit, rotation.local_machines)):
        raise InvalidInput(
            "a rotation, which issues fresh certificates, is under way: finish it with `machine rotate`"
        )
    was_rotating = bool(rotation.step)
    if prepare_certificates(folder, settings, renew=True):
        typer.echo(
            "This folder had no ca.key, so there is a new authority, which the old one does not trust."
        )
        typer.echo("Give every machine a new bundle, and restart them all together.")
    elif was_rotating:
        typer.echo("Renewed. Give every machine a new bundle, and restart them all together.")
        typer.echo("That ends the rotation, but the old token still works: run `machine rotate` again.")
    else:
        typer.echo("Renewed. Give every machine a new bundle, and restart them in turn.")
        typer.echo("If the old certificates have already expired, restart them all together.")
    typer.echo("Give every client the new ca.pem.")
