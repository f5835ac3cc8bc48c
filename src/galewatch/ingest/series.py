"""What a series' labels mean, worked out once and kept.

Senders repeat the same series at every scrape, and reading labels costs far more than reading a sample.
A kept meaning is used only while the policy is the same and no name that it rests on has changed in the
directory, so what a sample means never depends on which meanings a gateway has kept.

A placed series keeps its labels packed, because every request stores them: see `labelling.py`.
"""

import math
import struct
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import compress
from operator import attrgetter
from sys import intern
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import Event
from galewatch.evidence.facts.facts import rules_of
from galewatch.evidence.frames import provenance
from galewatch.evidence.frames.subject_tables import HASHER
from galewatch.evidence.frames.targets import SCRAPED_SUBJECTS, TargetNumbers, unscraped
from galewatch.evidence.frames.variants import Origin, kinship, of_text, scoped, variant
from galewatch.evidence.sums import BASIS_LABELS
from galewatch.ingest import limits, site_match
from galewatch.ingest.directory import Directory
from galewatch.ingest.disputes import Dispute
from galewatch.ingest.site_reading import SiteReading
from galewatch.ingest.site_routes import SiteRoutes
from galewatch.ingest.subjects import NOBODY, LabelReader, Named, first
from galewatch.native.events import NAMES, HashTable, greatest_at
from galewatch.native.library import Floats, Integers
from galewatch.policy.catalog import lengthened
from galewatch.policy.items import always_labelled_signals
from galewatch.policy.label_names import Scrapers
from galewatch.policy.readers import Readers, calm_values
from galewatch.policy.schema import Policy, Signal
from galewatch.policy.sites.names import UNNAMED, entry_at, prefix_of
from galewatch.policy.sites.stand_ins import STAND_IN

PLACED_BYTES_MAX = 256 << 20
UNPLACED_BYTES_MAX = 32 << 20
"""Room for the series that the policy reads, and for the others."""
SERVICES_PER_ROOM = 200_000
"""A larger fleet's gateways have the room for placed series once more for so many."""
SERIES_BYTES = 520
"""What keeping a series takes besides its names, labels and text."""
NAMES_MAX = 12
NAME = "__name__"
LABELLED_FOR_S = 900.0
"""A placed series is labelled again after between half of this and all of it."""

PLACED = 1
"""A series' flag: its signal is declared, and its labels name a subject."""
SAMPLED = 2
"""It is placed, and is neither a fact nor a deploy."""
UP = 4
"""It is Prometheus's own record of each scrape."""
WRONG = 8
ALWAYS_LABELLED = 16
"""The fold keeps its labels while it is healthy too."""
COPIED = 32
"""It has `copies`."""
UNREAD = 64
"""A signal has its name, and does not read it."""
NO_MATCH = 128
"""It is a line of text for a pattern that does not match it."""
RESTS_ON_UP = 256
"""Its subject, or that of a copy, depends on its target's `up`."""
DISPUTED = 512
"""It has a `dispute`."""
ENDS_ONLY = 1024
"""It is a fact's copy for a subject that `up` has ruled out, and is stored only if it holds nothing back."""
IGNORED = 2048
"""A signal would read its metric, but the site's `match` says that it is another cluster's."""
COUNTED = 1 << 14
"""It is a query's element whose labels say which series lie under it."""

TRAITS = np.dtype(
    [
        ("variant", np.int64),
        ("version", np.int64),  # Of the directory that it was read under.
        ("target", np.int64),  # A hash of its `job` and `instance`, or 0 if it lacks either.
        ("metric", np.int64),  # A hash of its name.
        ("job", np.int64),  # A hash of its `job`, or 0 if how often that is scraped cannot matter.
        ("kinship", np.int64),  # With its `provenance`.
        ("stored_target", np.int64),  # See `evidence/frames/targets.py`.
        ("cluster", np.int64),  # Its mark. See `evidence/clusters.py`.
        ("size", np.uint32),  # Of its names, labels and text.
        ("flags", np.uint16),
        ("copies", np.uint16),
        ("low", np.float64),  # A value outside these two may make a condition fire.
        ("high", np.float64),
        ("packed_size", np.int64),  # Of `Series.packed`.
        ("labelled_until", np.float64),  # A sample with a later `ts` has its labels stored again.
        ("buckets", np.uint32, NAMES_MAX),  # Of the names that it rests on.
        ("names", np.int64, NAMES),  # These two are as `Hasher.events` gives them.
        ("marks", np.int64),
    ]
)
Traits = NDArray[np.void]
_PACKS = [
    struct.Struct(f"=8qI2H2dqd{count}I{4 * (NAMES_MAX - count) + 8 * (NAMES + 1)}x").pack
    for count in range(NAMES_MAX + 1)
]
"""For each number of buckets."""
_NEVER = -1
"""The version of a meaning that must be read afresh each time."""


class _Fields(msgspec.Struct, gc=False):
    """One item of `TRAITS` in the making."""

    variant: int = 0
    version: int = _NEVER
    target: int = 0
    metric: int = 0
    job: int = 0
    kinship: int = 0
    stored_target: int = 0
    cluster: int = 0
    size: int = 0
    flags: int = 0
    copies: int = 0
    low: float = -math.inf
    high: float = math.inf
    packed_size: int = 0
    labelled_until: float = math.inf

    def packed(self, buckets: set[int]) -> bytes:
        return _PACKS[len(buckets)](*msgspec.structs.astuple(self), *buckets)


class Series(Event, gc=False):
    """An event without its time and value."""

    traits: bytes = _Fields(flags=WRONG).packed(set())
    """One item of `TRAITS`. Those of a kept series are in its `_Kept` instead."""
    dispute: Dispute | None = None
    labels_of_up: dict[str, str] | None = None
    """As they came, if this is a target's `up`."""
    site_of_up: str = UNNAMED
    copies: tuple["Series", ...] = ()
    """The same series, for each further signal that reads it."""
    packed: bytes = b""
    """A placed one's labels, as MessagePack. The metric is among them if it is not the signal."""
    labelled_for_s: float = LABELLED_FOR_S
    kept: "tuple[_Kept, int, Series] | None" = None
    """Where it is kept, and what stands for it there."""

    def for_keeping(self, traits: bytes = b"") -> "Series":
        copies = tuple(one.for_keeping(one.traits) for one in self.copies)
        return msgspec.structs.replace(self, traits=traits, copies=copies)

    def note_labelled(self, position: int, ts: float) -> None:
        """Its labels are in the log. Series take turns to be due again, so that no scrape pays for all."""
        if self.kept:
            kept, number, stand_in = self.kept
            until = ts + self.labelled_for_s * (1 - position // 512 % 32 / 64)
            kept.note_labelled(number, stand_in, until)


class _Kept:
    """Series by their keys. Their traits lie in one array, so that a request visits no object for them."""

    def __init__(self) -> None:
        self._numbers, self._lock, self._count = HashTable(), threading.Lock(), 0
        self._series, self._traits = _objects([_UNSEEN]), traits_of([_UNSEEN])
        """By number. Number 0 is for keys that it has never had."""

    def __len__(self) -> int:
        """With those that were dropped, whose keys keep their numbers."""
        return self._count

    def get(self, keys: Integers) -> tuple[Integers, NDArray[np.object_], Traits]:
        with self._lock:
            numbers = self._numbers.get(keys)
            return numbers, self._series.take(numbers), self._traits.take(numbers)

    def to_label_again(self, numbers: list[int], stand_ins: list[Series]) -> list[Series]:
        """Returns these series as if they had just been read, which would cost far more."""
        replace, renewed = msgspec.structs.replace, dict[int, Series]()
        for number, stand_in in zip(numbers, stand_ins, strict=True):
            if number not in renewed:
                renewed[number] = series = replace(stand_in, kept=(self, number, stand_in))
                if stand_in.copies:
                    series.copies = tuple(
                        replace(copy, traits=_unlabelled(copy.traits), kept=(self, 0, copy))
                        for copy in stand_in.copies
                    )
        return [renewed[number] for number in numbers]

    def drop(self, keys: Integers) -> None:
        with self._lock:
            numbers = self._numbers.get(keys)
            self._series[numbers], self._traits[numbers] = self._series[:1], self._traits[:1]

    def put(self, keys: Integers, series: list[Series], stand_ins: list[Series], traits: Traits) -> None:
        """The keys are distinct."""
        with self._lock:
            new = np.flatnonzero((numbers := self._numbers.get(keys)) == 0)
            numbers[new] = np.arange(len(new)) + self._count + 1
            self._numbers.put(keys[new], numbers[new])
            self._count += len(new)
            if self._count >= len(self._series):
                size = 2 * self._count
                self._series, self._traits = lengthened(self._series, size), lengthened(self._traits, size)
            self._series[numbers], self._traits[numbers] = _objects(stand_ins), traits
        for number, one, stand_in in zip(numbers.tolist(), series, stand_ins, strict=True):
            one.kept = self, number, stand_in
            for copy, its in zip(one.copies, stand_in.copies, strict=True) if one.copies else ():
                copy.kept = self, 0, its

    def note_labelled(self, number: int, stand_in: Series, until: float) -> None:
        """A copy has the number 0, and holds its own traits."""
        with self._lock:
            traits = self._traits if number else np.frombuffer(stand_in.traits, TRAITS).copy()
            if not number or self._series[number] is stand_in:
                traits["labelled_until"][number] = until
            if not number:
                stand_in.traits = traits.tobytes()


class _Record(NamedTuple):
    """What a decoder says of a series beside its labels, and the version of the directory that reads it."""

    name: str
    origin: Origin
    text: str | None
    of_point: tuple[str, ...]
    scope: bytes
    known: int
    version: int
    ts: float | None
    site: SiteReading


_Meaning = tuple[Series, set[int], _Fields]
"""With the buckets of the names that it rests on."""

_ONE_SITE = SiteRoutes({})
_UNSEEN = Series(0, "")
_traits = attrgetter("traits")


def _unlabelled(packed: bytes) -> bytes:
    """Returns a copy's traits as they are until its labels have been stored. Only a placed one has any."""
    traits = np.frombuffer(packed, TRAITS).copy()
    traits["labelled_until"][traits["flags"] & PLACED != 0] = 0
    return traits.tobytes()


def _pack_labels(labels: dict[str, str]) -> bytes:
    """Copied, so that none of the encoder's spare room is kept."""
    return bytes(memoryview(msgspec.msgpack.encode(labels)))


def traits_of(series: Sequence[Series]) -> Traits:
    """Of series that have just been read, or of copies."""
    traits = np.frombuffer(bytearray().join(map(_traits, series)), TRAITS)
    traits["names"], (_, _, traits["marks"]) = HASHER.events(series)
    return traits


def _objects(series: list[Series]) -> NDArray[np.object_]:
    return np.fromiter(series, object, len(series))


def is_bad(traits: Traits, value: Floats) -> NDArray[np.bool_]:
    """For each row: whether its value meets some condition's `fires`."""
    found: NDArray[np.bool_] = (value < traits["low"]) | (value > traits["high"])
    return found


def _fields_of(
    record: _Record, labels: Mapping[str, str], reader: Signal | None, targets: TargetNumbers
) -> _Fields:
    """Those that do not depend on whether it is placed."""
    site, job = record.site.name, labels.get("job")
    job, _ = target = job and entry_at(job, site), labels.get("instance")
    is_scraped = record.origin in (Origin.SCRAPE, Origin.RULE) and (not reader or reader.role == "sample")
    metric = entry_at(record.name, site)
    hashes = hash(target) if all(target) else 0, hash(metric), hash(job) if job and is_scraped else 0
    is_up = record.name == "up" and record.origin != Origin.ALERT
    needs_target = is_up or (reader and (reader.role == "fact" or reader.of in SCRAPED_SUBJECTS))
    stored_target = targets.of(labels, is_up, record.origin == Origin.ALERT) if needs_target else 0
    return _Fields(
        0, record.version, *hashes, stored_target=record.site.own_target(stored_target), flags=UP * is_up
    )


def _with_name(labels: dict[str, str], name: str, signal: str) -> dict[str, str]:
    return labels if name == signal else {NAME: name, **labels}


def without_name(labels: Mapping[str, str]) -> dict[str, str]:
    return {key: value for key, value in labels.items() if key != NAME}


def wrong(name: str, cause: str) -> Series:
    """One whose samples are left out. Its text says why."""
    return Series(0, name[:100], text=cause)


class SeriesReader:
    """For one policy's signals and labels, and one directory. Several threads may use it at once."""

    def __init__(
        self,
        policy: Policy,
        directory: Directory,
        intervals_s: Mapping[str, float] = {},
        routes: SiteRoutes = _ONE_SITE,
    ) -> None:
        """`intervals_s` says how often Prometheus scrapes each job, by `entry_at` the job's site."""
        self._routes, self._sites = routes, dict[str, SiteReading]()
        self._policy, self._intervals = policy, provenance.Intervals(intervals_s)
        self._names, self._signals, self._directory = policy.labels, policy.signals, directory
        self._facts = rules_of(policy)
        self._scrapers, self._readers = Scrapers(policy.labels), Readers(policy.signals)
        self._calm = calm_values(policy.signals, policy.conditions)
        self._always_labelled = always_labelled_signals(policy)
        self._kept, self._targets = _Kept(), TargetNumbers(policy.labels)
        self._bytes = [0, 0]
        """That the others take, and the placed series."""
        self._turned_away = 0

    def follow(
        self,
        policy: Policy,
        directory: Directory,
        intervals_s: Mapping[str, float],
        routes: SiteRoutes = _ONE_SITE,
    ) -> bool:
        """Takes up a newer policy and intervals. False if only a new reader can."""
        if directory is not self._directory or (
            routes is not self._routes and routes.matches != self._routes.matches
        ):
            return False
        if policy is not self._policy and not self._reads_alike(policy):
            return False
        if intervals_s is not self._intervals.by_job:
            self._intervals = provenance.Intervals(intervals_s)
        if policy is not self._policy:
            self._policy, self._facts = policy, rules_of(policy)
        return True

    def inherit(self, earlier: "SeriesReader") -> None:
        """Keeps what the reader that it replaces had learnt of scrape targets."""
        for name, site in list(earlier._sites.items()) if earlier._names == self._names else ():
            if self._routes.matches.get(name) == site.match:
                self.site(name).resolver.inherit(site.resolver)

    def site(self, name: str) -> SiteReading:
        if (site := self._sites.get(name)) is None:
            site = SiteReading(name, self._routes.matches.get(name), self._names, self._directory.at(name))
            site = self._sites.setdefault(name, site)
        return site

    def site_for(self, labels: Mapping[str, str], addressed: str | None = None) -> SiteReading:
        """Of a pushed series. `addressed` is the site that its request names."""
        return self.site(self._routes.site_for(labels, addressed))

    def _reads_alike(self, policy: Policy) -> bool:
        if self._always_labelled != always_labelled_signals(policy):
            return False
        ours = self._names, self._signals, self._calm, self._policy.unknown_after_s
        calm = calm_values(policy.signals, policy.conditions)
        return ours == (policy.labels, policy.signals, calm, policy.unknown_after_s)

    @property
    def unknown_after_s(self) -> float:
        return self._policy.unknown_after_s

    def hear_up(self, labels: dict[str, str], ts: float, value: float, site: str = UNNAMED) -> None:
        """`labels` are without the metric's name. A sample with no value is a stale marker."""
        if self.site(site).resolver.hear_up(labels, ts, math.isnan(value)):
            self._forget()

    def kinships(self, traits: Traits) -> Integers:
        """With their `provenance`. Intervals change as jobs come and go, so they are not kept."""
        kinships: Integers = traits["kinship"] | self._intervals.of(traits["job"], traits["target"])
        return kinships

    def declared(self, name: str) -> dict[str, Signal]:
        """The signals that read a metric, though perhaps not all of its series."""
        metric = self._names.signals.get(name, name)
        return {one: self._signals[one] for one in self._readers.by_metric.get(metric, ())}

    def readers_of(
        self,
        name: str,
        labels: Mapping[str, str],
        origin: Origin,
        text: str | None,
        known: int,
        site: SiteReading | None = None,
    ) -> list[str]:
        """The signals that read one series."""
        matching = self.matching(name, labels, text, site)
        is_counter = origin != Origin.ALERT and not known & provenance.DELTA
        return [
            one
            for one in matching
            if (is_counter if self._signals[one].rate_s else not known & provenance.TOTAL)
        ]

    def matching(
        self, name: str, labels: Mapping[str, str], text: str | None, site: SiteReading | None = None
    ) -> list[str]:
        """The signals that ask for one series, whether or not it is of the sort that they can read."""
        if (site or self.site_for(labels)).is_foreign(labels):
            return []
        return self._readers.of(self._names.signals.get(name, name), labels, text)

    def takes_undated(self, name: str, value: float | None) -> bool:
        """Whether a record with no time may be dated at its arrival, so that a resent copy would seem new.

        A sample's copies would make a run, and a late copy of a look-alike's end would end the next one.
        A copy of its start only holds an action back for longer, and a deploy's repeats its version.
        """
        actions = self._policy.actions.values()
        return all(
            declared.role == "deploy"
            or any((one.fact, one.equals) == (signal, value) for action in actions for one in action.unless)
            for signal, declared in self.declared(name).items()
        )

    def look_up(
        self,
        keys: Integers,
        ts: Floats,
        value: Floats,
        read: Callable[[Integers], Iterable[Series]],
        addressed: str | None = None,
    ) -> tuple[list[Series], Traits]:
        """Each row's series, by a hash of its name and labels. `read` gives those of rows that need it."""
        kept, keys = self._kept, keys ^ hash(addressed) if addressed else keys
        series, traits = self._look_up(keys, ts, read)
        for row in (ups := np.flatnonzero(traits["flags"] & UP).tolist()):
            if labels := series[row].labels_of_up:
                self.hear_up(labels, ts.item(row), value.item(row), series[row].site_of_up)
        # A scrape's `up` comes after its other series, and may have changed what they mean.
        if ups:
            is_open = (traits["version"] == _NEVER) | (kept is not self._kept)
            if len(again := np.flatnonzero(is_open & (traits["flags"] & RESTS_ON_UP != 0))):
                series[again], traits[again] = self._look_up(
                    keys[again], ts[again], lambda at: read(again[at])
                )
        return series.tolist(), traits

    def _look_up(
        self, keys: Integers, ts: Floats, read: Callable[[Integers], Iterable[Series]]
    ) -> tuple[NDArray[np.object_], Traits]:
        numbers, series, traits = (kept := self._kept).get(keys)
        is_stale = greatest_at(self._directory.changes.changed_at, traits["buckets"]) > traits["version"]
        until = traits["labelled_until"]
        is_due = (ts > until) | ((ts + 2 * LABELLED_FOR_S < until) & (until < math.inf))
        if len(rows := np.flatnonzero(is_due & ~is_stale)):
            series[rows] = _objects(kept.to_label_again(numbers[rows].tolist(), series[rows].tolist()))
            until[rows] = 0
        if len(rows := np.flatnonzero(is_stale)):
            _, firsts, which = np.unique(keys[rows], return_index=True, return_inverse=True)
            read_rows = rows[np.sort(firsts)]  # One for each series.
            theirs, stale = traits_of(fresh := list(read(read_rows))), traits[read_rows]
            which = read_rows.searchsorted(rows[firsts][which])
            series[rows], traits[rows] = _objects(fresh)[which], theirs[which]
            if kept is self._kept:  # Otherwise some of these were read by what has just been forgotten.
                self._keep(kept, keys[read_rows], fresh, theirs, stale)
        return series, traits

    def read(
        self,
        name: str,
        labels: dict[str, str],
        origin: Origin,
        text: str | None = None,
        keep: bool = True,
        of_point: tuple[str, ...] = (),
        scope: bytes = b"",
        known: int = 0,
        signals: Sequence[str] | None = None,
        ts: float | None = None,
        site: SiteReading | None = None,
    ) -> Series:
        """It takes over `labels`. `of_point` are those that an OTLP point has put over its resource's.

        `known` is what the caller knows of its `provenance`, and `signals` those that read it.
        `ts` is when it was scraped. By default its `site` is the one that its labels name.
        """
        if not name or len(labels) > limits.LABELS_MAX:
            return wrong(name, f"has over {limits.LABELS_MAX} labels" if name else "has no name")
        site = site or self.site_for(labels)
        is_foreign = not (signals or site.takes_up(labels))
        labels_of_up = without_name(labels) if name == "up" and not is_foreign else None
        if signals is None:
            signals = self.readers_of(name, labels, origin, text, known, site)
        record = _Record(
            name,
            origin,
            text,
            of_point,
            scope,
            known,
            self._directory.changes.version if keep else _NEVER,
            ts,
            site,
        )
        if not signals:
            series, buckets, fields = self._unplaced(
                record, labels, self._names.signals.get(name, name), None
            )
            if is_foreign:
                fields.flags, fields.stored_target = fields.flags & ~UP, 0
                fields.flags |= IGNORED * bool(site.is_foreign(labels) and self.declared(name))
        else:
            # The signal that goes first is a sampled one if any is, since decoders ask that of it alone.
            each = [meaning for signal in signals for meaning in self._read_as(signal, record, dict(labels))]
            (series, buckets, fields), *others = sorted(each, key=lambda one: not one[2].flags & SAMPLED)
            for copy, its_buckets, its in others:
                copy.traits, buckets = its.packed(set()), buckets | its_buckets
                fields.low, fields.high = max(fields.low, its.low), min(fields.high, its.high)
                fields.version = min(fields.version, its.version)
                fields.flags |= COPIED | its.flags & RESTS_ON_UP
                series.copies, series.labelled_for_s = (
                    (*series.copies, copy),
                    min(series.labelled_for_s, copy.labelled_for_s),
                )
            fields.copies = len(others)
            if others and not fields.flags & PLACED:  # It would never ask for its copies' labels again.
                fields.version = _NEVER
        if fields.size > limits.EVENT_BYTES_MAX:
            return wrong(name, f"has over {limits.EVENT_BYTES_MAX >> 20} MiB of text and labels")
        if len(buckets) > NAMES_MAX:
            buckets, fields.version = set(), _NEVER
        series.traits, series.labels_of_up = fields.packed(buckets), labels_of_up
        series.site_of_up = site.name
        return series

    def _read_as(self, signal: str, record: _Record, sent: dict[str, str]) -> list[_Meaning]:
        """For one of the signals that read it. A fact that names two subjects has a meaning for each."""
        declared, of_point, version = self._signals[signal], record.of_point, record.version
        site, buckets_of = record.site, record.site.directory.buckets_of
        is_counted = bool(declared.query) and not BASIS_LABELS.isdisjoint(sent)
        naming = {key: sent[key] for key in sent if key not in BASIS_LABELS} if is_counted else dict(sent)
        candidates = self._candidates(declared, naming, of_point, site) if declared.role == "fact" else {}
        named, reading = NOBODY, site.subjects.reading(naming, of_point)
        reading.ts = record.ts
        dispute = None if declared.is_of_site else site.resolver.judge(declared.of, reading, of_point)
        flags, version = RESTS_ON_UP * reading.rests_on_up, version if reading.lasts else _NEVER
        if dispute:
            flags, version = flags | DISPUTED, _NEVER
        elif not declared.is_of_site:
            named, reading = site.subjects.read(declared.of, reading, of_point)
        elif not (declared.query and record.text):  # The event that ends an answer must have no subject.
            named = None, None, STAND_IN, None
        subjects = [(named, reading, flags)] if any(named) else []
        for other, its_reading in candidates.items():
            if other != named:
                subjects.append((other, its_reading, flags if dispute else flags | ENDS_ONLY))
        if not any(named) and not (dispute and candidates):
            series, _, fields = self._unplaced(record, sent, signal, declared)
            # These were found not to be its subject, and the gate would take them for it.
            series.service, series.host, series.tenant = None if dispute else series.service, None, None
            series.instance = reading.pod_name() if declared.of == "instance" and not dispute else None
            if site.name and not series.service:
                # An alert with no subject speaks for its whole site. See `evidence/answers.py`.
                pod = series.instance if record.origin != Origin.ALERT else None
                series.instance = prefix_of(site.name) + (pod or "")
            series.dispute, fields.version = dispute, version
            fields.flags |= flags
            return [(series, buckets_of(reading.consulted), fields)]
        meanings = []
        for subject, its_reading, its_flags in subjects:
            series, fields = self._placed(signal, record, dict(sent), subject, its_reading)
            series.dispute, fields.version = dispute, version
            fields.flags |= its_flags | COUNTED * is_counted
            meanings.append((series, buckets_of([*reading.consulted, *its_reading.consulted]), fields))
        return meanings

    def _candidates(
        self, declared: Signal, labels: dict[str, str], of_point: tuple[str, ...], site: SiteReading
    ) -> dict[Named, LabelReader]:
        """The subjects that a fact may be about, if only an `up` can tell which. A gateway that has heard
        none stores the fact for all of them. So its end must reach them all, whatever this one knows."""
        candidates: dict[Named, LabelReader] = {}
        for reading in site.uninformed.rival_readings(declared.of, site.subjects, labels, of_point):
            named, read = site.subjects.read(declared.of, reading, of_point)
            if any(named) and (declared.of == "tenant" or named[1] in site.directory.hosts):
                candidates.setdefault(named, read)
        return candidates

    def holds_back(self, signal: str, value: float) -> bool:
        """Whether a fact's value holds some action back."""
        return value in self._facts[signal].holding

    def _placed(
        self, signal: str, record: _Record, sent: dict[str, str], named: Named, reading: LabelReader
    ) -> tuple[Series, _Fields]:
        declared, (name, origin, text, of_point, scope, known, _, _, site) = self._signals[signal], record
        fields = _fields_of(record, sent, declared, self._targets)
        fields.cluster = site_match.mark_under(site.match, sent, bool(declared.query))
        if declared.pattern:
            is_match = self._readers.finds_pattern(signal, text or "")
            fields.flags |= 0 if is_match else NO_MATCH
            fields.variant, fields.kinship = (
                of_text(sent, declared.split_by),
                provenance.of_text(text or "", sent, is_match),
            )
        else:
            # One logger may report a fault and another its end, so only facts are told apart by theirs.
            own_scope = scope if origin != Origin.PLAIN or declared.role == "fact" else b""
            own_name = name if name != (declared.metric or signal) else None
            fields.variant, fields.kinship, address = self._variant_of(
                declared, reading, origin, own_name, own_scope
            )
            if origin != Origin.ALERT and (declared.of == "host" or declared.role == "fact"):
                fields.stored_target = fields.stored_target or site.own_target(unscraped(address))
            fields.kinship |= known & provenance.SCRAPE if declared.role == "sample" else 0
        service, host, tenant = (self._routes.whole_id(own, site.name) for own in named[:3])
        series = Series(
            0,
            intern(signal),
            service and intern(service),
            host and intern(host),
            tenant,
            None,
            text,
            None,
            named[3],
        )
        fields.flags |= PLACED | SAMPLED if declared.role == "sample" else PLACED
        fields.size = limits.bytes_in((*named, text))
        if declared.rate_s or declared.split_by:
            fields.kinship |= provenance.METERED
        if declared.rate_s or declared.split_by or signal in self._always_labelled:
            fields.flags |= ALWAYS_LABELLED
            series.labelled_for_s = min(LABELLED_FOR_S, self._policy.unknown_after_s)
        sent = _with_name(sent, name, signal)
        fields.labelled_until, (fields.low, fields.high) = 0, self._calm[signal]
        fields.kinship |= known & provenance.OF_LABELS | provenance.of_otlp(sent, of_point, scope)
        series.packed = _pack_labels(sent)
        fields.packed_size = len(series.packed)
        return series, fields

    def _variant_of(
        self, declared: Signal, reading: LabelReader, origin: Origin, name: str | None, scope: bytes
    ) -> tuple[int, int, dict[str, str]]:
        """And its kinship. Both are hashes of the labels that did not name its subject. Last come those of
        them that say where its sender runs."""
        labels = reading.labels
        replica = labels.pop(reading.roles.replica, None) if reading.roles.replica else None
        if name:  # Several metrics or alerts may be one signal.
            labels[NAME] = name
        scraper, address = self._scrapers.take(labels, declared.of == "host", reading.roles.scraper)
        which = variant(origin, labels, replica, scraper)
        return scoped(which, scope) if scope else which, kinship(labels, scope), address

    def _unplaced(
        self, record: _Record, labels: dict[str, str], signal: str, reader: Signal | None
    ) -> _Meaning:
        """The policy cannot place this event, so each sample keeps what a person or a later policy needs."""
        names, fields = self._names, _fields_of(record, labels, reader, self._targets)
        service, host, tenant = (
            self._routes.whole_id(first(keys, labels), record.site.name)
            for keys in (names.service, names.host, names.tenant)
        )
        labels = _with_name(labels, record.name, signal)
        fields.variant = int(record.origin)
        fields.kinship = record.known | provenance.of_otlp(labels, record.of_point, record.scope)
        fields.size = limits.bytes_in((signal, record.text, *labels, *labels.values()))
        fields.flags |= UNREAD if signal in self._signals and not reader else 0
        # With no subject, it has only this to say which site it is of. See `evidence/answers.py`.
        spoken_for = None if service or host or tenant else prefix_of(record.site.name) or None
        series = Series(0, signal, service, host, tenant, None, record.text, labels or None, spoken_for)
        return series, set(), fields

    def _keep(self, kept: _Kept, keys: Integers, fresh: list[Series], traits: Traits, stale: Traits) -> None:
        """Once full, it keeps what it has for a while. Else a fleet that is too large would get no hits."""
        rooms = 1 + self._directory.service_count // SERVICES_PER_ROOM
        placed_room, kept_before = rooms * PLACED_BYTES_MAX, stale["version"] != _NEVER
        kept.drop(keys)
        for placed, room in (PLACED, placed_room), (0, UNPLACED_BYTES_MAX):
            self._bytes[placed] -= int(
                _bytes_of(stale)[kept_before & (stale["flags"] & PLACED == placed)].sum()
            )
            is_wanted = (traits["version"] != _NEVER) & (traits["flags"] & PLACED == placed)
            sizes = _bytes_of(traits) * is_wanted
            fits = is_wanted & (self._bytes[placed] + sizes.cumsum() <= room)
            if fitting := list(compress(fresh, fits.tolist())):
                kept.put(keys[fits], fitting, [one.for_keeping() for one in fitting], traits[fits])
            self._bytes[placed] += int(sizes[fits].sum())
            self._turned_away += int((is_wanted & ~fits).sum())
        # Many of those that it has may have ended.
        if self._turned_away > 20 * max(len(kept), 1) or len(kept) > 2 * placed_room // SERIES_BYTES:
            self._forget()

    def _forget(self) -> None:
        self._kept, self._bytes, self._turned_away = _Kept(), [0, 0], 0


def _bytes_of(traits: Traits) -> Integers:
    """About what keeping each takes. One that is not placed keeps its labels, which outweigh their text."""
    each = SERIES_BYTES + traits["size"].astype(np.int64) * np.where(traits["flags"] & PLACED, 1, 6)
    sizes: Integers = (each + traits["packed_size"]) * (1 + traits["copies"])
    return sizes
