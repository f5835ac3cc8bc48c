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
