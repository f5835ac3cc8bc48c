"""A decider's side of retries, and of the orders that name an incident. See `commons/incident_orders.py`."""

from galewatch.errors import InvalidInput
from galewatch.gate import records
from galewatch.gate.decider.aftermath.retries import Retries
from galewatch.gate.decider.context import Component, Context
from galewatch.gate.decider.orders import Orders
from galewatch.policy.world import Need


class IncidentOrders(Component):
    def __init__(self, context: Context, orders: Orders, retries: Retries) -> None:
        super().__init__(context)
        self._orders, self._retries = orders, retries

    def check_retry(self, order: records.Retry) -> None:
        """Raises if the target is unknown, or has no such action to take again."""
        self._summary.check_kind(order.kind)
        if not self._summary.knows(need := Need(order.kind, order.target)):
            of = self._actions[order.kind].target
            raise InvalidInput(f"target: the inventory has no {of} {order.target!r}")
        self._retries.check(need, order.prefix)

    def candidates(self, order: records.IncidentOrder) -> list[tuple[int, str]]:
        """Lists the targets that the order would cover as members, each after its action's number."""
        if order.kind not in self._actions:
            return []
        if order.verb == "retry":
            return self._retries.halted(order.kind, order.prefix)
        return [
            (act.number, act.target)
            for act in self._targets.live.values()
            if act.kind == order.kind and act.approve_by is not None
            if max(act.position, act.awaits_from) <= order.prefix
        ]

    def obey(self, order: records.Retry | records.IncidentOrder, targets: list[str]) -> None:
        for need in (Need(order.kind, target) for target in targets):
            if isinstance(order, records.Retry) or order.verb == "retry":
                self._retries.ask_for(need)
            elif act := self._targets[self._summary.key_of(need)].unfinished:
                is_approved = order.verb == "approve"
                self._orders.approve(
                    records.Approve(act.id, is_approved, author=order.author, reason=order.reason)
                )
