"""The options of every command that talks to a running cluster."""

from pathlib import Path
from typing import Annotated

from typer import Option

from galewatch.client import Client

ClusterOption = Annotated[
    Path,
    Option("--cluster", "-c", envvar="GALEWATCH_CLUSTER", help="The cluster's folder, or its client.json."),
]
TokenOption = Annotated[
    str | None, Option("--token", envvar="GALEWATCH_TOKEN", help="Instead of the one in client.json.")
]
SiteOption = Annotated[str | None, Option("--site", help="The site whose own names are used.")]
JsonOption = Annotated[bool, Option("--json", help="Print JSON.")]

HERE = Path()


def folder_of(cluster: Path) -> Path:
    return cluster if cluster.is_dir() else cluster.parent


def connect(cluster: Path, token: str | None, patience_s: float = 15.0) -> Client:
    return Client(
        cluster / "client.json" if cluster.is_dir() else cluster, token=token, patience_s=patience_s
    )
