"""Summaries that one worker offers another, how far apart two workers' summaries are, and grafting them.

A summary is lossy, so the log cannot bear it out as it does a fact. It is taken on the peer's word, and no
declared rule rests on it. An offer names its prefix, and is refused if a retraction has come since.

An offer is of every wanted subject that its worker reads, even one that has never spoken. So "it has said
nothing" is never confused with "nobody answered for it". Subjects go by the fleet's slots.
"""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from galewatch.native.layouts import Records
from galewatch.native.library import Floats, Integers
from galewatch.native.summaries import SPREADS
from galewatch.native.witnesses import TOLD
from galewatch.replica.beliefs.beliefs import Beliefs
from galewatch.replica.causes.bulletins import Bulletin, Holdings

COMPARED = 256
"""How many series a comparison samples."""
WANTED_MAX = 100_000
"""In one request."""


class SummariesWanted(msgspec.Struct, frozen=True, array_like=True):
    signal: str
    slots: bytes
    """As 64-bit numbers."""
    readers: list[Holdings] = []
    """The editions that are held by each worker that wants a bulletin too."""


class Offer(msgspec.Struct, frozen=True, array_like=True):
    prefix: int
    epoch_start: int
    signal: str
    slots: bytes
    told: bytes
    """A record of `TOLD` for each."""
    unlearnt: bytes = b""
    """Those of the slots that are new to its worker, which has yet to get what others had learnt before."""
    bulletins: list[Bulletin] = []


def offer(beliefs: Beliefs, prefix: int, wanted: SummariesWanted) -> Offer | None:
    """None if no rollback of its policy rests on that signal."""
    if (sources := beliefs.surroundings.sources.get(wanted.signal)) is None:
        return None
    slots = np.frombuffer(wanted.slots, "<i8")
    slots = slots[slots.view("<u8") < beliefs.graph.size(sources.of)]
    slots = slots[sources.own_slots(slots) >= 0]
    return Offer(
        prefix,
        beliefs.graph.epoch_start,
        wanted.signal,
        packed := slots.tobytes(),
        sources.reader().told(packed, beliefs.observations.time) if packed else b"",
        b"" if sources.unlearnt is None else slots[sources.are_unlearnt(slots)].tobytes(),
        beliefs.surroundings.bulletins(wanted.signal, wanted.readers) if wanted.readers else [],
    )


def lacking(beliefs: Beliefs, signal: str, slots: Integers, within_s: float) -> SummariesWanted | None:
    """What to ask for, so that all that it knows of these witnesses and of the fleet is so recent."""
    if (sources := beliefs.surroundings.sources.get(signal)) is None:
        return None
    slots = sources.unheard(slots[slots < beliefs.graph.size(sources.of)], within_s)
    is_due = beliefs.observations.time - sources.bulletins.complete_at >= within_s
    readers = [sources.bulletins.holdings] if is_due else []
    return SummariesWanted(signal, slots.tobytes(), readers) if readers or len(slots) else None


def _is_usable(beliefs: Beliefs, offered: Offer) -> bool:
    """Whether its slots mean the same subjects to both, and it obeys every retraction."""
    return (
        offered.prefix >= beliefs.surroundings.retracted_at
        and offered.epoch_start >= beliefs.graph.epoch_start
        and offered.signal in beliefs.surroundings.sources
    )


def _opened(beliefs: Beliefs, offers: Sequence[Offer]) -> tuple[Integers, Records]:
    """Their slots and rows. A worker that is ahead may name slots that this one's fleet does not have yet."""
    slots = np.frombuffer(b"".join([one.slots for one in offers]), "<i8")
    told = np.frombuffer(b"".join([one.told for one in offers]), TOLD)
    known = slots < beliefs.graph.size(beliefs.surroundings.sources[offers[0].signal].of)
    return (slots, told) if known.all() else (slots[known], told[known])


def hear(beliefs: Beliefs, offers: Sequence[Offer]) -> None:
    """Takes the answers to one request, about services that it does not read."""
    if offers := [one for one in offers if _is_usable(beliefs, one)]:
        bulletins = [bulletin for offered in offers for bulletin in offered.bulletins]
        beliefs.surroundings.hear(offers[0].signal, *_opened(beliefs, offers), bulletins)


def _in_common(beliefs: Beliefs, offered: Offer) -> tuple[Integers, Integers, Records]:
    """Of what both read: the slots, this worker's series, and the other's summaries."""
    if not _is_usable(beliefs, offered):
        return np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, TOLD)["row"]
    slots, told = _opened(beliefs, [offered])
    own = beliefs.surroundings.sources[offered.signal].own_slots(slots)
    rows = np.flatnonzero(own >= 0)
    series = beliefs.world.series[offered.signal][own[rows]]
    rows, series = rows[(are_present := beliefs.world.present[series])], series[are_present]
    return slots[rows], series, told["row"][rows]


def graft(beliefs: Beliefs, offered: Offer) -> Integers:
    """Takes an offer about series that it reads too. Returns the slots that were taken into account."""
    slots, series, rows = _in_common(beliefs, offered)
    beliefs.surroundings.graft(series, rows)
    return slots


def distance(beliefs: Beliefs, offers: list[Offer]) -> float:
    """From 0 to 100: the mean over the offered series of how far their summaries are from ours."""
    apart = np.concatenate([np.zeros(0), *(_apart(beliefs, *_in_common(beliefs, one)[1:]) for one in offers)])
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
