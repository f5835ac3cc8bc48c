"""Questions about the whole fleet's silence. None takes a step of Python for a healthy series."""

import math

import numpy as np

from galewatch.evidence.conditions import FIRING, Reading, reading_of
from galewatch.evidence.tables import Tables
from galewatch.native.library import Integers
from galewatch.policy.schema import Subject, Target

STRANGERS_MIN = 6
"""So many bad samples, each of a variant not seen before or again, show a label that never repeats."""
STRANGERS_FOR_S = 30.0
"""They must also go on for this long, since one scrape may well bring many new variants."""
LONG_AGO = 1.0


def silent_hosts(tables: Tables, time: float) -> set[str]:
    """Those that once sent samples, and whose own series and instances' have all ended, alerts aside."""
    world, unknown_after_s = tables.world, tables.world.policy.unknown_after_s
    newest = np.full(len(world.catalog.hosts), -math.inf)
    # One live series is enough for a host, and its own are far fewer than its instances'.
    hosts_of: dict[Subject, Integers] = {
        "host": np.arange(len(newest)),
        "instance": world.catalog.instances["host"],
    }
    for of, hosts in hosts_of.items():
        for signal in tables.by_signal:
            if world.policy.signals[signal].of == of:
                slots = np.flatnonzero((newest + unknown_after_s < time).take(hosts))
                np.maximum.at(newest, hosts[slots], tables.any_of(signal).sampled(slots, LONG_AGO))
    return set(world.named("host", np.flatnonzero((newest > -math.inf) & (newest + unknown_after_s < time))))


def silent_series(tables: Tables, time: float) -> dict[str, tuple[int, int]]:
    """For each signal that a condition reads: how many of its series are silent, and how many have ever
    reported. Alerts do not count."""
    policy, counts = tables.world.policy, {}
    for signal in dict.fromkeys(condition.signal for condition in policy.conditions.values()):
        table = tables.any_of(signal)
        newest = table.sampled(np.arange(len(table.first)))
        newest = newest[newest > -math.inf]
        counts[signal] = int((newest + policy.unknown_after_s < time).sum()), len(newest)
    return counts


def lost_firing(tables: Tables, time: float) -> list[int]:
    series = tables.world.series
    return sorted({one for signal, _, table in tables for one in series[signal][table.lost(time)].tolist()})


def crowded(tables: Tables, time: float) -> list[int]:
    unknown_after_s, found = tables.world.policy.unknown_after_s, set[int]()
    for signal, _, table in tables:
        slots = np.flatnonzero(table.series["strangers"] >= STRANGERS_MIN)
        first, last = (table.series[name][slots] for name in ("strangers_from", "strangers_to"))
        is_lasting = (last - first >= min(STRANGERS_FOR_S, unknown_after_s / 2)) & (
            time <= last + unknown_after_s
        )
        found.update(tables.world.series[signal][slots[is_lasting]].tolist())
        firing = np.flatnonzero(table.firing)
        for slot in firing[time <= table.series["overflowed"][firing] + unknown_after_s].tolist():
            if reading_of(table.read(slot, time)).state is not FIRING:  # It has too many pods to count.
                found.add(tables.world.series[signal].item(slot))
    return sorted(found)


def recovery_is_unproven(tables: Tables, series: int, reading: Reading, time: float) -> bool:
    if reading.resolved_ts == -math.inf:
        return False
    world, policy = tables.world, tables.world.policy
    if time < reading.resolved_ts + policy.resolved_for_s:
        return True
    of = policy.signals[world.signal_of(series) or ""].of
    of = "host" if of == "instance" else of
    alive = _last_sign_of_life(tables, of, world.subject_name(series, of))
    return alive <= reading.resolved_ts or alive + policy.unknown_after_s < time


def _last_sign_of_life(tables: Tables, of: Target, target: str) -> float:
    """The newest `ts` among a target's own series and its instances', alerts aside. A series counts once it
    has reported for `resolved_for_s` without a pause: no alert can fire again while its subject is away."""
    newest, lasted_s = -math.inf, tables.world.policy.resolved_for_s
    for signal in tables.by_signal:
        slots = tables.slots_of(tables.world.series_about(signal, of, target))
        newest = tables.any_of(signal).sampled(slots, LONG_AGO, lasted_s).max(initial=newest)
    return float(newest)
