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
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import promql_parser as ast

from galewatch.errors import InvalidInput
from galewatch.policy.promql import LINGERS_S, Input, Needs, outline_of
from galewatch.policy.promql_labels import ALL, Grouping
from galewatch.policy.promql_text import NAME, instant, parsed, written
from galewatch.policy.schema import QUERY_EVERY_S, Policy, Threshold

TAG, NOW, ROUND, CONSTANT, LIVE = "galewatch_date", "now", "round", "constant", "live"
NO_LIVE = "no live"
_OF_THE_LAST_SCRAPE = "", "irate", "idelta", "last_over_time"
"""Other functions spread a scrape over their range, whether or not its series goes on."""
DEFAULT_SCRAPE_S = 60.0
"""Prometheus's own default."""
_UNTAGGED = ALL.without([TAG])
_LAST = 1e10
"""Added to a date, it puts that after all others."""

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


class Query(NamedTuple):
    """A signal's query, with what the policy says of its timing."""

    text: str
    every_s: float
    unknown_after_s: float
    scrape_s: float | None
    thresholds: frozenset[Threshold] = frozenset()
    """Of all the conditions that read it."""

    @classmethod
    def all_of(cls, policy: Policy) -> "dict[str, Query]":
        """By signal."""
        thresholds = defaultdict[str, set[Threshold]](set)
        for condition in policy.conditions.values():
            for rule in condition.alternatives():
                thresholds[condition.signal] |= {rule.fires, rule.clears}
        timing = policy.unknown_after_s, policy.scrape_interval_s
        return {
            name: cls(one.query, one.every_s or QUERY_EVERY_S, *timing, frozenset(thresholds[name]))
            for name, one in policy.signals.items()
            if one.query
        }

    @property
    def awaited_s(self) -> float:
        """How old a series' last reading may get before the next must come, lest the series fall silent."""
        return max(self.unknown_after_s / 2, self.unknown_after_s - 2 * self.every_s)

    @property
    def assumed_scrape_s(self) -> float:
        """For a value with no date. A policy that leaves no time for the default implies faster scrapes."""
        fits = DEFAULT_SCRAPE_S + self.every_s < self.unknown_after_s
        return self.scrape_s or (DEFAULT_SCRAPE_S if fits else self.unknown_after_s / 2)

    def with_dates(self) -> str:
        """What is sent."""
        return " or ".join(self.parts())

    def parts(self, is_brief: bool = False) -> list[str]:
        """The query, and then each question that goes with it.

        The copy over live series is the longest, and brief parts only say that it was left out.
        """
        if not (inputs := outline_of(self.text).inputs):
            return [self.text]
        parts, reads = {NOW: "vector(time())"}, {one.reads for one in inputs}
        if "nothing" in reads:
            parts[CONSTANT] = _on_no_series(self.text)
        if live := _on_live_series(self.text, self.awaited_s):
            parts |= {NO_LIVE: "vector(1)"} if is_brief else {LIVE: live}
        if reads & {"nothing", "age", "date"}:
            parts[ROUND] = "time()-min(timestamp(up))"
        may_be_stale = bool(live) or "match" in reads
        for number, one in enumerate(inputs):
            parts |= {f"{tag} {number}": text for tag, text in self._dates_of(one, may_be_stale)}
        tagged = (f'label_replace({part},"{TAG}","{tag}","","")' for tag, part in parts.items())
        return [f"({self.text}\n)", *tagged]  # The text may end in a comment.

    def _dates_of(self, one: Input, may_be_stale: bool) -> Iterator[tuple[str, str]]:
        if one.reads == "match":
            yield "newest", one.carried("max", _liveness(one, self.awaited_s))
            return
        offset, dates = _offset(one), _timestamps(one)
        yield "newest", one.carried("max", dates)
        if one.range_s and one.reads in ("age", "date"):
            samples = f"count_over_time({one.selector}[{round(one.range_s * 1000)}ms]{offset})"
            yield "in range", one.carried("max", samples)
        if one.is_aggregated and one.reads != "nothing":
            # A series that ends with no stale marker lingers for five minutes, and must not silence
            # its sum. But where all are old, their exporter may be dating them back.
            due = f"time()-{self.awaited_s}"
            yield "oldest", one.carried("min", f"{dates}>{due} or {dates}+{_LAST:g}") + f"%{_LAST:g}"
            for end in ("min", "max") if may_be_stale else ():
                yield f"overdue {end}", one.carried(end, f"{dates}<={due}")

    def measurements(self, elements: Sequence[Element], asked_at: float) -> list[Measurement]:
        """Of the answer to `with_dates`. Raises `InvalidInput` if it is of no use.

        An element is left out if a series that it needs has ended, although a range still finds old samples.
        """
        outline, own = outline_of(self.text), list[Measurement]()
        dates = _Dates(dict)
        # With no dates, only a whole scrape interval shows that a value is new. A constant is always new.
        span_s = self.assumed_scrape_s if outline.inputs is None else self.every_s / 2
        for one in elements:
            labels, value = one.metric, float(one.value[1])
            if tag := labels.get(TAG):
                dates[tag][_UNTAGGED.of(labels)] = value
                continue
            own.append(Measurement(labels := dict(labels), value, asked_at, span_s))
            if outline.ignores_names:
                labels.pop(NAME, None)
        if not (outline.inputs and dates):
            return own
        if (lag_s := asked_at - max(dates[NOW].values(), default=asked_at)) >= self.unknown_after_s:
            raise InvalidInput(f"its answer is {lag_s:.0f} s old. Check Prometheus's clock, and any cache")
        dating = _Dating(self, dates, asked_at)
        dated = [one for one in own if dating.date(one)]
        if own and not dated:
            raise AllEnded("all of its answer rests on series that Prometheus no longer scrapes")
        return dated


class _Dating:
    """Dates the elements of one answer."""

    def __init__(self, query: Query, dates: _Dates, asked_at: float) -> None:
        self._query, self._dates, self._due = query, dates, asked_at - query.awaited_s
        self._outline = outline_of(query.text)
        inputs = self._outline.inputs or ()
        self._inputs = [(one, dates[f"newest {n}"], dates[f"oldest {n}"]) for n, one in enumerate(inputs)]
        self._groupings = {one.grouping for one in inputs}
        self._is_held = all(one.reads in ("held", "nothing") for one in inputs)
        self._has_live = bool(_on_live_series(query.text, query.awaited_s))
        # A recording rule's samples are dated when it is evaluated, which may be several times a scrape.
        has_rule = any(":" in one.selector.partition("{")[0] for one in inputs if one.is_selector)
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
                found[number] = (last, min(last, oldest.get(key, last))) if one.is_selector else ()
                if one.reads == "match" and not last:
                    overdue.add(number)
        used = _used(self._query.text, tuple(found))
        scrapes = [date for number in used for date in found[number]]
        return scrapes, not ages.isdisjoint(used), overdue.isdisjoint(used)

    def _reads_alike_if_live(self, it: Measurement) -> bool:
        if not self._has_live:
            return True
        if self._dates[NO_LIVE]:
            return not self._overdue_behind(it)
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


def _offset(one: Input) -> str:
    return f" offset {round(one.offset_s * 1000)}ms" if one.offset_s else ""


def _timestamps(one: Input) -> str:
    return f"timestamp({one.selector}{_offset(one)})" + (f"+{one.offset_s}" if one.offset_s else "")


def _liveness(match: Input, awaited_s: float) -> str:
    """For each element of a join: 1, or 0 if it needs a series that is overdue, or none if one has ended."""

    def times(first: str, factors: Sequence[tuple[Grouping, str]]) -> str:
        return first + "".join(
            f"*({text})" if labels == ALL else f"*{labels.matching}group_left()({text})"
            for labels, text in factors
        )

    def factors_of(part: Input | Needs) -> list[tuple[Grouping, str]]:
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

    return times(match.selector, factors_of(match.operands or Needs()))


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
        return f"({text} and timestamp({instant(node)})>time()-{age_s})"

    live = written(tree, if_live)
    return live if live != written(tree) else ""
