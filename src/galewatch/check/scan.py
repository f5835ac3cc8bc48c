"""Turns pages of the log into columns. This is the only per-event work, so it runs in parallel."""

import multiprocessing
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple, get_args

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.check.api import Event, Hashes, Note, event_hashes, line_hashes
from galewatch.check.fleet import Series, Subject
from galewatch.check.record import Page, read_page
from galewatch.errors import InvalidInput

SAMPLE = np.dtype([("position", "i8"), ("series", "i4"), ("value", "f8"), ("ts", "f8")])
RESET = -np.inf
"""The `ts` of a row that is no sample: the series' service was deployed."""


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
    samples: NDArray[np.void]
    notices: list[Deploy | Excuse]
    notes: list[tuple[int, Note]]


_ENTRIES = msgspec.json.Decoder(_Entry)
_NOTE = msgspec.json.Decoder(Note)
_NOTED = {shape.__struct_config__.tag for shape in get_args(Note)}


def scan_page(series: Series, page: Page) -> Columns:
    try:
        text = read_page(page)
        entries = _ENTRIES.decode_lines(text)
        lines = zip(entries, text.splitlines(), strict=True)
        notes = [(entry.position, _NOTE.decode(line)) for entry, line in lines if entry.type in _NOTED]
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise InvalidInput(f"{'a page of the log' if isinstance(page, bytes) else page}: {error}") from None
    positions = np.array([entry.position for entry in entries], np.int64)
    is_event = np.array([entry.type == "event" and entry.event is not None for entry in entries], np.bool_)
    events = [entry.event for entry in entries if entry.type == "event" and entry.event is not None]
    hashes = np.zeros(len(entries), np.uint32)
    hashes[is_event] = event_hashes(events)
    samples, notices = _interpret(series, positions[is_event].tolist(), events)
    times = np.array([entry.time for entry in entries], np.float64)
    return Columns(positions, times, is_event, line_hashes(text), hashes, samples, notices, notes)


def _interpret(
    series: Series, positions: list[int], events: list[Event]
) -> tuple[NDArray[np.void], list[Deploy | Excuse]]:
    samples: list[tuple[int, int, float, float]] = []
    notices: list[Deploy | Excuse] = []
    for position, event in zip(positions, events, strict=True):
        signal, value, number = event.signal, event.value, None
        if signal == "error_rate" and event.service in series.of_service and event.host is not None:
            number = series.of_service[event.service].get(event.host)
        elif signal == "hw_errors" and event.host is not None:
            number = series.of_host.get(event.host)
        elif signal == "quota_used" and event.tenant is not None:
            number = series.of_tenant.get(event.tenant)
        elif signal == "deploy" and event.service in series.of_service and event.text is not None:
            notices.append(Deploy(position, Subject("service", event.service), event.text, event.ts))
            samples += [(position, each, np.nan, RESET) for each in series.of_service[event.service].values()]
        elif signal == "burn_in" and event.host in series.of_host:
            notices.append(Excuse(position, Subject("host", event.host), value == 1, event.ts))
        elif signal == "launch" and event.tenant in series.of_tenant:
            notices.append(Excuse(position, Subject("tenant", event.tenant), value == 1, event.ts))
        if number is not None and value is not None:
            samples.append((position, number, value, event.ts))
    return np.array(samples, SAMPLE), notices


def scan(series: Series, pages: Sequence[Page], workers: int) -> Iterator[Columns]:
    """The pages' columns in order, holding only a few pages at a time."""
    if workers <= 1:
        yield from (scan_page(series, page) for page in pages)
        return
    # Spawned, because callers have threads and sockets that a forked child would inherit.
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _adopt, (series,)) as pool:
        ahead: deque[Future[Columns]] = deque()
        for page in pages:
            ahead.append(pool.submit(_scan_in_worker, page))
            if len(ahead) > 2 * workers:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()


_workers_series: Series


def _adopt(series: Series) -> None:
    global _workers_series
    _workers_series = series


def _scan_in_worker(page: Page) -> Columns:
    return scan_page(_workers_series, page)
