"""`status` and `doctor`."""

import asyncio
import contextlib
import time

import typer
from rich.filesize import decimal

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.incidents import say_incidents
from galewatch.cli.output import fate, held_subject, plain, say, say_json, say_table
from galewatch.client.checks import Check
from galewatch.client.client import Client, Json, Rejected
from galewatch.errors import Unavailable
from galewatch.times import clock

UNMATCHED_SHOWN = 5
STATUS_PATIENCE_S = 4.0
ASK_AGAIN_S = 0.25
ROWS_SHOWN = 10
ROWS_MAX = 100_000
HOLD_ENDS = {
    "release": "released",
    "recovery": "its symptom has gone",
    "deploy": "the next deploy",
    "person": "released (an old veto)",
}


def status(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """Show each machine and site, and what waits for a person. Exits with 1 if the cluster cannot decide."""

    async def read() -> tuple[list[Json], Json | None, Json | None, list[Json]]:
        async with connect(cluster, token, STATUS_PATIENCE_S) as client:
            overview = _overview(client, ROWS_MAX if json else ROWS_SHOWN)
            return await asyncio.gather(client.statuses(), overview, _last_heard(client), _sites(client))

    machines, overview, last_heard, sites = asyncio.run(read())
    can_decide = overview is not None and not overview["cannot_decide"]
    if json:
        say_json({"machines": machines, "overview": overview, "last_heard": last_heard, "sites": sites})
    else:
        _say_ready(machines, can_decide)
        _say_unheard(last_heard or {})
        _say_machines(machines, can_decide)
        _say_sites(sites)
        if overview:
            _say_overview(overview)
    raise typer.Exit(0 if can_decide else 1)


def doctor(cluster: ClusterOption = HERE, token: TokenOption = None, json: JsonOption = False) -> None:
    """Check that the cluster can see, act and page. It changes nothing. Exits with 1 unless all is well."""

    async def examine() -> list[Check]:
        async with connect(cluster, token, STATUS_PATIENCE_S) as client:
            return await client.doctor()

    checks = asyncio.run(examine())
    if json:
        say_json({"checks": checks})
    for check in () if json else checks:
        first, *others = check["detail"].split("\n")
        verdict = plain("ok    ", "green") if check["ok"] else plain("FAIL  ", "bold red")
        say(verdict, plain(f"{check['name']:<12}", "bold"), first)
        for line in others:
            say(f"{'':<18}{line}")
    raise typer.Exit(0 if all(check["ok"] for check in checks) else 1)


async def _last_heard(client: Client) -> Json | None:
    with contextlib.suppress(Unavailable, Rejected):
        by_signal: Json = (await client.call("GET", "/v1/signals"))["last_heard"]
        return by_signal
    return None


async def _sites(client: Client) -> list[Json]:
    with contextlib.suppress(Unavailable, Rejected):
        sites: list[Json] = await client.call("GET", "/v1/sites")
        return sites
    return []


def _say_sites(sites: list[Json]) -> None:
    """Those that are in order come last. It says nothing while no site has a name."""

    def row(site: Json) -> list[object]:
        state = plain(site["state"].replace("_", " "), "green" if site["state"] == "ok" else "red")
        read = f"{clock(site['source_read_at'])} by {site['follower']}" if site["follower"] else ""
        return [site["name"] or "(no name)", state, f"{site['hosts']:,}", f"{site['services']:,}", read]

    if any(site["name"] for site in sites):
        rows = map(row, sorted(sites, key=lambda site: site["state"] == "ok"))
        say_table("Sites", ["name", "state", "hosts", "services", "source read"], rows)


def _say_unheard(last_heard: Json) -> None:
    unheard, advice = [name for name, ts in last_heard.items() if ts is None], "Run `galewatch doctor`."
    if unheard and len(unheard) == len(last_heard):
        say(f"No declared signal has ever arrived, so the agent sees nothing. {advice}", style="bold red")
    elif unheard:
        say(f"Signals that have never arrived: {', '.join(unheard)}. {advice}", style="yellow")


async def _overview(client: Client, limit: int) -> Json | None:
    """Replicas are silent for a moment after a new setting, which is no outage. So that is asked again.

    A machine that has not been upgraded yet does not say whether it can decide.
    """
    deadline = time.monotonic() + STATUS_PATIENCE_S
    with contextlib.suppress(Unavailable):
        while True:
            overview: Json = await client.call("GET", "/v1/overview", query={"limit": limit})
            if not overview.setdefault("cannot_decide", None) or time.monotonic() > deadline:
                return overview
            await asyncio.sleep(ASK_AGAIN_S)
    return None


def _say_ready(machines: list[Json], can_decide: bool) -> None:
    ready = f"{sum(machine['ready'] for machine in machines)} of {len(machines)} machines are ready"
    say(
        f"{ready}." if can_decide else f"{ready}, and nothing can be decided.",
        style="" if can_decide else "bold red",
    )


def _say_machines(machines: list[Json], can_decide: bool) -> None:
    def row(machine: Json) -> list[object]:
        if "error" in machine:
            return [machine["node"], plain("no answer", "red"), *[""] * 5]
        state = (
            plain("ready", "green")
            if machine["ready"]
            else plain(f"waits for {machine['waiting_for']}", "yellow")
        )
        counts = [f"{machine[name]:,}" for name in ("head", "decisions", "reasoner_calls")]
        room = "" if machine["free_bytes"] is None else decimal(machine["free_bytes"])
        if (days := machine.get("disk_days_left")) is not None:
            room += f", {days:,.1f} days"
        return [machine["node"], state, machine["leader"] or "none", *counts, room]

    say_table(
        "Machines",
        ["name", "state", "leader", "head", "decisions", "reasoner calls", "room"],
        map(row, machines),
    )
    for machine in machines:
        for part in (machine.get("gate") or {}).get("parts", ()):
            if not part["is_running"]:
                say(f"The {part['name']} of {machine['node']}'s gate is not running.", style="yellow")
            elif part["behind_s"]:
                delay = f"has held {machine['node']}'s gate back for {part['behind_s']} s"
                say(f"The {part['name']} {delay}.", style="yellow")
    # Each counts only the disks that it is in touch with, so the highest count is the best informed.
    if copies := [
        machine["fewest_copies"] for machine in machines if machine.get("fewest_copies") is not None
    ]:
        say(f"Fewest copies of any acknowledged entry: {max(copies)}.")
    # A machine that cannot tell says true. One that says false has asked a majority, so it speaks for all.
    if all(machine.get("archive_moving", True) for machine in machines):
        if can_decide:
            say("Some of the log may still be only in a former archive. Keep that one.")
        else:
            say("If the archive has been changed lately, keep the former archive for now.")
    for machine in machines:
        for trouble in machine.get("troubles", ()):
            say(f"{machine['node']}: {trouble['summary']}", style="bold red")
        for warning in machine.get("warnings", ()):
            say(f"{machine['node']}: {warning['summary']}", style="yellow")
        if ignored := machine.get("unmatched", {}).get("ignored"):
            say(f"{machine['node']}: {ignored:,} events of other clusters were ignored, under `match`")
        if (unmatched := machine.get("unmatched")) and unmatched["series"]:
            counts = f"{unmatched['series']:,} series lately, and {unmatched['events']:,} events in all"
            say(f"{machine['node']}: telemetry matches nothing in the inventory: {counts}", style="yellow")
            for example in unmatched["examples"][:UNMATCHED_SHOWN]:
                names = [f"{of}={example[of]}" for of in ("service", "host", "tenant") if of in example]
                say(f"    {example['signal']}  {' '.join(names) or 'with no label for its subject'}")


def _say_overview(overview: Json) -> None:
    controls, counts = overview["controls"], overview["counts"]
    say()
    if cause := overview["cannot_decide"]:
        say(f"Nothing can be decided: {cause}.", style="bold red")
    # A cluster of 0.9.0 has one stop and no list.
    for stop in controls.get("stops") or filter(None, [controls["stop"]]):
        say(f"Stopped by {stop['author']}: {stop.get('reason', 'no reason given')}", style="bold red")
    if controls["actuator"]:
        say("Modes: ", ", ".join(f"{kind} {set_to['mode']}" for kind, set_to in controls["modes"].items()))
    else:
        say("Shadow mode: there is no actuator, so nothing is executed.")
    say(
        f"Configuration version {overview['version']}. Open slots: {counts['open_slots']:,}. "
        f"Blocked: {counts['blocked']:,}. Silent series: {counts['silent_series']:,}."
    )
    if open_incidents := [found for found in overview.get("incidents", ()) if found["state"] == "open"]:
        say()
        say(f"Open incidents: {overview['incident_totals']['open']:,}", style="bold red")
        say_incidents(open_incidents)
    say_table(
        "Holds",
        ["target", "actions", "by", "reason", "until"],
        (
            [
                held_subject(hold),
                ", ".join([hold.get("kind") or "all", *hold.get("also_binds", ())]),
                hold["author"],
                hold.get("reason", ""),
                clock(hold["expires"]) if hold.get("expires") else HOLD_ENDS[hold.get("until", "release")],
            ]
            for hold in controls["holds"]
        ),
    )
    say_table(
        f"Unfinished actions: {counts['unfinished']:,}",
        ["id", "action", "target", "state"],
        ([act["id"], act["kind"], act["target"], fate(act)] for act in overview["unfinished"]),
    )
    say_table(
        f"In force: {counts['in_force']:,}",
        ["id", "action", "target", "by"],
        (
            [
                f["action"],
                f["kind"] + " (shadow)" * f["shadow"] + " (half done)" * f["half_done"],
                f["target"],
                f["by"],
            ]
            for f in overview["in_force"]
        ),
    )
    say_table(
        "Left the inventory under an action (resolve it to free its budget)",
        ["id", "action", "target"],
        ([one["action"], one["kind"], one["target"]] for one in overview.get("departed", ())),
    )
    say_table(
        "Fullest budgets",
        ["rule", "scope", "used"],
        ([use["rule"], use["scope"], f"{use['used']} of {use['limit']}"] for use in overview["budgets"]),
    )
    say_table(
        "Pages",
        ["raised", "state", "summary"],
        ([clock(page["time"]), _page_state(page), page["summary"]] for page in overview["pages"]),
    )


def _page_state(page: Json) -> object:
    return "resolved" if page["resolved"] else plain("open" if page["delivered"] else "undelivered", "red")
