"""Keeps track of which workloads share a disruption budget as one pool. No IO."""

from collections import defaultdict
from collections.abc import Callable
from typing import TypeVar

from galewatch.actuators.kubernetes.pools import Candidate, Selector, pools
from galewatch.discovery.kubernetes.objects import WorkloadKey

K = TypeVar("K")
V = TypeVar("V")


class Budgets:
    """A namespace's pools are worked out again when a selector, a candidate or a member's pod changes."""

    def __init__(self) -> None:
        self._selectors = defaultdict[str, dict[str, Selector]](dict)
        self._candidates = defaultdict[str, dict[WorkloadKey, Candidate]](dict)
        self._pooled: dict[str, set[WorkloadKey]] = {}
        self._redundant: dict[str, set[WorkloadKey]] = {}
        self._touched: set[str] = set()

    def keys(self) -> set[str]:
        return {key for selectors in self._selectors.values() for key in selectors}

    def set_budget(self, key: str, selector: Selector | None) -> None:
        self._set(self._selectors, key.partition("/")[0], key, selector)

    def set_workload(self, key: WorkloadKey, candidate: Candidate | None) -> None:
        self._set(self._candidates, key[1].partition("/")[0], key, candidate)

    def note_pod(self, key: WorkloadKey) -> None:
        if key in self._pooled.get(namespace := key[1].partition("/")[0], ()):
            self._touched.add(namespace)

    def is_redundant(self, key: WorkloadKey) -> bool:
        """Whether it is in a pool that would still serve without this member's node."""
        return key in self._redundant.get(key[1].partition("/")[0], ())

    def work_out(self, serving_nodes: Callable[[WorkloadKey], set[str]]) -> set[WorkloadKey]:
        """Returns the workloads that have become redundant, or ceased to be."""
        changed: set[WorkloadKey] = set()
        for namespace in self._touched:
            found = pools(self._selectors.get(namespace, {}).values(), self._candidates.get(namespace, {}))
            redundant: set[WorkloadKey] = set()
            for pool in found:
                is_spread = len(set[str]().union(*map(serving_nodes, pool))) > 1
                redundant.update(key for key in pool if is_spread or not serving_nodes(key))
            changed |= redundant ^ self._redundant.pop(namespace, set())
            self._pooled.pop(namespace, None)
            if found:
                self._pooled[namespace] = set[WorkloadKey]().union(*found)
                self._redundant[namespace] = redundant
        self._touched = set()
        return changed

    def _set(self, index: dict[str, dict[K, V]], namespace: str, key: K, value: V | None) -> None:
        if index[namespace].pop(key, None) != value:
            self._touched.add(namespace)
        if value is not None:
            index[namespace][key] = value
        if not index[namespace]:
            del index[namespace]
