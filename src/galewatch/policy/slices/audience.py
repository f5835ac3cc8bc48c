"""Which consumers read which targets. A set of consumers is a number with one bit for each."""

from abc import ABC, abstractmethod
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from galewatch.native.deal import CONSUMERS_MAX
from galewatch.policy.partitions import PARTITIONS, partition_of, partitions_of
from galewatch.policy.schema import Policy, Target
from galewatch.policy.topology import Topology

Bits = NDArray[np.uint64]
_ALL = slice(None)


@lru_cache(4096)
def consumers_in(bits: int) -> tuple[int, ...]:
    return tuple(consumer for consumer in range(bits.bit_length()) if bits >> consumer & 1)


def reads_across(policy: Policy) -> bool:
    """Whether an action on a host or a tenant reads an instance's signal.

    Any service may come to any host or tenant, with its past. So every consumer must then read every service.
    """
    return any(
        policy.signals[signal].of != action.target
        for action in policy.actions.values()
        if action.target != "service"
        for signal in (
            *(policy.conditions[premise.condition].signal for premise in action.when),
            *(caution.fact for caution in action.unless if caution.fact),
        )
    )


def _awaits_services_signs_of_life(policy: Policy) -> bool:
    """Whether the end of an alert about a service could allow an undo, or end a look-alike.

    That end counts only while the service sends samples, of any signal. The gate's surveys tell a worker
    this of hosts and tenants, but not of services.
    """
    return any(
        policy.signals[signal].of == "service"
        for action in policy.actions.values()
        for signal in (
            *(policy.conditions[premise.condition].signal for premise in action.when if action.undoes),
            *(caution.fact for caution in action.unless if caution.fact),
        )
    )


def unread_by_workers(policy: Policy) -> set[str]:
    """The instances' signals that no action rests on, such as latency by default."""
    if _awaits_services_signs_of_life(policy):
        return set()
    sampled = {
        name for name, signal in policy.signals.items() if (signal.of, signal.role) == ("instance", "sample")
    }
    premises = (premise for action in policy.actions.values() for premise in action.when)
    return sampled - {
        policy.conditions[name].signal for premise in premises for name in policy.members(premise.condition)
    }


class Audience(ABC):
    def __init__(self, shares: Mapping[int, Collection[Any]]) -> None:
        """`shares` has the partitions or the groups of each consumer."""
        if not all(0 <= consumer < CONSUMERS_MAX for consumer in shares):
            raise ValueError(f"consumers are numbered from 0 to {CONSUMERS_MAX - 1}, not {sorted(shares)}")
        self.everyone, self._by_key = 0, defaultdict[Any, int](int)
        for consumer, keys in shares.items():
            self.add(consumer, keys)

    def add(self, consumer: int, keys: Iterable[Any]) -> None:
        self.everyone |= (bit := 1 << consumer)
        for key in keys:
            self._by_key[key] |= bit

    def remove(self, consumer: int) -> None:
        self.everyone &= (others := ~(1 << consumer))
        self._by_key.update({key: bits & others for key, bits in self._by_key.items()})

    @abstractmethod
    def readers(self, topology: Topology, of: Target, name: str) -> int:
        """For a target that is not in the inventory: all who may read it once it is."""

    @abstractmethod
    def table(self, topology: Topology, of: Target, slots: slice = _ALL) -> Bits:
        """`readers` by slot. A blank slot may have any."""

    def unread(self, policy: Policy) -> set[str]:
        """The signals whose rows go to none of them."""
        return set()

    def add_groups(self, groups: Iterable[str]) -> None:
        """Takes the groups that a patch has founded."""
        return


class ByPartition(Audience):
    """Shards. A target stays with one of them for life."""

    def readers(self, topology: Topology, of: Target, name: str) -> int:
        return self._by_key[partition_of(of, name)]

    def table(self, topology: Topology, of: Target, slots: slice = _ALL) -> Bits:
        readers = np.array([self._by_key[partition] for partition in range(PARTITIONS)], np.uint64)
        return readers.take(partitions_of(of, topology.catalog.names(of).picked(slots)))


class ByGroup(Audience):
    """Workers, each of which reads the targets that its groups decide or second."""

    def readers(self, topology: Topology, of: Target, name: str) -> int:
        if (slot := topology.targets[of].get(name)) is None:
            return self.everyone
        (owners, seconds), groups = topology.deciders(of), topology.groups
        return self._by_key[groups[owners.item(slot)]] | self._by_key[groups[seconds.item(slot)]]

    def table(self, topology: Topology, of: Target, slots: slice = _ALL) -> Bits:
        # A retired target's group is -1, which takes the last place.
        by_number = np.array(
            [*map(self._by_key.__getitem__, topology.groups), self.everyone],
            np.min_scalar_type(self.everyone),
        )
        owners, seconds = topology.deciders(of)
        readers: Bits = by_number[owners[slots]]
        return readers if seconds is owners else readers | by_number[seconds[slots]]

    def unread(self, policy: Policy) -> set[str]:
        return unread_by_workers(policy)

    def add_groups(self, groups: Iterable[str]) -> None:
        """Any worker may come to run a new group, so all read it for as long as this audience is seated."""
        self._by_key.update(dict.fromkeys(groups, self.everyone))
