"""`galewatch machine bundle` and `renew`, which work on the folder alone and need no running cluster."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument

from galewatch.cli.connection import HERE, ClusterOption, folder_of
from galewatch.cluster.bundle import write_bundle
from galewatch.cluster.certificates import is_fit
from galewatch.cluster.config import Site, load_cluster
from galewatch.cluster.folder import prepare_certificates
from galewatch.cluster.rotation import Rotation
from galewatch.errors import InvalidInput


def bundle(
    name: Annotated[str, Argument(help="The machine.")],
    out: Annotated[Path, Argument(file_okay=False, help="The folder to write.")],
    cluster: ClusterOption = HERE,
) -> None:
    """Write the folder that one machine needs: its own key, no other's, and no token."""
    write_bundle(Site.load(folder_of(cluster), name), out)
    typer.echo(f"Wrote {out}. Copy it to {name}, and there run `galewatch node BUNDLE {name}`.")


def renew(cluster: ClusterOption = HERE) -> None:
    """Issue fresh certificates, before or after the old ones expire."""
    folder = folder_of(cluster)
    settings = load_cluster(folder)
    if not settings.tls:
        raise InvalidInput("this cluster was made on loopback, so it has no certificates to renew")
    if (rotation := Rotation(folder)).step and all(map(is_fit, rotation.sites)):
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
