"""0.9.0 had one arbiter. Its state is now divided between the deciders and the commons."""

from typing import Any

import msgspec

from galewatch.evidence.causes import Excuse
from galewatch.gate.result import Excused
from galewatch.policy.world import split_key


def divide_the_arbiter(state: dict[str, Any]) -> None:
    arbiter = state["arbiter"]
    # The longest idle came first. Numbers below zero keep that order, and are older than any position.
    ranks = state["memory"].get("totals", {}).pop("ranks", {})
    arbiter["ranks"] = {name: [rank, at - len(ranks)] for at, (name, rank) in enumerate(ranks.items())}
    outages = {"by_name": arbiter.pop("outages", {}), "excused": {}}
    for key, target in sorted(arbiter["targets"].items()):
        if "excuse" in target and (excuse := msgspec.convert(target["excuse"], Excuse)).stands:
            outages["excused"][split_key(key)[1]] = msgspec.to_builtins(Excused(excuse.culprit, excuse.kind))
    state["commons"] = {"brakes": arbiter.pop("brakes", {}), "outages": outages}
    _name_kinds_in_pages(state["memory"].get("pages", {}), arbiter["targets"])


def _name_kinds_in_pages(pages: dict[str, Any], targets: dict[str, Any]) -> None:
    """Routing used to look up the kind of a target's unfinished action. Each request now carries it."""
    for source, given in pages.get("given", {}).items():
        if act := targets.get(source.removeprefix("target "), {}).get("unfinished"):
            for _, request in given:
                request[6:] = [act["kind"]]
