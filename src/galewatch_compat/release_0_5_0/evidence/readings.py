"""What a series' variants say together. It fires when any does, and is clear only when all are.

A variant that falls silent is forgotten, unless it was firing: then it leaves the series unknown.
"""

import math

import msgspec
import numpy as np

from galewatch_compat.release_0_5_0.evidence.conditions import CLEAR, FIRING, LONG_AGO, UNKNOWN, State, leads_to
from galewatch_compat.release_0_5_0.evidence.tracks import ALWAYS_CLEAR, Cell, Tracks
from galewatch_compat.release_0_5_0.evidence.variants import Origin, origin_of
from galewatch_compat.release_0_5_0.native.library import Floats, Integers
from galewatch_compat.release_0_5_0.native.skim import DEPTH
from galewatch_compat.release_0_5_0.policy.schema import Condition, Target


class Reading(msgspec.Struct, frozen=True, gc=False):
    """One condition on one series."""

    state: State
    since: int = 0
    """The position from which the state has held without a break."""
    began: int = 0
    """The position of the first sample of the run that led to it."""

    # The run in progress towards another state, if there is one.
    toward: State | None = None
    run: int = 0
    run_began: int = 0
    interval_s: float = 0.0
    """Between its newest sample and the one before, or 0 if there was none."""


def reading(tracks: Tracks, series: int, condition: str, time: float) -> Reading:
    rows, recovered, its = tracks.rows_of(series), tracks.recovered.item(series), tracks.by_series.get(series)
    lone = its[0].cells.get(condition) if its and len(rows) == 1 else None
    if lone and not lone.now.toward and lone.since >= recovered and tracks.silent_at(series) >= time:
        return Reading(lone.now.state, lone.since, lone.began)  # A storm asks this of thousands.
    if its is None:
        live_or_new = not rows or any(tracks.silent_at(row) >= time for row in rows)
        return Reading(CLEAR, recovered, recovered) if live_or_new else Reading(UNKNOWN)
    cells = {row: tracks.track(series, row).cells.get(condition, ALWAYS_CLEAR) for row in rows}
    live = {row: cell for row, cell in cells.items() if tracks.silent_at(row) >= time}
    if firing := [cell for cell in live.values() if cell.now.state is FIRING]:
        state, witness = FIRING, min(firing, key=_since)
    else:
        lost = any(
            cell.now.state is FIRING and not tracks.has_later_twin(row, rows) for row, cell in cells.items()
        )
        settled = live and not lost and all(cell.now.state is CLEAR for cell in live.values())
        state, witness = CLEAR if settled else UNKNOWN, max(cells.values(), key=_since)
        if witness.since < recovered:
            witness = Cell(since=recovered, began=recovered)
    row = _turning(live, state)
    if row is None:
        return Reading(state, witness.since, witness.began)
    now, (*_, before, newest) = live[row].now, tracks.table.samples(row)[0]
    # A run may have enough samples, and not yet span enough time.
    run = min(len(now.times), tracks.world.policy.conditions[condition].samples - 1)
    interval_s = newest - before if before > -math.inf else 0.0
    run_began = now.positions[0] or now.positions[1]
    return Reading(state, witness.since, witness.began, now.toward, run, run_began, interval_s)


def _since(cell: Cell) -> int:
    return cell.since


def _turning(live: dict[int, Cell], state: State) -> int | None:
    """The variant whose run would change the series' state: the first to fire, or the last to clear."""

    def length(row: int) -> int:
        return len(live[row].now.times)

    if state is not FIRING and (rising := [row for row, cell in live.items() if cell.now.toward is FIRING]):
        return max(rising, key=length)
    unclear = [row for row, cell in live.items() if cell.now.state is not CLEAR]
    return (
        min(unclear, key=length, default=None) if all(live[r].now.toward is CLEAR for r in unclear) else None
    )


def run_dated(tracks: Tracks, series: int, name: str) -> float:
    """A series fires on the newest run of any variant, and is clear on the oldest of all their newest."""
    condition, firing, clear = tracks.world.policy.conditions[name], [], []
    rows = tracks.rows_of(series)
    newest = max(map(tracks.table.heard, rows), default=0.0)
    for row in rows:
        track = tracks.track(series, row)
        cell = track.cells.get(name, ALWAYS_CLEAR)
        reset = (
            max(tracks.rules(series, row, condition).resets, default=LONG_AGO)
            if cell is ALWAYS_CLEAR
            else cell.now.reset
        )
        dated = max(cell.now.dated, _newest_run_held(tracks, row, condition, cell.now.state, reset[0]))
        if condition.samples > DEPTH and cell.now.state is CLEAR:
            dated = max(dated, tracks.table.runs.item(row, 2) or -math.inf)
        if tracks.is_resolved(row) and cell.now.state is CLEAR:
            clear.append(math.inf)  # It says "clear" for as long as it says nothing.
        elif cell.now.state is FIRING and not (tracks.silent_at(row) < newest):
            firing.append(dated)
        elif tracks.silent_at(row) >= newest:
            clear.append(dated)
    return max(firing) if firing else min(clear, default=-math.inf)


def _newest_run_held(tracks: Tracks, row: int, condition: Condition, state: State, after: float) -> float:
    """When the buffer's newest whole run for the state began. C may have filed it since the last step."""
    length = 0
    times, values = tracks.table.samples(row)
    for ts, value in zip(times[::-1], values[::-1], strict=True):
        length = length + 1 if ts > after and leads_to(condition, value) is state else 0
        if length == condition.samples:
            return ts
    return -math.inf


def lost_firing(tracks: Tracks, series: int, time: float) -> bool:
    rows = tracks.rows_of(series)
    return any(
        tracks.silent_at(row) < time
        and tracks.track(series, row).fires
        and not tracks.has_later_twin(row, rows)
        for row in rows
    )


def silent_at(tracks: Tracks, series: int) -> float:
    rows = tracks.rows_of(series)
    if series in tracks.firing:
        firing = [r for r in rows if tracks.track(series, r).fires and not tracks.has_later_twin(r, rows)]
        rows = firing or rows
    return max(map(tracks.silent_at, rows), default=math.inf)


def heard(tracks: Tracks, series: Integers) -> Floats:
    """The newest `ts` of each, alerts aside. Minus infinity for one that never reported."""
    table = tracks.table
    rows, owners = series, np.arange(len(series))
    newest = np.full(len(series), -math.inf)
    while len(rows):
        sampled = origin_of(table.rows["variant"][rows]) != Origin.ALERT
        newest[owners] = np.maximum(newest[owners], np.where(sampled, table.rows["heard"][rows], -math.inf))
        rows = table.next[rows].astype(np.int64)
        rows, owners = rows[rows > 0], owners[rows > 0]
    return newest


def silent_hosts(tracks: Tracks, time: float) -> set[str]:
    world, unknown_after_s = tracks.world, tracks.world.policy.unknown_after_s
    newest = np.full(len(world.catalog.hosts), -math.inf)
    # One live series is enough for a host, and its own are far fewer than its instances'.
    for of, hosts in ("host", np.arange(len(newest))), ("instance", world.catalog.instances["host"]):
        for signal, declared in world.policy.signals.items():
            if (declared.of, declared.role) == (of, "sample"):
                open_ = np.flatnonzero((newest + unknown_after_s < time).take(hosts))
                np.maximum.at(newest, hosts[open_], heard(tracks, world.series[signal][open_]))
    return set(world.named("host", np.flatnonzero((newest > -math.inf) & (newest + unknown_after_s < time))))


def _last_sign_of_life(tracks: Tracks, of: Target, target: str) -> float:
    """The newest `ts` among a target's own series and its instances', alerts aside."""
    world = tracks.world
    series = [one for signal in world.policy.signals for one in world.series_about(signal, of, target)]
    return float(heard(tracks, np.array(series, np.int64)).max(initial=-math.inf))


def recovery_is_unproven(tracks: Tracks, series: int, time: float) -> bool:
    resolved = [tracks.table.heard(row) for row in tracks.rows_of(series) if tracks.is_resolved(row)]
    if not resolved:
        return False
    world, policy = tracks.world, tracks.world.policy
    if time < max(resolved) + policy.resolved_for_s:
        return True
    of = policy.signals[world.signal_of(series) or ""].of
    of = "host" if of == "instance" else of
    alive = _last_sign_of_life(tracks, of, world.subject_name(series, of))
    return alive <= max(resolved) or alive + policy.unknown_after_s < time
