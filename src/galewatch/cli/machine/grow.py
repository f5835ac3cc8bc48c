"""`galewatch machine`: list, add, remove and replace the machines of a running cluster.

Each command changes the cluster, and then rewrites DIR to match. One that was interrupted can be run again.
"""

import asyncio
from collections import Counter
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
import typer
from rich.console import Console
from rich.table import Table
from typer import Argument, Option

from galewatch.actuators import credentials
from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect, folder_of
from galewatch.cli.machine.bundle import bundle, renew, secrets
from galewatch.cli.machine.rotate import rotate
from galewatch.client import Client
from galewatch.cluster.config import ZONES, Machine, ReasonerSettings, load_cluster
from galewatch.cluster.folder import parse_machine, write_cluster, write_file
from galewatch.errors import InvalidInput
from galewatch.gateway.api.machines import Listed

POLL_S = 0.5
FORMER = "former.json"

Address = Annotated[str, Argument(metavar="NAME=HOST:PORT", help="The new machine.")]

app = typer.Typer(
    help="Change the machines, or their credentials, while the cluster runs.", no_args_is_help=True
)


@app.command("list")
def list_machines(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """Show each machine, and how many groups it reasons for."""

    async def run() -> list[Listed]:
        async with connect(cluster, token) as client:
            return await _listed(client)

    listed = asyncio.run(run())
    if json:
        return typer.echo(msgspec.json.encode(listed))
    table = Table("machine", "address", "zone", "log", "groups", "replicas", box=None)
    for one in listed:
        m, state = one.machine, "voting" if one.voting else "silent"
        table.add_row(m.name, f"{m.host}:{m.port}", str(m.zone), "yes" * m.holds_log, str(one.groups), state)
    return Console(markup=False).print(table)


@app.command()
def add(
    address: Address,
    zone: Annotated[
        int | None, Option(min=0, max=ZONES - 1, help="By default, the one with the fewest machines.")
    ] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Add a machine for a gateway, replicas and an executor. It takes its share once it is started."""
    folder, name = _signing_folder(cluster), parse_machine(address, 0, holds_log=False).name

    async def run() -> None:
        async with connect(cluster, token) as client:
            machines = await _machines(client)
            sizes = Counter(machine.zone for machine in machines.values())
            usual = machines[name].zone if name in machines else min(range(ZONES), key=sizes.__getitem__)
            await _post(client, "", {"machine": address, "zone": usual if zone is None else zone})
            _rewrite(folder, await _machines(client))

    asyncio.run(run())
    typer.echo(f"Added {name}. {_how_to_start(folder, name)}")


@app.command()
def remove(name: str, cluster: ClusterOption = HERE, token: TokenOption = None) -> None:
    """Remove a machine that holds no log, running or not. Its groups move within its zone."""
    folder = folder_of(cluster)
    listed_here = any(machine.name == name for machine in load_cluster(folder).machines)

    async def run() -> None:
        async with connect(cluster, token) as client:
            if not listed_here and name not in await _machines(client):
                raise InvalidInput(f"no machine is named {name!r}")
            await client.call("DELETE", f"/v1/machines/{quote(name, safe='')}", repeatable=True)
            _rewrite(folder, await _machines(client))

    asyncio.run(run())
    typer.echo(f"Removed {name}. Its votes no longer count, and it can be stopped.")
    _warn_of_copy(folder, name)


@app.command()
def replace(
    old: Annotated[str, Argument(help="A log member, running or not.")],
    address: Address,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Replace a log member. If that still runs, the new one copies the whole log before it votes."""
    folder, new = _signing_folder(cluster), parse_machine(address, 0, holds_log=True)
    name = new.name
    _check_name_is_new(folder, new)

    async def run() -> None:
        async with connect(cluster, token) as client:

            async def replaced() -> bool:
                answer = await _post(client, f"/{quote(old, safe='')}/successor", {"machine": address})
                return bool(answer["replaced"])

            async def list_newcomer() -> None:
                machines = await _machines(client)
                if old in machines:
                    machines[name] = parse_machine(address, machines.pop(old).zone, holds_log=True)
                _rewrite(folder, machines)

            if not await replaced():
                await list_newcomer()
                typer.echo(f"{_how_to_start(folder, name)} Waiting for it to copy the log.")
                while not await replaced():
                    # Another command has rewritten DIR from the log's list, which still names the old one.
                    if all(machine.name != name for machine in load_cluster(folder).machines):
                        await list_newcomer()
                    await asyncio.sleep(POLL_S)
            _rewrite(folder, await _machines(client))

    asyncio.run(run())
    typer.echo(f"{name} has replaced {old}, which can be stopped. Give the other machines new bundles.")
    _warn_of_copy(folder, old)


@app.command()
def refresh(cluster: ClusterOption = HERE, token: TokenOption = None) -> None:
    """Rewrite DIR from the log's list of machines, which healing may have changed."""
    folder = folder_of(cluster)

    async def run() -> None:
        async with connect(cluster, token) as client:
            _rewrite(folder, await _machines(client))

    asyncio.run(run())
    typer.echo(f"The members are {', '.join(member.name for member in load_cluster(folder).log_machines)}.")


for command in bundle, secrets, renew, rotate:
    app.command()(command)


async def _post(client: Client, path: str, body: dict[str, object]) -> Any:
    return await client.call("POST", f"/v1/machines{path}", body, repeatable=True, expect_s=2)


async def _listed(client: Client) -> list[Listed]:
    return msgspec.convert(await client.call("GET", "/v1/machines", expect_s=2), list[Listed])


async def _machines(client: Client) -> dict[str, Machine]:
    return {one.machine.name: one.machine for one in await _listed(client)}


def _signing_folder(cluster: Path) -> Path:
    folder = folder_of(cluster)
    if load_cluster(folder).tls and not (folder / "ca.key").exists():
        raise InvalidInput("a new machine needs a certificate: run this in the folder that holds ca.key")
    return folder


def _former(folder: Path) -> list[Machine]:
    path = folder / FORMER
    try:
        return msgspec.json.decode(path.read_bytes(), type=list[Machine]) if path.exists() else []
    except msgspec.DecodeError as error:
        raise InvalidInput(f"{path}: {error}") from None


def _check_name_is_new(folder: Path, new: Machine) -> None:
    """A running machine believes the folder that it was started from, and would dial the old address."""
    for former in _former(folder):
        if former.name == new.name and (former.host, former.port) != (new.host, new.port):
            raise InvalidInput(
                f"machines may still know {new.name} as {former.host}:{former.port}: choose a new name"
            )


def _rewrite(folder: Path, machines: dict[str, Machine]) -> None:
    """The founding settings go: the log has them, and a new machine should not be handed old ones.

    The reasoner stays if it names servers to which `OPENAI_API_KEY` may go.
    """
    cluster = load_cluster(folder)
    names_servers = any(credentials.name_in(model.url) is None for model in cluster.reasoner.models)
    reasoner = cluster.reasoner if names_servers else ReasonerSettings()
    cluster = msgspec.structs.replace(cluster, actuator=None, pager=None, archive=None, reasoner=reasoner)
    machines = {name: one for name, one in machines.items() if not cluster.is_chart_worker(name)}
    if gone := [known for known in cluster.machines if known.name not in machines]:
        write_file(folder / FORMER, msgspec.json.encode(list(dict.fromkeys(_former(folder) + gone))))
    for known in cluster.machines:
        if known.name not in machines or known.host != machines[known.name].host:
            (folder / "machines" / f"{known.name}.pem").unlink(missing_ok=True)
    ordered = sorted(machines.values(), key=lambda machine: not machine.holds_log)
    write_cluster(folder, msgspec.structs.replace(cluster, machines=ordered))


def _warn_of_copy(folder: Path, name: str) -> None:
    if load_cluster(folder).tls:
        typer.echo(f"{name}'s folder still opens the cluster: wipe it, or run `galewatch machine rotate`.")


def _how_to_start(folder: Path, name: str) -> str:
    return f"Run `galewatch machine bundle {name} OUT -c {folder}`, and start {name} from a copy of OUT."
