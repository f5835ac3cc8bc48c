"""From labelled series, as every monitoring system has them, to rows.

None of these senders tries again after a 400, so one wrong record is left out and counted, and never costs
its neighbours.
"""

from dataclasses import dataclass
from itertools import compress

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.evidence.event import FINER_THAN_SECONDS, Event
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import ENDED, MARKS, Origin
from galewatch.ingest import limits, provenance
from galewatch.ingest.directory import Directory
from galewatch.ingest.disputes import Dispute
from galewatch.ingest.series import PLACED, WRONG, Series, SeriesReader, Traits, traits_of, wrong
from galewatch.native.library import Floats, Integers

BYTES_AN_EVENT = 150
"""Besides its names, labels and text."""
_ROOM_IF_DECLARED = limits.EXPANDED_BYTES_MAX + limits.RESERVED_BYTES
_PAST_THE_ROOM = f"is past {limits.EXPANDED_BYTES_MAX >> 20} MiB of text and labels: send smaller batches"
_TOO_MUCH_TO_READ = f"is past {limits.UNUSUAL_LABEL_BYTES_MAX >> 20} MiB of long labels: send smaller batches"


def no_version(service: str) -> tuple[str, str]:
    """The key and the text of the notice."""
    return "no version", (
        f"A deploy notice for the service {service[:100]!r} names no version, so no rollback goes from, to or"
        " past that deploy. Send it again with the same time, and the version as an event's `text` or a log"
        " record's body. This pages once an hour at most, so other services may have sent such notices too"
    )


@dataclass
class Collected:
    """One request's events, as columns."""

    source: str
    series: list[Event]
    ts: Floats
    value: Floats
    variants: Integers
    """With their marks."""
    kinships: Integers
    """With their `provenance`."""
    size: int
    """About how many bytes the events take."""
    rejected: int
    complaint: str
    """What to tell the sender, if anything."""
    notices: dict[str, str]
    """By a key for each cause: faults in the sender's set-up that hide evidence. A person is paged."""

    def rows(self, index: SeriesIndex, directory: Directory) -> Rows:
        rows, variants = index.rows(self.series, self.source), self.variants
        if rows.variants is not None:
            variants = variants | rows.variants & MARKS
        if not all(stay := [not directory.is_leaving(name) for name in rows.unmatched_instances]):
            keys, instances = compress(rows.unmatched, stay), compress(rows.unmatched_instances, stay)
            rows = msgspec.structs.replace(rows, unmatched=list(keys), unmatched_instances=list(instances))
        return msgspec.structs.replace(
            rows, ts=self.ts, value=self.value, variants=variants, kinships=self.kinships
        )


class Collector:
    """Gathers one request's events: all at once with `collect`, or with `add` and `collect_added`."""

    def __init__(self, source: str, reader: SeriesReader) -> None:
        self._source, self._reader = source, reader
        self.notices: dict[str, str] = {}
        self._disputes: dict[tuple[int, str], Dispute] = {}
        """By target and signal."""
        self._added: list[tuple[Series, float, float]] = []
        self._copied_bytes = self._unusual_bytes = self._rejected = 0
        self._first_rejection = ""

    def read(
        self,
        name: str,
        labels: dict[str, str],
        origin: Origin,
        text: str | None = None,
        is_total: bool = False,
        of_point: tuple[str, ...] = (),
        scope: bytes = b"",
        known: int = 0,
    ) -> Series:
        """A running total gets another name. One that rests at 11 would be over 10 for ever."""
        # Counting characters reads none of them.
        length = len(name) + sum(map(len, labels)) + sum(map(len, labels.values()))
        if length > limits.USUAL_LABEL_BYTES:
            if self._unusual_bytes + length > limits.UNUSUAL_LABEL_BYTES_MAX:
                return wrong(name, _TOO_MUCH_TO_READ)
            self._unusual_bytes += length
        if is_noticed := is_total and self._reader.declared(name) is not None:
            self.notices[f"{self._source}_totals"] = (
                f"The metric {name[:100]!r} is a running total or a change, not a level, so no condition"
                " reads it. Send a gauge, a recording rule's rate, or an OTLP delta counter"
            )
            name += ":total"
        known |= provenance.TOTAL if is_total else 0
        series = self._reader.read(name, labels, origin, text, not is_noticed, of_point, scope, known)
        if dispute := series.dispute:
            # What is not scraped may never come again, so it cannot wait for its target's `up`.
            is_scraped = origin in (Origin.SCRAPE, Origin.RULE)
            self._disputes[dispute.target if is_scraped else 0, series.signal] = dispute
        # Each has its own copy of what records share, so this limit cannot wait for `collect`.
        if series.labels:
            if self._copied_bytes + length > limits.EXPANDED_BYTES_MAX:
                return wrong(name, _PAST_THE_ROOM)
            self._copied_bytes += length
        return series

    def refuses_undated(self, name: str, value: float | None) -> bool:
        """For a record with no time. If it is refused, it is counted and a person is paged."""
        if self._reader.takes_undated(name, value):
            return False
        self.reject(name, "has no time")
        self.notices["undated_records"] = (
            f"A log record of {name[:100]!r} has no time, so it is left out: a copy that was sent again would"
            " pass for another reading. Give each record a `timeUnixNano` or an `observedTimeUnixNano`"
        )
        return True

    def add(self, series: Series, ts: float, value: float | None) -> None:
        self._added.append((series, ts, np.nan if value is None else value))
        self._check_count(len(self._added))

    def collect_added(self) -> Collected:
        series = [series for series, _, _ in self._added]
        ts, value = (np.array([row[at] for row in self._added], np.float64) for at in (1, 2))
        traits = traits_of(series)
        return self.collect(series, traits, ts, value, traits["variant"].copy())

    def collect(
        self, series: list[Series], traits: Traits, ts: Floats, value: Floats, variants: Integers
    ) -> Collected:
        """A value that is not finite, such as 0/0, is no value."""
        self._check_count(len(series))
        value = np.where(np.isfinite(value) & (variants & MARKS != ENDED), value, np.nan)
        is_wrong, is_untimed = traits["flags"] & WRONG != 0, ~((ts > 0) & (ts < FINER_THAN_SECONDS[0]))
        is_kept, sizes = ~(is_wrong | is_untimed), traits["size"]
        if sizes.sum(where=is_kept) > limits.EXPANDED_BYTES_MAX:
            _fit(is_kept, traits)
        if not is_kept.all():
            row = int(is_kept.argmin())
            cause = "has no time, or one that is out of range" if is_untimed[row] else _PAST_THE_ROOM
            cause = (series[row].text or "") if is_wrong[row] else cause
            self.reject(series[row].signal, cause, int((~is_kept).sum()))
            series = list(compress(series, is_kept.tolist()))
        lasting = self._reader.referee.lasting(target for target, _ in self._disputes)
        self.notices.update(one.notice(at[1]) for at, one in self._disputes.items() if at[0] in lasting)
        left_out = f"{self._rejected:,} left out and the rest stored. The first: {self._first_rejection}"
        return Collected(
            self._source,
            [*series],
            ts[is_kept],
            value[is_kept],
            variants[is_kept],
            self._reader.kinships(traits)[is_kept],
            int(sizes.sum(where=is_kept)) + len(series) * BYTES_AN_EVENT,
            self._rejected,
            "; ".join([left_out] * bool(self._rejected) + list(self.notices.values())),
            self.notices,
        )

    def reject(self, name: str, cause: str, count: int = 1) -> None:
        if not self._first_rejection:
            which = f"a record of {name[:100]!r}" if name else "a record"
            self._first_rejection = f"{which} {cause}"
        self._rejected += count
        self._check_count(self._rejected)

    def check_readable(self, sound: int = 0) -> None:
        """Raises if records were rejected, none was read and nobody is paged. An empty success is too easily
        overlooked."""
        if self._rejected and not (sound or self._added or self.notices):
            raise InvalidInput(f"no record can be read. The first: {self._first_rejection}")

    def _check_count(self, count: int) -> None:
        if count > limits.EVENTS_MAX:
            raise limits.too_many_events()


def _fit(is_kept: NDArray[np.bool_], traits: Traits) -> None:
    """Leaves out each further row for whose text and labels there is no room."""
    used, sizes, flags = 0, traits["size"].tolist(), traits["flags"].tolist()
    for row in np.flatnonzero(is_kept).tolist():
        if used + sizes[row] > (_ROOM_IF_DECLARED if flags[row] & PLACED else limits.EXPANDED_BYTES_MAX):
            is_kept[row] = False
        else:
            used += sizes[row]
