"""Folds events into conditions, facts and deploy notices. The gate and each replica keep their own.

Invariants:
- The result depends on the events and their order, never on how they were cut into runs.
- `save` gives the same bytes for the same log, whether or not the state was restored on the way.
- What a checkpoint may still be encoding is replaced, and never changed in place.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Protocol, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch_compat.release_0_5_0.evidence import edits, readings
from galewatch_compat.release_0_5_0.evidence.conditions import State
from galewatch_compat.release_0_5_0.evidence.deploys import Deploys, Histories
from galewatch_compat.release_0_5_0.evidence.early import Awaited, Early, WaitingRoom
from galewatch_compat.release_0_5_0.evidence.facts import NEVER_STATED, Fact, Statement
from galewatch_compat.release_0_5_0.evidence.readings import Reading
from galewatch_compat.release_0_5_0.evidence.releases import Notice
from galewatch_compat.release_0_5_0.evidence.samples import Resolver, Samples
from galewatch_compat.release_0_5_0.evidence.tracks import Change, Track, Tracks
from galewatch_compat.release_0_5_0.native.skim import ROW, Skim, Stop
from galewatch_compat.release_0_5_0.policy.catalog import STRAY, Key
from galewatch_compat.release_0_5_0.policy.schema import Subject
from galewatch_compat.release_0_5_0.policy.topology import Touched
from galewatch_compat.release_0_5_0.policy.world import World

__all__ = ["OBSERVED_BULK", "Observations", "Observed", "Reading", "State", "Watcher"]

T = TypeVar("T")

ABANDONED_ROWS_MIN = 4096
"""The table is made anew once so many rows of variants, and half of all, are of subjects that have left."""
SWEEP_EVERY_S = 120.0
_BEYOND_ALL = 2**63 - 1


class Observed(msgspec.Struct, frozen=True):
    """What a checkpoint keeps of some series."""

    owners: memoryview
    """The series of each row."""
    rows: memoryview
    runs: memoryview
    tracks: dict[int, tuple[Track, ...]]
    facts: dict[int, Fact]
    notices: dict[int, tuple[Notice, ...]]
    awaited: list[Awaited]
    marks: memoryview
    """Each series that has changed, where it last did, and where it recovered."""
    swept: float
    """The log time at which old tracks were last dropped."""


OBSERVED_BULK = "owners", "rows", "runs", "tracks", "facts", "notices", "awaited", "marks"
"""The fields that a capture may encode later."""


class Watcher(Protocol):
    def moved(self, series: int, position: int) -> None:
        """Called after a reading, a run, a fact or a service's notices changed. Unless only a run did,
        `changed_at` is now `position`. Silence alone calls nothing, and the end of it does."""


class Observations:
    def __init__(self, world: World, watcher: Watcher) -> None:
        self._watcher = watcher
        self.facts: dict[int, Fact] = {}
        self._waiting = WaitingRoom()
        self._swept = 0.0
        self._make_tables(world)

    def _make_tables(self, world: World) -> None:
        self.world, self.histories = world, Histories(world)
        self.tracks = Tracks(world, self.histories.resets)
        self.deploys = Deploys(self.histories, self.tracks)
        premises = [premise for action in world.policy.actions.values() for premise in action.when]
        self._wanted_clear = {
            world.policy.conditions[p.condition].signal for p in premises if p.state == "clear"
        }
        self._changed = np.zeros(world.catalog.size, np.int64)

    # Conditions

    def reading(self, series: int, condition: str, time: float) -> Reading:
        return readings.reading(self.tracks, series, condition, time)

    def last_reading(self, series: int, condition: str) -> Reading:
        """As it stood when the series last reported."""
        newest = self.newest(series)
        return self.reading(series, condition, 0.0 if math.isnan(newest) else newest)

    def run_dated(self, series: int, condition: str) -> float:
        """The `ts` of the oldest sample of the newest whole run that agrees with the state.

        Quiet samples advance it. It is minus infinity if there is no such run, and infinity for a series that
        is clear because its alerts have resolved.
        """
        return readings.run_dated(self.tracks, series, condition)

    def recovery_is_unproven(self, series: int, time: float) -> bool:
        """Whether it has a resolved alert that cannot support an undo yet. Alertmanager also says "resolved"
        when the subject has died, so it must stay resolved, and the subject must have sent samples since."""
        return readings.recovery_is_unproven(self.tracks, series, time)

    def notable(self) -> Iterable[int]:
        """The series on which some condition is firing, unknown other than by silence, or turning."""
        return [
            series
            for series, tracks in self.tracks.by_series.items()
            if any(
                c.now.state is not State.CLEAR or c.now.toward
                for track in tracks
                for c in track.cells.values()
            )
        ]

    def newest(self, series: int) -> float:
        """The greatest `ts` that came with a value, or NaN if the series has never reported."""
        newest = max(map(self.tracks.table.heard, self.tracks.table.rows_of(series)))
        return newest if newest > -math.inf else math.nan

    def interval_s(self, series: int) -> float:
        """The mean time between its last few samples, or NaN if it has fewer than two."""
        table = self.tracks.table
        row = max(self.tracks.rows_of(series), key=table.heard, default=series)
        times = [ts for ts in table.samples(row)[0] if ts > -math.inf]
        return (times[-1] - times[0]) / (len(times) - 1) if len(times) > 1 else math.nan

    # Silence

    def silent_at(self, series: int) -> float:
        """The log time after which silence makes it unknown. Infinity if it has never reported, or if silence
        says nothing of it."""
        return readings.silent_at(self.tracks, series)

    def next_silence(self, series: int, time: float) -> float:
        """When the next of its variants falls silent, which may change its readings with no event."""
        ends = map(self.tracks.silent_at, self.tracks.rows_of(series))
        return min((end for end in ends if end >= time), default=math.inf)

    def silent_hosts(self, time: float) -> set[str]:
        """Those that once sent samples, and whose own series and instances' are silent, alerts aside."""
        return readings.silent_hosts(self.tracks, time)

    def silence(self, time: float) -> dict[str, tuple[int, int]]:
        """For each signal that a condition reads: how many of its series are silent, and how many have ever
        reported. Alerts do not count."""
        policy, counts = self.world.policy, {}
        for signal in dict.fromkeys(condition.signal for condition in policy.conditions.values()):
            newest = readings.heard(self.tracks, self.world.series[signal])
            newest = newest[newest > -math.inf]
            counts[signal] = int((newest + policy.unknown_after_s < time).sum()), len(newest)
        return counts

    def lost_firing(self, time: float) -> list[int]:
        """The series with a variant that fell silent while it was firing."""
        firing = np.array(sorted(self.tracks.firing), np.int64)
        table, cutoff = self.tracks.table, time - self.world.policy.unknown_after_s
        suspects = firing[(table.rows["heard"][firing] <= cutoff) | (table.next[firing] > 0)]
        return [series for series in suspects.tolist() if readings.lost_firing(self.tracks, series, time)]

    # Facts and deploys

    def fact(self, series: int) -> float | None:
        return self.facts.get(series, NEVER_STATED).value

    def fact_in_doubt(self, series: int) -> bool:
        """Whether a retraction has brought back an earlier value that is no longer kept."""
        return self.facts.get(series, NEVER_STATED).in_doubt

    def notices(self, service: str) -> tuple[Notice, ...]:
        """In order of `ts`, and never empty: a service starts with the version that it joined with."""
        return self.histories.of(service)

    def changed_at(self, series: int) -> int:
        """The position at which a condition's state, a fact's value or a service's notices last changed."""
        return self._changed.item(series)

    # The fold

    def fold(self, samples: Samples) -> None:
        self.folding(samples)(_BEYOND_ALL)

    def folding(self, samples: Samples) -> Callable[[int], None]:
        """For a fold in stages, with edits between them. Each call takes it to just before a position."""
        if not samples.spans:
            return lambda _: None
        resolver = Resolver(samples)
        samples = resolver.samples
        skim = Skim(samples.columns, samples.variants, samples.spans)

        def fold_before(end: int) -> None:
            resolver.resolve_before(end, self.world)
            skim.use(self.tracks.table, self.world.policy.unknown_after_s)
            while why := skim.go(end):
                if self._attend(why, skim, samples):
                    skim.cursor.next += 1

        return fold_before

    def _attend(self, why: int, skim: Skim, samples: Samples) -> bool:
        """Deals with the sample that stopped the skim. False if it is ready to be filed now."""
        cursor, tracks = skim.cursor, self.tracks
        at = cursor.next
        position, series = samples.positions.item(at), samples.series.item(at)
        time, ts = samples.spans[cursor.span][1], cursor.dated
        if why == Stop.LOUD:
            evicted = cursor.evicted_ts, cursor.evicted_value
            self.note(series, position, tracks.take(series, cursor.row, cursor.place, evicted, position))
            if deploys := self.deploys.late_sample(series, cursor.row, ts, samples.ts.item(at)):
                self.note(deploys, position)
            if time >= self._swept + SWEEP_EVERY_S:
                self._swept = time
                tracks.sweep(time)
            return True
        value = samples.value.item(at)
        if why == Stop.STATEMENT:
            if series == STRAY or self.world.is_deploy[series]:
                samples.annotate([at], self.world.policy.signals)
            event = Early(position, time, samples.ts.item(at), value, samples.version_at(at))
            self._hear(series, samples.strays.get(position), event)
            return True
        if why == Stop.UNSEEN:
            variant = 0 if samples.variants is None else samples.variants.item(at)
            if tracks.take_over(series, variant):
                return False
            if not tracks.rows_of(series):  # Its first sample is so old that it has fallen silent already.
                tracks.table.rows["variant"][series], tracks.table.rows["heard"][series] = variant, ts
            elif not tracks.admit(series, variant, ts, value, time, position):
                return True
        elif tracks.is_resolved(cursor.row):
            tracks.table.rows["heard"][cursor.row] = ts
        else:
            tracks.restart(series, cursor.row, ts, time, position)
        self.note(series, position)
        return False

    def note(self, series: int, position: int, change: Change = Change.STATE) -> None:
        """Records a change that has been made, and tells the watcher."""
        if change is Change.STATE:
            self._changed[series] = position
        if change:
            self._watcher.moved(series, position)

    def _hear(self, series: int, key: Key | None, event: Early) -> None:
        if self.world.present[series]:
            for moved, change in self._state(series, event, event.position).items():
                self.note(moved, event.position, change)
            return
        key = key if series == STRAY else self.world.catalog.keys_of(np.array([series]))[0]
        if key and key[0] in self.world.policy.signals:
            self._waiting.add(_needed_names(key, self.world), event)

    def _state(self, series: int, event: Early, position: int) -> dict[int, Change]:
        """Takes a fact or a deploy when the log is at `position`, and returns what it did to each series."""
        role = self.world.policy.signals[self.world.signal_of(series) or ""].role
        if role == "deploy" and event.version:
            return self.deploys.notice(
                series, Notice(event.version, event.ts, event.position, event.sent_ts), position
            )
        if role != "fact" or math.isnan(event.value):
            return {}
        old = self.facts.get(series, NEVER_STATED)
        new = self.facts[series] = old.stated(Statement(event.ts, event.position, event.sent_ts, event.value))
        return {} if new.says_the_same(old) else {series: Change.STATE}

    # Edits

    def follow_policy(self, world: World, position: int) -> None:
        """Takes the policy that an edit at this position brings. The watcher is not called: every reading
        should be taken afresh."""
        old = self.world
        stays = np.pad(old.present, (0, len(world.present) - len(old.present))) & world.present
        for signal, declared in world.policy.signals.items():
            if old.policy.signals.get(signal) != declared:
                stays[world.series[signal]] = False
        self.facts = {series: fact for series, fact in self.facts.items() if stays[series]}
        afresh = self._move_to(world, stays, position)
        self._changed[afresh] = position

    def _move_to(self, world: World, stays: NDArray[np.bool_], position: int) -> list[int]:
        """Makes new tables. Returns the series whose conditions were worked out afresh."""
        tracks, histories, marks = self.tracks, self.histories, self._marks(stays)
        self._make_tables(world)
        self._take_marks(marks)
        edits.carry_notices(histories, self.histories)
        return edits.carry_tracks(tracks, self.tracks, stays, position)

    def follow(self, touched: Touched, position: int, time: float) -> None:
        """Takes a patch that has just been applied to the world, at a cost that goes with what it touched."""
        world, table = self.world, self.tracks.table
        if touched.grew or table.abandoned > max(ABANDONED_ROWS_MIN, len(table.owners) // 2):
            self._move_to(world, np.ones(len(world.present), np.bool_), position)
        moved: dict[int, Change] = {}
        for signal, series in self._series_of(touched.joined):
            if world.policy.signals[signal].role == "sample":
                self.tracks.expect(series, signal)
                if signal in self._wanted_clear:  # It starts clear, and no healthy sample will say so.
                    moved[series] = Change.STATE
        for move in touched.moves if self.tracks.firing else ():
            moved |= dict.fromkeys(edits.pass_on_failures(self.tracks, move, position, time), Change.STATE)
        for signal, series in self._series_of(touched.left):
            self._forget(series, signal, position)
        for service, was in touched.old_versions.items():
            moved |= edits.follow_version(self.histories, self.deploys, service, was, position, time)
        for signal, series in self._series_of(touched.joined) if self._waiting.awaited else ():
            if world.policy.signals[signal].role != "sample":
                (key,) = world.catalog.keys_of(np.array([series]))
                for event in self._waiting.admit(key, time) if key else ():
                    moved |= self._state(series, event, position)
        for series, change in moved.items():
            self.note(series, position, change)

    def _series_of(self, slots: dict[Subject, list[int]]) -> Iterator[tuple[str, int]]:
        for signal, declared in self.world.policy.signals.items():
            for slot in slots[declared.of]:
                yield signal, self.world.series[signal].item(slot)

    def _forget(self, series: int, signal: str, position: int) -> None:
        if self.world.policy.signals[signal].role == "sample":
            self.tracks.forget(series)
            self._changed[series] = 0
        elif self.facts.pop(series, None) or self.histories.by_series.pop(series, None):
            self.note(series, position)

    # Checkpoints

    def save(self, only: NDArray[np.bool_] | None = None) -> Observed:
        """Of all series, or `only` some. A whole state shares its dictionaries with the fold."""

        def sifted(by_series: dict[int, T]) -> dict[int, T]:
            return by_series if only is None else {one: its for one, its in by_series.items() if only[one]}

        mask = np.ones(self.world.catalog.size, np.bool_) if only is None else only
        owners, rows, runs = self.tracks.save(mask)
        return Observed(
            owners.view(np.uint8).data,
            rows.view(np.uint8).data,
            runs.reshape(-1).view(np.uint8).data,
            sifted(self.tracks.by_series),
            sifted(self.facts),
            sifted(self.histories.by_series),
            list(self._waiting.awaited.values()),
            self._marks(mask).reshape(-1).view(np.uint8).data,
            self._swept,
        )

    def restore(self, saved: Observed) -> None:
        """Nothing may have been folded yet."""
        owners, rows = np.frombuffer(saved.owners, "<u4"), np.frombuffer(saved.rows, ROW)
        self.tracks.restore(owners, rows, np.frombuffer(saved.runs).reshape(-1, 3), saved.tracks)
        self.facts.update(saved.facts)
        self._swept = saved.swept
        self.histories.by_series.update(saved.notices)
        self._waiting.awaited.update({awaited.key: awaited for awaited in saved.awaited})
        self._take_marks(np.frombuffer(saved.marks, "<i8").reshape(-1, 3))

    def _marks(self, only: NDArray[np.bool_]) -> NDArray[np.int64]:
        series = np.flatnonzero(only[: len(self._changed)] & (self._changed | self.tracks.recovered != 0))
        return np.stack([series, self._changed[series], self.tracks.recovered[series]], axis=1)

    def _take_marks(self, marks: NDArray[np.int64]) -> None:
        series, changed, recovered = marks.T
        self._changed[series], self.tracks.recovered[series] = changed, recovered


def _needed_names(key: Key, world: World) -> Key:
    """An event may name more than its signal needs, such as the tenant of a service."""
    signal, service, host, tenant = key
    of = world.policy.signals[signal].of
    return (
        signal,
        service if of in ("service", "instance") else None,
        host if of in ("host", "instance") else None,
        tenant if of == "tenant" else None,
    )
