"""The commands with which people stay in charge."""

import asyncio
import contextlib
import enum
import shlex
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import quote

import msgspec
import typer
from typer import Argument, Option

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.decisions import say_decision
from galewatch.cli.durations import duration_option
from galewatch.cli.local import stop_locally
from galewatch.cli.output import fate, held_subject, printable, say, say_json
from galewatch.client import Client
from galewatch.client.lifts import of_other_people, signed
from galewatch.errors import InvalidInput, Unavailable
from galewatch.matchers import Matchers, as_typed, canonical
from galewatch.policy.parse import parse_accepted_policy
from galewatch.policy.schema import Params
from galewatch.times import clock

LISTING_S = 4.0
"""How long `stop` waits for the open attempts. The stop holds already, even if every gate is down."""

_ORDERED = {
    "approve": ("Approved", "awaits approval of {}"),
    "cancel": ("Cancelled", "awaits approval of {}"),
    "retry": ("Asked for another", "has halted after {}"),
}
"""For each order that names an incident: what it has done, and what it looks for."""
_COVERING = "target", "select", "incident"

Of = enum.StrEnum("Of", ["host", "tenant", "service"])
Mode = enum.StrEnum("Mode", ["live", "approve", "shadow"])
Ending = enum.StrEnum("Ending", ["done", "failed"])

Reason = Annotated[str, Option("--reason", "-m", help="Goes into the log with your token's name.")]
Kind = Annotated[str, Argument(help="A kind of action, such as drain_host.")]
TargetId = Annotated[str, Argument(help="The id of a host, tenant or service.")]
OfOption = Annotated[
    Of | None, Option(help="Which, if several share the id. A selector is of hosts by default.")
]
Held = Annotated[list[str] | None, Argument(metavar="[TARGET]", help="The id of a host, tenant or service.")]
RackOption = Annotated[list[str] | None, Option(metavar="RACK", help="Short for --select rack=RACK.")]
SelectOption = Annotated[
    list[str] | None, Option(metavar="MATCHER", help="Such as role=db. If repeated, all must match.")
]
KindOption = Annotated[str | None, Option(help="Only this kind of action, such as drain_host.")]
ActionId = Annotated[str, Argument(help="The action's id, from `status` or `decisions`.")]
AnyActionId = Annotated[str | None, Argument(metavar="[ACTION]", help="The action's id, or give --incident.")]
IncidentOption = Annotated[int | None, Option(metavar="ID", min=1, help="The members of this incident.")]
AtMostOption = Annotated[int | None, Option(min=1, help="With --incident: only so many, the oldest first.")]
KeyOption = Annotated[
    str, Option(help="Running it again with this key repeats the answer, and does no more.")
]
PrefixOption = Annotated[
    int | None,
    Option(min=0, help="Only what was waiting at this position, from `incidents --json`. By default, now."),
]


def ask(cluster: Path, token: str | None, method: str, path: str, json: object = None, **options: Any) -> Any:
    """The client gives an order one key, so it takes effect once, however many machines it is sent to."""

    async def call() -> Any:
        async with connect(cluster, token) as client:
            return await client.call(method, path, json, repeatable=True, **options)

    return asyncio.run(call())


def stop(
    reason: Reason = "",
    local: Annotated[
        bool, Option("--local", help="Through the machine that runs here. Needs no token or certificate.")
    ] = False,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Stop all actions, fleet-wide. Those not yet sent are cancelled, and running ones aborted."""
    is_bundle = (cluster / "cluster.json").exists() and not (cluster / "client.json").exists()
    if local or is_bundle:
        stop_locally(cluster, reason)
        attempts = None
    else:
        try:
            ask(cluster, token, "POST", "/v1/stop", {"reason": reason})
        except (InvalidInput, Unavailable):
            typer.echo("On any of the machines, `galewatch stop --local` is another way.", err=True)
            raise
        attempts = asyncio.run(_open_attempts(cluster, token))
    if attempts is None:
        say("Stopped. Attempts that are open may still run; `galewatch status` lists them.")
    elif attempts:
        say("Stopped. These attempts are still open, and are aborted if their target allows:")
        for one in attempts:
            say(f"  {one['kind']} {one['target']}: {one['id']}, attempt {one['attempt']}")
    else:
        say("Stopped. No attempt is open.")


async def _open_attempts(cluster: Path, token: str | None) -> list[dict[str, Any]] | None:
    """Nothing is claimed after a stop, so the list is complete. None if it could not be read."""
    with contextlib.suppress(InvalidInput, Unavailable, TimeoutError):
        async with asyncio.timeout(LISTING_S), connect(cluster, token) as client:
            seen = await client.call("GET", "/v1/overview?limit=100000")
            return [action for action in seen["unfinished"] if action["state"] != "pending"]
    return None


def resume(
    own: Annotated[bool, Option("--own", help="Lift only your own stop.")] = False,
    placed_by: Annotated[
        list[str] | None, Option(metavar="NAME", help="Lift this person's stop too. It may be repeated.")
    ] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Lift your stop and Galewatch's own. Another person's must be named or confirmed.

    Fails if actions are still stopped.
    """
    if own and placed_by:
        raise InvalidInput("give either --own or --placed-by")
    # The head is read first, so the prefix covers no stop that the check has not seen.
    head, me = (ask(cluster, token, "GET", path) for path in ("/v1/head", "/v1/whoami"))
    if not (own or me.get("scope")):  # The gate lets either lift no other person's.
        _check_meant(ask(cluster, token, "GET", "/v1/controls")["stops"], me["name"], placed_by or [])
    order = {"reason": reason, "prefix": head["position"], "own": own}
    answer = ask(cluster, token, "POST", "/v1/resume", order, generation=head["generation"])
    for lifted in answer["lifted"]:
        say(f"Lifted the stop by {signed(lifted)}.")
    if answer["stopped"]:
        whose = signed(*answer["stops"])
        raise InvalidInput(f"actions are still stopped by {whose}")
    say("Resumed. Whatever still needs an action is decided again.")


def _check_meant(stops: list[dict[str, Any]], sender: str, named: list[str]) -> None:
    """Raises unless the sender has named, or now confirms, each stop that another person gave."""
    others = [stop for stop in of_other_people(stops, sender) if stop["author"] not in named]
    whose = signed(*others)
    if not others or (sys.stdin.isatty() and typer.confirm(printable(f"Lift the stop by {whose} too?"))):
        return
    names = [*named, *(stop["author"] for stop in others)]
    command = shlex.join(["galewatch", "resume", *(word for name in names for word in ("--placed-by", name))])
    raise InvalidInput(
        f"nothing was lifted, because actions are stopped by {whose}. To lift that too, run `{command}`."
        " To lift only your own stop, give --own"
    )


def hold(
    target: Held = None,
    rack: RackOption = None,
    select: SelectOption = None,
    incident: IncidentOption = None,
    of: OfOption = None,
    kind: KindOption = None,
    expires: Annotated[float | None, duration_option("Release it after this long.")] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Keep every action, or one kind, off a target, what a selector matches, or an incident's members."""
    order = _covered(target or [], rack or [], select or [], incident, of, as_typed) | {
        "kind": kind,
        "reason": reason,
    }
    held = ask(cluster, token, "POST", "/v1/hold", order | {"expires_s": expires})
    if json:
        say_json(held)
        return
    until = f" until {clock(held['expires'])}" if "expires" in held else ""
    note = f", but {held['note']}" if "note" in held else ""
    note += f". It covers {held['covers']:,} now" if held.get("covers") else ""
    say(f"{_subject_is(held)} on hold", f" for {kind}" * bool(kind), until, note, ".")
    if left_out := held.get("leaves_out"):
        say(f"It leaves out {', and '.join(left_out)}.", style="yellow")
    if old := held.get("cut_short"):
        end = clock(old["expires"]) if "expires" in old else "released"
        say(f"This cuts short the hold by {signed(old)}, which was to last until {end}.", style="yellow")


def release(
    target: Held = None,
    rack: RackOption = None,
    select: SelectOption = None,
    incident: IncidentOption = None,
    of: OfOption = None,
    kind: KindOption = None,
    placed_by: Annotated[
        str | None, typer.Option(metavar="NAME", help="Lift this person's, and leave your own.")
    ] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Lift a hold, by its target or by the same matchers in any order. A veto is a hold on one kind."""
    order = _covered(target or [], rack or [], select or [], incident, of, Matchers) | {
        "kind": kind,
        "reason": reason,
    }
    order["placed_by"] = placed_by
    try:
        held = ask(cluster, token, "POST", "/v1/release", order)
    except InvalidInput as error:
        raise InvalidInput(f"{error}{_other_holds(cluster, token, order)}") from None
    if json:
        say_json(held)
        return
    others = _other_holds(cluster, token, order)
    say(f"{_subject_is(held)} released", f" for {kind}" * bool(kind), others, ".")


def _covered(
    words: list[str],
    racks: list[str],
    select: list[str],
    incident: int | None,
    of: Of | None,
    read: Callable[[list[str], str], Matchers],
) -> dict[str, Any]:
    """In `--select a=b c=d`, the parser takes the second matcher for a target."""
    if select and all("=" in word or "!~" in word for word in words):
        words, select = [], select + words
    if len(words) + bool(racks or select) + bool(incident) != 1:
        raise InvalidInput("give either one TARGET, or --rack or --select, or --incident")
    if incident:
        return {"incident": incident, "of": of}
    if len(racks) > 1 or "" in racks:
        raise InvalidInput("--rack takes one rack. For several, use --select 'rack=~r1|r2'")
    if racks and of not in (None, "host"):
        raise InvalidInput(f"--rack is for hosts, and a {of} has no rack")
    matchers = canonical(read([*select, *(f'rack="{rack}"' for rack in racks)], "--select"))
    return {"target": words[0], "of": of} if words else {"select": list(matchers), "of": of}


def _subject_is(held: dict[str, Any]) -> str:
    return f"The {held_subject(held)} {'is' if held['target'] else 'are'}"


def _other_holds(cluster: Path, token: str | None, order: dict[str, Any]) -> str:
    """Those on the same target or selector, and the selectors that cover that target."""
    holds, target = ask(cluster, token, "GET", "/v1/controls")["holds"], order.get("target")
    same = [hold for hold in holds if all(hold.get(name) == order.get(name) for name in _COVERING)]
    kinds = dict.fromkeys(
        (f"--kind {hold['kind']}" if hold.get("kind") else "every kind") + f" by {hold['author']}"
        for hold in same
    )
    said = f". It is still held for {', '.join(kinds)}" if kinds else ""
    sorts = {hold["of"] for hold in holds if target and hold["select"] and order["of"] in (None, hold["of"])}
    sorts |= {order["of"] or "host" for hold in holds if target and hold.get("incident")}
    for of in sorted(sorts):
        with contextlib.suppress(InvalidInput, Unavailable):  # It may not be of that sort.
            for hold in ask(cluster, token, "GET", "/v1/why", query={"target": target, "of": of})["holds"]:
                if not hold["target"]:
                    said += f". A hold on the {held_subject(hold)} still covers it"
    return said


def mode(
    kind: Kind,
    mode: Annotated[Mode, Argument(help="Execute at once, only after approval, or never.")],
    expires: Annotated[float, duration_option("How long an action waits for approval.")] = 900,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Set how one kind of action is carried out."""
    order: dict[str, object] = {"kind": kind, "mode": mode, "expires_s": expires, "reason": reason}
    answer = ask(cluster, token, "POST", "/v1/mode", order)
    if json:
        say_json(answer)
        return
    in_force, lacks = answer["mode"], answer.get("lacks")
    say(
        f"{kind} is in {in_force} mode",
        "." if in_force == mode else f", and in {mode} mode once there is an {lacks}.",
    )


def approve(
    action: AnyActionId = None,
    incident: IncidentOption = None,
    kind: KindOption = None,
    at_most: AtMostOption = None,
    prefix: PrefixOption = None,
    key: KeyOption = "",
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Let a pending action run, or an incident's actions of one kind. Each is checked again first."""
    order = {"kind": kind, "at_most": at_most, "prefix": prefix, "key": key, "reason": reason}
    _rule_on("approve", action, incident, order, cluster, token, json)


def cancel(
    action: AnyActionId = None,
    incident: IncidentOption = None,
    kind: KindOption = None,
    at_most: AtMostOption = None,
    prefix: PrefixOption = None,
    key: KeyOption = "",
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Cancel a pending action, or abort a running one. The agent takes it again only on a new symptom.

    With --incident, cancel the members' actions of one kind that await approval.
    """
    order = {"kind": kind, "at_most": at_most, "prefix": prefix, "key": key, "reason": reason}
    _rule_on("cancel", action, incident, order, cluster, token, json)


def retry(
    target: Annotated[str | None, Argument(help="A host, tenant or service, or give --incident.")] = None,
    incident: IncidentOption = None,
    kind: Annotated[str, Option(help="The kind of the step, such as power_cycle.")] = "",
    at_most: AtMostOption = None,
    prefix: PrefixOption = None,
    key: KeyOption = "",
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Have the agent take its last step once more, if that failed or did not help. Every rule binds it."""
    if not kind:
        raise InvalidInput("say which step to take again, as in --kind power_cycle")
    if (target is None) == (incident is None):
        raise InvalidInput("give either one TARGET, or --incident")
    if target and at_most:
        raise InvalidInput("--at-most needs --incident")
    order: dict[str, Any] = {"kind": kind, "prefix": prefix, "key": key, "reason": reason}
    if incident:
        _order_members("retry", incident, order | {"at_most": at_most}, cluster, token, json)
    elif (answer := ask(cluster, token, "POST", "/v1/retry", order | {"target": target})) and json:
        say_json(answer)
    else:
        say(f"The agent will take {kind} of {target} once more, if it is still needed and the rules allow.")


def _rule_on(
    verb: str,
    action: str | None,
    incident: int | None,
    order: dict[str, Any],
    cluster: Path,
    token: str | None,
    json: bool,
) -> None:
    if incident and action is None:
        if not order["kind"]:
            raise InvalidInput(f"say which actions of the incident to {verb}, as in --kind drain_host")
        _order_members(verb, incident, order, cluster, token, json)
    elif action is None or incident:
        raise InvalidInput("give either the id of one ACTION, or --incident with --kind")
    elif given := [name for name in ("kind", "at_most", "prefix") if order.pop(name) is not None]:
        raise InvalidInput(f"--{given[0].replace('_', '-')} needs --incident")
    else:
        _order_action(cluster, token, action, verb, order, json)


def _order_members(
    verb: str, incident: int, order: dict[str, Any], cluster: Path, token: str | None, json: bool
) -> None:
    answer = ask(cluster, token, "POST", f"/v1/incidents/{incident}/{verb}", order)
    if json:
        say_json(answer)
        return
    done, state = _ORDERED[verb]
    kind, count, targets = order["kind"], answer["covered"], answer["targets"]
    if not count:
        say(f"Nothing was covered: no member of incident {incident} that you may order {state.format(kind)}.")
        return
    more = f" and {count - len(targets):,} more" if count > len(targets) else ""
    left = f" That leaves {answer['left']:,}." if answer["left"] else ""
    say(f"{done} {kind} for {count:,}: {', '.join(targets)}{more}.{left}")


def resolve(
    action: ActionId,
    state: Annotated[Ending, Argument(help="What you found at the target.")],
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
) -> None:
    """Say what became of an action whose outcome is unknown, or that could not be aborted."""
    _order_action(cluster, token, action, "resolve", {"state": state, "reason": reason})


def _order_action(
    cluster: Path, token: str | None, action: str, verb: str, body: dict[str, str], json: bool = False
) -> None:
    found = ask(cluster, token, "POST", f"/v1/actions/{quote(action, safe='')}/{verb}", body)
    if json:
        say_json(found)
    else:
        say(f"{found['kind']} {found['target']}: ", fate(found))


def act(
    kind: Kind,
    target: TargetId,
    param: Annotated[list[str] | None, Option(metavar="NAME=VALUE", help="Such as to=v41.")] = None,
    override_hold_down: Annotated[
        bool, Option("--override-hold-down", help="Skip the hold-down, and no other rule. Needs --reason.")
    ] = False,
    key: Annotated[
        str | None, Option(help="Running it again with this key repeats the answer, not the action.")
    ] = None,
    reason: Reason = "",
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Take an action yourself, under the policy's rules. Exits with 1 if a rule blocks it."""
    if override_hold_down and not reason:
        raise InvalidInput("--override-hold-down needs a --reason")
    if odd := [text for text in param or () if "=" not in text]:
        raise InvalidInput(f"--param: {odd[0]!r} is not NAME=VALUE")
    given = dict(text.split("=", 1) for text in param or ())

    async def run() -> dict[str, Any]:
        async with connect(cluster, token) as client:
            params = await _as_declared(client, kind, given) if given else {}
            return await client.act(
                kind, target, key=key, params=params, override_hold_down=override_hold_down, reason=reason
            )

    decision = asyncio.run(run())
    (say_json if json else say_decision)(decision)
    if decision["action"] and not json:
        say("Action: ", fate(ask(cluster, token, "GET", f"/v1/actions/{decision['action']['id']}")))
    raise typer.Exit(1 if decision["outcome"] == "blocked" else 0)


async def _as_declared(client: Client, kind: str, given: dict[str, str]) -> Params:
    """Only the policy can tell the number 1.10 from the version 1.10."""
    text = (await client.call("GET", "/v1/policy"))["text"]
    action = parse_accepted_policy(text.encode()).actions.get(kind)
    params: Params = dict(given)
    for name, declared in action.params.items() if action else ():
        if name in given and isinstance(declared.value, float):
            try:
                params[name] = msgspec.json.decode(given[name], type=float)
            except msgspec.DecodeError:
                raise InvalidInput(f"--param: {name} is a number, and {given[name]!r} is not") from None
    return params
