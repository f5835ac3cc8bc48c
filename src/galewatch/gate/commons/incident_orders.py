"""Judges the orders that name an incident, and retries. It runs in the commons, which knows the members.

At the order's barrier each decider lists the targets that the order could cover: those whose action of that
kind awaited approval, or had halted, at the order's prefix and still does. The commons keeps the members
that are within the author's scope, the oldest actions first, and the deciders then obey for just those.
"""

from collections.abc import Sequence

from galewatch.errors import NOT_FOUND, Refusal
from galewatch.gate import records
from galewatch.gate.lockstep import AtBarrier
from galewatch.gate.rulebook.inventory_summary import InventorySummary
from galewatch.gate.state.incidents import IncidentState, Member
from galewatch.gate.state.memory import Memory, OrderAnswer
from galewatch.gate.state.scopes import surely_in_scope
from galewatch.policy.world import target_key

TARGETS_NAMED_MAX = 20


def check_incident(state: IncidentState, incident: int) -> None:
    if incident not in state.by_id:
        cause = "closed long ago, and is forgotten" if incident <= state.last_id else "does not exist"
        raise Refusal(NOT_FOUND, f"incident {incident} {cause}. `galewatch incidents` lists them")


def choose_targets(
    order: records.Retry | records.IncidentOrder,
    reports: Sequence[AtBarrier],
    summary: InventorySummary,
    memory: Memory,
) -> tuple[list[str], OrderAnswer]:
    """Returns the targets that an order covers, and the answer to it."""
    summary.check_kind(order.kind)
    only_restrains = isinstance(order, records.IncidentOrder) and order.verb == "cancel"
    if order.prefix < memory.controls.generation_at and not only_restrains:
        raise Refusal("stale", f"the cluster was recovered or restored after position {order.prefix}")
    if isinstance(order, records.Retry):
        for refused in (report.refusal for report in reports if report.refusal):
            refused.raise_if_refused()
        return [order.target], OrderAnswer(covered=1, targets=(order.target,))
    check_incident(memory.incidents, order.incident)
    of, members = summary.policy.actions[order.kind].target, memory.incidents.members

    def is_covered(target: str) -> bool:
        membership = members.get(Member(order.incident, target_key(of, target)))
        if membership is None or membership.has_left or membership.joined > order.prefix:
            return False
        labels = (
            summary.fleet.labels_of(of, target) if order.scope and target in summary.targets[of] else None
        )
        return surely_in_scope(order.scope, labels)

    candidates = sorted(candidate for report in reports for candidate in report.candidates)
    eligible = [target for _, target in candidates if is_covered(target)]
    chosen = eligible[: order.at_most]
    named = tuple(chosen[:TARGETS_NAMED_MAX])
    return chosen, OrderAnswer(covered=len(chosen), left=len(eligible) - len(chosen), targets=named)
