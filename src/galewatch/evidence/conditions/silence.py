"""Questions about the whole fleet's silence. None takes a step of Python for a healthy series."""

import math

import numpy as np

from galewatch.evidence.conditions.conditions import FIRING, Reading, reading_of
from galewatch.evidence.conditions.tables import Tables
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
    is_waiting = time < reading.resolved_ts + tables.world.policy.resolved_for_s
    return is_waiting or not _has_reported_steadily(tables, series, reading.resolved_ts, time)


def is_in_touch(tables: Tables, series: int, since: float, time: float) -> bool:
    """Whether a series' subject shows no sign of an outage that could have resolved its alert at `since`.
    One that has never sent a sample can show none."""
    has_sampled = _last_sign_of_life(tables, series, 0.0) > -math.inf
    return not has_sampled or _has_reported_steadily(tables, series, since, time)


def _has_reported_steadily(tables: Tables, series: int, since: float, time: float) -> bool:
    """For `resolved_for_s`, since no alert can fire again while its subject is away."""
    policy = tables.world.policy
    alive = _last_sign_of_life(tables, series, policy.resolved_for_s)
    return since < alive and time <= alive + policy.unknown_after_s


def _last_sign_of_life(tables: Tables, series: int, lasted_s: float) -> float:
    """The newest `ts` among the series of this one's target and of that target's instances, alerts aside. A
    series counts once it has reported for `lasted_s` without a pause."""
    subject = tables.world.policy.signals[tables.world.signal_of(series) or ""].of
    of: Target = "host" if subject == "instance" else subject
    newest, target = -math.inf, tables.world.subject_name(series, of)
    for signal in tables.by_signal:
        slots = tables.slots_of(tables.world.series_about(signal, of, target))
        newest = tables.any_of(signal).sampled(slots, LONG_AGO, lasted_s).max(initial=newest)
    return float(newest)
