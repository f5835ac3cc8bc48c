"""From events, which name their series, to `Rows`, which number them."""

import codecs
import contextlib
import copy
import struct
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import repeat
from operator import attrgetter
from typing import Self, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray
from xxhash import xxh3_128_digest

from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.event import EXACT_BELOW, FINER_THAN_SECONDS, Event, parse_pieces, pod_numbers
from galewatch.evidence.frames import listed_rows, provenance
from galewatch.evidence.frames.frame import Detail, Rows
from galewatch.evidence.frames.routing import SignalRouting
from galewatch.evidence.frames.subject_tables import HASHER, TABLE_OF, SubjectTables
from galewatch.evidence.frames.targets import unscraped
from galewatch.evidence.frames.variants import BARE, Origin, kinship, mark_early, variant
from galewatch.native import events as native
from galewatch.native.events import KEYED, ROUTED, STATED, UNLISTED_POD, Finder, ParsedLines, SignalEntry
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import STRAY, Catalog, Key, Naming, lengthened, needed_names
from galewatch.policy.label_names import Scrapers
from galewatch.policy.schema import Labels, Policy, Signal, Subject

T = TypeVar("T")
Slots = Mapping[Subject, Sequence[int]]

ALERTS, QUERIES = "alertmanager", "query"
"""The sources whose events may be about all of a signal's subjects."""
KNOWN_LABELS_MAX = 250_000
"""They take about 40 MB."""
_DOUBLE_MAX = 1e308
_encode, _pack_hashes = msgspec.msgpack.encode, struct.Struct("=3q").pack
_text, _labels, _instance = attrgetter("text"), attrgetter("labels"), attrgetter("instance")
_key = attrgetter("signal", "service", "host", "tenant")


class SeriesIndex:
    """Finds series a whole batch at a time."""

    def __init__(self, catalog: Catalog, signals: Mapping[str, Signal], labels: Labels | None = None) -> None:
        self.catalog, self._scrapers = catalog, Scrapers(labels or Labels())
        self._tables = SubjectTables(catalog)
        self.named = np.zeros(catalog.size, np.bool_)
        """For each series: whether its slot has a name."""
        for series in catalog.named_series():
            self.named[series] = True
        self._subjects = {block.signal: block.of for block in catalog.blocks}
        self._subjects |= {name: signal.of for name, signal in signals.items()}
        self._declared = set(signals)
        self._stated = {name for name, signal in signals.items() if signal.role != "sample"}
        self._facts = {name for name, signal in signals.items() if signal.role == "fact"}
        self._signals, self._labels = dict(signals), labels or Labels()
        self._spells_out = False
        self._known_labels: dict[bytes, bytes] = {}
        """What `_hash_labels` gave, by a digest of its arguments."""
        self._read_blocks()
        self._set_absent(self._is_superseded.repeat(np.diff(catalog.starts, prepend=0)))

    def _read_blocks(self) -> None:
        blocks, self.routing = self.catalog.blocks, SignalRouting(self.catalog, self._signals, self._labels)
        keyed = self._stated | self.routing.routed
        # These three are for `STRAY`, and then for each block.
        self._is_superseded = np.array([True, *(one.of != self._subjects[one.signal] for one in blocks)])
        self._is_keyed = np.array([True, *(one.signal in keyed for one in blocks)])
        self._is_hosts = np.array([False, *(block.of == "host" for block in blocks)])
        is_large = self.catalog.size >= listed_rows.LISTED_SERIES_MIN
        self._stated_series = listed_rows.StatedSeries(self.catalog, self._signals) if is_large else None
        for cached in "freed_at", "_always_keyed":
            vars(self).pop(cached, None)

    @property
    def live_series(self) -> int:
        return self.catalog.size - 1 - int(np.count_nonzero(self._absent[1:]))

    def _set_absent(self, absent: NDArray[np.bool_]) -> None:
        self._absent = absent
        """The series that no condition reads, and `STRAY`."""
        entries = {name: self._entry_for(name) for name in {*self._subjects, *self.routing.routed} - {""}}
        for block, first in zip(self.catalog.blocks, self.catalog.starts.tolist(), strict=False):
            if block.signal:
                entries[block.signal].blocks.append((TABLE_OF[block.of], block.start, block.stop, first))
        self._finder = Finder(HASHER, entries, absent)
        self._use_tables()

    def _entry_for(self, name: str) -> SignalEntry:
        """A fact or a deploy must not be lost to an old number, so `STATED` events carry their names."""
        is_routed = name in self.routing.routed
        flags, readers = ROUTED * is_routed, self.routing.readers_of(name, {}, None) if is_routed else [name]
        if signal := self._signals.get(name):
            flags |= native.DECLARED | STATED * (name in self._stated) | native.RATE * bool(signal.rate_s)
            flags |= native.INTRICATE * bool(flags & STATED or signal.pattern)
            flags |= native.UNREAD * (name not in readers)
        of = TABLE_OF[self._subjects[name]] if name in self._subjects else native.SIGNAL
        return SignalEntry(of, flags, [], [one for one in readers if one != name])

    def _use_tables(self) -> None:
        self._finder.use(self._tables.tables, self._tables.chains)

    # Following the catalog

    def copy(self) -> Self:
        new = copy.copy(self)
        new.catalog, new.named, new._spells_out = self.catalog.copy(), self.named.copy(), False
        new._tables = self._tables.copy_for(new.catalog)
        new._read_blocks()
        new._set_absent(self._absent.copy())
        return new

    def reshape(self, freed: dict[Subject, list[int]], epoch_start: int, added: dict[Subject, int]) -> None:
        """The catalog begins an epoch by freeing slots, or grows, or both. Growth changes no number."""
        catalog = self.catalog
        if freed:
            for of, slots in freed.items():
                catalog.blank(of, np.array(slots, np.int64))
                self.named[catalog.series_of(of, slots)] = False
            catalog.version = epoch_start
            catalog.begin_epoch(freed)
            self._tables = self._tables.copy_for(catalog)
        if added:
            catalog.extend(Policy(1, self._signals, {}, {}), added)
        self.named = lengthened(self.named, catalog.size)
        self._read_blocks()
        self._set_absent(lengthened(self._absent, catalog.size, True))

    def follow(self, version: int, named: Iterable[Naming], present: NDArray[np.bool_]) -> None:
        """Catches up with the catalog within one epoch. `present` is the world's, at that version."""
        self._assign(version, named)
        np.logical_not(present[: self.catalog.size], out=self._absent)

    def follow_changes(self, version: int, named: Iterable[Naming], joined: Slots, left: Slots) -> None:
        """The same, for what some patches did."""
        self._assign(version, named)
        for slots_of, is_absent in (left, True), (joined, False):
            for of in filter(slots_of.get, slots_of):
                series = self.catalog.series_of(of, slots_of[of])
                blocks = self.catalog.starts.searchsorted(series, side="right")
                self._absent[series] = is_absent or self._is_superseded.take(blocks)

    def _assign(self, version: int, named: Iterable[Naming]) -> None:
        catalog, slots = self.catalog, defaultdict[Subject, list[int]](list)
        for naming in named:
            if catalog.is_blank(naming.of, naming.slot):  # Another gate may have told of it already.
                catalog.assign(naming)
                slots[naming.of].append(naming.slot)
        for of, its in slots.items():
            try:
                self._tables.add(of, np.array(its, np.int64))
            finally:
                self._use_tables()
            self.named[catalog.series_of(of, its)] = True
        catalog.version = version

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
        return self._finder.find_exactly(HASHER.events(_named(keys, instances))[0])

    def locate(self, keys: Sequence[Key], instances: Sequence[str | None] = ()) -> tuple[Integers, Integers]:
        """The series and the pods of events with these names. `STRAY` if the subject is not present."""
        series, pods = self._locate(keys, instances or [None] * len(keys))
        series[self._absent.take(series)] = STRAY
        return series, pods

    def _locate(self, keys: Sequence[Key], instances: Sequence[str | None]) -> tuple[Integers, Integers]:
        """Where no present series has the names, this gives an absent one that does."""
        series, pods, _ = self._find(events := _named(keys, instances), HASHER.events(events)[0], 0)
        return series, pods

    def _find(self, events: Sequence[Event], names: Integers, keyed_flags: int) -> Integers:
        """As `Finder.find`, with the numbers of unlisted pods."""
        found = self._with_tables(lambda: self._finder.find(names, keyed_flags))
        if rows := (found[1] == UNLISTED_POD).nonzero()[0].tolist():
            found[1, rows] = pod_numbers(map(str.encode, map(_instance, map(events.__getitem__, rows))))
        return found

    def _with_tables(self, find: Callable[[], T]) -> T:
        while True:
            try:
                return find()
            except native.LackingTableError as lacking:
                self._tables.add_part(*lacking.args)
                self._use_tables()

    def are_absent(self, keys: list[Key], instances: Sequence[str | None] = ()) -> list[bool]:
        """For each: whether its signal is declared, and it names no one subject of the inventory."""
        series = self.locate(keys, instances)[0].tolist() if keys else []
        return [one == STRAY and key[0] in self._declared for key, one in zip(keys, series, strict=True)]

    def were_listed(self, keys: list[Key], instances: Sequence[str | None]) -> list[bool]:
        """For each: whether the catalog has its names, as it does for a while after its subject has left."""
        return [one != STRAY for one in self._locate(keys, instances)[0].tolist()] if keys else []

    # Making rows

    @contextlib.contextmanager
    def spelling_out(self) -> Iterator[None]:
        """Meanwhile all rows carry their names, so that no patch changes their meaning. Nothing may wait."""
        self._spells_out = True
        try:
            yield
        finally:
            self._spells_out = False

    @cached_property
    def _always_keyed(self) -> NDArray[np.bool_]:
        """For each series: whether what is sent to its number must carry its names."""
        return self._is_keyed.repeat(np.diff(self.catalog.starts, prepend=0))

    def rows_of_columns(self, series: Integers, ts: Floats, value: Floats) -> Rows:
        """Each of the series has a name."""
        details, pods = [], None
        is_keyed = self._always_keyed.take(series) | self._absent.take(series) | self._spells_out
        if len(rows := np.flatnonzero(is_keyed)):
            keys, ids = list[Key](), self.catalog.instance_ids_of(series[rows])
            own_keys = filter(None, self.catalog.keys_of(series[rows]))
            for row, key, id_ in zip(rows.tolist(), own_keys, ids, strict=True):
                if (event := self.routing.numbered(key[0])) is None:
                    raise Refusal(
                        "stale",
                        f"row {row + 1}: the policy now reads {key[0]} by labels or text that columns cannot"
                        " carry, so its number has expired: send JSON Lines",
                    )
                keys.append((event.metric, *key[1:]))
                details.append(Detail(row, None, event.labels or None, keys[-1], instance=id_))
            series, pods = series.copy(), np.zeros_like(series)
            series[rows], pods[rows] = self._locate(keys, ids)
        return self._finish(series, ts, value, details, None, None, pods)

    def rows(
        self,
        events: Sequence[Event],
        source: str | None = None,
        variants: Sequence[int] = (),
        unread: Collection[int] = (),
        hashed: tuple[Integers, Integers] | None = None,
    ) -> Rows:
        """`variants` has one for each event, or is empty if all are plain. Events with a `source` have been
        given to their signals already, and `unread` are the rows that no signal of their name reads.

        A caller who has what `HASHER.events` gives saves most events from being looked at.
        """
        if variants and len(variants) != len(events):
            raise ValueError(f"{len(events)} events came with {len(variants)} variants")
        keyed_flags = STATED if source or variants else STATED | ROUTED
        columns, details = self._read(events, hashed or HASHER.events(events), keyed_flags)
        if unread:
            details = [one for one in details if one.row not in unread]
            for row in sorted(unread):
                e, columns[0, row], columns[3, row] = events[row], STRAY, 0
                details.append(Detail(row, e.text, e.labels, _key(e), is_unread=True))
        return self._rows(columns, details, source, np.array(variants, np.int64) if variants else None)

    def rows_of_lines(self, body: bytes) -> Rows:
        return self._rows_if_mostly_plain(body) or self._rows(*self._decode(body))

    def _rows(
        self,
        columns: Integers,
        details: list[Detail],
        source: str | None = None,
        variants: Integers | None = None,
        lines: ParsedLines | None = None,
    ) -> Rows:
        doubles = columns.view(np.float64)
        return self._finish(columns[0], doubles[1], doubles[2], details, source, variants, columns[3], lines)

    def _rows_if_mostly_plain(self, body: bytes) -> Rows | None:
        """Decodes only the lines that are not plain samples.

        None leaves the whole body to `_decode`, which can skip a blank line and number a wrong one.
        """
        lines = self._with_tables(
            lambda: self._finder.read_lines(body, FINER_THAN_SECONDS[0], self._spells_out)
        )
        if lines is None:
            return None
        columns, others, details = lines.columns, lines.others, list[Detail]()
        if lines.pods:
            are_pods = (columns[3] == UNLISTED_POD) & (columns[0] >= 0)
            columns[3, are_pods] = pod_numbers(native.items_in(lines.pods))
        if others is not None:
            text = b"".join(native.cut_out(body, columns[3, others]))
            if text.startswith(codecs.BOM_UTF8):  # Only the body's own start may have one.
                return None
            try:
                decoded, details = self._decode(text)
            except InvalidInput:
                return None
            if decoded.shape[1] != len(others):
                return None
            columns[:, others], rows = decoded, others.tolist()
            details = [replace(detail, row=rows[detail.row]) for detail in details]
        return self._rows(columns, details, lines=lines)

    def _decode(self, body: bytes) -> tuple[Integers, list[Detail]]:
        """Each piece's events are dropped before the next is decoded, so they never leave the cache."""
        parts, details, first = [np.empty((4, 0), np.int64)], list[Detail](), 0
        for events in parse_pieces(body):
            columns, theirs = self._read(events, HASHER.events(events), STATED | ROUTED, first)
            parts.append(columns)
            details += theirs
            first += len(events)
            del events
        return parts[1] if len(parts) == 2 else np.concatenate(parts, axis=1), details

    def _read(
        self, events: Sequence[Event], hashed: tuple[Integers, Integers], keyed_flags: int, first: int = 0
    ) -> tuple[Integers, list[Detail]]:
        """Series, times, values and pods. Then what they cannot hold, with rows counted from `first`."""
        names, (ts, value, marks) = hashed
        series, pods, found_marks = self._find(events, names, keyed_flags)
        columns, marks = (
            np.array((series, ts, value, pods)),
            marks | (KEYED if self._spells_out else found_marks),
        )
        if not len(rows := (marks | (pods >= UNLISTED_POD)).nonzero()[0]):
            return columns, []
        is_keyed, nothing = marks.take(rows) >= KEYED, repeat(None)
        is_exact, details = ~is_keyed & (pods.take(rows) == 0), list[Detail]()
        for are_these in is_exact, ~(is_exact | is_keyed), is_keyed:
            if these := list(map(events.__getitem__, (its := rows[are_these]).tolist())):
                keys = map(_key, these) if are_these is is_keyed else nothing
                integers = (
                    _integers(these, its, columns[2].view(np.float64)) if are_these is is_keyed else nothing
                )
                ids = nothing if are_these is is_exact else map(_instance, these)
                texts, labels = map(_text, these), map(_labels, these)
                details += map(Detail, (its + first).tolist(), texts, labels, keys, integers, ids)
        return columns, details

    def _plain_variants(
        self, details: list[Detail], series: Integers
    ) -> tuple[Integers | None, Integers | None, Integers | None]:
        """And their kinships and targets. Labels tell apart the series of plain events too. One with an empty
        value is no label."""
        facts = [detail.row for detail in details if detail.key and detail.key[0] in self._facts]
        labelled = [
            detail
            for detail in details
            if detail.labels and (not detail.key or detail.key[0] in self._declared)
        ]
        if not (facts or labelled):
            return None, None, None
        variants, kinships, targets = columns = np.zeros((3, len(series)), np.int64)
        variants[facts], rows = BARE, [detail.row for detail in labelled]
        blocks = self.catalog.starts.searchsorted(series[rows], side="right")
        known, found = self._known_labels, []
        for detail, is_of_host in zip(labelled, self._is_hosts.take(blocks).tolist(), strict=True):
            is_fact = False
            if detail.key:
                is_of_host, is_fact = self._subjects[detail.key[0]] == "host", detail.key[0] in self._facts
            key = xxh3_128_digest(_encode(detail.labels), is_of_host + 2 * is_fact)
            if (hashes := known.get(key)) is None:
                if len(known) >= KNOWN_LABELS_MAX:
                    known.clear()
                hashes = known[key] = self._hash_labels(detail.labels or {}, is_of_host, is_fact)
            found.append(hashes)
        columns[:, rows] = np.frombuffer(b"".join(found), np.int64).reshape(-1, 3).T
        return variants, kinships if kinships.any() else None, targets if targets.any() else None

    def _hash_labels(self, sent: dict[str, str], is_of_host: bool, is_fact: bool) -> bytes:
        """Returns a plain event's variant, kinship and target."""
        if not (labels := {name: value for name, value in sent.items() if value}):
            return _pack_hashes(BARE * is_fact, 0, 0)
        scraper, address = self._scrapers.take(labels, is_of_host)
        target = unscraped(address) if address and (is_of_host or is_fact) else 0
        return _pack_hashes(variant(Origin.PLAIN, labels, None, scraper), kinship(labels), target)

    def _finish(
        self,
        series: Integers,
        ts: Floats,
        value: Floats,
        details: list[Detail],
        source: str | None,
        variants: Integers | None,
        pods: Integers | None,
        lines: ParsedLines | None = None,
    ) -> Rows:
        is_plain, sent = source is None and variants is None, lines.line_count if lines else len(series)
        if is_plain and self.routing.routed and (copies := self.routing.copies(details, series)):
            rows = [one.row for one in copies]
            details += [replace(one, row=row) for row, one in enumerate(copies, len(series))]
            found = self._locate([one.key for one in copies if one.key], [one.instance for one in copies])
            pods = np.append(np.zeros_like(series) if pods is None else pods, found[1])
            series, ts, value = (
                np.append(series, found[0]),
                np.append(ts, ts[rows]),
                np.append(value, value[rows]),
            )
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
        kinships = targets = None
        if is_plain:
            variants, kinships, targets = self._plain_variants(details, series)
            variants, kinships = self.routing.mark(series, value, details, variants, kinships)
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
            pods if pods is not None and np.count_nonzero(pods) else None,
            instances,
            kinships,
            b"",
            *((lines.detail_count, lines.details, lines.unmatched) if lines else (0, b"", b"")),
            targets,
            self._stated_series,
        )


def _integers(events: list[Event], rows: Integers, value: Floats) -> list[str | None]:
    """For each row: its value, if a double cannot hold it. The column gets the nearest finite one."""
    integers: list[str | None] = [None] * len(events)
    for at in np.flatnonzero(np.abs(value.take(rows)) >= EXACT_BELOW).tolist():
        if isinstance(sent := events[at].value, int):
            integers[at], value[rows[at]] = str(sent), min(max(sent, -_DOUBLE_MAX), _DOUBLE_MAX)
    return integers


def _named(keys: Iterable[Key], instances: Iterable[str | None] | None) -> list[Event]:
    ids = repeat(None) if instances is None else instances
    return [Event(0.0, *key, None, None, None, id_) for key, id_ in zip(keys, ids, strict=False)]
