"""Turns pages of the log into columns. This is the only per-event work, so it runs in parallel."""

import enum
import multiprocessing
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from galewatch.check.api import Event, Hashes, event_hashes, line_hashes
from galewatch.check.fleet import Fleet, Subject
from galewatch.check.record import Page, read_page
from galewatch.errors import InvalidInput

THRESHOLDS = {"error_rate": (0.05, 0.02), "hw_errors": (10.0, 1.0), "quota_used": (1.5, 1.0)}
"""A sample is bad above the first number, and good below the second."""

SAMPLE = np.dtype([("position", "i8"), ("series", "i4"), ("says", "i1"), ("ts", "f8")])


class Says(enum.IntEnum):
    NEITHER = 0
    BAD = 1
    GOOD = 2
    RESET = 3
    """Not a sample: the series' service was deployed."""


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


_ENTRIES = msgspec.json.Decoder(_Entry)


def scan_page(fleet: Fleet, page: Page) -> Columns:
    try:
        text = read_page(page)
        entries = _ENTRIES.decode_lines(text)
    except (msgspec.DecodeError, zstandard.ZstdError) as error:
        raise InvalidInput(f"{'a page of the log' if isinstance(page, bytes) else page}: {error}") from None
    positions = np.array([entry.position for entry in entries], np.int64)
    is_event = np.array([entry.type == "event" and entry.event is not None for entry in entries], np.bool_)
    events = [entry.event for entry in entries if entry.type == "event" and entry.event is not None]
    hashes = np.zeros(len(entries), np.uint32)
    hashes[is_event] = event_hashes(events)
    samples, notices = _interpret(fleet, positions[is_event].tolist(), events)
    times = np.array([entry.time for entry in entries], np.float64)
    return Columns(positions, times, is_event, line_hashes(text), hashes, samples, notices)


def _interpret(
    fleet: Fleet, positions: list[int], events: list[Event]
) -> tuple[NDArray[np.void], list[Deploy | Excuse]]:
    samples: list[tuple[int, int, int, float]] = []
    notices: list[Deploy | Excuse] = []
    neither, bad, good, reset = (says.value for says in Says)
    for position, event in zip(positions, events, strict=True):
        signal, value, series = event.signal, event.value, None
        if signal == "error_rate":
            series = fleet.instance_series.get((event.service, event.host))
        elif signal == "hw_errors" and event.host is not None:
            series = fleet.host_series.get(event.host)
        elif signal == "quota_used" and event.tenant is not None:
            series = fleet.tenant_series.get(event.tenant)
        elif signal == "deploy" and event.service in fleet.hosts_of and event.text is not None:
            notices.append(Deploy(position, Subject("service", event.service), event.text, event.ts))
            for host in fleet.hosts_of[event.service]:
                samples.append((position, fleet.instance_series[event.service, host], reset, -np.inf))
        elif signal == "burn_in" and event.host in fleet.host_series:
            notices.append(Excuse(position, Subject("host", event.host), value == 1, event.ts))
        elif signal == "launch" and event.tenant in fleet.tenant_series:
            notices.append(Excuse(position, Subject("tenant", event.tenant), value == 1, event.ts))
        if series is not None and value is not None:
            above, below = THRESHOLDS[signal]
            samples.append(
                (position, series, bad if value > above else good if value < below else neither, event.ts)
            )
    return np.array(samples, SAMPLE), notices


def scan(fleet: Fleet, pages: Sequence[Page], workers: int) -> Iterator[Columns]:
    """The pages' columns in order, holding only a few pages at a time."""
    if workers <= 1:
        yield from (scan_page(fleet, page) for page in pages)
        return
    # Spawned, because callers have threads and sockets that a forked child would inherit.
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn"), _adopt, (fleet,)) as pool:
        ahead: deque[Future[Columns]] = deque()
        for page in pages:
            ahead.append(pool.submit(_scan_in_worker, page))
            if len(ahead) > 2 * workers:
                yield ahead.popleft().result()
        while ahead:
            yield ahead.popleft().result()


_workers_fleet: Fleet


def _adopt(fleet: Fleet) -> None:
    global _workers_fleet
    _workers_fleet = fleet


def _scan_in_worker(page: Page) -> Columns:
    return scan_page(_workers_fleet, page)
