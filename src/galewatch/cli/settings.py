"""`settings`: the actuators, pager, receivers, reasoner, archive, retention, inventory source and sites."""

import re
import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Argument, Option

from galewatch.actuators import credentials
from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, folder_of
from galewatch.cli.durations import seconds_in
from galewatch.cli.orders import Reason, ask
from galewatch.cli.output import say, say_json, say_table
from galewatch.errors import InvalidInput
from galewatch.executor.settings import credential_files
from galewatch.gate.records import SETTING_NAME, SETTINGS, role_of
from galewatch.gate.state import sites
from galewatch.gateway.backend import settings
from galewatch.policy.schema import Policy

_NAMES = f"{', '.join(SETTINGS)}, calls_per_s.SETTING, actuator.NAME, receiver.NAME or site.NAME"


def _known(name: str) -> str:
    if not re.fullmatch(SETTING_NAME, name):
        raise typer.BadParameter(f"{name!r} is not {_NAMES} with up to 40 letters, digits, '_' and '-'")
    return name


Name = Annotated[str, Argument(help=f"One of {_NAMES}.", callback=_known)]
Value = Annotated[
    str,
    Argument(help="A URL, a path, a duration, a matcher, or JSON. With -, it is read from standard input."),
]

app = typer.Typer(help="Show and change the settings of a running cluster.", no_args_is_help=True)


@app.command("show")
def show(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """Show each setting, and who made it."""
    found = ask(cluster, token, "GET", "/v1/settings")
    if json:
        say_json(found)
    else:
        rows = ([name, s["value"] or "unset", s["author"] or "", s["reason"]] for name, s in found.items())
        say_table("Settings", ["name", "value", "set by", "reason"], rows)
        if follower := ask(cluster, token, "GET", "/v1/controls")["follower"]:
            say(f"{follower} follows the inventory's source.")


@app.command("set")
def set_(
    name: Name,
    value: Value,
    model: Annotated[
        list[str] | None,
        Option("--model", "--reasoner-model", help="The reasoner's model. Repeat it for each zone's."),
    ] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Change a setting on every machine. A URL's password and query go to a file on each, and not the log."""
    value = sys.stdin.read().strip() if value == "-" else value
    if name in ("archive", "inventory") and value and "://" not in value:
        value = str(Path(value).absolute())
    if name == "retention_s" or (name == settings.HEAL_AFTER and value != settings.NEVER):
        value = f"{seconds_in(value):.12g}"
    if model:
        if name != "reasoner":
            raise InvalidInput("--model goes only with the reasoner")
        value = msgspec.json.encode({"models": [{"url": value, "name": one} for one in model]}).decode()
    order = {"name": name, "value": value, "reason": reason}
    answer = ask(cluster, token, "POST", "/v1/settings", order)
    if (folder_of(cluster) / "cluster.json").exists():
        _keep_credentials(folder_of(cluster), name, value, answer["value"])
    if json:
        say_json(answer)
        return
    say(f"The {name} is now {answer['value']}")
    if role_of(name) == "actuator":
        modes = ask(cluster, token, "GET", "/v1/controls")["modes"]
        say_table("Modes", ["kind", "mode"], ([kind, mode["mode"]] for kind, mode in modes.items()))


def _keep_credentials(folder: Path, name: str, value: str, logged: str) -> None:
    """In DIR too, from which the bundles of a recovered cluster are made."""
    for file in credential_files({name: logged}):
        tag = file.removeprefix(f"{name}-")[: -1 if role_of(name) == sites.ROLE else None]
        for taken in settings.check_any(name, value, Policy(1, {}, {}, {}), tag)[1]:
            credentials.keep(folder, taken)


@app.command("unset")
def unset(
    name: Name,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Do without it. A kind of action whose actuator is unset is in shadow mode."""
    answer = ask(cluster, token, "POST", "/v1/settings", {"name": name, "value": None, "reason": reason})
    if json:
        say_json(answer)
        return
    said = {
        "reasoner": "The stand-in reasons again, with its defaults.",
        settings.HEAL_AFTER: f"A lost member is replaced after {settings.HEAL_AFTER_S} s, the default.",
        "inventory": "The inventory stays as it is now.",
    }
    if role_of(name) == sites.ROLE:
        said[name] = "The site keeps its subjects and its match. Their actions wait until it is set again."
        if sites.name_in(name) not in {site["name"] for site in ask(cluster, token, "GET", "/v1/sites")}:
            said[name] = f"There is no site {sites.name_in(name)}, so nothing has changed."
    say(said.get(name, f"The cluster has no {name} now."))
