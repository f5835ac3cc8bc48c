"""Conditions on each variant of each series, behind a reorder buffer.

A variant's last four samples are in a table, in order of `ts`. Each of its conditions has a `base` machine,
which has taken the samples that left the buffer, and a machine `now`, which has taken the buffer too. A late
sample takes its place in the buffer, and `now` is worked out again.

Nearly every sample changes nothing. So each row has a *quiet range* of values, and `native/skim.c` files
samples by itself until one is outside its range. A row is quiet only while its whole buffer is, or its track
has a copy of the buffer, so `base` can do without the samples that C drops. A variant that is clear, and has
not fired lately, has no `Track` at all.
"""

import enum
import math
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.evidence.conditions import (
    CLEAR,
    FIRING,
    LONG_AGO,
    UNKNOWN,
    Machine,
    Moment,
    Rules,
    Sample,
    quiet_range,
    recovering_range,
    scrape_s_of,
)
from galewatch_compat.release_0_5_0.evidence.variants import Origin, are_twins, is_unlabelled, origin_of
from galewatch_compat.release_0_5_0.native.library import Floats
from galewatch_compat.release_0_5_0.native.skim import DEPTH, IGNORED, NEVER_QUIET, ROW, STATED, UNCLAIMED, Range, Table
from galewatch_compat.release_0_5_0.policy.schema import Condition
from galewatch_compat.release_0_5_0.policy.world import World

VARIANTS_MAX = 64
"""Of one series. Past it, a bad sample takes the place of a healthy variant, and a good one is dropped."""
FURTHER_ROWS_MAX = 1 << 20
CLEARED_KEPT_S = 900.0
"""For so long, a late notice or a retraction may still ask how a variant fired and cleared."""
_UNKEPT = (0,) * DEPTH


class Change(enum.IntEnum):
    NONE = 0
    RUN = 1
    STATE = 2


class Cell(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One condition on one variant."""

    base: Machine = msgspec.field(default_factory=Machine)
    now: Machine = msgspec.field(default_factory=Machine)
    since: int = 0
    """The position at which `now` took its state, which a late sample or a retraction may have caused."""
    began: int = 0


ALWAYS_CLEAR = Cell()


class Track(msgspec.Struct, frozen=True, array_like=True, gc=False):
    variant: int
    cells: dict[str, Cell]
    positions: tuple[int, ...] = _UNKEPT
    """Of the samples in the buffer, where they are known."""
    quiet: Range = NEVER_QUIET
    deferred: tuple[Sample, ...] = ()
    """The buffer as it was when it went quiet, if the `base` machines have yet to take it as it leaves."""

    @property
    def fires(self) -> bool:
        return FIRING in [cell.now.state for cell in self.cells.values()]


def _is_all_it_knows(base: Machine, buffer: list[Sample], condition: Condition) -> bool:
    """Whether the buffer holds every sample since the state was lost, and all of them clear the condition."""
    return base.last_ts == -math.inf and all(
        condition.clears.met_by(v) for ts, _, v in buffer if ts > -math.inf
    )


def _cleared_before(track: Track, ts: float) -> bool:
    is_quiet = bool(track.cells) and track.quiet != NEVER_QUIET
    return is_quiet and all(
        c.now.state is CLEAR and not ts <= c.now.fired[1] < math.inf for c in track.cells.values()
    )


class Tracks:
    def __init__(self, world: World, resets: Callable[[int], Sequence[Moment]]) -> None:
        """`resets` gives the deploys of a series' service."""
        self.world, self._resets = world, resets
        self.table = Table(world.catalog.size)
        self.by_series: dict[int, tuple[Track, ...]] = {}
        self.firing: set[int] = set()
        """The series with a variant that was firing when it was last heard."""
        self.recovered = np.zeros(world.catalog.size, np.int64)
        """For each series: where it last became clear without having fired. That takes no track."""
        policy = world.policy
        self._conditions = {
            signal: {name: one for name, one in policy.conditions.items() if one.signal == signal}
            for signal in policy.signals
        }
        self._has_long_runs = any(one.samples > DEPTH for one in policy.conditions.values())
        self._usual = {
            signal: quiet_range([(one, CLEAR) for one in conditions.values()], math.nan)
            for signal, conditions in self._conditions.items()
        }
        self._recovering = {
            signal: recovering_range(its.values()) for signal, its in self._conditions.items()
        }
        for signal, series in world.series.items():
            if policy.signals[signal].role == "sample":
                self.table.quiet[series[world.present[series]]] = self.table.number_of(self._usual[signal])
            else:
                self.table.quiet[series] = STATED

    def conditions_of(self, series: int) -> dict[str, Condition]:
        return self._conditions.get(self.world.signal_of(series) or "", {})

    def track(self, series: int, row: int) -> Track:
        variant = self.table.variant(row)
        for track in self.by_series.get(series, ()):
            if track.variant == variant:
                return track
        return Track(variant, {})

    def rows_of(self, series: int) -> list[int]:
        """Those that have reported."""
        return [] if self.table.variant(series) == UNCLAIMED else self.table.rows_of(series)

    def caught_up(self, series: int, row: int) -> Track:
        """The track, with `base` machines that have taken all that has left the buffer."""
        track = self.track(series, row)
        return self._catch_up(series, row, track, self.table.samples(row)[0]) if track.deferred else track

    def _catch_up(self, series: int, row: int, track: Track, times: Sequence[float]) -> Track:
        filed = sum(ts > track.deferred[-1][0] for ts in times)
        left, cells = track.deferred[:filed], {}
        for name, cell in track.cells.items():
            rules = self.rules(series, row, self.conditions_of(series)[name])
            base = cell.base.after(left, rules, cell.since)
            if filed == DEPTH and base.leads is CLEAR:
                base.end_run()  # C may have dropped samples that broke it.
            cells[name] = Cell(base, cell.now, cell.since, cell.began)
        positions = (*track.positions[filed:], *_UNKEPT[:filed])
        return Track(track.variant, cells, positions, track.quiet)

    def buffer(self, row: int, track: Track) -> list[Sample]:
        times, values = self.table.samples(row)
        return list(zip(times, track.positions, values, strict=True))

    def rules(self, series: int, row: int, condition: Condition) -> Rules:
        scrape_s = scrape_s_of(self.table.variant(row), self.world.policy.scrape_interval_s)
        return Rules(condition, scrape_s, self._resets(series) if condition.reset_by_deploy else ())

    # Silence

    def is_resolved(self, row: int) -> bool:
        return origin_of(self.table.variant(row)) == Origin.ALERT and self.table.samples(row)[1][-1] == 0

    def silent_at(self, row: int) -> float:
        """Silence says nothing of a resolved alert, or of a new instance that has yet to report."""
        heard = self.table.heard(row)
        return (
            math.inf
            if heard == -math.inf or self.is_resolved(row)
            else heard + self.world.policy.unknown_after_s
        )

    def has_later_twin(self, row: int, rows: Sequence[int]) -> bool:
        """Then its silence is that of one server of an HA pair, and the other still sees the subject."""
        table = self.table
        variant, heard = table.variant(row), table.heard(row)
        return any(table.heard(other) > heard and are_twins(variant, table.variant(other)) for other in rows)

    # Samples

    def take(self, series: int, row: int, place: int, evicted: tuple[float, float], position: int) -> Change:
        """Follows up a loud sample that has been filed at `place`."""
        track = self.track(series, row)
        if track.deferred:
            times = self.table.samples(row)[0]
            track = self._catch_up(series, row, track, (evicted[0], *times[:place], *times[place + 1 :]))
        known = track.positions
        positions = (*known[1 : place + 1], position, *known[place + 1 :])
        return self.work_out(series, row, track, position, {}, positions, (evicted[0], known[0], evicted[1]))

    def work_out(
        self,
        series: int,
        row: int,
        old: Track,
        position: int,
        bases: dict[str, Machine],
        positions: tuple[int, ...] | None = None,
        evicted: Sample | None = None,
    ) -> Change:
        """Replays a row's buffer, from `bases` where they are given."""
        times, values = self.table.samples(row)
        positions = positions or old.positions
        buffer = list(zip(times, positions, values, strict=True))
        # A loud row's `now` has taken every sample, so the usual one, which comes last, needs no replay.
        goes_on = evicted is not None and positions[-1] == position and old.cells and old.quiet == NEVER_QUIET
        cells, states, change, settled = {}, [], Change.NONE, True
        for name, condition in self.conditions_of(series).items():
            cell, rules = old.cells.get(name, ALWAYS_CLEAR), self.rules(series, row, condition)
            base = bases.get(name, cell.base)
            base = base.after([evicted] if evicted else [], rules, position)
            if goes_on and name in old.cells and times[-1] > cell.now.reset[0]:
                now = cell.now.after(buffer[-1:], rules, position)
            else:
                now = base.after(buffer, rules, position)
                now.take_deploys(rules.resets)
            was, since, began = cell.now, cell.since, cell.began
            if now.state is not was.state:
                # A late sample may bring back an old state, and `recovered` keeps only one position.
                by_new_run = now.proof[0] and now.proof[1] > since and now.fired[0] < math.inf
                since, began = position, now.proof[0] if by_new_run else position
                change = Change.STATE
            elif now.toward or was.toward:
                change = max(change, Change.RUN)
            if base.state is UNKNOWN and now.state is CLEAR and _is_all_it_knows(base, buffer, condition):
                base = Machine(reset=base.reset)  # The run that settled it need not leave the buffer first.
            settled = settled and base.state is now.state and not (base.toward or base.owed)
            settled = settled and (now.state is CLEAR or base.reset == now.reset)
            cells[name] = Cell(base, now, since, began)
            states.append((condition, now.state))
        if self._has_long_runs:  # What C counted is kept only while nothing else has happened.
            self.table.runs[row] = 0
        quiet = quiet_range(states, values[-1]) if settled else NEVER_QUIET
        if not (settled and all(map(quiet.admits, values))):
            track = Track(old.variant, cells, positions)
            if self._can_defer(cells):
                quiet = quiet_range(states, values[-1])._replace(newest_only=True)
                track = Track(old.variant, cells, positions, quiet, tuple(buffer))
            self._keep(series, row, track)
            return change
        for name, cell in list(cells.items()):
            if cell.now.state is CLEAR:
                cell.base.end_run()  # A copy. The samples that C drops from now on may break it.
            if cell.now.state is CLEAR and cell.now.fired[0] == math.inf:
                self.recovered[series] = max(self.recovered.item(series), cells.pop(name).since)
        self._keep(series, row, Track(old.variant, cells, _UNKEPT, quiet))
        return change

    def _can_defer(self, cells: dict[str, Cell]) -> bool:
        """Whether a row may go quiet before its last run has left the buffer, which halves a storm's steps.

        One that has not fired goes on until it can drop its track.
        """
        machines = [cell.now for cell in cells.values()]
        is_idle = not any(now.toward or now.owed for now in machines)
        return is_idle and not self._has_long_runs and any(now.fired[0] < math.inf for now in machines)

    def _keep(self, series: int, row: int, track: Track) -> None:
        others = [one for one in self.by_series.get(series, ()) if one.variant != track.variant]
        self._keep_all(series, (*others, track) if track.cells else tuple(others))
        self.table.quiet[row] = self.table.number_of(track.quiet)

    def _keep_all(self, series: int, tracks: tuple[Track, ...]) -> None:
        if tracks:
            self.by_series[series] = tracks
        else:
            self.by_series.pop(series, None)
        self.firing.discard(series)
        for track in tracks:
            if track.fires:
                self.firing.add(series)

    def sweep(self, time: float) -> None:
        """Drops the tracks of variants that cleared long ago, or the fleet would end with one for each."""
        for series, tracks in list(self.by_series.items()):
            if series in self.firing or not any(
                _cleared_before(track, time - CLEARED_KEPT_S) for track in tracks
            ):
                continue
            usual = self._usual[self.world.signal_of(series) or ""]
            for row in self.rows_of(series):
                track = self.track(series, row)
                if _cleared_before(track, time - CLEARED_KEPT_S) and all(
                    map(usual.admits, self.table.samples(row)[1])
                ):
                    self.recovered[series] = max(
                        self.recovered.item(series), *(c.since for c in track.cells.values())
                    )
                    self._keep(series, row, Track(track.variant, {}, _UNKEPT, usual))

    def take_over(self, series: int, variant: int) -> bool:
        """Gives a variant the row of one whose labels are not known, if there is one."""
        for row in self.rows_of(series):
            if is_unlabelled(self.table.variant(row)):
                self._rename(series, row, variant)
                return True
        return False

    def admit(self, series: int, variant: int, ts: float, value: float, time: float, position: int) -> bool:
        """Finds a row for a further variant. False if there is no room."""
        spare = self._spare_row(series, self.rows_of(series), value, time)
        if spare is None:
            return False
        self._rename(series, spare, variant)
        self.restart(series, spare, ts, time, position)
        return True

    def _spare_row(self, series: int, rows: list[int], value: float, time: float) -> int | None:
        for row in rows:
            if self.silent_at(row) < time and not self.track(series, row).fires:
                return row
        if len(rows) < VARIANTS_MAX and len(self.table.owners) - self.table.abandoned < FURTHER_ROWS_MAX:
            return self.table.add_row(series)
        usual = self._usual[self.world.signal_of(series) or ""]
        return (
            None
            if usual.admits(value)
            else min(self._healthy(series, rows), key=self.table.heard, default=None)
        )

    def _healthy(self, series: int, rows: list[int]) -> Iterator[int]:
        for row in rows:
            if all(c.now.state is CLEAR and not c.now.toward for c in self.track(series, row).cells.values()):
                yield row

    def _rename(self, series: int, row: int, variant: int) -> None:
        old, self.table.rows["variant"][row] = self.table.variant(row), variant
        renamed = (
            msgspec.structs.replace(track, variant=variant) if track.variant == old else track
            for track in self.by_series.get(series, ())
        )
        self._keep_all(series, tuple(renamed))

    def restart(self, series: int, row: int, ts: float, time: float, position: int) -> None:
        """Empties the buffer of a variant that is new, or has been silent, for a sample dated `ts`.

        It starts clear if the series' other variants have been reporting meanwhile, and otherwise unknown.
        """
        track, rows = self.track(series, row), self.rows_of(series)
        watched = any(self.silent_at(other) >= time for other in rows if other != row)
        bases = {}
        for name, condition in self.conditions_of(series).items():
            was = track.cells.get(name, ALWAYS_CLEAR).now.state
            lost = was is FIRING and not self.has_later_twin(row, rows)
            reset = max(self._resets(series), default=LONG_AGO) if condition.reset_by_deploy else LONG_AGO
            bases[name] = Machine(CLEAR if watched and not lost else UNKNOWN, reset=reset)
        self.table.empty(row, ts)
        if self._has_long_runs:
            self.table.runs[row] = 0
        if watched or track.cells:
            self.work_out(series, row, track, position, bases, _UNKEPT)
        elif bases:
            # After an outage this is every series at once, so C files all but the last of the run.
            cells = {name: Cell(base, base, position, position) for name, base in bases.items()}
            quiet = self._recovering[self.world.signal_of(series) or ""]
            self._keep(series, row, Track(track.variant, cells, _UNKEPT, quiet))

    # The inventory

    def forget(self, series: int) -> None:
        """Its subject has left."""
        self.table.forget(series)
        self.table.quiet[series], self.recovered[series] = IGNORED, 0
        self._keep_all(series, ())

    def expect(self, series: int, signal: str) -> None:
        """Its subject has joined."""
        self.table.quiet[series] = self.table.number_of(self._usual[signal])

    # Checkpoints

    def save(self, only: NDArray[np.bool_]) -> tuple[NDArray[np.uint32], NDArray[np.void], Floats]:
        """A copy of these series' rows, less those that never reported, the series of each, and long runs."""
        table = self.table
        owners = np.concatenate([np.arange(table.series_count), np.array(table.owners, np.int64)])
        rows = np.flatnonzero(only[owners] & (table.rows["variant"][: table.size] != UNCLAIMED))
        return (
            owners[rows].astype("<u4"),
            table.rows.take(rows),
            table.runs[rows if self._has_long_runs else rows[:0]],
        )

    def restore(
        self,
        owners: NDArray[np.uint32],
        rows: NDArray[np.void],
        runs: Floats,
        tracks: dict[int, tuple[Track, ...]],
    ) -> None:
        table, first = self.table, np.zeros(len(owners), np.bool_)
        first[np.unique(owners, return_index=True)[1]] = True
        whole = np.dtype((np.void, ROW.itemsize))  # Copied as one item, and not field by field.
        table.rows.view(whole)[owners[first]] = rows.view(whole)[first]
        places = owners.astype(np.int64)
        for at in np.flatnonzero(~first).tolist():
            row = places[at] = table.add_row(series := owners.item(at))
            table.rows[row], table.quiet[row] = rows[at], table.quiet[series]
        table.runs[places[: len(runs)]] = runs
        for series, its_tracks in tracks.items():
            self._keep_all(series, its_tracks)
            for row in self.rows_of(series):
                if (track := self.track(series, row)).cells:
                    table.quiet[row] = table.number_of(track.quiet)
