"""Turns pages of the log into columns. This is the only per-event work, so it runs in parallel.

No loop here runs Python code for each event: they are all `map`s of functions written in C.
"""

import multiprocessing
from collections import deque
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from itertools import compress, repeat
from operator import attrgetter
from typing import Any, NamedTuple, get_args

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.errors import InvalidInput
from galewatch.lab.check.api import Event, Hashes, Note, event_hashes, hash_lines
from galewatch.lab.check.fleet import SIGNALS, SeriesTable, Subject
from galewatch.lab.check.record import Page, read_page


class Samples(NamedTuple):
    """Of series that actions depend on, in log order."""

    position: NDArray[np.int64]
    series: NDArray[np.int64]
    value: NDArray[np.float64]
    ts: NDArray[np.float64]

    def only(self, rows: NDArray[np.bool_] | NDArray[np.intp]) -> "Samples":
        return Samples(self.position[rows], self.series[rows], self.value[rows], self.ts[rows])


class Deploy(NamedTuple):
    position: int
    subject: Subject
    version: str
    ts: float


class Excuse(NamedTuple):
    """A burn-in or a launch began or ended."""

    position: int
    subject: Subject
    on: bool
    ts: float


class _Entry(msgspec.Struct, gc=False):
    position: int
    time: float
    type: str
    event: Event | None = None


@dataclass(frozen=True)
class Columns:
    positions: NDArray[np.int64]
    times: NDArray[np.float64]
    is_event: NDArray[np.bool_]
    line_hashes: Hashes
    event_hashes: Hashes
    samples: Samples
    notices: list[Deploy | Excuse]
    notes: list[tuple[int, Note]]


_ENTRIES = msgspec.json.Decoder(_Entry)
_NOTE = msgspec.json.Decoder(Note)
_EVENT, _NOTED = 1, 2
_TYPES = {"event": _EVENT} | {shape.__struct_config__.tag: _NOTED for shape in get_args(Note)}
_NOTICE = len(SIGNALS)
_SIGNALS = {name: code for code, name in enumerate(SIGNALS)} | dict.fromkeys(
    ("deploy", "burn_in", "launch"), _NOTICE
)


def scan_page(table: SeriesTable, page: Page) -> Columns:
    try:
        text = read_page(page)
        entries, lines = _ENTRIES.decode_lines(text), text.splitlines()
        types = _codes(_TYPES, map(attrgetter("type"), entries))
        notes = [(entries[row].position, _NOTE.decode(lines[row])) for row in np.flatnonzero(types == _NOTED)]
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise InvalidInput(f"{'a page of the log' if isinstance(page, bytes) else page}: {error}") from None
    positions = np.fromiter(map(attrgetter("position"), entries), np.int64, len(entries))
    times = np.fromiter(map(attrgetter("time"), entries), np.float64, len(entries))
    is_event = types == _EVENT
    events: list[Event] = list(map(attrgetter("event"), compress(entries, is_event.tobytes())))
    if not all(events):
        raise InvalidInput(f"the log from {positions[0]} on has an entry of type event with no event")
    hashes = np.zeros(len(entries), np.uint32)
    hashes[is_event] = event_hashes(events)
    signals, at = _codes(_SIGNALS, map(attrgetter("signal"), events)), positions[is_event]
    notices = (_notice(int(at[row]), events[row]) for row in np.flatnonzero(signals == _NOTICE))
    samples = _samples(table, at, signals, events)
    return Columns(
        positions, times, is_event, hash_lines(lines), hashes, samples, [*filter(None, notices)], notes
    )


def _codes(codes: dict[Any, int], names: Iterable[str]) -> NDArray[np.int8]:
    return np.fromiter(map(codes.get, names, repeat(-1)), np.int8)


def _samples(
    table: SeriesTable, positions: NDArray[np.int64], signals: NDArray[np.int8], events: list[Event]
) -> Samples:
    series, value, ts = np.full(len(events), -1), np.empty(len(events)), np.empty(len(events))
    for code, fields in enumerate(SIGNALS.values()):
        rows = signals == code
        chosen = list(compress(events, rows.tobytes()))
        series[rows] = table.find(code, map(attrgetter(*fields), chosen))
        value[rows] = np.array(list(map(attrgetter("value"), chosen)), np.float64)  # None becomes NaN.
        ts[rows] = np.fromiter(map(attrgetter("ts"), chosen), np.float64, len(chosen))
    return Samples(positions, series, value, ts).only(series >= 0)


def _notice(position: int, event: Event) -> Deploy | Excuse | None:
    if event.signal == "deploy" and event.service is not None and event.text is not None:
        return Deploy(position, Subject("service", event.service), event.text, event.ts)
    if event.signal == "burn_in" and event.host is not None:
        return Excuse(position, Subject("host", event.host), event.value == 1, event.ts)
    if event.signal == "launch" and event.tenant is not None:
        return Excuse(position, Subject("tenant", event.tenant), event.value == 1, event.ts)
    return None


def scan(table: SeriesTable, pages: Sequence[Page], workers: int) -> Iterator[Columns]:
    """The pages' columns in order, holding only a few pages at a time."""
    if workers <= 1:
        yield from (scan_page(table, page) for page in pages)
        return
    # Spawned, because callers have threads and sockets that a forked child would inherit.
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _adopt, (table,)) as pool:
        ahead: deque[Future[Columns]] = deque()
        for page in pages:
            ahead.append(pool.submit(_scan_in_worker, page))
            if len(ahead) > 2 * workers:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()


_workers_table: SeriesTable


def _adopt(table: SeriesTable) -> None:
    global _workers_table
    _workers_table = table


def _scan_in_worker(page: Page) -> Columns:
    return scan_page(_workers_table, page)
