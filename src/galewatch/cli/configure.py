"""`policy` and `inventory`: check a file, compare it with what is in force, try it, and apply it."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer
from rich.console import Console
from rich.progress import Progress
from typer import Argument, Option
from yarl import URL

from galewatch.backtest.backtest import backtest
from galewatch.backtest.prometheus import base_url
from galewatch.backtest.trial import Findings, Trial, last_seconds, read_entries, read_world
from galewatch.cli.connection import HERE, ClusterOption, JsonOption, SiteOption, TokenOption, connect
from galewatch.cli.durations import duration_option
from galewatch.cli.orders import ask
from galewatch.cli.output import plain, say, say_json, say_table
from galewatch.client.answers import as_answer_to
from galewatch.errors import InvalidInput, Unavailable
from galewatch.policy.caps import implied_caps
from galewatch.policy.difference import FieldChange, inventory_changes, policy_changes
from galewatch.policy.folder import read_policy_text
from galewatch.policy.inventory import Inventory, parse_inventory
from galewatch.policy.json_schema import json_schema
from galewatch.policy.parse import check_as_written, default_policy_text, parse_accepted_policy, parse_policy
from galewatch.policy.schema import Policy
from galewatch.policy.sites import replacing
from galewatch.policy.world import World

PATIENCE_S = 90.0
ROWS_SHOWN = 50

File = Annotated[Path, Argument(exists=True, dir_okay=False)]
PolicyPath = Annotated[Path, Argument(exists=True, metavar="PATH", help="A file, or a folder of them.")]
Yes = Annotated[bool, Option("--yes", "-y", help="Apply without asking.")]

policy = typer.Typer(help="Check, compare, test and apply a policy.", no_args_is_help=True)
inventory = typer.Typer(help="Check, compare and apply an inventory.", no_args_is_help=True)


@policy.command("show")
def show_policy(
    default: Annotated[bool, Option("--default", help="The built-in one. This needs no cluster.")] = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Print the policy in force, as it was written."""
    text = (
        default_policy_text().decode()
        if default
        else msgspec.json.decode(_get(cluster, token, "/v1/policy"))["text"]
    )
    typer.echo(text, nl=False)


@policy.command("schema")
def print_schema() -> None:
    """Print a JSON Schema of the policy file, for editors. This needs no cluster."""
    typer.echo(msgspec.json.format(msgspec.json.encode(json_schema())).decode())


@policy.command("check")
def check_policy(file: PolicyPath, json: JsonOption = False) -> None:
    """Validate a file or a folder. This needs no cluster."""
    found = parse_policy(read_policy_text(file))
    counts = {name: len(getattr(found, name)) for name in ("signals", "conditions", "actions", "rules")}
    if json:
        say_json(counts | {"implied_caps": implied_caps(found)})
        return
    _say_valid(file, counts)
    for name, cap in implied_caps(found).items():
        say(f"{cap.action} has no budget for the fleet, so a cap of {cap.share:.0%} applies, as {name}.")


@policy.command("diff")
def diff_policy(
    file: PolicyPath,
    exit_code: Annotated[
        bool, Option("--exit-code", help="Exit with 1 on a difference, and with 2 on any error.")
    ] = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Show what a file or a folder would change."""
    try:
        new = parse_accepted_policy(text := read_policy_text(file))
        changes = _edits(_world(cluster, token), new, text)
    except (Unavailable, OSError) as error:
        if exit_code:
            raise InvalidInput(str(error)) from None
        raise
    (say_json if json else _say_changes)(changes)
    raise typer.Exit(int(exit_code and bool(changes)))


@policy.command("apply")
def apply_policy(
    file: PolicyPath,
    yes: Yes = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Show what a file or a folder changes, ask, and apply it to the running cluster as one edit."""
    new = parse_accepted_policy(text := read_policy_text(file))
    _apply("policy", text, lambda world: _edits(world, new, text), yes, json, cluster, token)
    if json:
        return
    controls = msgspec.json.decode(_get(cluster, token, "/v1/controls"))
    for kind, set_to in controls["modes"].items():
        if controls["actuator"] and (lacks := set_to.get("lacks")):
            say(f"{kind} is in shadow mode, since {lacks} is unset. Give it with `galewatch settings set`.")
        elif controls["actuator"] and set_to["mode"] == "shadow":
            say(f"{kind} is in shadow mode, and is not executed until `galewatch mode {kind} live`.")


@policy.command("test")
def test_policy(
    file: PolicyPath,
    last: Annotated[float, duration_option("How much history to replay.")] = 900,
    prometheus: Annotated[
        str | None, Option(metavar="URL", help="Replay this server's history in place of the log's.")
    ] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
    site: Annotated[str | None, Option(help="The site whose history --prometheus has.")] = None,
) -> None:
    """Replay stored evidence under a file, and show what it would have done. The cluster is only read."""
    candidate = parse_accepted_policy(text := read_policy_text(file))
    if last < 1:
        raise typer.BadParameter("--last must be at least 1 s")

    if site and prometheus is None:
        raise typer.BadParameter("--site goes with --prometheus, since the log has every site")

    listed = msgspec.json.decode(_get(cluster, token, "/v1/sites"))
    matches = {found["name"]: tuple(found["match"]) for found in listed}
    if site and site not in matches:
        raise InvalidInput(f"there is no site {site!r}. `galewatch status` lists them")
    errors = Console(stderr=True)
    progress = Progress(console=errors, transient=True, disable=not errors.is_terminal)

    async def from_log() -> Findings:
        async with connect(cluster, token) as client:
            window = await last_seconds(client, last)
            world = await read_world(client)
            check_as_written(candidate, text, world.policy)
            trial = Trial(world, candidate, window, matches)
            task = progress.add_task("Replaying", total=window.last - window.first + 1)
            async for entry in read_entries(client, window):
                await trial.fetch_labels(client, entry)
                trial.replay(entry)
                progress.advance(task, entry.count)
            return trial.findings()

    async def from_prometheus(base: URL) -> Findings:
        async with connect(cluster, token) as client:
            world = await read_world(client)
        check_as_written(candidate, text, world.policy)
        task, now = progress.add_task("Replaying", total=last), round(time.time(), 3)
        return await backtest(
            base,
            world,
            candidate,
            max(1, now - last),
            now,
            lambda done: progress.update(task, completed=done),
            matches,
            site or "",
        )

    with progress:
        found = asyncio.run(from_log() if prometheus is None else from_prometheus(base_url(prometheus)))
    (say_json if json else _say_findings)(found)


@inventory.command("show")
def show_inventory(cluster: ClusterOption = HERE, token: TokenOption = None, site: SiteOption = None) -> None:
    """Print the inventory in force."""
    typer.echo(_get(cluster, token, "/v1/inventory", site).decode())


@inventory.command("accept")
def accept_inventory(
    loss: Annotated[str | None, Argument(help="Its name, from the page or from `status`.")] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    site: SiteOption = None,
    json: JsonOption = False,
) -> None:
    """Say that a large loss, which discovery is holding back, is real. Any other loss is refused."""
    answer = ask(cluster, token, "POST", "/v1/inventory/accept", {"loss": loss}, query=_at(site))
    say_json(answer) if json else say(f"Removed {answer['removed']}.")


@inventory.command("check")
def check_inventory(file: File, json: JsonOption = False) -> None:
    """Validate a file. This needs no cluster."""
    found = parse_inventory(file.read_bytes())
    counts = {name: len(getattr(found, name)) for name in ("hosts", "tenants", "services")}
    say_json(counts) if json else _say_valid(file, counts)


def _say_valid(file: Path, counts: dict[str, int]) -> None:
    say(f"{file} is valid ({', '.join(f'{name}: {count:,}' for name, count in counts.items())}).")


@inventory.command("diff")
def diff_inventory(
    file: File,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
    site: SiteOption = None,
) -> None:
    """Show what a file would change."""
    compare = _comparison(parse_inventory(file.read_bytes()), site, cluster, token)
    (say_json if json else _say_changes)(compare(_world(cluster, token)))


@inventory.command("apply")
def apply_inventory(
    file: File,
    yes: Yes = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
    site: SiteOption = None,
) -> None:
    """Show what a file changes, ask, and apply it. It replaces only the sites that it lists subjects of."""
    compare = _comparison(parse_inventory(text := file.read_bytes()), site, cluster, token)
    _apply("inventory", text, compare, yes, json, cluster, token, site)


def _comparison(
    new: Inventory, site: str | None, cluster: Path, token: str | None
) -> Callable[[World], list[FieldChange]]:
    named_sites = {listed["name"] for listed in ask(cluster, token, "GET", "/v1/sites", query=_at(site))} - {
        ""
    }

    def compare(world: World) -> list[FieldChange]:
        return inventory_changes(
            *replacing.before_and_after(world.topology.inventory(), new, site, named_sites)
        )

    return compare


def _at(site: str | None) -> dict[str, str]:
    return {} if site is None else {"site": site}


def _get(cluster: Path, token: str | None, path: str, site: str | None = None) -> bytes:
    def as_written(body: bytes, delimited: bool) -> bytes:
        as_answer_to("GET", path)(body, delimited)
        return body

    async def get() -> bytes:
        async with connect(cluster, token) as client:
            return bytes(await client.request("GET", path, query=_at(site), expect_s=10, read=as_written))

    return asyncio.run(get())


def _world(cluster: Path, token: str | None) -> World:
    return _world_and_generation(cluster, token)[0]


def _world_and_generation(cluster: Path, token: str | None) -> tuple[World, int | None]:
    async def read() -> tuple[World, int | None]:
        async with connect(cluster, token) as client:
            return await read_world(client), client.generation

    return asyncio.run(read())


def _edits(world: World, new: Policy, text: bytes) -> list[FieldChange]:
    check_as_written(new, text, world.policy)
    return policy_changes(world.policy, new)


def _apply(
    what: str,
    text: bytes,
    compare: Callable[[World], list[FieldChange]],
    yes: bool,
    json: bool,
    cluster: Path,
    token: str | None,
    site: str | None = None,
) -> None:
    world, generation = _world_and_generation(cluster, token)
    changes = compare(world)
    if not json:
        _say_changes(changes)
    if changes and not yes:
        if json:
            raise InvalidInput(
                f"--json asks nothing, so give --yes too. `{what} diff` shows what would change"
            )
        typer.confirm(f"Apply this {what}?", abort=True)

    async def put() -> Any:
        async with connect(cluster, token, PATIENCE_S) as client:
            query = {"replaces": str(world.version), **_at(site)}
            return await client.request(
                "PUT",
                f"/v1/{what}",
                query=query,
                body=text,
                repeatable=True,
                expect_s=30,
                read=as_answer_to("PUT", f"/v1/{what}"),
                generation=generation,
            )

    answer = asyncio.run(put())
    if json:
        say_json(answer | {"changes": changes})
    else:
        say(f"The {what} is in force, as version {answer['version']}.")


def _say_changes(changes: list[FieldChange]) -> None:
    def show(value: object) -> str:
        return msgspec.json.format(msgspec.json.encode(value), indent=0).decode()

    # Removals come first, since they are what a long list must not hide.
    for change in sorted(changes, key=lambda change: change.new is not None)[:ROWS_SHOWN]:
        path = ".".join(change.path)
        if change.old is None:
            say(f"+ {path}: {show(change.new)}", style="green")
        elif change.new is None:
            say(f"- {path}: {show(change.old)}", style="red")
        else:
            say(f"~ {path}: {show(change.old)} -> {show(change.new)}", style="yellow")
    added, removed = sum(c.old is None for c in changes), sum(c.new is None for c in changes)
    summary = f"{added:,} added, {removed:,} removed, {len(changes) - added - removed:,} changed."
    say(
        summary if changes else "No difference.",
        " `diff --json` lists them all." * (len(changes) > ROWS_SHOWN),
    )


def _say_findings(found: Findings) -> None:
    first, last = found.window.first, found.window.last
    source = f"positions {first:,} to {last:,}" if found.window.since is None else "from Prometheus"
    say(f"Replayed {found.events:,} events over {found.seconds:,.0f} s ({source}).")
    if first != 1:
        say("Facts, deploys and actions from before that are unknown to both sides.")
    say_table(
        "Decisions",
        ["action", "outcome", "in force", "candidate"],
        (
            [t.kind, t.outcome, t.current, plain(t.candidate, "bold" * (t.candidate != t.current))]
            for t in found.tallies
        ),
    )
    say_table(
        f"Targets treated differently: {len(found.differences):,}",
        ["action", "target", "in force", "candidate"],
        (msgspec.structs.astuple(difference) for difference in found.differences[:ROWS_SHOWN]),
    )
    say_table(
        f"Pages under the candidate: {len(found.pages):,}",
        ["summary"],
        ([p] for p in found.pages[:ROWS_SHOWN]),
    )
    for doubt in found.doubts:
        say(f"{doubt}.")
    if found.unmatched:
        say(f"{found.unmatched:,} samples counted for nothing: the present inventory lacks their subjects.")
    if found.no_samples:
        say(f"These signals had no samples, so what reads them is untested: {', '.join(found.no_samples)}.")
    if not (found.differences or found.doubts or (found.no_samples and not found.events)):
        say()
        say("Both policies take the same actions.")
