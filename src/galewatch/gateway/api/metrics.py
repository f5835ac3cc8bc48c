"""`/metrics`, for Prometheus. It needs no quorum: a machine that is cut off is the one to hear from.

Decisions are counted when the page is scraped, from the gate's history, so nothing is added to their path.
"""

import asyncio
import contextlib
import itertools
import math
import time
from bisect import bisect_left
from collections.abc import Iterator
from typing import get_args

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector

from galewatch.errors import Unavailable
from galewatch.gate import api
from galewatch.gate.state.actions import Judgement
from galewatch.gateway.api.overview import Counts
from galewatch.gateway.api.sites import SiteView, read_sites
from galewatch.gateway.api.status import Status, read_status
from galewatch.gateway.backend import siblings
from galewatch.gateway.backend.backend import Backend
from galewatch.gateway.http.http import BACKEND, INTAKE, authorize, check_tokens_if_able
from galewatch.replica.models.bounds import Outcome

DECISIONS_PER_SCRAPE_MAX = 50_000
"""Any more wait for the next scrape."""
OUTCOMES = "act", "no_action", "merged", "blocked", "escalated"
_STORED: tuple[str, ...] = ("events stored",)
_REQUEST_BUCKETS_S = 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, math.inf
_REQUEST_NUMBERS = *map(str, _REQUEST_BUCKETS_S[:-1]), "+Inf", "sum"

routes = web.RouteTableDef()


class _Decided(msgspec.Struct, gc=False):
    kind: str
    outcome: str
    opened: float
    time: float


class Meters(Collector):
    """What this gateway has counted since it started, and what it last read of the other processes."""

    def __init__(self) -> None:
        self._registry = registry = CollectorRegistry()
        self._requests: dict[tuple[str, int], list[float]] = {}
        """By route and status: how many fell in each bucket, and then the sum of their times."""
        self._decisions = Counter(
            "galewatch_decisions", "The whole cluster's decisions.", ["kind", "outcome"], registry=registry
        )
        self._slots = Histogram(
            "galewatch_slot_seconds",
            "Time from a slot's opening to its decision.",
            ["outcome"],
            buckets=(0.25, 0.5, 1, 2, 3, 4, 6, 8, 11, 15),
            registry=registry,
        )
        self._counted_to: int | None = None
        self._readings: list[Metric] = []
        self._scraping = asyncio.Lock()
        registry.register(self)

    def collect(self) -> list[Metric]:
        return self._readings

    def note_request(self, route: str, status: int, took_s: float) -> None:
        if (numbers := self._requests.get((route, status))) is None:
            numbers = self._requests[route, status] = [0.0] * len(_REQUEST_NUMBERS)
        numbers[bisect_left(_REQUEST_BUCKETS_S, took_s)] += 1
        numbers[-1] += took_s

    def counts(self, events_stored: int) -> siblings.Counts:
        """This gateway's own, in a form that adds up."""
        return {_STORED: events_stored} | {
            ("request", route, str(status), name): number
            for (route, status), numbers in self._requests.items()
            for name, number in zip(_REQUEST_NUMBERS, numbers, strict=True)
        }

    async def scrape(self, backend: Backend, events_stored: int) -> bytes:
        if backend.local_machine.number:
            return await backend.siblings.metrics()
        async with self._scraping:
            status, counts = await read_status(backend), self.counts(events_stored)
            for key, count in backend.siblings.tally.counts.items():
                counts[key] = counts.get(key, 0) + count
            self._readings = [_of_requests(counts), *_of_machine(status, int(counts[_STORED]))]
            if status.gate:
                with contextlib.suppress(Unavailable):
                    seen = await backend.gates.ask(api.OVERVIEW, api.OverviewWanted(0))
                    self._readings += _of_cluster(seen, backend.settings)
                    await self._count_decisions(backend, status)
                    self._readings += _of_actions(await backend.gates.ask(api.TALLIES, 0))
                    if backend.settings.controls.sites:
                        self._readings += _of_sites(await read_sites(backend))
            return generate_latest(self._registry)

    async def _count_decisions(self, backend: Backend, status: Status) -> None:
        # A counter must exist before it moves, or `increase` misses its first step.
        for kind in backend.settings.policy.actions:
            for outcome in OUTCOMES:
                self._decisions.labels(kind, outcome)
        if self._counted_to is None:
            self._counted_to = status.decisions if status.ready else None
            return
        stop = min(status.decisions, self._counted_to + DECISIONS_PER_SCRAPE_MAX)
        while self._counted_to < stop:
            found = await backend.gates.ask(
                api.DECISIONS, api.ReadDecisions(0, self._counted_to, stop - self._counted_to)
            )
            if not found.lines:
                return
            for decided in msgspec.json.Decoder(_Decided).decode_lines(b"\n".join(found.lines)):
                self._decisions.labels(decided.kind, decided.outcome).inc()
                self._slots.labels(decided.outcome).observe(decided.time - decided.opened)
            self._counted_to += len(found.lines)


METERS = web.AppKey("meters", Meters)


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"galewatch_{name}", meaning, value)


def _counter(name: str, meaning: str, value: float) -> Metric:
    return CounterMetricFamily(f"galewatch_{name}", meaning, value)


def _counters(name: str, meaning: str, label: str, values: dict[str, int]) -> Metric:
    family = CounterMetricFamily(f"galewatch_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


def _labelled(name: str, meaning: str, label: str, values: dict[str, float]) -> Metric:
    family = GaugeMetricFamily(f"galewatch_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


def _of_requests(counts: siblings.Counts) -> Metric:
    family = HistogramMetricFamily(
        "galewatch_http_request_seconds", "Time to answer a request.", labels=["route", "status"]
    )
    for series in dict.fromkeys(key[:-1] for key in counts if key[0] == "request"):
        *in_buckets, total_s = (counts[*series, name] for name in _REQUEST_NUMBERS)
        buckets = zip(_REQUEST_NUMBERS, itertools.accumulate(in_buckets), strict=False)
        family.add_metric(series[1:], list(buckets), total_s)
    return family


def _of_machine(status: Status, events_stored: int) -> Iterator[Metric]:
    yield _gauge("ready", "Whether this machine has caught up, and holds all the history.", status.ready)
    yield _gauge("leader", "Whether this machine leads the log.", status.leader == status.node)
    yield _gauge("term", "The log's term, which rises with each election.", status.term)
    yield _gauge("head_position", "The last committed position that this machine knows.", status.head)
    yield _counter("events_stored", "Events acknowledged by this machine.", events_stored)
    meaning = "Events of a declared signal whose subject is not in the inventory."
    yield _counter("unmatched_events", meaning, status.unmatched.events)
    meaning = "Events of a declared signal that the setting `match` gives to another cluster."
    yield _counter("ignored_events", meaning, status.unmatched.ignored)
    if status.fewest_copies is not None:
        meaning = "The disks in touch that hold the rarest acknowledged entry."
        yield _gauge("log_fewest_copies", meaning, status.fewest_copies)
    if status.free_bytes is not None:
        yield _gauge("disk_free_bytes", "Room left on the disk of the data folder.", status.free_bytes)
        days = float("inf") if status.disk_days_left is None else status.disk_days_left
        yield _gauge("disk_left_seconds", "Until that disk is full, at the last hour's rate.", days * 86_400)
    troubles = {trouble.key: 1.0 for trouble in status.troubles}
    yield _gauge("troubles", "Things on this machine that a person must put right.", len(troubles))
    yield _gauge("archive_failing", "Whether archiving keeps failing.", "archive_failing" in troubles)
    yield _labelled("trouble", "Each of those troubles.", "key", troubles)
    if gate := status.gate:
        yield _gauge(
            "gate_lag_seconds", "This machine's clock, less its gate's log time.", time.time() - gate.time
        )
        yield _gauge("configuration_version", "Of the policy and inventory.", gate.version)
        meaning = "Whether each of the gate's other processes is being run."
        yield _labelled("gate_part_running", meaning, "part", {p.name: p.is_running for p in gate.parts})
        meaning = "For how long the gate has been behind because of this process."
        yield _labelled("gate_part_behind_seconds", meaning, "part", {p.name: p.behind_s for p in gate.parts})
    if replicas := status.replicas:
        behind = max(0, status.head - replicas.prefix)
        yield _gauge("replicas", "Replicas on this machine.", replicas.groups)
        yield _gauge("replica_lag_positions", "How far they are behind the head.", behind)
        lags = {one.name: float(max(0, status.head - one.prefix)) for one in replicas.workers}
        yield _labelled("worker_lag_positions", "The same, for each of its workers.", "worker", lags)
        are_up = {one.name: float(one.waiting_for is None) for one in replicas.workers}
        yield _labelled("worker_up", "Whether each answers, and has its beliefs.", "worker", are_up)
        yield _counter("reasoner_calls", "Calls that they have started.", replicas.reasoner_calls)
        yield _counters(
            "model_calls",
            "Calls to a model, by how they ended.",
            "outcome",
            dict.fromkeys(get_args(Outcome), 0) | replicas.model_calls,
        )
        yield _counters(
            "model_tokens",
            "Tokens, estimated where no answer gave them.",
            "type",
            {"input": 0, "output": 0} | replicas.model_tokens,
        )
        yield _gauge("divergence", "Series on which their beliefs differ from a peer's.", replicas.divergence)
        yield _gauge("divergence_max", "The bound on that.", replicas.divergence_max)
        yield _counter("grafts", "Beliefs taken over from a peer.", replicas.grafts)
        yield _counter("deltas_rejected", "Beliefs offered by a peer and refused.", replicas.deltas_rejected)


def _of_cluster(seen: api.Overview, settings: api.ClusterSettings) -> Iterator[Metric]:
    counts, controls = Counts.of(seen), settings.controls
    yield _gauge("stopped", "Whether the stop switch is on.", controls.stop is not None)
    yield _gauge("holds", "Holds and vetoes in force.", len(controls.all_holds))
    yield _gauge("open_slots", "Decisions being made.", counts.open_slots)
    yield _gauge("blocked", "Admissible actions that a rule holds back.", counts.blocked)
    yield _gauge("silent_series", "Series that have stopped reporting.", counts.silent_series)
    yield _gauge("awaiting_approval", "Actions that wait for a person's approval.", counts.awaiting_approval)
    yield _gauge(
        "undelivered_pages",
        "Pages that the pager or a receiver has yet to take.",
        sum(not p.is_taken_by_all for p in seen.pages),
    )
    unfinished = dict.fromkeys(("pending", "claimed", "unknown"), 0.0)
    unfinished.update(seen.unfinished_by_state)
    yield _labelled("unfinished_actions", "Actions that have not ended.", "state", unfinished)
    in_force = {kind: 0.0 for kind in settings.policy.actions if settings.policy.undo_of(kind)}
    in_force.update(seen.effects.in_force)
    yield _labelled("in_force", "Actions that await their undo.", "kind", in_force)
    fullest: dict[str, float] = {}
    for use in seen.budgets:
        fullest[use.rule] = max(fullest.get(use.rule, 0), use.used / max(use.limit, 1))
    yield _labelled(
        "budget_used_ratio", "The share taken of a budget, in its fullest scope.", "rule", fullest
    )


def _of_sites(views: list[SiteView]) -> Iterator[Metric]:
    meaning = "Whether a site is set, its source has been read within a minute, and its queries are answered."
    yield _labelled("site_up", meaning, "site", {view.name: view.state == "ok" for view in views})
    ages_s = {view.name: time.time() - view.source_read_at for view in views if view.source_read_at}
    yield _labelled("site_source_age_seconds", "Since a site's source was last read.", "site", ages_s)
    failing: dict[str, float] = {view.name: len(view.failing_queries) for view in views if view.prometheus}
    yield _labelled("site_failing_queries", "A site's queries whose last try failed.", "site", failing)
    yield _labelled("site_hosts", "A site's hosts.", "site", {view.name: view.hosts for view in views})
    yield _labelled(
        "site_services", "A site's services.", "site", {view.name: view.services for view in views}
    )


def _of_actions(tallies: dict[str, api.Tally]) -> Iterator[Metric]:
    for name, meaning, label, words in (
        ("actions_ran", "The whole cluster's actions that ran.", "state", ("done", "failed")),
        ("action_outcomes", "Whether they helped.", "outcome", get_args(Judgement)),
    ):
        family = CounterMetricFamily(f"galewatch_{name}", meaning, labels=["kind", label])
        for (kind, tally), word in itertools.product(tallies.items(), words):
            family.add_metric([kind, word], getattr(tally, word))
        yield family


@web.middleware
async def measured(request: web.Request, handler: Handler) -> web.StreamResponse:
    start, status = time.monotonic(), 500
    try:
        response = await handler(request)
        status = response.status
        return response
    finally:
        # The route's pattern and not the path, so that no client can add a series.
        resource = request.match_info.route.resource
        route = f"{request.method} {resource.canonical}" if resource else "other"
        request.app[METERS].note_request(route, status, time.monotonic() - start)


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    await check_tokens_if_able(request)
    await request.app[BACKEND].tokens.recall()
    authorize(request, "read")
    app = request.app
    page = await app[METERS].scrape(app[BACKEND], app[INTAKE].events_stored)
    return web.Response(body=page, headers={"Content-Type": CONTENT_TYPE_LATEST})
