"""Kubernetes Nodes' conditions as samples of the metric `kubernetes_node_condition`. No IO."""

import math
from collections.abc import Mapping

from galewatch.evidence.event import Event
from galewatch.policy.schema import Policy

METRIC = "kubernetes_node_condition"
EVERY_S = 10.0

Statuses = Mapping[str, Mapping[str, str]]
"""By node, and then by the condition's type. A node's are replaced, and never changed in place."""


def are_read_by(policy: Policy) -> bool:
    metric = policy.labels.signals.get(METRIC, METRIC)
    return any((one.metric or name) == metric and not one.query for name, one in policy.signals.items())


class NodeConditions:
    def __init__(self) -> None:
        self._sent: Statuses = {}
        self._confirmed_at = -math.inf

    def due(self, statuses: Statuses, now: float, confirmed_at: float) -> list[Event]:
        """Those that have changed, and about every `EVERY_S` all of them, if the source has confirmed them
        again. A frozen server's last word is one reading. `now` is Unix time."""
        if confirmed_at - self._confirmed_at >= 0.9 * EVERY_S:  # The server's timer may be a little early.
            self._sent, self._confirmed_at = {}, confirmed_at
        if statuses == self._sent:
            return []
        sent, self._sent = self._sent, dict(statuses)
        return [
            Event(now, METRIC, host=node, value=_value_of(kind, status), labels={"type": kind})
            for node, its in statuses.items()
            if its != sent.get(node)
            for kind, status in its.items()
            if status != sent.get(node, {}).get(kind)
        ]


def _value_of(kind: str, status: str) -> int | None:
    """A kubelet that has stopped reporting leaves every condition unknown. Its node is then not ready."""
    return {"True": 1, "False": 0}.get(status, 0 if kind == "Ready" else None)
