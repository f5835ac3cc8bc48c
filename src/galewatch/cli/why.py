"""`galewatch why`: one decision, from its evidence to each replica's reasons, or one target."""

import asyncio
from datetime import UTC, datetime
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.text import Text
from rich.tree import Tree

from galewatch.cli.connection import HERE, ClusterOption, JsonOption, TokenOption, connect
from galewatch.cli.output import fate
from galewatch.client.client import Json

VALUES_SHOWN = 12


def why(
    subject: Annotated[str, typer.Argument(help="A decision's number, or a target's id.")],
    of: Annotated[
        str | None, typer.Option(help="host, tenant or service. With it, digits are an id.")
    ] = None,
    cluster: ClusterOption = HERE,
    token: TokenOption = None,
    json: JsonOption = False,
) -> None:
    """Show a decision's evidence, its rule checks, and each replica's reasons, dissenters' too.

    For a target, show its conditions, where each kind of action stands, and its last actions.
    """
    is_decision = not of and subject.isascii() and subject.isdigit()
    if is_decision and not subject.lstrip("0"):
        raise typer.BadParameter("decisions are numbered from 1")
    path = f"/v1/decisions/{subject.lstrip('0')}/why" if is_decision else "/v1/why"
    query = {} if is_decision else {"target": subject} | ({"of": of} if of else {})

    async def ask() -> Json:
        async with connect(cluster, token) as client:
            found: Json = await client.call("GET", path, query=query, expect_s=5)
            return found

    found = asyncio.run(ask())
    if json:
        typer.echo(msgspec.json.encode(found))
    else:
        Console().print(_explain(found) if is_decision else _explain_target(found))


def headline(decision: Json) -> Text:
    when = datetime.fromtimestamp(decision["time"], UTC).strftime("%Y-%m-%d %H:%M:%S UTC")
    what = f"{decision['number']}: {decision['outcome']}, {decision['kind']} {decision['subject']}"
    return _text(f"Decision {what}", "bold") + _text(f" at position {decision['position']}, {when}")


def _text(words: str, style: str = "") -> Text:
    """Names and summaries come from outside, so they get no markup and no control characters."""
    return Text("".join(c if c.isprintable() else "\N{REPLACEMENT CHARACTER}" for c in words), style)


def _positions(first: int, last: int) -> str:
    return f"position {first}" if first == last else f"positions {first} to {last}"


def _explain(found: Json) -> Tree:
    decision = found["decision"]
    tree = Tree(headline(decision))
    tree.add(_text(f"By {decision['by']}: {decision['reason']}"))
    if found["action"]:
        tree.add(_text(f"Action {found['action']['id']}: ", "bold") + fate(found["action"]))
    if found.get("expired"):
        tree.add(
            _text(
                "Some or all of its samples and votes are gone: they were older than retention_s.", "yellow"
            )
        )
    for evidence in found["evidence"]:
        _add_evidence(tree, evidence)
    caveat = "  (worded by today's policy: that of its time is not known)" * (
        found.get("policy") == "today's"
    )
    checks = tree.add(_text("Checks", "bold") + _text(caveat, "dim"))
    for check in found["checks"]:
        verdict = _text("passed ", "green") if check["passed"] else _text("failed ", "red")
        checks.add(verdict + _text(f"{check['name']}: {check['detail']}"))
    if found["votes"]:
        votes = tree.add(_text("Votes", "bold") + _text("  (one for each replica: its newest answer)", "dim"))
        for vote in found["votes"]:
            _add_vote(votes, vote, decision["outcome"] == "act")
    return tree


def _explain_target(found: Json) -> Tree:
    def pairs(labels: Json) -> str:
        return " ".join(f"{name}={value}" for name, value in labels.items() if value is not None)

    tree = Tree(_text(f"{found['of']} {found['target']}  ", "bold") + _text(pairs(found["labels"]), "dim"))
    conditions, actions = tree.add(_text("Conditions", "bold")), tree.add(_text("Actions", "bold"))
    for name, condition in found["conditions"].items():
        branch = conditions.add(_text(f"{name}: {condition['state']}"))
        for one in condition["series"]:
            labels = (
                pairs({"service": one["service"], "host": one["host"]} | (one["labels"] or {}))
                or found["target"]
            )
            labels += " (its labels cannot be read from the log)" * (one["labels"] is None)
            value = "" if one["value"] is None else f", at {one['value']:g}"
            branch.add(_text(f"{labels}: {one['state']}{value}", "red" if one["state"] == "firing" else ""))
    for kind, one in found["actions"].items():
        rule = f" ({one['rule']})" if one["rule"] else ""
        actions.add(_text(f"{kind}: {one['state']}{rule}: {one['reason']}"))
    history = tree.add(_text("History" if found["history"] else "No action so far", "bold"))
    for act in found["history"]:
        what = f"{act['kind']} {pairs(act['params'])}".strip()
        history.add(_text(f"Decision {act['decision']}, {what}: ") + fate(act))
    return tree


def _add_evidence(tree: Tree, evidence: Json) -> None:
    premise, shown = evidence["premise"], evidence["series"]
    if "deploy" in premise:
        tree.add(_text(f"Premise: {premise['deploy']} was deployed at position {premise['since']}", "bold"))
        return
    branch = tree.add(
        _text(
            f"Premise: {premise['condition']} is {premise['state']} since position {premise['since']}", "bold"
        )
    )
    if evidence.get("expired"):
        branch.add(_text("Its samples are gone.", "yellow"))
    for series in shown:
        before = [sample for sample in series["samples"] if sample["position"] <= premise["since"]]
        samples = before[-VALUES_SHOWN:]
        labels = "".join(f" {name}={value}" for name, value in (series.get("labels") or {}).items())
        subject = series["host"] or series["tenant"] or series["service"]
        line = _text(f"{evidence['signal']} on {subject}{labels}:")
        for sample in samples:
            value = "none" if sample["value"] is None else f"{sample['value']:g}"
            mark = " (retracted)" if sample["retracted"] else ""
            line += _text(f" {value}{mark}", "red" if sample["leads"] == "firing" else "")
        span = _positions(samples[0]["position"], samples[-1]["position"]) if samples else "none nearby"
        branch.add(line + _text(f"  ({span})", "dim"))
    if evidence["series_total"] > len(shown):
        branch.add(_text(f"and {evidence['series_total'] - len(shown)} more series", "dim"))


def _add_vote(tree: Tree, vote: Json, carried: bool) -> None:
    """A no always counts. An aye does not if its replica lagged, or meant other parameters."""
    stance = (
        "against" if not vote["act"] else "for, not counted" if carried and not vote["counted"] else "for"
    )
    branch = tree.add(_text(f"{vote['replica']} ({stance}): ", "bold") + _text(vote["summary"]))
    trace = branch.add(_text("Trace"))
    for step in vote["trace"]:
        trace.add(_text(step))
    lineage = vote["lineage"]

    def add_belief(parent: Tree, belief: Json) -> None:
        span = f"confidence {belief['confidence']:.2f}, {_positions(belief['first'], belief['last'])}"
        node = parent.add(_text(belief["claim"]) + _text(f"  ({span})", "dim"))
        for ground in belief["rests_on"]:
            add_belief(node, lineage[ground])

    beliefs, grounds = branch.add(_text("Beliefs")), {at for belief in lineage for at in belief["rests_on"]}
    for at, belief in enumerate(lineage):
        if at not in grounds:
            add_belief(beliefs, belief)
