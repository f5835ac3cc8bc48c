"""From labelled series, as every monitoring system has them, to rows.

None of these senders tries again after a 400, so one wrong record is left out and counted, and never costs
its neighbours.
"""

from dataclasses import dataclass
from itertools import chain, compress, groupby
from operator import attrgetter

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.evidence.event import FINER_THAN_SECONDS
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Rows
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.frames.variants import ENDED, GAP, MARKS, Origin, origin_of
from galewatch.ingest import limits
from galewatch.ingest.directory import Directory
from galewatch.ingest.disputes import Dispute
from galewatch.ingest.labelling import Labelling
from galewatch.ingest.series import (
    ALWAYS_LABELLED,
    COPIED,
    DISPUTED,
    ENDS_ONLY,
    IGNORED,
    NO_MATCH,
    PLACED,
    SAMPLED,
    UNREAD,
    WRONG,
    Series,
    SeriesReader,
    Traits,
    traits_of,
    wrong,
)
from galewatch.ingest.site_reading import SiteReading
from galewatch.native.library import Floats, Integers

AS_TOTAL = ":total"
"""Ends the stored name of a running total that a signal asks for as a level."""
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
    series: list[Series]
    traits: Traits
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
    unread: set[int]
    """The rows that the signal of their name does not read."""
    labelling: Labelling
    """Whoever stores the rows should `confirm` that, or the next request's series will be due too."""

    @property
    def count(self) -> int:
        """Of the records that were sent and are kept."""
        sent = self.kinships[self.variants & MARKS != GAP]
        return len(sent) - provenance.count_copies(sent)

    def rows(self, index: SeriesIndex, directory: Directory) -> Rows:
        columns = np.array((self.ts.view(np.int64), self.value.view(np.int64), self.traits["marks"]))
        hashed, variants = (self.traits["names"].copy(), columns), self.variants
        rows = index.rows(self.series, self.source, unread=self.unread, hashed=hashed)
        if rows.variants is not None:
            variants = variants | rows.variants & MARKS
        ruled_out = [self.series[row] for row in np.flatnonzero(self.traits["flags"] & ENDS_ONLY).tolist()]
        strangers = {(copy.signal, None, None, copy.tenant) for copy in ruled_out}
        unmatched = zip(rows.unmatched, rows.unmatched_instances, strict=True)
        if not all(
            stay := [key not in strangers and not directory.has_left(key[1], name) for key, name in unmatched]
        ):
            keys, instances = compress(rows.unmatched, stay), compress(rows.unmatched_instances, stay)
            rows = msgspec.structs.replace(rows, unmatched=list(keys), unmatched_instances=list(instances))
        provenance.tell_matches_apart(kinships := self.kinships.copy(), variants, rows.series, self.ts)
        targets = self.traits["stored_target"].copy() if self.traits["stored_target"].any() else None
        ignored = int(np.count_nonzero(self.traits["flags"] & IGNORED))
        rows = msgspec.structs.replace(
            rows, variants=variants, kinships=kinships, targets=targets, ignored=ignored
        )
        return self.labelling.added_to(rows)


class Collector:
    """Gathers one request's events: all at once with `collect`, or with `add` and `collect_added`."""

    def __init__(self, source: str, reader: SeriesReader, addressed: str | None = None) -> None:
        """`addressed` is the site that the request names."""
        self._source, self._reader, self.addressed = source, reader, addressed
        self.notices: dict[str, str] = {}
        self._added: list[tuple[Series, float, float]] = []
        self._packed: dict[bytes, bytes] = {b"": b""}
        """One copy of each `Series.packed`, since a sender's log records mostly have the same."""
        self._copied_bytes = self._packed_bytes = self._unusual_bytes = self._rejected = self._copies = 0
        self.first_rejection = ""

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
        signals: list[str] | None = None,
        ts: float | None = None,
        site: SiteReading | None = None,
    ) -> Series:
        """Only a rate reads a running total. One that rests at 11 would be over 10 for ever."""
        # Counting characters reads none of them.
        length = len(name) + sum(map(len, labels)) + sum(map(len, labels.values()))
        if length > limits.USUAL_LABEL_BYTES:
            if self._unusual_bytes + length > limits.UNUSUAL_LABEL_BYTES_MAX:
                return wrong(name, _TOO_MUCH_TO_READ)
            self._unusual_bytes += length
        known |= provenance.TOTAL if is_total else 0
        reader, is_noticed = self._reader, False
        site = site or reader.site_for(labels, self.addressed)
        if signals is None:
            signals = reader.readers_of(name, labels, origin, text, known, site)
            may_be_unfit = known & (provenance.TOTAL | provenance.DELTA) or origin == Origin.ALERT
            if is_noticed := bool(may_be_unfit) and signals != reader.matching(name, labels, text, site):
                self._notice_unfit(name, is_total)
                name += AS_TOTAL if is_total and not signals else ""
        series = reader.read(
            name, labels, origin, text, not is_noticed, of_point, scope, known, signals, ts, site
        )
        self._copies += len(series.copies)
        limits.check_rows(self._copies)
        for one in series, *series.copies:
            # Each has its own copy of what records share, so these limits cannot wait for `collect`.
            if one.labels:
                if self._copied_bytes + length > limits.EXPANDED_BYTES_MAX:
                    return wrong(name, _PAST_THE_ROOM)
                self._copied_bytes += length
            if one.packed not in self._packed:
                if self._packed_bytes + len(one.packed) > _ROOM_IF_DECLARED:
                    return wrong(name, _PAST_THE_ROOM)
                self._packed_bytes += len(one.packed)
            one.packed = self._packed.setdefault(one.packed, one.packed)
        return series

    def _notice_unfit(self, name: str, is_total: bool) -> None:
        if is_total:
            self.notices[f"{self._source}_totals"] = (
                f"The metric {name[:100]!r} is a running total or a change, not a level, so no condition"
                " reads it as it is. Give its signal `rate_s`, or send a gauge or an OTLP delta counter"
            )
        else:
            self.notices[f"{self._source}_rates"] = (
                f"The metric {name[:100]!r} is an alert or one interval's count, not a running total, so no"
                " signal with `rate_s` reads it. Leave that field out"
            )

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

    def collect_with_starts(
        self,
        series: list[Series],
        traits: Traits,
        ts: Floats,
        value: Floats,
        variants: Integers,
        starts: Floats,
    ) -> Collected:
        """`starts` has when each point's count began, or 0. One that matters gets a row before its point.

        Only the fold sees every gateway's requests. So only it can tell whether a delta begins where the
        last one ended, or whether a total has a new start.
        """
        if not starts.any():
            return self.collect(series, traits, ts, value, variants)
        may_be_rate = (traits["kinship"] & provenance.METERED != 0) | (traits["flags"] & COPIED != 0)
        # By then the fold has heard of the start, or has forgotten the count before it.
        is_recent = np.abs(ts - starts) <= 2 * self._reader.unknown_after_s
        is_delta = traits["kinship"] & provenance.DELTA != 0
        matters = np.where(is_delta, starts < ts, may_be_rate & is_recent & np.isfinite(value))
        matters &= (starts > 0) & (variants & MARKS != ENDED) & (traits["flags"] & SAMPLED != 0)
        if len(at := np.flatnonzero(matters)):
            ts, value = np.insert(ts, at, starts[at]), np.insert(value, at, np.nan)
            variants = np.insert(variants, at, variants[at] | GAP)
            rows = np.insert(np.arange(len(series)), at, at)
            series, traits = [series[row] for row in rows.tolist()], traits[rows]
        return self.collect(series, traits, ts, value, variants)

    def collect(
        self, series: list[Series], traits: Traits, ts: Floats, value: Floats, variants: Integers
    ) -> Collected:
        """A value that is not finite, such as 0/0, is no value."""
        is_sent = variants & MARKS != GAP  # The decoder added the others, so the sender does not count them.
        self._check_count(int(is_sent.sum()))
        limits.check_rows(len(series) + int(traits["copies"].sum()))
        records = np.arange(len(series))
        if (traits["flags"] & COPIED).any():
            series, traits, records, variants = _with_copies(series, traits, variants)
            ts, value = ts[records], value[records]
            is_sent = np.pad(is_sent, (0, len(series) - len(is_sent)))
        # A signal that reads a counter as a level would take its start for a reading of zero.
        is_fit = (variants & MARKS != GAP) | (
            traits["kinship"] & (provenance.METERED | provenance.DELTA) != 0
        )
        for row in np.flatnonzero(traits["flags"] & ENDS_ONLY).tolist():
            is_fit[row] &= not self._reader.holds_back(series[row].signal, value.item(row))
        if not is_fit.all():
            series, traits = list(compress(series, is_fit.tolist())), traits[is_fit]
            ts, value, variants = ts[is_fit], value[is_fit], variants[is_fit]
            records, is_sent = records[is_fit], is_sent[is_fit]
        value = np.where(np.isfinite(value) & (variants & MARKS != ENDED), value, np.nan)
        is_wrong, is_untimed = traits["flags"] & WRONG != 0, ~((ts > 0) & (ts < FINER_THAN_SECONDS[0]))
        is_kept, labelling = ~(is_wrong | is_untimed), Labelling(series, traits, ts, value)
        if traits["size"].sum() + traits["packed_size"].sum() > limits.EXPANDED_BYTES_MAX:
            fits = _fitting(is_kept, records, series, traits, labelling)
            if (fits != is_kept).any() and _shrink_copies(series, traits):
                labelling = Labelling(series, traits, ts, value)
                fits = _fitting(is_kept, records, series, traits, labelling)
            is_kept = fits
        if not is_kept.all():
            row = int(is_kept.argmin())
            cause = "has no time, or one that is out of range" if is_untimed[row] else _PAST_THE_ROOM
            cause = (series[row].text or "") if is_wrong[row] else cause
            self.reject(series[row].signal, cause, int((is_sent & ~is_kept).sum()))
            series = list(compress(series, is_kept.tolist()))
            traits, ts, value, variants = traits[is_kept], ts[is_kept], value[is_kept], variants[is_kept]
            labelling = Labelling(series, traits, ts, value)
        self._notice_disputes(series, traits)
        left_out = f"{self._rejected:,} left out and the rest stored. The first: {self.first_rejection}"
        return Collected(
            self._source,
            series,
            traits,
            np.array(ts, np.float64),
            value,
            variants,
            self._reader.kinships(traits),
            int(traits["size"].sum()) + len(series) * BYTES_AN_EVENT,
            self._rejected,
            "; ".join([left_out] * bool(self._rejected) + list(self.notices.values())),
            self.notices,
            set(np.flatnonzero(traits["flags"] & UNREAD).tolist()),
            labelling,
        )

    def _notice_disputes(self, series: list[Series], traits: Traits) -> None:
        by_site: dict[str, dict[tuple[int, str], Dispute]] = {}
        for row in np.flatnonzero(traits["flags"] & DISPUTED).tolist():
            if dispute := series[row].dispute:
                # What is not scraped may never come again, so it cannot wait for its target's `up`.
                is_scraped = origin_of(traits["variant"].item(row)) in (Origin.SCRAPE, Origin.RULE)
                by_target_and_signal = by_site.setdefault(dispute.site, {})
                by_target_and_signal[dispute.target if is_scraped else 0, series[row].signal] = dispute
        for site, disputes in by_site.items():
            lasting = self._reader.site(site).resolver.lasting(target for target, _ in disputes)
            for (target, signal), dispute in disputes.items():
                if target in lasting:
                    self.notices.update([dispute.notice(signal)])

    def reject(self, name: str, cause: str, count: int = 1) -> None:
        if not self.first_rejection:
            which = f"a record of {name[:100]!r}" if name else "a record"
            self.first_rejection = f"{which} {cause}"
        self._rejected += count
        self._check_count(self._rejected)

    def check_readable(self, sound: int = 0) -> None:
        """Raises if records were rejected, none was read and nobody is paged. An empty success is too easily
        overlooked."""
        if self._rejected and not (sound or self._added or self.notices):
            raise InvalidInput(f"no record can be read. The first: {self.first_rejection}")

    def _check_count(self, count: int) -> None:
        if count > limits.EVENTS_MAX:
            raise limits.too_many_events()


def _with_copies(
    series: list[Series], traits: Traits, variants: Integers
) -> tuple[list[Series], Traits, Integers, Integers]:
    """Adds a row for each further signal that reads one. The third result is each row's original."""
    copies = list(chain.from_iterable(map(attrgetter("copies"), series)))
    originals, theirs = np.repeat(np.arange(len(series)), traits["copies"]), traits_of(copies).copy()
    theirs["kinship"] |= provenance.COPY
    # The decoder has marked the original, and may have found that it is a recording rule.
    marked = theirs["variant"] | variants[originals] & MARKS
    is_rule = (origin_of(variants[originals]) == Origin.RULE) & (theirs["flags"] & SAMPLED != 0)
    marked[is_rule] = marked[is_rule] & ~Origin.SCRAPE | Origin.RULE
    kept = (marked & MARKS != GAP) | (theirs["flags"] & SAMPLED != 0)
    return (
        [*series, *compress(copies, kept.tolist())],
        np.concatenate([traits, theirs[kept]]),
        np.append(np.arange(len(series)), originals[kept]),
        np.append(variants, marked[kept]),
    )


def _fitting(
    is_sound: NDArray[np.bool_], records: Integers, series: list[Series], traits: Traits, labelling: Labelling
) -> NDArray[np.bool_]:
    """Which of the sound rows have room for their text and labels. A record's rows all have, or none has.

    `records` has each row's original. Labels take room in each detail, and once in the label table.
    """
    sizes = (traits["size"] + traits["packed_size"] * labelling.is_detailed).tolist()
    is_detailed, is_placed = labelling.is_detailed.tolist(), (traits["flags"] & PLACED != 0).tolist()
    fits, used, tabled, record_of = is_sound.copy(), 0, set[bytes](), records.tolist().__getitem__
    for _, group in groupby(sorted(np.flatnonzero(is_sound).tolist(), key=record_of), record_of):
        rows = list(group)
        new = {series[row].packed for row in rows if not is_detailed[row]} - tabled
        size = sum(sizes[row] for row in rows) + sum(map(len, new))
        room = _ROOM_IF_DECLARED if any(is_placed[row] for row in rows) else limits.EXPANDED_BYTES_MAX
        if used + size > room:
            fits[rows] = False
        else:
            used += size
            tabled |= new
    return fits


def _shrink_copies(series: list[Series], traits: Traits) -> bool:
    """Makes room, and returns whether it could. A pattern's copy of a line that it does not match only says
    that the subject was heard. So it can leave the text to its original, and its labels to the table."""
    rows = np.flatnonzero((traits["flags"] & NO_MATCH != 0) & (traits["kinship"] & provenance.COPY != 0))
    copies = [series[row] for row in rows.tolist()]
    traits["size"][rows] -= np.array([limits.bytes_in([one.text]) for one in copies], np.uint32)
    traits["flags"][rows] &= ~np.uint16(ALWAYS_LABELLED)
    for one in copies:
        one.text = None
    return bool(copies)
