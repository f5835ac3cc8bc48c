"""Turns Nodes into hosts. No IO."""

from collections import defaultdict

from msgspec.structs import replace

from galewatch.actuators.kubernetes import PROTECTED_LABEL, is_protected
from galewatch.discovery.kubernetes.labels import LabelKeys
from galewatch.discovery.kubernetes.objects import Node
from galewatch.discovery.source import ALIASES_MAX, DEFAULT, agreed_labels
from galewatch.ingest.subjects import first
from galewatch.policy.inventory import Host

CONTROL_PLANE_LABELS = frozenset(
    f"node-role.kubernetes.io/{role}" for role in ("control-plane", "controlplane", "master", "etcd")
)


class Nodes:
    def __init__(self, keys: LabelKeys) -> None:
        self._keys = keys
        self.by_name: dict[str, Host] = {}
        """Each with all of its addresses, although others may claim them too."""
        self._claimants = defaultdict[str, set[str]](set)
        """The nodes that have each address or name."""
        self.touched: set[str] = set()
        self.conditions: dict[str, dict[str, str]] = {}
        """Each node's statuses, by type."""

    def put(self, node: Node) -> None:
        labels = node.metadata.labels
        addresses = sorted({one.address for one in node.status.addresses} - {node.key, ""})[:ALIASES_MAX]
        protected = is_protected(labels.get(PROTECTED_LABEL), not CONTROL_PLANE_LABELS.isdisjoint(labels))
        rack = first(self._keys.rack, labels) or DEFAULT
        host = Host(
            node.key, rack, tuple(addresses), node.status.is_ready, protected, labels=agreed_labels([labels])
        )
        if host != self.by_name.get(host.id):
            self.remove(host.id)
            self.by_name[host.id] = host
            for address in host.id, *host.aliases:
                self._claimants[address].add(host.id)
                self.touched |= self._claimants[address]
        self.conditions[host.id] = {one.type: one.status for one in node.status.conditions}

    def remove(self, name: str) -> None:
        self.conditions.pop(name, None)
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
