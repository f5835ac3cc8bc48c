"""What a series' labels mean, worked out once and kept.

Senders repeat the same series at every scrape, and reading labels costs far more than reading a sample.
A kept meaning is used only while the policy is the same and no name that it rests on has changed in the
directory, so what is stored never depends on which meanings a gateway has kept.
"""

import struct
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import compress, repeat
from operator import attrgetter
from sys import intern

import numpy as np
from numpy.typing import NDArray

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import Origin, kinship, scoped, variant
from galewatch.ingest import limits, provenance
from galewatch.ingest.directory import Directory, buckets_of
from galewatch.ingest.disputes import Dispute, Referee
from galewatch.ingest.subjects import NOBODY, Subjects, first
from galewatch.native.library import Integers
from galewatch.policy.label_names import Scrapers
from galewatch.policy.schema import Policy, Signal

PLACED_BYTES_MAX = 128 << 20
UNPLACED_BYTES_MAX = 32 << 20
"""Room for the series that the policy reads, and for the others."""
SERIES_BYTES = 390
NAMES_MAX = 12

PLACED = 1
"""A series' flag: its signal is declared, and its labels name a subject."""
SAMPLED = 2
"""It is placed, and is neither a fact nor a deploy."""
UP = 4
"""It is Prometheus's own record of each scrape."""
WRONG = 8

TRAITS = np.dtype(
    [
        ("variant", np.int64),
        ("version", np.int64),  # Of the directory that it was read under.
        ("target", np.int64),  # A hash of its `job` and `instance`, or 0 if it lacks either.
        ("metric", np.int64),  # A hash of its name.
        ("job", np.int64),  # A hash of its `job`, or 0 if how often that is scraped cannot matter.
        ("kinship", np.int64),  # With its `provenance`.
        ("size", np.uint32),  # Of its names, labels and text.
        ("flags", np.uint32),
        ("buckets", np.uint32, NAMES_MAX),  # Of the names that it rests on.
    ]
)
Traits = NDArray[np.void]
_PACKS = [struct.Struct(f"=6q2I{count}I{4 * (NAMES_MAX - count)}x").pack for count in range(NAMES_MAX + 1)]
"""For each number of buckets."""
_NEVER = -1
"""The version of a meaning that must be read afresh each time."""


class Series(Event, gc=False):
    """An event without its time and value."""

    traits: bytes = _PACKS[0](0, _NEVER, 0, 0, 0, 0, 0, WRONG)
    """One item of `TRAITS`. A request's are joined, and read as columns."""
    dispute: Dispute | None = None


_UNSEEN = Series(0, "")
_traits = attrgetter("traits")


def traits_of(series: Sequence[Series]) -> Traits:
    return np.frombuffer(b"".join(map(_traits, series)), TRAITS)


def wrong(name: str, cause: str) -> Series:
    """One whose samples are left out. Its text says why."""
    return Series(0, name[:100], text=cause)


class SeriesReader:
    """For one policy's signals and labels, and one directory. Several threads may use it at once."""

    def __init__(self, policy: Policy, directory: Directory, intervals_s: Mapping[str, float] = {}) -> None:
        """`intervals_s` says how often Prometheus scrapes each job."""
        self._policy, self._intervals = policy, provenance.Intervals(intervals_s)
        self._names, self._signals, self._directory = policy.labels, policy.signals, directory
        self._subjects, self.referee = Subjects(policy.labels, directory), Referee(policy.labels, directory)
        self._scrapers = Scrapers(policy.labels)
        self._kept: dict[int, Series] = {}
        self._bytes = [0, 0]
        """That the others take, and the placed series."""
        self._turned_away = 0

    def follow(self, policy: Policy, directory: Directory, intervals_s: Mapping[str, float]) -> bool:
        """Takes up a newer policy and intervals. False if only a new reader can."""
        if directory is not self._directory or (policy.labels, policy.signals) != (
            self._names,
            self._signals,
        ):
            return False
        if intervals_s is not self._intervals.by_job:
            self._intervals = provenance.Intervals(intervals_s)
        self._policy = policy
        return True

    def kinships(self, traits: Traits) -> Integers:
        """With their `provenance`. Intervals change as jobs come and go, so they are not kept."""
        kinships: Integers = traits["kinship"] | self._intervals.of(traits["job"])
        return kinships

    def declared(self, name: str) -> Signal | None:
        return self._signals.get(self._names.signals.get(name, name))

    def takes_undated(self, name: str, value: float | None) -> bool:
        """Whether a record with no time may be dated at its arrival, so that a resent copy would seem new.

        A sample's copies would make a run, and a late copy of a look-alike's end would end the next one.
        A copy of its start only holds an action back for longer, and a deploy's repeats its version.
        """
        signal = self._names.signals.get(name, name)
        if not (declared := self._signals.get(signal)) or declared.role == "deploy":
            return True
        cautions = (caution for action in self._policy.actions.values() for caution in action.unless)
        return declared.role == "fact" and any((one.fact, one.equals) == (signal, value) for one in cautions)

    def look_up(
        self, keys: Integers, read: Callable[[Integers], Iterable[Series]]
    ) -> tuple[list[Series], Traits]:
        """Each row's series, by a hash of its name and labels. `read` gives those of rows that need it."""
        listed = keys.tolist()
        series = list(map(self._kept.get, listed, repeat(_UNSEEN)))
        traits = traits_of(series)
        is_stale = self._directory.changed_at.take(traits["buckets"]).max(axis=1) > traits["version"]
        if not is_stale.any():
            return series, traits
        rows = np.flatnonzero(is_stale)
        rows = np.sort(rows[np.unique(keys[rows], return_index=True)[1]])  # One for each series.
        kept = self._kept
        fresh = dict(zip(keys[rows].tolist(), read(rows), strict=True))
        series = list(map(fresh.get, listed, series))
        stale, traits = traits[rows], traits_of(series)
        if kept is self._kept:  # Otherwise some of these were read by what has just been forgotten.
            self._keep(fresh, traits[rows], stale)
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
    ) -> Series:
        """It takes over `labels`. `of_point` are those that an OTLP point has put over its resource's.

        `known` is what the caller knows of its `provenance`.
        """
        if not name or len(labels) > limits.LABELS_MAX:
            return wrong(name, f"has over {limits.LABELS_MAX} labels" if name else "has no name")
        names, version = self._names, self._directory.version if keep else _NEVER
        signal, target = names.signals.get(name, name), (labels.get("job"), labels.get("instance"))
        declared = self._signals.get(signal)
        if name == "up" and self.referee.hear_up(labels):
            self._forget()
        named, reading, dispute = NOBODY, None, None
        if declared:
            reading = self._subjects.reading(labels, of_point)
            if not (dispute := self.referee.judge(declared.of, reading, of_point)):
                named, reading = self._subjects.read(declared.of, reading, of_point)
        if declared and reading and any(named):
            labels = reading.labels
            # Storing only the subject costs least. A hash of the rest still tells its series apart.
            replica = labels.pop(reading.roles.replica, None) if reading.roles.replica else None
            if name != signal:  # Several metrics or alerts may be one signal.
                labels["__name__"] = name
            scraper = {key: labels.pop(key) for key in reading.roles.scraper if key in labels}
            if declared.of == "host":
                scraper |= {key: labels.pop(key) for key in self._scrapers.users_among(labels)}
            # One logger may report a fault and another its end, so only facts are told apart by theirs.
            scope = scope if origin != Origin.PLAIN or declared.role == "fact" else b""
            which = variant(origin, labels, replica, scraper)
            which, kin = scoped(which, scope) if scope else which, kinship(labels, scope)
            service, host, tenant, instance = named
            series = Series(
                0,
                intern(signal),
                service and intern(service),
                host and intern(host),
                tenant,
                None,
                text,
                None,
                instance,
            )
            flags = PLACED | SAMPLED if declared.role == "sample" else PLACED
            kin |= known & provenance.SCRAPE if flags & SAMPLED else 0
            size = limits.bytes_in((*named, text))
        else:
            # The policy cannot place this event, so keep all that a person or a later policy would need to.
            service, host, tenant = (first(one, labels) for one in (names.service, names.host, names.tenant))
            if declared:  # These were found not to be its subject, and the gate would take them for it.
                service, host, tenant = None if dispute else service, None, None
            which, kin, flags = int(origin), known | provenance.of_otlp(labels, of_point, scope), 0
            series = Series(0, signal, service, host, tenant, None, text, labels or None, dispute=dispute)
            size = limits.bytes_in((signal, text, *labels, *labels.values()))
        if size > limits.EVENT_BYTES_MAX:
            return wrong(name, f"has over {limits.EVENT_BYTES_MAX >> 20} MiB of text and labels")
        buckets = buckets_of(reading.consulted if reading else ())
        if len(buckets) > NAMES_MAX or dispute:
            buckets, version = set(), _NEVER
        flags |= UP if name == "up" else 0
        target_hash = hash(target) if all(target) else 0
        is_scraped = origin in (Origin.SCRAPE, Origin.RULE) and (not declared or declared.role == "sample")
        job = hash(target[0]) if target[0] and is_scraped else 0
        series.traits = _PACKS[len(buckets)](
            which, version, target_hash, hash(name), job, kin, size, flags, *buckets
        )
        return series

    def _keep(self, fresh: dict[int, Series], traits: Traits, stale: Traits) -> None:
        """Once full, it keeps what it has for a while. Else a fleet that is too large would get no hits."""
        kept_before = stale["version"] != _NEVER
        for key in compress(fresh, kept_before.tolist()):
            self._kept.pop(key, None)
        for placed, room in (PLACED, PLACED_BYTES_MAX), (0, UNPLACED_BYTES_MAX):
            self._bytes[placed] -= int(
                _bytes_of(stale)[kept_before & (stale["flags"] & PLACED == placed)].sum()
            )
            is_wanted = (traits["version"] != _NEVER) & (traits["flags"] & PLACED == placed)
            sizes = _bytes_of(traits) * is_wanted
            fits = is_wanted & (self._bytes[placed] + sizes.cumsum() <= room)
            self._kept.update(compress(fresh.items(), fits.tolist()))
            self._bytes[placed] += int(sizes[fits].sum())
            self._turned_away += int((is_wanted & ~fits).sum())
        if self._turned_away > 20 * max(len(self._kept), 1):  # Many of those that it has may have ended.
            self._forget()

    def _forget(self) -> None:
        self._kept, self._bytes, self._turned_away = {}, [0, 0], 0


def _bytes_of(traits: Traits) -> Integers:
    """About what keeping each takes. One that is not placed keeps its labels, which outweigh their text."""
    return SERIES_BYTES + traits["size"].astype(np.int64) * np.where(traits["flags"] & PLACED, 1, 6)
