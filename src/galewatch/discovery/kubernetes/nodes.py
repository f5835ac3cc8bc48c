"""Turns Nodes into hosts. No IO."""

import math
from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node, NodeCondition
from galewatch.discovery.source import ALIASES_MAX, DEFAULT, agreed_labels
from galewatch.ingest.subjects import first
from galewatch.policy.inventory import Host
from galewatch.policy.source_labels import TAKEN_OUT

CONTROL_PLANE_LABELS = frozenset(
    f"node-role.kubernetes.io/{role}" for role in ("control-plane", "controlplane", "master", "etcd")
)
REMOVAL_TAINTS = frozenset(
    ("ToBeDeletedByClusterAutoscaler", "karpenter.sh/disrupted", "karpenter.sh/disruption")
)
"""An autoscaler sets one of these on a node that it has begun to remove."""


class Nodes:
    def __init__(self, keys: LabelKeys) -> None:
        self._keys = keys
        self.by_name: dict[str, Host] = {}
        """Each with all of its addresses, although others may claim them too."""
        self._claimants = defaultdict[str, set[str]](set)
        """The nodes that have each address or name."""
        self.touched: set[str] = set()
        self.conditions: dict[str, dict[str, str]] = {}
        """Each node's statuses, by type. One that nobody vouches for any more is `Unknown`."""
        self._stated: dict[str, Sequence[NodeCondition]] = {}
        self._expires_at: dict[str, float] = {}
        """When the next of each node's conditions grows too old."""

    def put(self, node: Node, now: float) -> None:
        labels = node.metadata.labels
        addresses = sorted({one.address for one in node.status.addresses} - {node.key, ""})[:ALIASES_MAX]
        protected = is_protected(labels.get(PROTECTED_LABEL), not CONTROL_PLANE_LABELS.isdisjoint(labels))
        rack = first(self._keys.rack, labels) or DEFAULT
        given = agreed_labels([labels]) | ({TAKEN_OUT: how} if (how := _how_taken_out(node)) else {})
        host = Host(node.key, rack, tuple(addresses), node.status.is_ready, protected, labels=given)
        if host != self.by_name.get(host.id):
            self.remove(host.id)
            self.by_name[host.id] = host
            for address in host.id, *host.aliases:
                self._claimants[address].add(host.id)
                self.touched |= self._claimants[address]
        self._stated[host.id] = node.status.conditions
        self._judge_conditions(host.id, now)

    def expire_conditions(self, now: float) -> None:
        for name in [name for name, expires_at in self._expires_at.items() if expires_at <= now]:
            self._judge_conditions(name, now)

    def _judge_conditions(self, name: str, now: float) -> None:
        """A condition stays on its Node after its writer has gone, so it lasts only as long as its heartbeat.

        `Ready` is the exception, since the control plane changes it when the kubelet falls silent. A silent
        node vouches for no health. Its last faults still count, because a deadlock stops the kubelet too.
        """
        stated = self._stated[name]
        statuses = {condition.type: condition.status for condition in stated}
        is_silent, expires_at = statuses.get("Ready") == "Unknown", math.inf
        for condition in (condition for condition in stated if condition.type != "Ready"):
            heard = condition.last_heartbeat_time
            lasts_until = heard.timestamp() + self._keys.heartbeat_s if heard else math.inf
            if lasts_until <= now or (is_silent and condition.status == "False"):
                statuses[condition.type] = "Unknown"
            else:
                expires_at = min(expires_at, lasts_until)
        self.conditions[name], self._expires_at[name] = statuses, expires_at

    def remove(self, name: str) -> None:
        for by_node in self.conditions, self._stated, self._expires_at:
            by_node.pop(name, None)
        if host := self.by_name.pop(name, None):
            for address in name, *host.aliases:
                self.touched |= self._claimants[address]
                self._claimants[address].remove(name)
                if not self._claimants[address]:
                    del self._claimants[address]

    def host(self, name: str) -> Host | None:
        host = self.by_name.get(name)
        return host and replace(host, aliases=tuple(one for one in host.aliases if self._owner(one) == name))

    def _owner(self, address: str) -> str | None:
        """A new node may get the address of a dead one that is still listed, and many may share one."""
        if address in self.by_name:
            return address
        claimants = self._claimants[address]
        likely = [name for name in claimants if self.by_name[name].ready] or list(claimants)
        return likely[0] if len(likely) == 1 else None


def _how_taken_out(node: Node) -> str | None:
    """Says how someone else has taken the node out of service. Releases up to 0.7.0 drained by a cordon."""
    if node.metadata.deletion_timestamp:
        return "deleting"
    if any(taint.key in REMOVAL_TAINTS for taint in node.spec.taints):
        return "autoscaler"
    return "cordoned" if node.spec.unschedulable and not node.metadata.annotations.cordoned_by else None
