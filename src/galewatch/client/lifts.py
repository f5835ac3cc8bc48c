"""Keeps a resume or a release from lifting another person's stop or hold that its sender has not named.

The client sends the head as what its caller has seen, and the log cannot tell that the caller saw nothing.
Read the head before the controls, so that its prefix covers nothing that these checks have missed.
"""

from collections.abc import Iterable
from typing import Any

from galewatch.errors import InvalidInput
from galewatch.log.ledger.tokens import speaks_for
from galewatch.matchers import Matchers, canonical

Json = dict[str, Any]

AGENT = "agent"
"""As the API names Galewatch itself. The gate's own constant would double the client's time to import."""


def may_lift_anothers(path: str, order: Json) -> bool:
    return path in ("/v1/resume", "/v1/release") and not (order.get("own") or order.get("placed_by"))


def check_lift(path: str, order: Json, controls: Json, sender: str) -> None:
    """Raises if it would lift a stop or a hold of somebody else's. Any person may end a veto by its kind."""
    if path == "/v1/resume":
        if others := of_other_people(controls["stops"], sender):
            raise InvalidInput(
                f"nothing was lifted, because actions are stopped by {signed(*others)}. To lift that too,"
                f" give the `prefix` {controls['stops'][-1]['prefix']}. To lift only your own, give `own`"
            )
        return
    there = _holds_named_by(order, controls["holds"])
    others = [hold for hold in of_other_people(there, sender) if hold.get("until", "release") == "release"]
    if others and not any(speaks_for(sender, _author(hold)) for hold in there):
        raise InvalidInput(
            f"nothing was lifted, because there is no hold by {sender} there, only by {signed(*others)}."
            " To lift another's, name them with --placed-by (`placed_by`)"
        )


def of_other_people(restraints: Iterable[Json], sender: str) -> list[Json]:
    return [one for one in restraints if _author(one) != AGENT and not speaks_for(sender, _author(one))]


def signed(*orders: Json) -> str:
    return "; ".join(f"{order['author']} ({order.get('reason', 'no reason given')})" for order in orders)


def _author(restraint: Json) -> str:
    """One that is signed by nobody cannot be named, so it goes as Galewatch's own do."""
    return restraint.get("author") or AGENT


def _holds_named_by(release: Json, holds: list[Json]) -> list[Json]:
    named = {field: release.get(field) for field in ("target", "select", "incident", "kind")}
    if select := release.get("select"):
        named |= {"select": list(canonical(Matchers(select, "select"))), "of": "host"}
    if of := release.get("of"):
        named["of"] = of
    return [hold for hold in holds if all(hold.get(field) == value for field, value in named.items())]
