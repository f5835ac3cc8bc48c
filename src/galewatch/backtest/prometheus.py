"""Prometheus's history, fetched in pieces and given out in the order in which a gateway would have got it.

Times are whole milliseconds, as in Prometheus. A piece holds what is after its start, up to and including its
end. A range selector includes its start in Prometheus 2 and not in 3, so more is asked for and cut here.

Invariant: what is given out does not depend on where the pieces join.
"""

import re
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import aclosing
from functools import partial
from heapq import merge
from operator import attrgetter
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np
from yarl import URL

from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.prometheus import ask_together, in_pieces, read_answer, request
from galewatch.errors import InvalidInput, Unavailable
from galewatch.ingest.queries import ANSWER_BYTES_MAX, result_of
from galewatch.ingest.scrape_dates import STAMP, TAG, Element, Measurement, Query
from galewatch.ingest.site_match import Match
from galewatch.matchers import compiled
from galewatch.native.library import Integers
from galewatch.native.protobuf import Points
from galewatch.policy.promql_text import PLAIN_NAME, quoted
from galewatch.policy.readers import Readers
from galewatch.policy.schema import Policy, Signal

PATIENCE_S = 130.0
"""Prometheus gives up on a query after two minutes, and says so."""
BATCH_MS = 5000
"""Remote write holds a sample back for at most this long. Pieces join at multiples of it."""
BATCH_SAMPLES_MAX = 5000
FIRST_PIECE_MS = 60_000
PIECE_MS_MAX = 10_000_000
"""`every_s` is at least 1, so a range query stays under Prometheus's 11,000 points."""
PIECE_SAMPLES = 250_000
"""Pieces grow or shrink towards this size. One that is eight times as large is given up and halved."""
SCRAPE_MS_MAX = 300_000
"""A target that is not scraped for so long has gone, or Prometheus has."""
UP = "up"

POINT = np.dtype([("key", np.int64), ("ms", np.int64), ("ts", float), ("value", float), ("has_ended", bool)])
_NO_KEYWORD = re.compile(r"(?ai)(?!(inf|nan|bool|on|ignoring|group_left|group_right|atan2)$)[a-z_][\w:]*")
"""Metrics that PromQL takes as they are. It would take `inf` for a number, and `on` for an operator."""
_TOO_MUCH = re.compile(rb'too many samples|"errorType": ?"timeout"')

Labels = dict[str, str]


class FetchedSamples(NamedTuple):
    """What one request of remote write would hold."""

    time: float
    points: Points
    labels: dict[int, Labels]
    """By a point's key."""
    site: str = ""
    """The site that the request would name."""


class QueryAnswer(NamedTuple):
    time: float
    query: Query
    measured: list[Measurement]
    site: str = ""


class _Series(msgspec.Struct, gc=False):
    metric: Labels = {}
    values: msgspec.Raw = msgspec.Raw(b"[]")
    """A native histogram has none."""


_MATRIX = msgspec.json.Decoder(list[_Series] | None)


class _TooMuch(Unavailable):
    """A shorter piece may succeed."""


def base_url(text: str) -> URL:
    """The error does not repeat the text, which may hold a password."""
    try:
        if (
            (url := URL(text)).scheme in ("http", "https")
            and url.host
            and "@" not in url.path_qs + url.fragment
        ):
            return url
    except ValueError:
        pass
    raise InvalidInput(
        "--prometheus must be the server's base address, such as http://prometheus:9090."
        " Percent-encode any / ? # [ or ] in a password"
    )


def selectors_of(policies: Iterable[Policy]) -> list[str]:
    """One for each metric that is read, so that no series is fetched twice.

    All of `up` comes with them, because a gateway reads a target's other series in the light of it.
    """
    wheres = defaultdict[str, list[set[str]]](list)
    for policy in policies:
        readers, renamed = Readers(policy.signals).by_metric, policy.labels.signals
        for name in {*readers, *renamed}:
            for signal in readers.get(renamed.get(name, name), ()):
                if not policy.signals[signal].pattern:
                    wheres[name].append(_matchers_of(policy.signals[signal]))
    if wheres:
        wheres[UP].append(set())
    # `up` goes first, or a scrape that ended between two requests would seem to lack its series.
    names = sorted(wheres, key=lambda name: (name != UP, name))
    return [_selector(name, sorted(set.intersection(*wheres[name]))) for name in names]


def _matchers_of(signal: Signal) -> set[str]:
    """They only save work, since `where` is applied again. In Prometheus 3, `!~` could leave out too much:
    its `.` matches a newline."""
    return {
        one.label + one.operator + quoted(one.value)
        for one in compiled(signal.where or ()).each
        if one.operator != "!~" and PLAIN_NAME.fullmatch(one.label) and one.label != "__name__"
    }


def _selector(name: str, matchers: list[str]) -> str:
    if not _NO_KEYWORD.fullmatch(name):
        name, matchers = "", [f"__name__={quoted(name)}", *matchers]
    return f"{name}{{{','.join(matchers)}}}" if matchers else name


async def read_history(
    base: URL, policies: Iterable[Policy], since: float, until: float, match: Match = ()
) -> AsyncIterator[FetchedSamples | QueryAnswer]:
    """All that the policies read, from `since` to `until` inclusive. Raises `Unavailable`."""
    selectors = selectors_of(policies := list(policies))
    queries = list(dict.fromkeys(one for policy in policies for one in Query.all_of(policy, match).values()))
    after, last = round(since * 1000) - 1, round(until * 1000)
    length, longest, scrapes = FIRST_PIECE_MS, PIECE_MS_MAX, _Scrapes()
    async with aclosing(_Server(base)) as server:
        while after < last:
            end = min(last, (after + max(length, BATCH_MS)) // BATCH_MS * BATCH_MS)
            try:
                raw, answers, labels = await server.piece(selectors, queries, after, end)
            except _TooMuch:
                if end - after <= BATCH_MS:
                    raise
                length = longest = (end - after) // 2
                continue
            streams = [_answers(query, its, labels, after, end) for query, its in answers.items()]
            for one in merge(scrapes.batches(raw, labels), *streams, key=attrgetter("time")):
                yield one
            count = len(raw) + sum(map(len, answers.values()))
            after, length = end, min(longest, 4 * length, (end - after) * PIECE_SAMPLES // max(count, 1))


class _Server:
    def __init__(self, base: URL) -> None:
        self._base, self._caller = base, Caller(timeout_s=PATIENCE_S, bytes_max=ANSWER_BYTES_MAX)

    async def aclose(self) -> None:
        await self._caller.close()

    async def piece(
        self, selectors: list[str], queries: list[Query], after: int, end: int
    ) -> tuple[Points, dict[Query, Points], dict[int, Labels]]:
        """The raw samples, each query's, and the labels of them all."""
        labels, room = dict[int, Labels](), 8 * PIECE_SAMPLES

        async def fetch(path: str, text: str, **parameters: str) -> Points:
            nonlocal room
            points = await self._matrix(path, text, {"query": text} | parameters, labels)
            if (room := room - len(points)) < 0 and end - after > BATCH_MS:
                raise _TooMuch
            return points[(after < points["ms"]) & (points["ms"] <= end)]

        back_s, answers = (end - after) // 1000 + 1, {}
        raw = [await fetch("query", f"{one}[{back_s}s]", time=_seconds(end)) for one in selectors]
        for query in queries:
            if times := _times_of(query, after, end):
                # Prometheus would cut a step of 1.001 down to 1.000.
                step = f"{times.step}ms" if times.step % 1000 else str(times.step // 1000)
                span = {"start": _seconds(times[0]), "end": _seconds(times[-1]), "step": step}
                ask = partial(fetch, "query_range", query.text, **span)
                answers[query] = await _with_questions(query, self._base, ask, labels)
        return _joined(raw), answers, labels

    async def _matrix(
        self, path: str, text: str, parameters: dict[str, str], labels: dict[int, Labels]
    ) -> Points:
        """It adds the series' labels to `labels`. An error quotes `text` as the query."""
        base, failed = self._base, f"no verdict, because the query {text!r} failed"
        try:
            answer = await request(self._caller, base, f"api/v1/{path}", parameters)
        except InvalidInput as error:
            raise Unavailable(f"{failed}: {error}") from None
        except NoAnswer as error:
            may_be_too_long = isinstance(error.__cause__, aiohttp.ClientPayloadError)
            raise (_TooMuch if may_be_too_long else Unavailable)(f"{failed}: {error}") from None

        def read(body: bytes) -> Points:
            return _joined([_points_of(one, labels) for one in result_of(body, "matrix", _MATRIX)])

        try:
            return read_answer(answer, base, read)
        except InvalidInput as error:
            failure = _TooMuch if answer.status != 200 and _TOO_MUCH.search(answer.body) else Unavailable
            raise failure(f"{failed}: {error}") from None


def _seconds(ms: int) -> str:
    return f"{ms / 1000:.3f}"


def _times_of(query: Query, after: int, end: int) -> range:
    """Multiples of the step, which is where a caching proxy would move them to anyway."""
    step = round(1000 * query.every_s)
    return range((after // step + 1) * step, end + 1, step)


def _joined(parts: list[Points]) -> Points:
    return np.frombuffer(bytearray().join(part.tobytes() for part in parts), POINT)


def _points_of(series: _Series, labels: dict[int, Labels]) -> Points:
    values = msgspec.json.decode(series.values, type=list[tuple[float, str]])
    points = np.zeros(len(values), POINT)
    points["key"] = key = hash(tuple(sorted(series.metric.items())))
    points["ts"], points["value"] = [ts for ts, _ in values], [float(value) for _, value in values]
    points["ms"], labels[key] = np.rint(points["ts"] * 1000), series.metric
    return points


def _runs(points: Points, by: Integers) -> list[Points]:
    return np.split(points, np.flatnonzero(np.diff(by)) + 1) if len(points) else []


async def _with_questions(
    query: Query, base: URL, ask: Callable[..., Awaitable[Points]], labels: dict[int, Labels]
) -> Points:
    """Returns the answers to a query and to its questions, which are asked as a gateway asks them."""

    def stamp_of(points: Points) -> bytes:
        stamps = [key for key in np.unique(points["key"]).tolist() if labels[key].get(TAG) == STAMP]
        return points["value"][np.isin(points["key"], stamps)].tobytes()

    try:
        pieces = in_pieces(query.parts(), base, query.stamp())
        points = _joined(await ask_together(pieces, lambda piece: ask(query=piece), stamp_of))
    except InvalidInput as error:
        raise Unavailable(f"no verdict, because the query {query.text!r} failed: {error}") from None
    # An element is bad at some time if its least or its greatest value is.
    by_key = points[np.argsort(points["key"])]
    elements = [
        Element(labels[run["key"].item(0)], (0, repr(float(extreme.reduce(run["value"])))))
        for run in _runs(by_key, by_key["key"])
        for extreme in (np.fmin, np.fmax)
    ]
    origins = in_pieces(query.questions_of_origin(elements), base)
    return _joined([points, *[await ask(query=piece) for piece in origins]])


def _answers(
    query: Query, points: Points, labels: dict[int, Labels], after: int, end: int
) -> Iterator[FetchedSamples | QueryAnswer]:
    points = points[np.argsort(points["ms"], kind="stable")]
    by_time = {run["ms"].item(0): run for run in _runs(points, points["ms"])}
    for ms in _times_of(query, after, end):
        pairs = by_time[ms][["key", "value"]].tolist() if ms in by_time else []
        elements = [Element(labels[key], (0, repr(value))) for key, value in pairs]
        try:
            measured = query.measurements(elements, ms / 1000)
        except InvalidInput:  # Like an empty answer, a useless one ends every series.
            measured = []
        yield QueryAnswer(ms / 1000, query, measured)


class _Scrapes:
    """Puts back the stale markers that remote write sends and no query returns.

    Prometheus writes one when a scrape, failed or not, lacks a series that the target's scrape before had.
    A scrape's samples all have the timestamp of its `up`.
    """

    def __init__(self) -> None:
        self._newest, self._labels = _joined([]), dict[int, Labels]()
        """Each target's last scrape in the pieces so far."""

    def batches(self, points: Points, labels: dict[int, Labels]) -> Iterator[FetchedSamples | QueryAnswer]:
        """Of the next piece."""
        labels = self._labels | labels
        points = _joined([points, self._markers(points, labels)]) if len(points) else points
        # Series with equal timestamps go in the order of their labels, whichever piece told of them.
        keys = np.array(sorted(labels, key=lambda key: sorted(labels[key].items())), np.int64)
        by_key = keys.argsort()
        points = points[np.lexsort((by_key[keys.searchsorted(points["key"], sorter=by_key)], points["ms"]))]
        for batch in _runs(points, (points["ms"] - 1) // BATCH_MS):
            # A fault that came and went within one batch would never be seen.
            has_repeats = len(np.unique(batch["key"])) < len(batch)
            for part in _runs(batch, (batch["ms"] - 1) // 1000) if has_repeats else [batch]:
                for at in range(0, len(part), BATCH_SAMPLES_MAX):
                    some = part[at : at + BATCH_SAMPLES_MAX]
                    yield FetchedSamples(some["ts"].item(-1), some, labels)

    def _markers(self, fresh: Points, labels: dict[int, Labels]) -> Points:
        points = _joined([self._newest, fresh])
        points = points[np.argsort(points["key"], kind="stable")]
        series = [(labels[run["key"].item(0)], run) for run in _runs(points, points["key"])]
        ups = defaultdict[tuple[str | None, ...], list[tuple[Labels, Integers]]](list)
        for its, run in series:
            if its.get("__name__") == UP:
                ups[its.get("job"), its.get("instance")].append((its, run["ms"]))
        markers, newest, now = [], [], fresh["ms"].max()
        for its, run in series:
            for of_up, scrapes in ups.get((its.get("job"), its.get("instance")), []):
                # Two scrapers of one target are told apart by a further label.
                if not of_up.items() <= (its | {"__name__": UP}).items():
                    continue
                has_it = run["ms"].take(run["ms"].searchsorted(scrapes), mode="clip") == scrapes
                if not has_it.all():
                    ends = scrapes[1:][has_it[:-1] & ~has_it[1:] & (np.diff(scrapes) <= SCRAPE_MS_MAX)]
                    # A series with a beat of its own, as a rule's, may meet a scrape's by chance.
                    before = run["ms"][run["ms"].searchsorted(ends) - 1]
                    ends = ends[np.isin(before, scrapes)]
                    markers += [(run["key"][0], ms, ms / 1000, np.nan, True) for ms in ends.tolist()]
                if run["ms"][-1] == scrapes[-1] >= now - SCRAPE_MS_MAX:
                    newest.append(run[-1:])
                break
        self._newest = _joined(newest)
        self._labels = {key: labels[key] for key in self._newest["key"].tolist()}
        return np.array(markers, POINT)
