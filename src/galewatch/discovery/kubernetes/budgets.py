"""Keeps track of which workloads share a disruption budget as one pool. No IO."""

from collections import defaultdict
from typing import TypeVar

from galewatch.actuators.kubernetes.pools import Candidate, Selector, pools
from galewatch.discovery.kubernetes.objects import WorkloadKey

K = TypeVar("K")
V = TypeVar("V")


class Budgets:
    """A namespace's pools are worked out again when a selector or a candidate changes."""

    def __init__(self) -> None:
        self._selectors = defaultdict[str, dict[str, Selector]](dict)
        self._candidates = defaultdict[str, dict[WorkloadKey, Candidate]](dict)
        self._pools: dict[str, dict[WorkloadKey, str]] = {}
        self._touched: set[str] = set()

    def keys(self) -> set[str]:
        return {key for selectors in self._selectors.values() for key in selectors}

    def set_budget(self, key: str, selector: Selector | None) -> None:
        self._set(self._selectors, key.partition("/")[0], key, selector)

    def set_workload(self, key: WorkloadKey, candidate: Candidate | None) -> None:
        self._set(self._candidates, key[1].partition("/")[0], key, candidate)

    def pool_of(self, key: WorkloadKey) -> str | None:
        """A pool has the name of its first member."""
        return self._pools.get(key[1].partition("/")[0], {}).get(key)

    def work_out(self) -> set[WorkloadKey]:
        """Returns the workloads whose pool has changed."""
        changed: set[WorkloadKey] = set()
        for namespace in self._touched:
            found = pools(self._selectors.get(namespace, {}).values(), self._candidates.get(namespace, {}))
            named = {key: pool[0][1] for pool in sorted(sorted(one) for one in found) for key in pool}
            changed.update(key for key, _ in named.items() ^ self._pools.pop(namespace, {}).items())
            if named:
                self._pools[namespace] = named
        self._touched = set()
        return changed

    def _set(self, index: dict[str, dict[K, V]], namespace: str, key: K, value: V | None) -> None:
        if index[namespace].pop(key, None) != value:
            self._touched.add(namespace)
        if value is not None:
            index[namespace][key] = value
        if not index[namespace]:
            del index[namespace]
