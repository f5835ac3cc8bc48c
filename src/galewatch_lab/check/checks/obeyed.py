"""People stay in charge: their orders are kept, shown and obeyed.

An order takes effect at its position on every action that no executor has claimed. So each call that the
target got is traced to its claim in the log, and judged by what had been ordered up to there.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

from galewatch_lab.check.api import Action, Approve, Hold, Order, Request, Stop
from galewatch_lab.check.fleet import Subject
from galewatch_lab.check.promises import Check, Findings
from galewatch_lab.check.reading.controls import Controls, as_sent, switch_of
from galewatch_lab.check.reading.history import History
from galewatch_lab.check.reading.log import LOG_TIME_ERROR_S, Log
from galewatch_lab.check.reading.outages import Outages
from galewatch_lab.check.record import ControlsRead, Execute, OrderSent, Reconfigured, Record, Restore


def check_obeyed(record: Record, log: Log, history: History, outages: Outages, findings: Findings) -> None:
    _check_kept(record, log, history, findings)
    _check_scopes(record, log, history, findings)
    _check_late(record, log, findings)
    _check_shown(record, log, history, findings)
    slack = LOG_TIME_ERROR_S + record.clock_error_s
    lost = [(log.time_at(each.kept) - slack, each.time) for each in record.all(Restore)]
    for call in record.all(Execute):
        if call.id not in history.acts or call.time >= history.complete_until - record.clock_error_s:
            continue
        claim = history.claims.get((call.id, call.attempt))
        if claim is None and any(since <= call.time < until for since, until in lost):
            continue
        findings.expect(
            Check.CLAIMED_FIRST,
            claim is not None
            and (log.time_at(claim) <= call.time + slack or call.time >= outages.log_time_right_until),
            lambda: f"the target got {call}, which was claimed at {claim and log.time_at(claim)}",
        )
        decision, action = history.acts[call.id]
        policy = log.edits.policy_at(decision.position)
        if claim is not None and (kind := policy.actions.get(action.kind)):
            host = policy.host_of(policy.remedy(action.kind, action.params))
            subject = Subject(kind.target, action.target)
            # A void attempt was claimed, so only what is in force at the next claim stops that one.
            since = decision.position if call.attempt == 1 else claim
            by_operator = history.operator_asked(decision, claim)
            forbids = partial(
                Controls.forbids, kind=action.kind, subject=subject, host=host, by_operator=by_operator
            )
            _check_claim(log, action, forbids, since, claim, findings)
            _check_not_cancelled(log, history, call, claim, findings)
            if (
                call.attempt == 1
                and (late_s := history.approval_late_s(log, decision, action, claim)) is not None
            ):
                findings.expect(
                    Check.APPROVED,
                    late_s <= LOG_TIME_ERROR_S,
                    lambda: f"{decision.label} was claimed at {claim}, and approved {late_s:.1f} s too late",
                )


def _check_kept(record: Record, log: Log, history: History, findings: Findings) -> None:
    first_sent: dict[str, float] = {}
    for sent in sorted(record.all(OrderSent), key=lambda sent: sent.invoked):
        since = first_sent.setdefault(sent.order.reason, sent.invoked)
        if sent.status == 200:
            position = history.ordered_at.get(sent.order)
            findings.expect(
                Check.ORDER_KEPT,
                position is not None and position > history.head_before(since),
                lambda: f"{sent} is at {position}, and {history.head_before(since)} had been seen before it",
            )
    for change in record.all(Reconfigured):
        position = log.edits.configured_at.get(change.replaces)
        findings.expect(
            Check.ORDER_KEPT,
            position is not None and position > history.head_before(change.sent),
            lambda: f"the change of version {change.replaces}, sent at {change.sent}, is at {position}",
        )


def _check_scopes(record: Record, log: Log, history: History, findings: Findings) -> None:
    """Judges the answers to scoped orders. A forbidden order that takes effect breaks other checks too."""
    if not log.orders.scoped:
        return
    statuses: dict[Order | str, set[int]] = defaultdict(set)
    for sent in record.all(OrderSent):
        statuses[sent.order].add(sent.status)
    for request in history.requests.values():
        statuses[request.key].add(200)
    copies: dict[Order | str, list[int]] = defaultdict(list)
    for position, order in log.orders.scoped.items():
        if isinstance(order, Order | Request):
            copies[order.key if isinstance(order, Request) else as_sent(order)].append(position)
    for given, positions in copies.items():
        are_forbidden = [position in log.orders.forbidden for position in positions]
        # One that lifts something is also forbidden if it finds only other people's words.
        lifts = (isinstance(given, Stop) and not given.stopped) or (
            isinstance(given, Hold) and not given.held
        )
        place, answers = "outside" if all(are_forbidden) else "within", statuses[given]
        if answers:
            findings.expect(
                Check.IN_SCOPE,
                200 not in answers
                if all(are_forbidden)
                else lifts or any(are_forbidden) or 403 not in answers,
                lambda: f"{given} at {positions} is {place} its scope, and got {answers}",
            )


def _check_late(record: Record, log: Log, findings: Findings) -> None:
    tries: dict[Order, list[OrderSent]] = {}
    for sent in record.all(OrderSent):
        tries.setdefault(sent.order, []).append(sent)
    for earlier, lift in log.orders.lifts:
        if earlier in tries and lift in tries:
            findings.expect(
                Check.LATE_ORDER,
                min(sent.invoked for sent in tries[earlier])
                <= max(sent.returned for sent in tries[lift]) + record.clock_error_s,
                lambda: f"{tries[lift]} was over before {tries[earlier][0]}, which it then lifted",
            )


def _check_shown(record: Record, log: Log, history: History, findings: Findings) -> None:
    for read in record.all(ControlsRead):
        if (view := read.view) is None:
            continue

        def as_shown(controls: Controls) -> bool:
            return (
                bool(controls.stops) == (view.stop is not None)
                and (view.stops is None or controls.stops == {stop.author for stop in view.stops})
                and {hold for hold in controls.holds if hold.kind is None}
                == {switch_of(hold) for hold in view.holds if hold.kind is None}
                and all(controls.mode(kind) == shown.mode for kind, shown in view.modes.items())
            )

        known = history.head_before(read.invoked)
        findings.expect(
            Check.CONTROLS_CURRENT,
            any(map(as_shown, log.orders.during(known, log.head))),
            lambda: f"{read} fits the orders at no position from {known} on",
        )


def _check_claim(
    log: Log,
    action: Action,
    forbids: Callable[[Controls], str | None],
    since: int,
    claim: int,
    findings: Findings,
) -> None:
    meanwhile = list(log.orders.during(since, claim))
    forbidden = next(filter(forbids, meanwhile), None)
    findings.expect(
        Check.HELD,
        forbidden is None,
        lambda: f"{action} was claimed at {claim} and sent, though it was unclaimed under {forbidden}",
    )
    findings.expect(
        Check.SHADOW,
        all(controls.mode(action.kind) != "shadow" for controls in meanwhile),
        lambda: f"{action} was claimed at {claim} and sent, though it was unclaimed in shadow mode",
    )


def _check_not_cancelled(log: Log, history: History, call: Execute, claim: int, findings: Findings) -> None:
    """A cancellation is final, unless it came while an earlier attempt was claimed, and was refused."""
    first_claim = history.claims.get((call.id, 1)) or min(log.orders.claims.get((call.id, 1), [claim]))
    for position, order in log.orders.about.get(call.id, []):
        if isinstance(order, Approve) and not order.approved and position <= claim:
            findings.expect(
                Check.APPROVED,
                order not in history.taken_orders
                and position > first_claim
                and log.orders.is_claimed(call.id, position),
                lambda: f"{call} was cancelled at {position}, and claimed at {claim}",
            )
