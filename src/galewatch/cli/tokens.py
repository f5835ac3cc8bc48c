"""`token create`, `token list` and `token revoke`."""

import asyncio
import enum
from datetime import UTC, datetime
from typing import Annotated, Any

import typer
from typer import Argument, Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.durations import duration_option
from galewatch.cli.orders import Reason, ask
from galewatch.cli.output import say, say_json, say_table

CONFIRM_S = 3.0
"""How long `token revoke` waits for each machine to show that it knows."""
_ROLE_HELP = "Once for each. An admin may also operate, an operator approve, and an approver read."
_SELECT_HELP = "Limits its orders to the targets that match, such as team=pay. If repeated, all must match."

Role = enum.StrEnum("Role", ["send", "read", "approve", "operate", "admin"])

app = typer.Typer(help="Create, list and revoke bearer tokens.", no_args_is_help=True)


@app.command("create")
def create_token(
    name: Annotated[str, Argument(help="The author of whatever is ordered with it.")],
    role: Annotated[list[Role], Option(help=_ROLE_HELP)],
    select: Annotated[list[str] | None, Option(metavar="MATCHER", help=_SELECT_HELP)] = None,
    expires: Annotated[float | None, duration_option("How long it works. By default, for good.")] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Print a new token. It cannot be shown again."""
    # A gateway of 0.9.0 would read `operate` as today's `admin`. It refuses an order that has `select`.
    order = {"name": name, "roles": role, "select": select or None, "expires_s": expires, "reason": reason}
    made = ask(cluster, token, "POST", "/v1/tokens", order)
    say_json(made) if json else say(made["token"])


@app.command("list")
def list_tokens(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """List the tokens' names, roles and scopes."""
    found = ask(cluster, token, "GET", "/v1/tokens")
    if json:
        say_json(found)
    else:
        say_table("Tokens", ["name", "roles", "made by", "expires", "only for"], map(_row, found))


def _row(listed: dict[str, Any]) -> list[str]:
    roles, select = ", ".join(listed["roles"]), ", ".join(listed.get("select", ()))
    if "login" in listed:
        return [listed["name"], "; ".join(listed["login"]), "login", _when(listed["expires"]), ""]
    return [listed["name"], roles, listed["author"], _when(listed["expires"]), select]


def _when(expires: float | None) -> str:
    return "never" if expires is None else f"{datetime.fromtimestamp(expires, UTC):%Y-%m-%d %H:%M} UTC"


@app.command("revoke")
def revoke_token(
    name: str, reason: Reason = "", cluster: ClusterOption = HERE, token: TokenOption = None
) -> None:
    """Revoke a token, or all of a person's logins, on every machine. The one in client.json is admin."""
    ask(cluster, token, "POST", "/v1/tokens/revoke", {"name": name, "reason": reason})
    say(f"The token {name} is revoked.")

    async def unconfirmed() -> list[str]:
        async with connect(cluster, token, CONFIRM_S) as client:
            machines = list(client.access.urls)
            confirmed = await asyncio.gather(*map(client.has_current_tokens, machines))
            return [machine for machine, has in zip(machines, confirmed, strict=True) if not has]

    if machines := asyncio.run(unconfirmed()):
        say(
            f"Not confirmed by {', '.join(machines)}. A machine that is cut off gives that token its metrics"
            " and status, and nothing else, until it is back.",
            style="yellow",
        )
