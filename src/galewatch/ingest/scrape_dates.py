"""When the elements of a query's answer were measured. No IO.

Prometheus dates an answer when it is asked, and answers from one scrape until the next. So each query goes
with a question about its own selectors, in the same expression, which makes both see the same samples:

    (sum by (host) (errors)) or label_replace(max by (host) (timestamp(errors)), TAG, "newest 0", "", "")

An element is dated at the newest scrape behind it, and also says how much older the oldest is. The fold
counts it only if even that one is newer than the series' last reading. So no scrape counts twice, whoever
asks and however often, and whoever asks needs to remember nothing.

The dates go through the query's joins and relabellings, so no host is dated by another's scrapes.
Arithmetic under a sum is asked once whether any of its elements still has all its series.

Two copies of the query may go with it: one that reads no series, which gives its constants, and one that
leaves out the last scrape of each series that has ended.

A query that aggregates is also asked what its answer no longer shows: how many series lie under each of a
host's elements and which targets feed a tenant's or a service's, for `evidence/sums.py`, and which clusters
they come from, for `evidence/clusters.py`.

Each question reads its selector's series again, and several only tell old scrapes from new ones. So the
questions may be asked in two steps. The first finds each selector's earliest date. The second leaves out the
questions that this has settled: which series are overdue, if none is, and the oldest, if it is the newest.
"""

import math
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain
from typing import NamedTuple

import msgspec
import promql_parser as ast

from galewatch.errors import InvalidInput
from galewatch.evidence.clusters import CLUSTER_LABELS, HIDDEN_CLUSTER, SEVERAL, THE_MATCHED, cluster_of
from galewatch.evidence.conditions.conditions import signals_awaited_by_undos
from galewatch.evidence.conditions.labels import TARGETS, TARGETS_DOWN
from galewatch.evidence.sums import BASIS_LABELS, LIVE_SERIES, NO_UP, SERIES_IN_RANGE
from galewatch.ingest import sum_targets
from galewatch.ingest.site_match import Match, names_cluster
from galewatch.matchers import compiled
from galewatch.policy.label_names import spelt
from galewatch.policy.promql import BASELINE_S, LINGERS_S, Input, RequiredInputs, outline_of
from galewatch.policy.promql_labels import ALL, NONE, Grouping
from galewatch.policy.promql_text import METADATA, NAME, instant, limited, parsed, written
from galewatch.policy.schema import QUERY_EVERY_S, Policy, Threshold

TAG, NOW, ROUND, CONSTANT, LIVE = "galewatch_date", "now", "round", "constant", "live"
WHAT_TIME = f'label_replace(vector(time()),"{TAG}","{NOW}","","")'
CLUSTERS, FROM, STAMP, EARLIEST, UNVOUCHED = "clusters", "from", "stamp", "earliest", "unvouched"
CLUSTERS_MAX = 16
"""If a query's series come from more, it is not asked which of them lie under each element."""
_DOTTED = "galewatch_dotted"
"""Stands for the cluster label whose name has dots, which servers disagree on how to write in `by`."""
_OF_THE_LAST_SCRAPE = "", "irate", "idelta", "last_over_time"
"""Other functions spread a scrape over their range, whether or not its series goes on."""
DEFAULT_SCRAPE_S = 60.0
"""Prometheus's own default."""
_SUBQUERY = re.compile(r"\[\d+ms:")
"""As `written` spells one."""
_UNTAGGED = ALL.without([TAG])
_UNTRACED = "-"
"""In place of a healthy value's targets. The fold can pass over only a value that has some such label."""
_LAST = 1e10
"""It is greater than any date."""

_Dates = defaultdict[str, dict[frozenset[tuple[str, str]], float]]
"""By tag and labels."""


class AllEnded(InvalidInput):
    """The answer is whole, but all of it rests on series that have ended. So it is as good as empty."""


class Element(msgspec.Struct, gc=False):
    metric: dict[str, str] = {}
    value: tuple[float, str] = (0, "NaN")
    """A native histogram has none."""

    def __post_init__(self) -> None:
        float(self.value[1])  # So that decoding fails if it is no number.


class Measurement(msgspec.Struct, gc=False):
    labels: dict[str, str]
    value: float
    ts: float
    span_s: float
    """It is a new reading if the series' last is over this much older. Infinity marks a value that
    is only restated: it keeps the series from falling silent, and can be only its first reading."""
    is_held: bool = False
    """The query asks for this value to stand between rare samples."""
    is_stale: bool = False
    """Overdue series put it on another side of a threshold, so it is dated by those."""

    @property
    def identity(self) -> frozenset[tuple[str, str]]:
        """What stays the same from one answer to the next."""
        return frozenset([label for label in self.labels.items() if label[0] not in BASIS_LABELS])


class Query(NamedTuple):
    """A signal's query, with what the policy says of its timing."""

    text: str
    every_s: float
    unknown_after_s: float
    scrape_s: float | None
    thresholds: frozenset[Threshold] = frozenset()
    """Of all the conditions that read it."""
    host_labels: frozenset[str] = frozenset()
    """The labels that may name an element's host. It is empty unless the signal is a host's sample."""
    match: Match = ()
    fires_over_pods: frozenset[Threshold] = frozenset()
    """The thresholds that a bad value meets. It is empty unless the signal is a tenant's or a service's."""
    needs_ups: bool = False
    """An undo rests on such a signal, so an `up` must vouch for each series that is summed."""
    is_of_site: bool = False

    @classmethod
    def all_of(cls, policy: Policy, match: Match = ()) -> "dict[str, Query]":
        """By signal."""
        thresholds, fires = defaultdict[str, set[Threshold]](set), defaultdict[str, set[Threshold]](set)
        for condition in policy.conditions.values():
            for rule in condition.alternatives():
                thresholds[condition.signal] |= {rule.fires, rule.clears}
                fires[condition.signal].add(rule.fires)
        timing = policy.unknown_after_s, policy.scrape_interval_s
        host_labels = frozenset(spelt([*policy.labels.host, *policy.labels.node, *policy.labels.address]))
        of_pods = {name for name, signal in policy.signals.items() if signal.about in ("tenant", "service")}
        undone = of_pods & signals_awaited_by_undos(policy)
        return {
            name: cls(
                signal.query,
                signal.every_s or QUERY_EVERY_S,
                *timing,
                frozenset(thresholds[name]),
                host_labels if (signal.of, signal.role) == ("host", "sample") else frozenset(),
                match,
                frozenset(fires[name] if name in of_pods else ()),
                name in undone,
                signal.is_of_site,
            )
            for name, signal in policy.signals.items()
            if signal.query
        }

    @property
    def own_text(self) -> str:
        """The query over the site's own series. Raises `InvalidInput` if it cannot be limited to those."""
        return _limited(self.text, self.match) if self.match else self.text

    @property
    def _own_up(self) -> str:
        return self._replace(text="up").own_text

    @property
    def awaited_s(self) -> float:
        """How old a series' last reading may get before the next must come, lest the series fall silent."""
        return max(self.unknown_after_s / 2, self.unknown_after_s - 2 * self.every_s)

    @property
    def assumed_scrape_s(self) -> float:
        """For a value with no date. A policy that leaves no time for the default implies faster scrapes."""
        fits = DEFAULT_SCRAPE_S + self.every_s < self.unknown_after_s
        return self.scrape_s or (DEFAULT_SCRAPE_S if fits else self.unknown_after_s / 2)

    def parts(self) -> list[str]:
        """Returns the query, and then each question that goes with it."""
        return self._with_query(self._questions())

    def first_parts(self) -> list[str]:
        """Returns the query and the questions of the first step, in place of `parts`."""
        questions, deferred = self._questions(), self._deferred()
        first = {tag: question for tag, question in questions.items() if tag not in deferred}
        for number, source in self._selectors() if deferred & questions.keys() else ():
            first[f"{EARLIEST} {number}"] = f"min({_last_dates(source)})or vector({_LAST:g})"
        return self._with_query(first)

    def further_parts(self, elements: Iterable[Element]) -> list[str]:
        """Returns the questions that are still open after these answers. After `parts` there are none."""
        dates = defaultdict[str, set[float]](set)
        for element in elements:
            if tag := element.metric.get(TAG):
                dates[tag].add(float(element.value[1]))
        earliest = {number: dates[f"{EARLIEST} {number}"] for number, _ in self._selectors()}
        if not any(earliest.values()):
            return []
        needed = set[str]()
        for number, found in earliest.items():
            if dates[f"newest {number}"] - found:
                needed.add(f"oldest {number}")
        if self._may_have_overdue(chain.from_iterable(earliest.values()), min(dates[NOW])):
            needed |= {tag for tag in self._deferred() if not tag.startswith("oldest")}
        questions, deferred = self._questions(), self._deferred()
        return _tagged({tag: text for tag, text in questions.items() if tag in needed and tag in deferred})

    def asks_of_live_series(self, dates: _Dates, now: float) -> bool:
        """Tells whether these answers include the query's copy that leaves out ended series."""
        if not _on_live_series(self.own_text, self.awaited_s):
            return False
        earliest = [
            date for number, _ in self._selectors() for date in dates[f"{EARLIEST} {number}"].values()
        ]
        return not (earliest and LIVE in self._deferred()) or self._may_have_overdue(earliest, now)

    def _may_have_overdue(self, earliest: Iterable[float], now: float) -> bool:
        """It allows a millisecond for the server's rounding."""
        return any(date <= now - self.awaited_s + 0.001 for date in earliest)

    def _deferred(self) -> set[str]:
        """Returns the tags of the questions that can wait for the second step."""
        starts = "oldest", "overdue min", "overdue max"
        tags = {f"{start} {number}" for start in starts for number, _ in self._selectors()}
        return tags | {LIVE} if _reads_only_dated_scrapes(self.own_text) else tags

    def _selectors(self) -> list[tuple[int, Input]]:
        inputs = outline_of(self.own_text).inputs or ()
        return [(number, source) for number, source in enumerate(inputs) if source.is_selector]

    def _with_query(self, questions: dict[str, str]) -> list[str]:
        if not outline_of(text := self.own_text).inputs:
            return [text]
        return [f"({text}\n)", WHAT_TIME, *_tagged(questions)]  # The text may end in a comment.

    def _questions(self) -> dict[str, str]:
        """Returns each question that goes with the query, by its tag."""
        inputs = outline_of(text := self.own_text).inputs or ()
        parts, reads = dict[str, str](), {one.reads for one in inputs}
        if "nothing" in reads:
            parts[CONSTANT] = _on_no_series(text)
        if live := _on_live_series(text, self.awaited_s):
            parts[LIVE] = live
        if reads & {"nothing", "age", "date"}:
            parts[ROUND] = f"time()-min(timestamp({self._own_up}))"
        if summed := [source for _, source in self._summed_over_pods()]:
            parts[TARGETS_DOWN] = sum_targets.which_are_down(self._own_up, summed)
        may_be_stale = bool(live) or "match" in reads
        for number, source in enumerate(inputs):
            questions = *self._dates_of(source, may_be_stale), *self._counts_of(source)
            parts |= {f"{tag} {number}": question for tag, question in questions}
        for number, source in self._dropping(CLUSTER_LABELS) if not names_cluster(self.match) else ():
            named = f'label_replace({_series_of(source)},"{_DOTTED}","$1","{CLUSTER_LABELS[1]}","(.+)")'
            parts[f"{CLUSTERS} {number}"] = (
                f"group by({CLUSTER_LABELS[0]},{_DOTTED},{CLUSTER_LABELS[2]})({named})"
            )
        return parts

    def stamp(self) -> str:
        """Returns a question whose answer changes with any scrape of the query's series, if it has any.

        It adds up whole milliseconds, so the order in which a server adds them cannot matter.
        """
        inputs = outline_of(self.own_text).inputs or ()
        dates = dict.fromkeys(_last_dates(source) for source in inputs if source.is_selector)
        total = "+".join(f"(sum(round({text}%1e5*1e3))or vector(0))" for text in dates)
        return total and _tagged({STAMP: total})[0]

    def _dates_of(self, source: Input, may_be_stale: bool) -> Iterator[tuple[str, str]]:
        if source.reads == "match":
            yield "newest", source.carried("max", _liveness(source, self.awaited_s))
            return
        dates, due = _timestamps(source), f"time()-{self.awaited_s}"
        yield "newest", source.carried("max", dates)
        if source.range_s and source.reads in ("age", "date"):
            yield "in range", source.carried("max", _series_of(source))
        if source.is_aggregated and source.reads != "nothing":
            # A series that ends with no stale marker lingers for five minutes, and must not silence its sum.
            # But where all are old, their exporter may be dating them back. So the remainder of a division
            # puts overdue dates after the others, and a second one turns the least back into a date.
            origin = f"({due}+0.0005)"
            least = source.carried("min", f"({dates}-{origin}+{_LAST:g})%{_LAST:g}")
            yield "oldest", f"({least}+{origin})%{_LAST:g}"
            for end in ("min", "max") if may_be_stale else ():
                yield f"overdue {end}", source.carried(end, f"{_last_dates(source)}<={due}")

    def _counts_of(self, source: Input) -> Iterator[tuple[str, str]]:
        """Asks how many of a selector's series lie under each of a host's or a site's elements."""
        is_own = self.is_of_site or source.grouping.by(self.host_labels) != NONE
        if source.reads != "value" or not source.is_summed or not is_own:
            return
        if source in outline_of(self.own_text).needs.required():
            yield LIVE_SERIES, source.carried("sum", f"{_timestamps(source)}>bool time()-{self.awaited_s}")
            read = _series_of(source) if source.range_s else f"{_timestamps(source)}>bool 0"
            yield SERIES_IN_RANGE, source.carried("sum", read)

    def _summed_over_pods(self) -> list[tuple[int, Input]]:
        """Returns the numbered selectors under a tenant's or a service's sums, but for yardsticks.
        A recording rule may be a sum itself."""
        inputs = outline_of(self.own_text).inputs or () if self.fires_over_pods else ()
        return [
            (number, source)
            for number, source in enumerate(inputs)
            if source.reads == "value" and (source.is_summed or (self.needs_ups and _is_a_rule(source)))
            if source.grouping != NONE and source.offset_s < BASELINE_S
        ]

    def _is_bad(self, value: float) -> bool:
        return any(threshold.met_by(value) for threshold in self.fires_over_pods)

    def _dropping(self, labels: Iterable[str]) -> list[tuple[int, Input]]:
        """Returns the numbered selectors whose series may differ in these labels, and share an element."""
        inputs, chosen = outline_of(self.own_text).inputs or (), ALL.by(labels)
        return [
            (n, source) for n, source in enumerate(inputs) if source.is_selector and not source.keeps(chosen)
        ]

    def questions_of_origin(self, elements: Sequence[Element]) -> list[str]:
        """Returns the questions that only some answers need: which targets feed the elements, if one of them
        is bad, and which elements mix several clusters, if any may."""
        clusters, parts = self._hidden_clusters(elements), {}
        values = (float(element.value[1]) for element in elements if TAG not in element.metric)
        if (summed := self._summed_over_pods()) and any(map(self._is_bad, values)):
            for number, source in summed:
                # A target's stale markers may be stored before its `up`, so ended series still count here.
                lately = source._replace(range_s=max(source.range_s, self.awaited_s))
                parts[f"{TARGETS} {number}"] = sum_targets.which_feed(source, _series_of(lately))
                if self.needs_ups:
                    ups = _series_of(lately._replace(selector=self._own_up))
                    parts[f"{UNVOUCHED} {number}"] = sum_targets.which_lack_an_up(
                        source, _series_of(lately), ups
                    )
        for place, (label, name) in enumerate(clusters) if 1 < len(clusters) <= CLUSTERS_MAX else ():
            for number, source in self._dropping([label]):
                within = source._replace(selector=limited(source.selector, [(label, "=", name)]) or "")
                parts[f"{FROM} {place} {number}"] = source.carried("max", _series_of(within))
        return _tagged(parts)

    def _hidden_clusters(self, elements: Iterable[Element]) -> list[tuple[str, str]]:
        """Returns each cluster that the query reads and does not name in its answer, with its label."""
        found, spellings = set[tuple[str, str]](), (CLUSTER_LABELS[0], _DOTTED, CLUSTER_LABELS[2])
        for element in elements:
            if element.metric.get(TAG, "").startswith(CLUSTERS):
                named = zip(CLUSTER_LABELS, map(element.metric.get, spellings), strict=True)
                found.update([(label, name) for label, name in named if name][:1])
        return sorted(cluster for cluster in found if self._dropping(cluster[:1]))

    def measurements(self, elements: Sequence[Element], asked_at: float) -> list[Measurement]:
        """Reads the answers to `parts` and `questions_of_origin`. Raises `InvalidInput` if they are no use.

        An element is left out if a series that it needs has ended, although a range still finds old samples.
        """
        outline, own = outline_of(self.own_text), list[Measurement]()
        dates = _Dates(dict)
        ignored = (NAME, *METADATA) if outline.ignores_names else METADATA
        # With no dates, only a whole scrape interval shows that a value is new. A constant is always new.
        span_s = self.assumed_scrape_s if outline.inputs is None else self.every_s / 2
        for element in elements:
            labels, value = element.metric, float(element.value[1])
            if tag := labels.get(TAG):
                dates[tag][_UNTAGGED.of(labels)] = value
            else:
                labels = {name: text for name, text in labels.items() if name not in ignored}
                own.append(Measurement(labels, value, asked_at, span_s))
        measured = self._dated(own, dates, asked_at) if outline.inputs and dates else own
        origins = _Origins(outline.inputs or (), self._hidden_clusters(elements), dates)
        counts, is_matched = (
            _Counts(outline.inputs or (), None if self.is_of_site else self.host_labels, dates),
            names_cluster(self.match),
        )
        for measurement in measured:
            labels = measurement.labels
            cluster = THE_MATCHED if is_matched and not cluster_of(labels) else origins.of(labels)
            labels |= counts.of(labels)
            if cluster:
                labels[HIDDEN_CLUSTER] = cluster
            if cluster == SEVERAL:
                measurement.value = math.nan
        self._name_targets(measured, dates)
        return measured

    def _name_targets(self, measured: list[Measurement], dates: _Dates) -> None:
        """Labels each bad value with the targets that feed it, and every value with those that are down."""
        if down := sum_targets.as_label(sum_targets.targets_in(dates[TARGETS_DOWN]), len(measured)):
            for measurement in measured:
                measurement.labels[TARGETS_DOWN] = down
        answers = [(source, dates[f"{TARGETS} {number}"]) for number, source in self._summed_over_pods()]
        bad = [measurement for measurement in measured if self._is_bad(measurement.value)] if answers else []
        feeders = sum_targets.Feeders(answers)
        unvouched = [
            (one.grouping, dates[f"{UNVOUCHED} {number}"]) for number, one in self._summed_over_pods()
        ]
        for measurement in bad:
            own = {name: text for name, text in measurement.labels.items() if name not in BASIS_LABELS}
            measurement.labels[TARGETS] = sum_targets.as_label(feeders.of(own), len(bad))
            if any(grouping.of(own) in found for grouping, found in unvouched):
                measurement.labels[TARGETS] = NO_UP
        for measurement in measured if answers and self.needs_ups else ():
            measurement.labels.setdefault(TARGETS, _UNTRACED)

    def _dated(self, own: list[Measurement], dates: _Dates, asked_at: float) -> list[Measurement]:
        answered_as_of = max(dates[NOW].values(), default=asked_at)
        if (lag_s := asked_at - answered_as_of) >= self.unknown_after_s:
            raise InvalidInput(f"its answer is {lag_s:.0f} s old. Check Prometheus's clock, and any cache")
        dating = _Dating(self, dates, answered_as_of)
        dated = [measurement for measurement in own if dating.date(measurement)]
        if own and not dated:
            raise AllEnded("all of its answer rests on series that Prometheus no longer scrapes")
        return dated


class _Origins:
    """Says which cluster lies behind each element of one answer, if the query has dropped its name."""

    def __init__(self, inputs: Sequence[Input], clusters: list[tuple[str, str]], dates: _Dates) -> None:
        self._names = {name for _, name in clusters}
        self._found = [
            (name, source.grouping, found)
            for place, (_, name) in enumerate(clusters)
            for number, source in enumerate(inputs)
            if (found := dates.get(f"{FROM} {place} {number}"))
        ]

    def of(self, labels: dict[str, str]) -> str:
        names = self._names
        if self._found:
            names = {name for name, grouping, found in self._found if grouping.of(labels) in found}
        return SEVERAL if len(names) > 1 else min(names, default="")


class _Counts:
    """Says how many of its host's own series lie under each element of one answer. A yardstick such as the
    fleet's average does not count, since other hosts may leave that."""

    def __init__(self, inputs: Sequence[Input], host_labels: frozenset[str] | None, dates: _Dates) -> None:
        """With no `host_labels` the elements are a site's, and all series are their own."""
        self._host_labels = host_labels
        self._found = [
            (source.grouping, live, dates[f"{SERIES_IN_RANGE} {number}"])
            for number, source in enumerate(inputs)
            if (live := dates.get(f"{LIVE_SERIES} {number}"))
        ]

    def of(self, labels: dict[str, str]) -> dict[str, str]:
        counts = [
            (live.get(key, 0.0), in_range.get(key, 0.0))
            for grouping, live, in_range in self._found
            for key in [grouping.of(labels)]
            if self._host_labels is None or not self._host_labels.isdisjoint(dict(key))
        ]
        totals = [f"{sum(numbers):.0f}" for numbers in zip(*counts, strict=True)]
        return dict(zip((LIVE_SERIES, SERIES_IN_RANGE), totals, strict=False))


class _Dating:
    """Dates the elements of one answer."""

    def __init__(self, query: Query, dates: _Dates, answered_as_of: float) -> None:
        """A server may answer as of a moment ago. Its own questions go by that time, so this must too."""
        self._query, self._dates, self._due = query, dates, answered_as_of - query.awaited_s
        self._text = query.own_text
        self._outline = outline_of(self._text)
        inputs = self._outline.inputs or ()
        self._inputs = [(one, dates[f"newest {n}"], dates[f"oldest {n}"]) for n, one in enumerate(inputs)]
        self._groupings = {one.grouping for one in inputs}
        self._is_held = all(one.reads in ("held", "nothing") for one in inputs)
        self._has_live = query.asks_of_live_series(dates, answered_as_of)
        # A recording rule's samples are dated when it is evaluated, which may be several times a scrape.
        has_rule = any(map(_is_a_rule, inputs))
        self._least_s = 0.9 * query.scrape_s if has_rule and query.scrape_s else 0.0
        # That a series is still missing is news once every target has been scraped again.
        self._round_s = query.scrape_s or max(0.0, min([query.assumed_scrape_s, *dates[ROUND].values()]))

    def date(self, it: Measurement) -> bool:
        """Returns whether it is a reading at all."""
        it.is_held = self._is_held
        scrapes, is_age, is_matched = self._scrapes_behind(it.labels)
        if scrapes:
            it.ts, it.span_s = max(scrapes), max(round(max(scrapes) - min(scrapes), 3), self._least_s)
            if min(scrapes) > self._due and not (is_matched and self._reads_alike_if_live(it)):
                self._date_by_overdue(it)
        elif is_age or self._dates[CONSTANT].get(_UNTAGGED.of(it.labels)) == it.value:
            it.span_s = self._round_s
        elif self._is_held:
            it.span_s = math.inf
        else:
            return False
        return True

    def _scrapes_behind(self, labels: dict[str, str]) -> tuple[list[float], bool, bool]:
        """Also whether the element rests on an age or a date, which needs no scrape to be news,
        and whether each of its matches has an element with no overdue series."""
        keys = {grouping: grouping.of(labels) for grouping in self._groupings}
        found, ages, overdue = dict[int, tuple[float, ...]](), set[int](), set[int]()
        for number, (one, newest, oldest) in enumerate(self._inputs):
            last = newest.get(key := keys[one.grouping], -math.inf)
            if one.reads == "date" or (one.reads == "age" and last < self._due):
                if key in newest or key in self._dates[f"in range {number}"]:
                    found[number] = ()
                    ages.add(number)
            elif key in newest:
                found[number] = (last, min(last, round(oldest.get(key, last), 3))) if one.is_selector else ()
                if one.reads == "match" and not last:
                    overdue.add(number)
        used = _used(self._text, tuple(found))
        scrapes = [date for number in used for date in found[number]]
        return scrapes, not ages.isdisjoint(used), overdue.isdisjoint(used)

    def _reads_alike_if_live(self, it: Measurement) -> bool:
        if not self._has_live:
            return True
        live = self._dates[LIVE].get(_UNTAGGED.of(it.labels))
        if live is None or live == it.value:
            return live is not None
        return all(one.met_by(it.value) == one.met_by(live) for one in self._query.thresholds)

    def _overdue_behind(self, it: Measurement) -> list[float]:
        found = (
            self._dates[f"overdue {end} {number}"].get(one.grouping.of(it.labels))
            for number, (one, *_) in enumerate(self._inputs)
            for end in ("min", "max")
        )
        return [one for one in found if one is not None]

    def _date_by_overdue(self, it: Measurement) -> None:
        """An overdue series may only be dated back, and then its date moves on."""
        it.is_stale = True
        if overdue := self._overdue_behind(it):
            it.ts, it.span_s = max(overdue), max(max(overdue) - min(overdue), self._least_s)
        else:
            it.span_s += self._outline.look_back_s + LINGERS_S


def _is_a_rule(one: Input) -> bool:
    return one.is_selector and ":" in one.selector.partition("{")[0]


def _offset(one: Input) -> str:
    return f" offset {round(one.offset_s * 1000)}ms" if one.offset_s else ""


def _last_dates(source: Input) -> str:
    dates = f"timestamp({source.selector}{_offset(source)})"
    return f"({dates}+{source.offset_s})" if source.offset_s else dates


def _timestamps(source: Input) -> str:
    """VictoriaMetrics's `timestamp` looks past a stale marker, so the selector itself must answer too."""
    return f"({_last_dates(source)}and {ALL.matching}{source.selector}{_offset(source)})"


def _series_of(source: Input) -> str:
    """Returns PromQL with an element for each series that a selector reads. For a range, its value is 1."""
    if not source.range_s:
        return source.selector + _offset(source)
    return f"present_over_time({source.selector}[{round(source.range_s * 1000)}ms]{_offset(source)})"


def _tagged(parts: dict[str, str]) -> list[str]:
    return [f'label_replace({part},"{TAG}","{tag}","","")' for tag, part in parts.items()]


@lru_cache(maxsize=4096)
def _limited(query: str, match: Match) -> str:
    matchers = [(matcher.label, matcher.operator, matcher.value) for matcher in compiled(match).each]
    if (text := limited(query, matchers)) is None:
        raise InvalidInput(
            "the `match` setting cannot be added to it. Write it in plain PromQL, or shorten it"
        )
    return text


def _liveness(match: Input, awaited_s: float) -> str:
    """For each element of a join: 1, or 0 if it needs a series that is overdue, or none if one has ended."""

    def times(first: str, factors: Sequence[tuple[Grouping, str]]) -> str:
        return first + "".join(
            f"*({text})" if labels == ALL else f"*{labels.matching}group_left()({text})"
            for labels, text in factors
        )

    def factors_of(part: Input | RequiredInputs) -> list[tuple[Grouping, str]]:
        if isinstance(part, Input):
            if part.reads not in ("value", "nothing", "match"):
                return []  # These are meant to outlast their scrapes.
            is_live = f"{_timestamps(part)}>bool time()-{awaited_s}"
            text = _liveness(part, awaited_s) if part.reads == "match" else is_live
            return [(part.grouping, part.carried("max", text) if part.is_aggregated else text)]
        each = [factors_of(one) for one in part.parts]
        factors = [one for its in each for one in its]
        if not part.is_any:
            return factors
        if not all(each):
            return []
        if len({labels for labels, _ in factors}) == 1:
            return [(factors[0][0], " or ".join("*".join(f"({text})" for _, text in its) for its in each))]
        return [(ALL, " or ".join(times(match.selector, its) for its in each))]

    return times(match.selector, factors_of(match.operands or RequiredInputs()))


@lru_cache(maxsize=4096)
def _used(query: str, present: tuple[int, ...]) -> tuple[int, ...]:
    """Of the inputs that have series for an element, by number: those that it rests on, if enough."""
    outline = outline_of(query)
    numbers = {one: number for number, one in enumerate(outline.inputs or ()) if number in present}
    return tuple(numbers[one] for one in outline.needs.met_by(numbers) or ())


@lru_cache(maxsize=4096)
def _on_no_series(query: str) -> str:
    tree = parsed(query)
    assert tree
    return written(tree, lambda *_: TAG)  # No metric has that name.


@lru_cache(maxsize=4096)
def _on_live_series(query: str, awaited_s: float) -> str:
    """Empty if no element can have the last scrape of an ended series beside the dates of live ones."""
    inputs, tree = [one for one in outline_of(query).inputs or () if one.is_selector], parsed(query)
    is_mixed = len(inputs) > 1 or any(one.is_aggregated for one in inputs)
    if not (tree and is_mixed and all(one.reads == "value" for one in inputs)):
        return ""

    def if_live(text: str, function: str, node: ast.VectorSelector) -> str:
        if function not in _OF_THE_LAST_SCRAPE:
            return text
        age_s = awaited_s + (node.offset.total_seconds() if node.offset else 0)
        return f"({text} and {ALL.matching}timestamp({instant(node)})>time()-{age_s})"

    live = written(tree, if_live)
    return live if live != written(tree) else ""


@lru_cache(maxsize=4096)
def _reads_only_dated_scrapes(query: str) -> bool:
    """Tells whether the query equals its copy on live series whenever no selector has an overdue date.

    `irate` may read a series that has ended, and so has no date. A subquery may read one that was overdue.
    """
    functions = set[str]()

    def note(text: str, function: str, _: ast.VectorSelector) -> str:
        functions.add(function)
        return text

    text = written(tree, note) if (tree := parsed(query)) else ""
    return functions.intersection(_OF_THE_LAST_SCRAPE) <= {""} and not _SUBQUERY.search(text)
