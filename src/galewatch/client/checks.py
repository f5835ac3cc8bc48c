"""The form of `doctor`'s checks, and those that can be made while the cluster gives no answer."""

from collections.abc import Mapping, Sequence
from typing import Any, Literal, TypedDict, get_args

CheckName = Literal[
    "machines", "signals", "unmatched", "actuators", "prometheus", "paging", "tokens", "sites"
]
"""The last is made only while some site has a name."""


class Check(TypedDict):
    name: CheckName
    ok: bool
    detail: str
    """One finding a line."""


def check(name: CheckName, problems: Sequence[str], if_none: str, notes: Sequence[str] = ()) -> Check:
    """A note is worth telling, and fails nothing."""
    return Check(name=name, ok=not problems, detail="\n".join([*(problems or [if_none]), *notes]))


def machines(statuses: Sequence[Mapping[str, Any]]) -> Check:
    """Each is a machine's `/v1/status`, or has only `node` and `ready` if it gave none."""
    problems = [
        f"{one['node']} waits for {one['waiting_for']}. If that lasts, read that machine's output."
        if "waiting_for" in one
        else f"{one['node']} does not answer. Start it with `galewatch node`, or mend its network."
        for one in statuses
        if not one["ready"]
    ]
    troubles = [f"{one['node']}: {its['summary']}" for one in statuses for its in one.get("troubles", ())]
    return check("machines", problems, f"All {len(statuses)} machines are ready.", troubles)


def without_an_answer(statuses: Sequence[Mapping[str, Any]], cause: str, error: str) -> list[Check]:
    """What could not be checked is not ok. The error may be long, so it is quoted once."""
    _, first, *others, _ = get_args(CheckName)
    return [
        machines(statuses),
        check(first, [f"Not checked: {cause}.", error], ""),
        *(check(name, [f"Not checked: {cause}."], "") for name in others),
    ]
