"""A fold's part in the surveys of the whole fleet: what it adds to them, and the view that it goes by."""

import math
from collections.abc import Mapping

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.conditions.arrivals import Arrivals, is_small_fleet, silent_since
from galewatch.evidence.conditions.signal_changes import silence_carried_on
from galewatch.evidence.conditions.signs_of_life import SignsOfLife
from galewatch.evidence.conditions.tables import Tables
from galewatch.evidence.fleet import FleetView
from galewatch.evidence.rations import Rations
from galewatch.evidence.stored.observed import COMMON
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import lengthened
from galewatch.policy.partitions import partitions_of
from galewatch.policy.schema import Policy
from galewatch.policy.sites.names import UNNAMED, entry_at, split_entry
from galewatch.policy.topology import Touched


class FleetSurveyor:
    def __init__(self, rations: Rations, stands_alone: bool) -> None:
        self._rations, self._stands_alone = rations, stands_alone
        self._view, self.signs = FleetView(), SignsOfLife(FleetView(), stands_alone)
        self.partitions = np.zeros(0, np.int8)
        """By the slot of a service in the inventory. It is -1 until a survey has worked it out."""

    def survey(self, tables: Tables, kept: Mapping[str, Mapping[int, int]]) -> FleetView:
        """`kept` says how much each partition keeps under each limit on memory."""
        world, by_signal = tables.world, tables.by_signal.items()
        services = world.topology.live("service")
        self.partitions = lengthened(self.partitions, world.catalog.subjects("service"), -1)
        new = services[self.partitions.take(services) < 0]
        self.partitions[new] = partitions_of("service", world.named("service", new))
        partitions = self.partitions.take(services)
        widths = world.topology.instances["service"].counts.take(services)
        counts = {
            **self._rations.wanted(),
            "services": dict(enumerate(np.bincount(partitions).tolist())),
            "instances": dict(enumerate(np.bincount(partitions, widths).astype(np.int64).tolist())),
            **kept,
        }
        return FleetView(
            {
                name: {one: count for one, count in sorted(its.items()) if count and one != COMMON}
                for name, its in counts.items()
            },
            {signal: sum(one.native.further for one in its.values()) for signal, its in by_signal},
            arrivals=self._arrivals_now(tables),
        )

    def _arrivals_now(self, tables: Tables) -> dict[str, Arrivals]:
        """A named site gets its clock when its first value arrives."""
        clocks, names = dict(self._view.arrivals), tables.world.topology.sites.names
        for name, table in tables.of_silence.items():
            newest = table.last_arrivals(_sites_by_slot(name, tables), len(names)).tolist()
            for site, ts in zip(names, newest, strict=True):
                if ts or site == UNNAMED:
                    clocks[entry_at(name, site)] = self._arrivals(name, site).until(
                        ts, table.rule.silent_for_s
                    )
        return dict(sorted(clocks.items()))

    def _arrivals(self, condition: str, site: str) -> Arrivals:
        return self._view.arrivals.get(entry_at(condition, site)) or Arrivals()

    def silent_since(self, condition: str, tables: Tables, time: float) -> Floats:
        """By slot: a subject that was last heard no later than this fires. None that is held up does."""
        return np.where(
            self._is_held_up(condition, tables, time), -math.inf, self._due(condition, tables, time)
        )

    def overdue_and_held_up(self, tables: Tables, time: float) -> list[int]:
        """Returns the series that would fire, if Galewatch might not be keeping their heartbeats out."""
        found = set[int]()
        for name, table in tables.of_silence.items() if self._view.held_up else ():
            slots = np.flatnonzero(self._is_held_up(name, tables, time) & (table.first != 0))
            heard = table.rows["heard"][table.first[slots]]
            slots = slots[(heard <= self._due(name, tables, time)[slots]) & (table.firing[slots] == 0)]
            found.update(tables.world.series[tables.world.policy.conditions[name].signal][slots].tolist())
        return sorted(found)

    def _is_held_up(self, condition: str, tables: Tables, time: float) -> NDArray[np.bool_]:
        """By slot. It stays so for a whole `silent_for_s`, in which a sender that is let in can catch up."""
        world, table = tables.world, tables.of_silence[condition]
        signal, since = world.policy.conditions[condition].signal, time - table.rule.silent_for_s
        by_slot = np.zeros(len(table.first), np.bool_)
        for of, held_up in self._view.held_up.get(signal, {}).items():
            is_held_up, targets = np.zeros(world.catalog.subjects(of), np.bool_), world.targets[of]
            slots = (targets.get(name) for name, at in held_up.items() if at > since)
            is_held_up[[slot for slot in slots if slot is not None]] = True
            if world.policy.signals[signal].of == "instance" and is_held_up.any():
                is_held_up = is_held_up.take(world.catalog.instances[of], mode="clip")
            by_slot |= lengthened(is_held_up, len(by_slot), False)[: len(by_slot)]
        return by_slot

    def _due(self, condition: str, tables: Tables, time: float) -> Floats:
        """By slot: since when a subject must have been silent. Each goes by its site's clock."""
        sites, table = tables.world.topology.sites, tables.of_silence[condition]
        is_small = self._stands_alone and not sites.has_named and is_small_fleet(table)
        by_site = [
            silent_since(self._arrivals(condition, site), table, time, is_small) for site in sites.names
        ]
        return np.array(by_site).take(_sites_by_slot(condition, tables))

    def go_by(self, view: FleetView, tables: Tables) -> None:
        self._view, self.signs = view, SignsOfLife(view, self._stands_alone)
        self._rations.resize(view.counts)
        for name, table in tables.of_silence.items():
            table.announce()
            # Quiet only makes a subject unwell for a brake, so the site whose clock is furthest on will do.
            clocks = (clock for entry, clock in view.arrivals.items() if split_entry(entry)[0] == name)
            table.quiet_since = max(
                (clock.ago(table.rule.silent_for_s / 2) for clock in clocks), default=-math.inf
            )
        for signal, its in tables.by_signal.items():
            is_full = view.further_rows.get(signal, 0) >= len(its) * self._rations.most(COMMON, "variants")
            for table in its.values():
                table.follow_fleet(is_full)

    def follow_policy(self, old: Policy, tables: Tables) -> None:
        """A silence's clock runs on under a new name."""
        new = tables.world.policy
        earlier = {
            name: name if name in self._view.arrivals else silence_carried_on(name, old, new)
            for name in tables.of_silence
        }
        clocks = [(*split_entry(entry), clock) for entry, clock in self._view.arrivals.items()]
        arrivals = {name: Arrivals() for name, was in earlier.items() if was} | {
            entry_at(name, site): clock
            for name, was in earlier.items()
            for old_name, site, clock in clocks
            if old_name == was
        }
        self._view = msgspec.structs.replace(self._view, arrivals=arrivals)

    def follow(self, touched: Touched) -> None:
        if services := touched.joined["service"] + touched.left["service"]:
            self.partitions[[slot for slot in services if slot < len(self.partitions)]] = -1
        self.signs.follow(touched)

    def save(self) -> FleetView:
        return msgspec.structs.replace(self._view, signs=self.signs.save())


def _sites_by_slot(condition: str, tables: Tables) -> Integers:
    """Returns the number of the site of each slot of a condition's table."""
    policy, size = tables.world.policy, len(tables.of_silence[condition].first)
    sites = tables.world.topology.sites.by_slot(policy.signals[policy.conditions[condition].signal].of)
    return lengthened(sites, size, 0)[:size]
