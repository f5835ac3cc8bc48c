"""Turns pages of the log into columns. This is the only per-event work, so it runs in parallel.

No loop here runs Python code for each event: they are all `map`s of functions written in C.
"""

import multiprocessing
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from itertools import compress, repeat
from operator import attrgetter
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from galewatch.errors import InvalidInput
from galewatch_lab.check.api import Event, Hashes, Note, event_hashes, hash_lines
from galewatch_lab.check.fleet import Block
from galewatch_lab.check.reading.clock_steps import Tick
from galewatch_lab.check.record import Page, read_page

SAMPLE = np.dtype(
    [("position", "i8"), ("series", "i8"), ("value", "f8"), ("ts", "f8"), ("time", "f8"), ("variant", "u8")]
)
"""`ts` is as it was sent, and `time` is the log's. A missing value is NaN. `variant` is of its labels."""
Samples = NDArray[np.void]
Sample = tuple[int, int, float, float, float, int]


class Notice(NamedTuple):
    """A deploy or a fact."""

    position: int
    event: Event


class Stray(NamedTuple):
    """An event that must be read in log order: it names no instance in full, or `Readers` wants it."""

    position: int
    time: float
    event: Event


class Wanted(NamedTuple):
    """What to pick out of a page."""

    blocks: list[Block]
    notices: set[str]
    """The signals of deploys and facts."""
    routed: set[str]
    """The names whose events are all strays."""
    hashes: bool
    """Whether the page will be compared with what clients sent and read."""
    of_sites: frozenset[str] = frozenset()
    """The names whose events are sent with no subject. A gateway writes a site's stand-in into them."""


class _Entry(msgspec.Struct, gc=False):
    position: int
    time: float
    type: str
    event: Event | None = None
    count: int = 1
    """How many positions it stands for. In an outline, a line of the type `events` stands for many."""


@dataclass(frozen=True)
class Columns:
    positions: NDArray[np.int64]
    counts: NDArray[np.int64]
    times: NDArray[np.float64]
    is_event: NDArray[np.bool_]
    """Whether each line is an event, or stands for some."""
    round_ends: list[int]
    """The positions of ticks and orders. The gate rules there on the claims and results since the last."""
    line_hashes: Hashes
    event_hashes: Hashes
    samples: Samples
    """`in_series_order`."""
    labels: dict[int, dict[str, str]]
    """Of each of their variants."""
    strays: list[Stray]
    notices: list[Notice]
    notes: list[tuple[int, Note]]
    ticks: list[Tick]


_ENTRIES = msgspec.json.Decoder(_Entry)
_NOTE = msgspec.json.Decoder(Note)
_TICKS = msgspec.json.Decoder(Tick)
_EVENT, _NOTED, _TICK, _EVENTS = 1, 2, 3, 4
_ROUTINE = frozenset({"report", "join", "claim", "result", "steps", "change", "paged", "events"})
_TYPES = {"event": _EVENT, "tick": _TICK, "events": _EVENTS}
_TYPES |= {shape.__struct_config__.tag: _NOTED for shape in get_args(Note)}


def scan_page(wanted: Wanted, page: Page) -> Columns:
    try:
        text = read_page(page)
        entries, lines = _ENTRIES.decode_lines(text), text.splitlines()
        types = _codes(_TYPES, map(attrgetter("type"), entries))
        notes = [(entries[row].position, _NOTE.decode(lines[row])) for row in np.flatnonzero(types == _NOTED)]
        ticks = [_TICKS.decode(lines[row]) for row in np.flatnonzero(types == _TICK)]
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise InvalidInput(f"{'a page of the log' if isinstance(page, bytes) else page}: {error}") from None
    positions = np.fromiter(map(attrgetter("position"), entries), np.int64, len(entries))
    times = np.fromiter(map(attrgetter("time"), entries), np.float64, len(entries))
    is_event = types == _EVENT
    events: list[Event] = list(map(attrgetter("event"), compress(entries, is_event.tobytes())))
    if not all(events):
        raise InvalidInput(f"the log from {positions[0]} on has an entry of type event with no event")
    hashes = np.zeros(len(entries), np.uint32)
    if wanted.hashes:
        hashes[is_event] = event_hashes(_as_sent(events, wanted.of_sites) if wanted.of_sites else events)
    names = {
        name: code
        for code, name in enumerate({*wanted.notices, *wanted.routed, *(b.signal for b in wanted.blocks)})
    }
    signals, at = _codes(names, map(attrgetter("signal"), events)), positions[is_event]
    noticed = np.flatnonzero(np.isin(signals, [names[name] for name in wanted.notices]))
    notices = [Notice(int(at[row]), events[row]) for row in noticed]
    samples, stamps = [np.empty(0, SAMPLE)], times[is_event]
    routed = np.flatnonzero(np.isin(signals, [names[name] for name in wanted.routed]))
    strays = [Stray(int(at[row]), float(stamps[row]), events[row]) for row in routed]
    labels: dict[int, dict[str, str]] = {}
    for block in wanted.blocks:
        rows = signals == names[block.signal]
        own = list(compress(events, rows.tobytes()))
        found = _samples(block, own, at[rows], stamps[rows])
        samples.append(found.compress(is_known := found["series"] >= block.numbers.start))
        if found["variant"].any():
            variants, firsts = np.unique(found["variant"], return_index=True)
            labels |= {int(one): own[row].labels or {} for one, row in zip(variants, firsts, strict=True)}
        if block.of == "instance":
            strays += [
                Stray(int(found["position"][row]), float(found["time"][row]), own[row])
                for row in np.flatnonzero(~is_known)
            ]
    ends = [entries[row].position for row in np.flatnonzero(~is_event) if entries[row].type not in _ROUTINE]
    return Columns(
        positions,
        np.fromiter(map(attrgetter("count"), entries), np.int64, len(entries)),
        times,
        is_event | (types == _EVENTS),
        ends,
        hash_lines(lines if wanted.hashes else []),
        hashes,
        in_series_order(np.concatenate(samples)),
        labels,
        strays,
        notices,
        notes,
        ticks,
    )


def _as_sent(events: list[Event], of_sites: frozenset[str]) -> list[Event]:
    return [
        msgspec.structs.replace(event, tenant=None) if event.signal in of_sites else event for event in events
    ]


def in_series_order(samples: Samples) -> Samples:
    """Of one page: by series, and those of one series in log order."""
    position = samples["position"]
    key = samples["series"] << 32 | position - (position.min() if len(samples) else 0)
    ordered: Samples = samples.take(key.argsort(kind="stable"))
    return ordered


def _codes(codes: dict[Any, int], names: Iterable[str]) -> NDArray[np.int16]:
    return np.fromiter(map(codes.get, names, repeat(-1)), np.int16)


def variant_of(event: Event) -> int:
    """0 for an event with no labels."""
    return xxh3_64_intdigest(msgspec.json.encode(event.labels, order="sorted")) if event.labels else 0


def _samples(
    block: Block, events: list[Event], positions: NDArray[np.int64], times: NDArray[np.float64]
) -> Samples:
    fields = {"instance": ("service", "host", "instance"), "site": ("tenant",)}.get(block.of, (block.of,))
    places = block.table.find(map(attrgetter(*fields), events))
    samples = np.zeros(len(events), SAMPLE)
    if any(map(attrgetter("labels"), events)):
        samples["variant"] = np.fromiter(map(variant_of, events), np.uint64, len(events))
    samples["position"], samples["time"], samples["series"] = positions, times, block.numbers.start + places
    samples["value"] = np.array(list(map(attrgetter("value"), events)), np.float64)  # None becomes NaN.
    samples["ts"] = np.fromiter(map(attrgetter("ts"), events), np.float64, len(events))
    return samples


def scan(wanted: Wanted, pages: Iterable[Page], workers: int) -> Iterator[Columns]:
    """The pages' columns in order, holding only a few pages at a time."""
    if workers <= 1:
        yield from (scan_page(wanted, page) for page in pages)
        return
    # Spawned, because callers have threads and sockets that a forked child would inherit.
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _adopt, (wanted,)) as pool:
        ahead: deque[Future[Columns]] = deque()
        for page in pages:
            ahead.append(pool.submit(_scan_in_worker, page))
            if len(ahead) > 2 * workers:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()


_workers_wanted: Wanted


def _adopt(wanted: Wanted) -> None:
    global _workers_wanted
    _workers_wanted = wanted


def _scan_in_worker(page: Page) -> Columns:
    return scan_page(_workers_wanted, page)
