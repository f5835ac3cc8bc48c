"""One producer: when it cuts its batches, and its record of them.

A paced producer's schedule is fixed before the run: a batch each tick, whatever the cluster does. It waits
for each answer, to keep its series in order, so a late answer leaves a backlog. The backlog goes out as one
batch, and its delay is counted from the oldest tick in it.
"""

import asyncio
import secrets
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np

from galewatch_lab.bench.courier import ColumnCourier, Courier
from galewatch_lab.check.api import batch_digest
from galewatch_lab.check.reading.history import acknowledgements
from galewatch_lab.check.record import Batch
from galewatch_lab.check.sent import Excerpt
from galewatch_lab.fleet.feed import Feed, Taken
from galewatch_lab.fleet.script import FIRST_SAMPLE_AFTER_S
from galewatch_lab.fleet.workload import Pace, Workload

TICK_S = 0.05
BACKLOG_BATCH_EVENTS = 20_000
FLOOD_BATCH_EVENTS = 8_000


class Cut(NamedTuple):
    """Where a batch ends. Times are seconds into the run."""

    scheduled_s: float
    until_beat: float


class Producer:
    """Sends its feed at the workload's pace. `offset` staggers its ticks, as a share of one tick."""

    kind = "fleet"

    def __init__(self, number: int, workload: Workload, feed: Feed, offset: float) -> None:
        self.number = number
        # A new name each time, because a cluster remembers the producers of earlier runs.
        self.name = f"{self.kind}-{number}-{secrets.token_hex(3)}"
        self._workload = workload
        self._offset = offset
        self._pace = Pace(workload)
        self.feed, self._unsent = feed, feed.fork()
        self._start = 0.0
        self._cuts: list[tuple[Cut, Batch | None]] = []
        self._rollbacks: dict[int, list[tuple[int, float, float]]] = defaultdict(list)
        """By the number of cuts that had been made."""

    def roll_back(self, service: int, time_s: float) -> None:
        end_beat, start_beat = self._pace.beats([time_s, time_s + FIRST_SAMPLE_AFTER_S])
        self._rollbacks[len(self._cuts)].append((service, end_beat, start_beat))
        self.feed.roll_back(service, end_beat, start_beat)

    async def run(self, courier: Courier | ColumnCourier, start: float) -> None:
        self._start = start
        seq, render = 0, self.feed.render if isinstance(courier, Courier) else self.feed.columns
        for cut in self._schedule():
            await asyncio.sleep(start + cut.scheduled_s - time.time())
            if not (body := render(*self._take(self.feed, cut))):
                self._cuts.append((cut, None))
                continue
            seq += 1
            batch = Batch(self.name, seq, start + cut.scheduled_s, count=0, digest=0, answers=[])
            self._cuts.append((cut, batch))
            await courier.deliver(seq, body, batch.answers)

    def batches(self) -> Iterator[Batch]:
        """Digests cost more than rendering, so they are taken after the run, from a second rendering."""
        for batch, events in self._sent_again():
            body = self.feed.render(*events)
            yield msgspec.structs.replace(batch, count=body.count(b"\n"), digest=batch_digest(body))

    def excerpts(self) -> Iterator[Excerpt]:
        """Gives the acknowledged events of the subjects that stir."""
        for batch, (rows, endings, times) in self._sent_again():
            kept = np.flatnonzero(self.feed.stirs[rows])
            if len(kept) and (stored := acknowledgements(batch)):
                yield Excerpt(
                    stored[0].first + kept, self.feed.render(rows[kept], endings[kept], times[kept])
                )

    def _sent_again(self) -> Iterator[tuple[Batch, Taken]]:
        feed = self._unsent.fork()
        for number, (cut, batch) in enumerate(self._cuts):
            for rollback in self._rollbacks.get(number, ()):
                feed.roll_back(*rollback)
            events = self._take(feed, cut)
            if batch is not None:
                yield batch, events

    def _schedule(self) -> Iterator[Cut]:
        times = np.arange(self._offset * TICK_S, self._workload.end_s, TICK_S)
        beats = self._pace.beats(times)
        beats_max = BACKLOG_BATCH_EVENTS / self.feed.events_per_beat
        first = 0
        while first < len(times):
            overdue = times.searchsorted(time.time() - self._start)
            stop = max(first + 1, int(min(overdue, beats.searchsorted(beats[first] + beats_max))))
            yield Cut(float(times[first]), float(beats[stop - 1]))
            first = stop

    def _take(self, feed: Feed, cut: Cut) -> Taken:
        rows, endings, beats = feed.take(cut.until_beat)
        return rows, endings, self._start + self._pace.seconds(beats)


class Flooder(Producer):
    """Sends large batches at `events_per_s`, or as fast as they are answered. It keeps no backlog."""

    kind = "flood"

    def __init__(
        self, number: int, workload: Workload, feed: Feed, offset: float, events_per_s: float
    ) -> None:
        super().__init__(number, workload, feed, offset)
        self._interval_s = FLOOD_BATCH_EVENTS / events_per_s
        self._beats_per_batch = FLOOD_BATCH_EVENTS / self.feed.events_per_beat

    def _schedule(self) -> Iterator[Cut]:
        scheduled_s, until_beat = self._offset * self._interval_s, 0.0
        while scheduled_s < self._workload.duration_s:
            until_beat += self._beats_per_batch
            yield Cut(scheduled_s, until_beat)
            scheduled_s = max(scheduled_s + self._interval_s, time.time() - self._start)

    def _take(self, feed: Feed, cut: Cut) -> Taken:
        rows, endings, beats = feed.take(cut.until_beat)
        age_s = (cut.until_beat - beats) / self._beats_per_batch * self._interval_s
        return rows, endings, self._start + cut.scheduled_s - age_s
