"""Makes the row by which the history lists an order: who gave it, what it was about, and what came of it.

A row holds no setting's value, no token and no refusal's message, since any of those may quote a secret.
"""

import msgspec

from galewatch.gate import records
from galewatch.gate.given_order import GivenOrder
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.memory import OrderAnswer


def row_for(record: records.Order, answer: OrderAnswer, clock: Clock) -> GivenOrder | None:
    """Returns None for a record that is no person's order, or is only the first step of one."""
    order = record.order if isinstance(record, records.Refused) else record
    is_first_step = isinstance(order, records.Intent) and not (order.outcome or answer.error)
    if is_first_step or not (described := _describe(order, is_refused=bool(answer.error))):
        return None
    command, target, detail = described
    if isinstance(order, records.IncidentOrder) and not answer.error:
        detail += f" for {answer.covered:,}" + (f": {', '.join(answer.targets)}" if answer.targets else "")
    return GivenOrder(
        position=clock.position,
        time=float(clock.time),
        by=order.author,
        order=command,
        target=target,
        reason=order.reason,
        result="refused" if answer.error else "done",
        detail=detail,
        error=answer.error,
        decision=answer.decision,
    )


def with_decision(row: GivenOrder, decision: bytes) -> GivenOrder:
    """Marks a person's action as refused if the decision on it says that a rule blocked it."""
    if msgspec.json.decode(decision)["outcome"] != "blocked":
        return row
    return msgspec.structs.replace(row, result="refused", error="blocked")


def _describe(order: records.Order, is_refused: bool) -> tuple[str, str | None, str] | None:
    """Returns the first word of the order's command, its target, and the rest of it in a few words."""
    match order:
        case records.Stop():
            return "stop" if order.stopped else "resume", None, ""
        case records.Hold():
            target = f"incident {order.incident}" if order.incident else order.target or None
            subject = order.subject if order.select else None
            details = [order.kind, subject, order.placed_by and f"of {order.placed_by}"]
            return "hold" if order.held else "release", target, " ".join(filter(None, details))
        case records.SetMode():
            return "mode", order.kind, order.mode
        case records.Request():
            return "act", order.target, order.kind
        case records.Retry():
            return "retry", order.target, order.kind
        case records.IncidentOrder():
            return order.verb, f"incident {order.incident}", order.kind
        case records.Approve():
            return "approve" if order.approved else "cancel", _target_of(order), order.action
        case records.Resolve():
            return "resolve", _target_of(order), f"{order.action} {order.state}"
        case records.Retract():
            target = order.subject.get("service") or next(iter(order.subject.values()), None)
            return "retract", target, f"{order.signal} {order.retraction.first} to {order.retraction.last}"
        case records.Setting():
            return "settings", order.name, "set" if order.value or order.digest else "unset"
        case records.Grant(is_login=True):
            return "login", None, "; ".join(map(str, order.rights))
        case records.Grant():
            return "token", order.name, f"create {'; '.join(map(str, order.rights))}"
        case records.Revoke():
            return "token", order.name, "revoke"
        case records.Enlist():
            changes = {"add": [machine.name for machine in order.machines], "remove": order.without}
            steps = [f"{verb} {name}" for verb, names in changes.items() for name in names]
            return "machine", next(iter(changes["add"] + order.without), None), ", ".join(steps)
        case records.Configure() if order.founders or order.room:  # Every member tries to found the cluster.
            return ("init", None, "") if order.founders and not is_refused else None
        case records.Configure():
            return order.command or ("policy" if order.policy else "inventory"), None, "apply"
        case records.Intent():
            return order.command, None, order.what
        case records.NewGeneration():  # One with no purpose is the log's own.
            return ("recover", None, f"generation {order.generation}") if order.purpose else None
        case records.Follow() | records.SourceRead() | records.SourcesRead():
            return None
    raise AssertionError(f"nothing says how to list an order of the type {type(order).__name__}")


def _target_of(order: records.Approve | records.Resolve) -> str | None:
    return order.subject[1] if order.subject else None
