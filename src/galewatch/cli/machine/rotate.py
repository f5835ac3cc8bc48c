"""`galewatch machine rotate`: new certificates and a new token, while the cluster runs."""

import asyncio
import contextlib
from pathlib import Path
from typing import get_args

import aiohttp
import msgspec
import typer

from galewatch.cli.connection import HERE, ClusterOption, TokenOption, connect, folder_of
from galewatch.client import Client
from galewatch.cluster.config import LocalMachine, Machine, load_cluster
from galewatch.cluster.folder import gateway_url, write_cluster
from galewatch.cluster.rotation import LAST_STEP, Rotation
from galewatch.errors import InvalidInput
from galewatch.gate.records import Role
from galewatch.gateway.api.machines import Credentials, Listed
from galewatch.log.ledger.tokens import FIRST_TOKEN, is_successor, name_a_successor

POLL_S = 0.5
ANSWER_S = 3.0

_REPLACES = "a rotation put it in client.json, in place of "
"""With a token's name, this is the new token's reason. So the log says which tokens a folder has held."""
_STEPS = {
    1: "trust a new authority beside the old. Give every client the new client.json and ca.pem.",
    2: "show certificates from the new authority. Clients without the new ca.pem will fail.",
    3: "trust only the new authority.",
}


def rotate(cluster: ClusterOption = HERE, token: TokenOption = None) -> None:
    """Replace the certificates and client.json's token, so that old copies of DIR open nothing."""
    folder = folder_of(cluster)
    if not load_cluster(folder).tls:
        raise InvalidInput("this cluster was made on loopback, so it has no certificates to rotate")
    asyncio.run(_rotate(folder, token))


async def _rotate(folder: Path, token: str | None) -> None:
    rotation = Rotation(folder)
    if not rotation.step:
        async with connect(folder, token) as client:
            await _check_machines(client, folder)
            reason = _REPLACES + await _name_of_token(folder)
            order = {
                "name": name_a_successor(),
                "roles": get_args(Role),
                "reason": reason,
            }
            made = await client.call("POST", "/v1/tokens", order)
        write_cluster(folder, load_cluster(folder), made["token"])
        rotation.advance()
    while step := rotation.step:
        typer.echo(f"Step {step} of {LAST_STEP}: {_STEPS[step]}")
        typer.echo("Give every machine a new bundle, and restart them in turn.")
        async with connect(folder, None) as client:
            cluster = load_cluster(folder)
            await _await_restarts(client, folder, cluster.machines)
            if cluster.chart:
                await _await_restarts(client, folder, await _listed(client))
            await _check_machines(client, folder)
            if step == LAST_STEP:
                await _revoke_old_tokens(client)
        rotation.advance()
    typer.echo("Rotated. Give clients the final ca.pem, and look for strangers in `galewatch token list`.")


async def _name_of_token(folder: Path) -> str:
    """Of the one in `client.json`. One that has expired or been revoked opens nothing anyway."""
    async with connect(folder, None) as client:
        with contextlib.suppress(InvalidInput):
            return str((await client.call("GET", "/v1/credentials"))["token"])
    return FIRST_TOKEN


async def _listed(client: Client) -> list[Machine]:
    listed = msgspec.convert(await client.call("GET", "/v1/machines", expect_s=2), list[Listed])
    return [one.machine for one in listed]


async def _check_machines(client: Client, folder: Path) -> None:
    cluster = load_cluster(folder)
    differing = {one.name for one in await _listed(client)} ^ {one.name for one in cluster.machines}
    if odd := [name for name in differing if not cluster.is_chart_worker(name)]:
        raise InvalidInput(
            f"the cluster and this folder disagree about {', '.join(sorted(odd))}: "
            "finish that change of machines here, and then run this again"
        )


async def _await_restarts(client: Client, folder: Path, machines: list[Machine]) -> None:
    cluster = load_cluster(folder)
    wanted, told = (
        {one.name: LocalMachine(folder, cluster, one, folder).fingerprint() for one in machines},
        None,
    )
    urls = {one.name: gateway_url(cluster, one) for one in machines}
    async with client.access.session(ANSWER_S) as session:

        async def is_current(name: str) -> bool:
            url = f"{client.access.urls.get(name, urls[name])}/v1/credentials"
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with session.get(url, raise_for_status=True) as response:
                    found = msgspec.json.decode(await response.read(), type=Credentials)
                    return found.certificates == wanted[name]
            return False

        while True:
            answers = await asyncio.gather(*map(is_current, wanted))
            if not (waiting := [name for name, current in zip(wanted, answers, strict=True) if not current]):
                return
            if waiting != told:
                typer.echo(f"Waiting for {', '.join(told := waiting)}.")
            await asyncio.sleep(POLL_S)


async def _revoke_old_tokens(client: Client) -> None:
    ours = (await client.call("GET", "/v1/credentials"))["token"]
    reasons = {token["name"]: token.get("reason", "") for token in await client.call("GET", "/v1/tokens")}
    replaced, old, newer = {FIRST_TOKEN}, set[str](), set[str]()
    for name, why in reversed(reasons.items()):  # Newest first, so a reason can name only an older token.
        if name in replaced or why.startswith(_REPLACES):
            old.add(name)
            replaced.add(why.removeprefix(_REPLACES) if why.startswith(_REPLACES) else name)
        elif ours in newer and not (reasons[ours] or why) and is_successor(name):
            # A rotation that 0.8.0 began gave no reason, so only their names tell which tokens it replaces.
            old.add(name)
        newer.add(name)
    for name in reasons:
        if name != ours and name in old:
            await client.call("POST", "/v1/tokens/revoke", {"name": name, "reason": "rotated"})
            typer.echo(f"Revoked the token {name}.")
