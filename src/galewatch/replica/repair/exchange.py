"""Summaries that one worker offers another, how far apart two workers' summaries are, and grafting them.

A summary is lossy, so the log cannot bear it out as it does a fact. It is taken on the peer's word, and no
declared rule rests on it. An offer names its prefix, and is refused if a retraction has come since.

An offer is of every wanted series that its worker reads, even one that has never spoken. So "it has said
nothing" is never confused with "nobody answered for it".
"""

import math

import msgspec
import numpy as np

from galewatch.evidence.conditions.tables import StoredRecords
from galewatch.native.layouts import Records
from galewatch.native.library import Floats, Integers
from galewatch.native.summaries import ROW, SPREADS
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.causes.witnesses import reader_of

COMPARED = 256
"""How many series a comparison samples."""
WANTED_MAX = 100_000
"""In one request."""


class Offer(msgspec.Struct, frozen=True):
    prefix: int
    catalog_version: int
    series: bytes
    layout: StoredRecords
    rows: bytes
    time: float
    """The log time at its prefix."""
    is_new: bool
    """Its worker has just started, and has yet to get what others had learnt before."""


def offer(beliefs: Beliefs, prefix: int, wanted: bytes) -> Offer:
    world, surroundings = beliefs.world, beliefs.surroundings
    series, summaries = np.frombuffer(wanted, "<i8"), surroundings.summaries
    series = series[(series >= 0) & (series < world.catalog.size)]
    series = series[surroundings.reads(series)]
    packed = np.zeros(len(series), _PACKED)
    packed[_SUMMARY], packed["fired_ts"] = summaries.of(series), math.nan
    places, time = summaries.places[series].astype(np.int64), beliefs.seen.time
    for signal, span in summaries.spans.items():
        its = np.flatnonzero((places >= span.start) & (places < span.stop))
        slots = places[its] - span.start
        packed["fired_ts"][its] = reader_of(beliefs.seen, summaries, signal).fired_ts(slots.tobytes(), time)
    rows = StoredRecords.of(_PACKED, 0, len(series)), packed.tobytes()
    return Offer(prefix, world.catalog.version, series.tobytes(), *rows, time, surroundings.is_new)


_SUMMARY = list(ROW.names or ())
_PACKED = np.dtype([*((name, ROW[name]) for name in _SUMMARY), ("fired_ts", "<f8")])


def _usable(beliefs: Beliefs, offered: Offer) -> tuple[Integers, Records]:
    """The rows whose numbers mean the same series to both, and that obey every retraction."""
    world, series = beliefs.world, np.frombuffer(offered.series, "<i8")
    rows = offered.layout.read(memoryview(offered.rows))
    is_stale = offered.prefix < beliefs.surroundings.retracted_at
    if is_stale or rows.dtype != _PACKED or offered.catalog_version < world.catalog.epoch_start:
        return series[:0], np.zeros(0, _PACKED)
    known = np.flatnonzero(series < world.catalog.size)
    known = known[world.present[series[known]]]
    return series[known], rows[known]


def graft(beliefs: Beliefs, offered: Offer) -> Integers:
    """Returns the series whose rows were taken into account."""
    series, rows = _usable(beliefs, offered)
    beliefs.surroundings.graft(series, rows[_SUMMARY].astype(ROW), rows["fired_ts"], offered.time)
    return series


def summarised(beliefs: Beliefs, groups: set[str]) -> Integers:
    """The series that these groups read, and that have summaries."""
    world = beliefs.world
    signals = beliefs.surroundings.summaries.symptoms
    series = np.concatenate([np.zeros(0, np.int64), *(world.series[signal] for signal in signals)])
    return series.compress(beliefs.surroundings.series_read_by(groups)[series])


def distance(beliefs: Beliefs, offers: list[Offer]) -> float:
    """From 0 to 100: the mean over the offered series of how far their summaries are from ours."""
    apart = np.concatenate([np.zeros(0), *(_apart(beliefs, *_usable(beliefs, one)) for one in offers)])
    return float(100 * apart.mean()) if len(apart) else 0.0


def _apart(beliefs: Beliefs, series: Integers, theirs: Records) -> Floats:
    """1 if one takes for usual what the other would call elevated, or knows far less of what is usual."""
    is_heard = theirs["heard"] > -math.inf
    ours, theirs = beliefs.surroundings.summaries.of(series[is_heard]), theirs[is_heard]
    scale = SPREADS * np.maximum(ours["spread"], theirs["spread"]) + 0.1 * np.abs(theirs["usual"]) + 1e-12
    learnt = np.maximum(ours["learnt"], theirs["learnt"]).astype(np.float64)
    lacking = (theirs["learnt"].astype(np.float64) - ours["learnt"]) / (learnt + 8)
    found: Floats = np.clip(np.maximum(np.abs(ours["usual"] - theirs["usual"]) / scale, lacking), 0, 1)
    return found
