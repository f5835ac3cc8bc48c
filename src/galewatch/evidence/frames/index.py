"""From events, which name their series, to `Rows`, which number them."""

import codecs
import contextlib
import copy
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import repeat
from typing import Self

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.evidence.event import (
    EXACT_BELOW,
    FINER_THAN_SECONDS,
    NO_HOST,
    NO_INSTANCE,
    Event,
    parse_pieces,
    pod_number,
)
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.evidence.frames.routing import Routing
from galewatch.evidence.frames.shorthands import Completions, Place, Shorthands
from galewatch.evidence.frames.variants import BARE, Origin, kinship, mark_early, variant
from galewatch.native.events import ODD, WORDED, SeriesTable, cut_out
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import STRAY, Catalog, Key, Naming, needed_names
from galewatch.policy.label_names import Scrapers
from galewatch.policy.schema import Labels, Policy, Signal, Subject

Slots = Mapping[Subject, Sequence[int]]

ALERTS, QUERIES = "alertmanager", "query"
"""The sources whose events may be about all of a signal's subjects."""
_DOUBLE_MAX = 1e308
SHORTHANDS_MIN = 1 << 17
"""There is room for so many, or for one for each series."""


class SeriesIndex:
    """Finds series a whole batch at a time."""

    def __init__(self, catalog: Catalog, signals: Mapping[str, Signal], labels: Labels | None = None) -> None:
        self.catalog, self._scrapers = catalog, Scrapers(labels or Labels())
        self._table = SeriesTable(Event, catalog.size - 1)
        self._shorthands: Shorthands | None = None
        self.named = np.zeros(catalog.size, np.bool_)
        """For each series: whether its slot has a name."""
        for series in catalog.named_series():
            self._add(series)
        self._subjects = {block.signal: block.of for block in catalog.blocks}
        self._subjects |= {name: signal.of for name, signal in signals.items()}
        self._declared = set(signals)
        self._stated = {name for name, signal in signals.items() if signal.role != "sample"}
        self._facts = {name for name, signal in signals.items() if signal.role == "fact"}
        self._signals, self._labels = dict(signals), labels or Labels()
        self._read_blocks()
        self._set_absent(self._superseded.copy())

    def _read_blocks(self) -> None:
        sizes, blocks = np.diff(self.catalog.starts, prepend=0), self.catalog.blocks
        self._superseded = np.repeat([True, *(b.of != self._subjects[b.signal] for b in blocks)], sizes)
        self.routing = Routing(self.catalog, self._signals, self._labels)
        named = self._stated | self.routing.routed
        self._is_stated = np.repeat([False, *(block.signal in self._stated for block in blocks)], sizes)
        self._is_named = np.repeat([False, *(block.signal in named for block in blocks)], sizes)

    def reshaped(self, freed: dict[Subject, list[int]], epoch_start: int, added: dict[Subject, int]) -> Self:
        """A new index, whose catalog has begun an epoch by freeing slots, or grown, or both.

        This one is left as it is, for the requests and the frames that are still being read by it.
        """
        new = copy.copy(self)
        catalog = new.catalog = self.catalog.copy()
        if freed:
            for of, slots in freed.items():
                catalog.blank(of, np.array(slots, np.int64))
            catalog.version = epoch_start
            catalog.begin_epoch(freed)
        if added:
            catalog.extend(Policy(1, self._signals, {}, {}), added)
        more = 0, catalog.size - self.catalog.size
        new.named = np.pad(self.named, more)
        for of, slots in freed.items():
            new.named[catalog.series_of(of, slots)] = False
        new._table, new._shorthands = self._table.resized(new.named), None
        for cached in "freed_at", "_completions":
            vars(new).pop(cached, None)
        new._read_blocks()
        new._set_absent(np.pad(self._absent, more, constant_values=True))
        return new

    def _set_absent(self, absent: NDArray[np.bool_]) -> None:
        self._absent = absent
        """The series that no condition reads, and `STRAY`."""
        self._spelt_out = absent | self._is_stated
        """Those whose events carry their own names. A fact or a deploy must not be lost to an old number."""
        self._plainly_spelt_out = absent | self._is_named if self.routing.routed else self._spelt_out
        """The same for JSON Lines and columns, which have yet to be routed to their signals."""

    def follow(self, version: int, named: Iterable[Naming], present: NDArray[np.bool_]) -> None:
        """Catches up with the catalog within one epoch. `present` is the world's, at that version."""
        self._assign(version, named)
        present = present[: self.catalog.size]
        self._doubt_shorthands(np.flatnonzero(present & self._absent))
        self._set_absent(~present)

    def follow_changes(self, version: int, named: Iterable[Naming], joined: Slots, left: Slots) -> None:
        """The same, for what one patch did."""
        self._assign(version, named)
        for slots_of, is_absent in (left, True), (joined, False):
            for of, slots in slots_of.items():
                series = self.catalog.series_of(of, slots)
                self._doubt_shorthands(series)
                self._absent[series] = self._superseded[series] | is_absent
                self._spelt_out[series] = self._absent[series] | self._is_stated[series]
                self._plainly_spelt_out[series] = self._absent[series] | self._is_named[series]

    def _doubt_shorthands(self, series: Integers) -> None:
        """Where one of these has joined, a service and a host may no longer mean one instance."""
        if self._shorthands and len(series):
            self._shorthands.forget(_named(filter(None, self.catalog.keys_of(series)), None))

    def _assign(self, version: int, named: Iterable[Naming]) -> None:
        catalog, slots = self.catalog, defaultdict[Subject, list[int]](list)
        for naming in named:
            catalog.assign(naming)
            slots[naming.of].append(naming.slot)
        for of, its in slots.items():
            self._add(series := catalog.series_of(of, its))
            self._doubt_shorthands(series)
        if "_completions" in self.__dict__:
            self._completions.add(slots["service"], slots["instance"])
        catalog.version = version

    def _add(self, series: Integers) -> None:
        keys = zip(*self.catalog.names_of(series), strict=True)
        self._table.add(_named(keys, self.catalog.instance_ids_of(series)), series)
        self.named[series] = True

    @cached_property
    def freed_at(self) -> Integers:
        """For each series: see `Catalog.freed_at`. It holds for the whole epoch."""
        catalog = self.catalog
        return (
            catalog.freed_at(np.arange(catalog.size)) if catalog.freed else np.zeros(catalog.size, np.int64)
        )

    # Finding series

    def find(self, keys: Iterable[Key], instances: Iterable[str | None] | None = None) -> Integers:
        """The series that have exactly these names, whether or not their subjects are present."""
        series: Integers = self._table.columns(_named(keys, instances))[0][0]
        return series

    def locate(self, keys: Sequence[Key], instances: Sequence[str | None] = ()) -> tuple[Integers, Integers]:
        """The series and the pods of events with these names. `STRAY` if the subject is not present."""
        series, pods = self._locate(keys, instances or [None] * len(keys))
        series[self._absent.take(series)] = STRAY
        return series, pods

    def _locate(self, keys: Sequence[Key], instances: Sequence[str | None]) -> tuple[Integers, Integers]:
        """Where no present series has the names, this gives an absent one that does."""
        subjects = [self._subjects.get(key[0]) for key in keys]
        keys = list(map(needed_names, keys, subjects))
        ids = [id_ or None if of == "instance" else None for id_, of in zip(instances, subjects, strict=True)]
        series, pods = self.find(keys, ids), np.zeros(len(keys), np.int64)
        rows, fuller_keys, fuller_ids, marks = list[int](), list[Key](), list[str | None](), list[int]()
        for row in np.flatnonzero(self._absent.take(series)).tolist():
            if subjects[row] == "instance":
                signal, service, host, _ = keys[row]
                for _, its_host, its_id in self._candidates(service, host, id_ := ids[row]):
                    rows.append(row)
                    fuller_keys.append((signal, service, its_host, None))
                    fuller_ids.append(its_id)
                    marks.append(NO_INSTANCE if not id_ else pod_number(id_) if host else NO_HOST)
        if rows:
            found, of_row = self.find(fuller_keys, fuller_ids), np.array(rows)
            chosen = ~self._absent.take(found)
            # An instance that has left is still known by its id, and its late samples speak of its version.
            is_lacking = np.bincount(of_row[chosen], minlength=len(keys)).take(of_row) == 0
            chosen |= is_lacking & (np.array(marks) == NO_HOST) & (found != STRAY)
            chosen &= np.bincount(of_row[chosen], minlength=len(keys)).take(of_row) == 1
            series[of_row[chosen]], pods[of_row[chosen]] = found[chosen], np.array(marks)[chosen]
        return series, pods

    def _candidates(self, service: str | None, host: str | None, id_: str | None) -> Sequence[Place]:
        """The instances that an event may be about, though they do not have exactly its names."""
        if host and id_:
            return [(service, host, None)]
        return self._completions.of((service, host or None, id_))

    @cached_property
    def _completions(self) -> Completions:
        """Most senders never need it."""
        return Completions(self.catalog)

    def are_absent(self, keys: list[Key], instances: Sequence[str | None] = ()) -> list[bool]:
        """For each: whether its signal is declared, and it names no one subject of the inventory."""
        series = self.locate(keys, instances)[0].tolist() if keys else []
        return [one == STRAY and key[0] in self._declared for key, one in zip(keys, series, strict=True)]

    # Making rows

    @contextlib.contextmanager
    def spelling_out(self) -> Iterator[None]:
        """Meanwhile all rows carry their names, so that no patch changes their meaning. Nothing may wait."""
        usual = self._spelt_out, self._plainly_spelt_out
        self._spelt_out = self._plainly_spelt_out = np.ones_like(self._spelt_out)
        try:
            yield
        finally:
            self._spelt_out, self._plainly_spelt_out = usual

    def rows_of_columns(self, series: Integers, ts: Floats, value: Floats) -> Rows:
        """Each of the series has a name."""
        details, pods = [], None
        if len(rows := np.flatnonzero(self._plainly_spelt_out.take(series))):
            metric_of = self.routing.metric_of
            keys = [(metric_of(key[0]), *key[1:]) for key in self.catalog.keys_of(series[rows]) if key]
            ids = self.catalog.instance_ids_of(series[rows])
            details = [
                Detail(row, key=key, instance=id_)
                for row, key, id_ in zip(rows.tolist(), keys, ids, strict=True)
            ]
            series, pods = series.copy(), np.zeros_like(series)
            series[rows], pods[rows] = self._locate(keys, ids)
        return self._finish(series, ts, value, details, None, None, pods)

    def rows(
        self,
        events: list[Event],
        source: str | None = None,
        variants: Sequence[int] = (),
        unread: Collection[int] = (),
    ) -> Rows:
        """`variants` has one for each event, or is empty if all are plain. Events with a `source` have been
        given to their signals already, and `unread` are the rows that no signal of their name reads."""
        if variants and len(variants) != len(events):
            raise ValueError(f"{len(events)} events came with {len(variants)} variants")
        spelt_out = self._spelt_out if source or variants else self._plainly_spelt_out
        columns, details = self._read([events], spelt_out)
        if unread:
            details = [one for one in details if one.row not in unread]
            for row in sorted(unread):
                e, columns[0, row], columns[3, row] = events[row], STRAY, 0
                details.append(
                    Detail(row, e.text, e.labels, (e.signal, e.service, e.host, e.tenant), is_unread=True)
                )
        return self._rows(columns, details, source, np.array(variants, np.int64) if variants else None)

    def rows_of_lines(self, body: bytes) -> Rows:
        read = self._read_mostly_plain(body) or self._read(parse_pieces(body), self._plainly_spelt_out)
        return self._rows(*read, None, None)

    def _rows(
        self, columns: Integers, details: list[Detail], source: str | None, variants: Integers | None
    ) -> Rows:
        doubles = columns.view(np.float64)
        return self._finish(columns[0], doubles[1], doubles[2], details, source, variants, columns[3])

    def _read_mostly_plain(self, body: bytes) -> tuple[Integers, list[Detail]] | None:
        """What `_read` would give, but only lines that are not plain, or must carry their names, are decoded.

        None leaves the whole body to `_read`, which can skip a blank line and number a wrong one.
        """
        if (columns := self._table.columns_of_lines(body, FINER_THAN_SECONDS[0])) is None:
            return None
        texts, others, details = columns[3], self._plainly_spelt_out.take(columns[0]).nonzero()[0], []
        if 2 * len(others) > len(texts):
            return None
        texts[others] = 0
        if len(worded := texts.nonzero()[0]):
            details = list(map(Detail, worded.tolist(), map(bytes.decode, cut_out(body, texts[worded]))))
            texts.fill(0)  # From here on it is the column of pods.
        if len(others):
            lines = b"".join(cut_out(body, columns[4, others]))
            if lines.startswith(codecs.BOM_UTF8):  # Only the body's own start may have one.
                return None
            try:
                decoded, their_details = self._read(parse_pieces(lines), self._plainly_spelt_out)
            except InvalidInput:
                return None
            if decoded.shape[1] != len(others):
                return None
            columns[:4, others], rows = decoded, others.tolist()
            details += [replace(detail, row=rows[detail.row]) for detail in their_details]
        return columns, details

    def _read(
        self, pieces: Iterable[list[Event]], spelt_out: NDArray[np.bool_]
    ) -> tuple[Integers, list[Detail]]:
        """Series, times, values and pods, with the details.

        Each piece's events are dropped before the next is decoded, so they never leave the cache.
        """
        parts, details, first = [np.empty((4, 0), np.int64)], [], 0
        for events in pieces:
            columns, marked = self._table.columns(events)
            if (needs_names := spelt_out.take(columns[0])).any():
                columns[3, needs_names], marked = ODD, True
            if marked:
                details += self._details(events, columns, first, spelt_out)
            parts.append(columns)
            first += len(events)
            del events
        return parts[1] if len(parts) == 2 else np.concatenate(parts, axis=1), details

    def _details(
        self, events: list[Event], columns: Integers, first: int, spelt_out: NDArray[np.bool_]
    ) -> list[Detail]:
        """What the columns cannot hold. It corrects those of odd events, and turns the marks into pods."""
        series, value, marks = columns[0], columns[2].view(np.float64), columns[3]
        worded, are_odd = np.flatnonzero(marks == WORDED).tolist(), marks == ODD
        details = [Detail(first + row, events[row].text, events[row].labels) for row in worded]
        marks.fill(0)
        if self._shorthands and are_odd.any():
            found, pods = self._shorthands.look_up(events)
            known = np.flatnonzero(are_odd & ~spelt_out.take(found) & ~(np.abs(value) >= EXACT_BELOW))
            series[known], marks[known], are_odd[known] = found[known], pods[known], False
            for row, is_pod in zip(known.tolist(), (pods[known] > NO_HOST).tolist(), strict=True):
                e = events[row]
                if is_pod or e.text is not None or e.labels is not None:
                    details.append(Detail(first + row, e.text, e.labels, None, None, e.instance))
        odd, keys = np.flatnonzero(are_odd).tolist(), []
        for row in odd:
            e, integer = events[row], None
            if isinstance(e.value, int) and abs(e.value) >= EXACT_BELOW:
                integer, value[row] = str(e.value), min(max(e.value, -_DOUBLE_MAX), _DOUBLE_MAX)
            keys.append(key := (e.signal, e.service, e.host, e.tenant))
            details.append(Detail(first + row, e.text, e.labels, key, integer, e.instance))
        if odd:
            series[odd], marks[odd] = self._locate(keys, [events[row].instance for row in odd])
            self._learn_shorthands(events, series, marks, np.flatnonzero(are_odd & (marks != 0)).tolist())
        return details

    def _learn_shorthands(
        self, events: list[Event], series: Integers, pods: Integers, rows: list[int]
    ) -> None:
        """Only of events that a frame can give back from their series, their pod and their instance."""
        by_names = {
            (e.signal, e.service, e.host, e.instance): row
            for row in rows
            if (e := events[row]).tenant is None and e.host != "" and e.instance != ""
        }
        if rows := list(by_names.values()):
            self._shorthands = self._shorthands or Shorthands(max(SHORTHANDS_MIN, self.catalog.size))
            if not self._shorthands.learn([events[row] for row in rows], series[rows], pods[rows]):
                self._shorthands = None

    def _plain_variants(
        self, details: list[Detail], series: Integers
    ) -> tuple[Integers | None, Integers | None]:
        """And their kinships. Labels tell apart the series of plain events too. One with an empty value is no
        label."""
        variants = kinships = None
        count = len(series)
        for detail in details:
            if detail.key and detail.key[0] in self._facts:
                variants = np.zeros(count, np.int64) if variants is None else variants
                variants[detail.row] = BARE
            if detail.labels and (detail.key is None or detail.key[0] in self._declared):
                variants = np.zeros(count, np.int64) if variants is None else variants
                if labels := {name: value for name, value in detail.labels.items() if value}:
                    scraper = {name: labels.pop(name) for name in self._scrapers.among(labels)}
                    users = self._scrapers.users_among(labels)
                    if users and self._is_of_host(detail, series.item(detail.row)):
                        scraper |= {name: labels.pop(name) for name in users}
                    variants[detail.row] = variant(Origin.PLAIN, labels, None, scraper)
                    kinships = np.zeros(count, np.int64) if kinships is None else kinships
                    kinships[detail.row] = kinship(labels)
        return variants, kinships

    def _is_of_host(self, detail: Detail, series: int) -> bool:
        return (self._subjects[detail.key[0]] if detail.key else self.catalog.block_of(series).of) == "host"

    def _finish(
        self,
        series: Integers,
        ts: Floats,
        value: Floats,
        details: list[Detail],
        source: str | None,
        variants: Integers | None,
        pods: Integers | None,
    ) -> Rows:
        is_plain, sent = source is None and variants is None, len(series)
        if is_plain and self.routing.routed and (copies := self.routing.copies(details, series)):
            rows = [one.row for one in copies]
            found = self._locate([one.key for one in copies if one.key], [one.instance for one in copies])
            pods = np.append(np.zeros_like(series) if pods is None else pods, found[1])
            series, ts, value = (
                np.append(series, found[0]),
                np.append(ts, ts[rows]),
                np.append(value, value[rows]),
            )
            details += [replace(one, row=row) for row, one in enumerate(copies, sent)]
        unmatched, instances, early, catalog = [], [], [], self.catalog
        for detail in details:
            key = None if detail.is_unread else detail.key
            if key and key[0] in self._declared and self._absent[series[detail.row]]:
                ends_answer = source == QUERIES and detail.text is not None
                if not ends_answer:
                    unmatched.append(needed_names(key, self._subjects[key[0]]))
                    instances.append(detail.instance)
                is_blank = ends_answer or (source == ALERTS and not any(key[1:]))
                if (key[0] in self._stated or is_blank) and series[detail.row] == STRAY:
                    early.append(detail.row)
        kinships = None
        if is_plain:
            variants, kinships = self.routing.mark(
                series, value, details, *self._plain_variants(details, series)
            )
            if len(series) > sent:
                kinships = np.zeros_like(series) if kinships is None else kinships
                kinships[sent:] |= provenance.COPY
            if kinships is not None and self.routing.routed:
                provenance.tell_matches_apart(kinships, variants, series, ts)
        if early:
            variants = np.zeros_like(series) if variants is None else variants.copy()
            variants[early] = mark_early(variants[early])
        return Rows(
            series,
            ts,
            value,
            details,
            catalog.version,
            source,
            variants,
            catalog.epoch_start,
            unmatched,
            pods if pods is not None and pods.any() else None,
            instances,
            kinships,
        )


def _named(keys: Iterable[Key], instances: Iterable[str | None] | None) -> list[Event]:
    ids = repeat(None) if instances is None else instances
    return [Event(0.0, *key, None, None, None, id_) for key, id_ in zip(keys, ids, strict=False)]
