"""Records each change to the evidence, and passes it on at once to the kept censuses and to a watcher."""

from collections.abc import Callable, Sequence
from typing import Protocol

from galewatch.evidence.conditions import labels
from galewatch.evidence.conditions.conditions import Moment
from galewatch.evidence.deploys.census import Censuses
from galewatch.evidence.event import NO_INSTANCE
from galewatch.evidence.exporters import Exporters
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import UNLABELLED
from galewatch.evidence.readings import Readings
from galewatch.native.library import Integers
from galewatch.native.table import ConditionTable


class Watcher(Protocol):
    def moved(self, series: int, position: int) -> None:
        """Called at the position where a reading, a fact or a service's notices may have changed. A run that
        merely begins or breaks is no change."""


class Changes:
    def __init__(self, observations: Readings, watcher: Watcher, exporters: Exporters) -> None:
        self._observations, self._watcher, self.censuses = observations, watcher, Censuses(observations)
        self.labels, self._exporters = observations.labels, exporters

    def note(self, series: int, position: int) -> None:
        """Records a change that has been made, and tells the watcher."""
        self._observations.changed[series] = position
        self._exporters.watch_rows(self._observations.tables, series)
        if series in self.labels:
            self.drop_needless_labels(series)
        self.censuses.moved(series)
        self._watcher.moved(series, position)

    def note_all(self, changed: set[int], position: int) -> None:
        """The watcher may take a census at each note, and a kept one must then say the same as a new one."""
        for series in changed:
            self.censuses.moved(series)
        for series in sorted(changed, key=self._observations.numbers.fleet_number):
            self.note(series, position)

    def change_all(self, signal: str, change: Callable[[ConditionTable], Integers], position: int) -> None:
        """`change` is made to each of a signal's tables, and returns the slots that may read otherwise."""
        changed = set[int]()
        for table in self._observations.tables.by_signal[signal].values():
            changed.update(self._observations.world.series[signal][change(table)].tolist())
        self.note_all(changed, position)

    def reset(self, series: Sequence[int], deploy: Moment, position: int, spares_named: bool = False) -> None:
        """Gives series of one signal a deploy, when the log is at `position`. A named pod that was firing
        at the deploy is not reset. With `spares_named`, each of these series is a named pod."""
        self._change_resets(
            series, lambda table, slots: table.add_reset(slots, deploy, spares_named, position), position
        )

    def withdraw_reset(self, series: Sequence[int], deploy: Moment, position: int) -> None:
        """Takes a deploy back from series of one signal, since its notice has turned out to be a repeat."""
        self._change_resets(series, lambda table, slots: table.drop_reset(slots, deploy, position), position)

    def _change_resets(
        self, series: Sequence[int], change: Callable[[ConditionTable, list[int]], list[int]], position: int
    ) -> None:
        if not series:
            return
        tables = self._observations.tables
        changed: set[int] = set()
        slots = list(map(tables.slots.item, series))
        for name, table in tables.of_series(series[0]).items():
            if reset := change(table, slots):
                changed.update(map(dict(zip(slots, series, strict=True)).__getitem__, reset))
            if name in tables.reset_under_undos:
                changed.update(series)  # One that was clear has lost the run on which an undo may rest.
        if changed:
            self.note_all(changed, position)

    def inherit(self, left: int, joined: int, position: int, time: float) -> bool:
        """An instance that left while firing counts as failing in its successor's place, until that has had
        enough samples for a run. Otherwise a service that keeps replacing its instances would never fail."""
        slots, without_heirs = self._observations.tables.slots, self._observations.tables.without_heirs
        passed_on = [
            table.stand_in(slots.item(left), slots.item(joined), UNLABELLED, time, position)
            for name, table in self._observations.tables.of_series(left).items()
            if name not in without_heirs
        ]
        if any(passed_on):
            if left in self.labels and without_heirs.isdisjoint(self._observations.tables.of_series(left)):
                self.labels[joined] = labels.inherited(self.labels.get(joined, ()), self.labels[left])
            self.note(joined, position)
        return any(passed_on)

    def keep_labels(self, samples: Samples, at: int) -> None:
        series, (variant, pod) = (
            samples.series.item(at),
            (0 if its is None else its.item(at) for its in (samples.variants, samples.pods)),
        )
        kept, pod = self.labels.get(series, ()), 0 if pod == NO_INSTANCE else pod
        is_lasting = self._observations.world.signal_of(series) in self._observations.world.always_labelled
        owed_ts = samples.ts.item(at) if is_lasting else 0.0
        self.labels[series] = labels.with_labels(kept, variant, pod, samples.labels_at(at), owed_ts)

    def drop_needless_labels(self, series: int) -> None:
        tables, slot = (
            self._observations.tables.of_series(series).values(),
            self._observations.tables.slots.item(series),
        )
        is_itemised = self._observations.world.signal_of(series) in self._observations.world.itemised_signals
        if kept := labels.still_needed(self.labels.pop(series), tables, slot, is_itemised):
            self.labels[series] = kept
