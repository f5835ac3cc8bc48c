"""When the elements of a query's answer were measured. No IO.

Prometheus dates an answer when it is asked, and answers from one scrape until the next. So each query goes
with a question about its own selectors, in the same expression, which makes both see the same samples:

    (sum by (host) (errors)) or label_replace(max by (host) (timestamp(errors)), TAG, "newest 0", "", "")

An element is dated at the newest scrape behind it, and also says how much older the oldest is. The fold
counts it only if even that one is newer than the series' last reading. So no scrape counts twice, whoever
asks and however often, and whoever asks needs to remember nothing.

Two copies of the query may go with it: one that reads no series, which gives its constants, and one that
leaves out the last scrape of each series that has ended.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import promql_parser as ast

from galewatch.errors import InvalidInput
from galewatch.policy.promql import LINGERS_S, Grouping, Input, outline_of
from galewatch.policy.promql_text import NAME, instant, parsed, written
from galewatch.policy.schema import QUERY_EVERY_S, Policy, Signal, Threshold

TAG, NOW, ROUND, CONSTANT, LIVE = "galewatch_date", "now", "round", "constant", "live"
_OF_THE_LAST_SCRAPE = "", "irate", "idelta", "last_over_time"
"""Other functions spread a scrape over their range, whether or not its series goes on."""
DEFAULT_SCRAPE_S = 60.0
"""Prometheus's own default."""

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
    def of(cls, signal: Signal, policy: Policy) -> "Query":
        every_s = signal.every_s or QUERY_EVERY_S
        readers = [one for one in policy.conditions.values() if policy.signals.get(one.signal) == signal]
        rules = [rule for one in readers for rule in one.alternatives()]
        thresholds = frozenset(one for rule in rules for one in (rule.fires, rule.clears))
        return cls(signal.query or "", every_s, policy.unknown_after_s, policy.scrape_interval_s, thresholds)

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
        outline = outline_of(self.text)
        if not (inputs := outline.inputs):
            return self.text
        parts = {NOW: "vector(time())"}
        if outline.has_constant:
            parts[CONSTANT] = _on_no_series(self.text)
        if live := _on_live_series(self.text, self.awaited_s):
            parts[LIVE] = live
        if outline.has_constant or any(one.reads in ("age", "date") for one in inputs):
            parts[ROUND] = "time()-min(timestamp(up))"
        for number, one in enumerate(inputs):
            offset = f" offset {round(one.offset_s * 1000)}ms" if one.offset_s else ""
            values = one.selector + offset
            dates = f"timestamp({values})" + (f"+{one.offset_s}" if offset else "")
            for function, arguments in one.relabels:
                dates = f"{function}({dates},{arguments})"
            parts[f"newest {number}"] = f"max {one.grouping}({dates})"
            if one.grouping != Grouping():
                # A series that ends with no stale marker lingers for five minutes, and must not silence
                # its sum. But where all are old, their exporter may be dating them back.
                awaited = f"min {one.grouping}({dates}>time()-{self.awaited_s})"
                parts[f"oldest {number}"] = f"{awaited} or min {one.grouping}({dates})"
                for end in ("min", "max") if live else ():
                    parts[f"overdue {end} {number}"] = (
                        f"{end} {one.grouping}({dates}<=time()-{self.awaited_s})"
                    )
        tagged = (f'label_replace({part},"{TAG}","{tag}","","")' for tag, part in parts.items())
        return " or ".join([f"({self.text}\n)", *tagged])  # The text may end in a comment.

    def measurements(self, elements: Sequence[Element], asked_at: float) -> list[Measurement]:
        """Of the answer to `with_dates`. Raises `InvalidInput` if it is of no use.

        An element is left out if a series that it needs has ended, although a range still finds old samples.
        """
        outline, own = outline_of(self.text), list[Measurement]()
        dates = _Dates(dict)
        untagged = Grouping().without([TAG])
        # With no dates, only a whole scrape interval shows that a value is new. A constant is always new.
        span_s = self.assumed_scrape_s if outline.inputs is None else self.every_s / 2
        for one in elements:
            labels, value = one.metric, float(one.value[1])
            if TAG in labels:
                dates[labels[TAG]][untagged.of(labels)] = value
                continue
            own.append(Measurement(labels := dict(labels), value, asked_at, span_s))
            if outline.ignores_names:
                labels.pop(NAME, None)
        if not (outline.inputs and dates):
            return own
        if (lag_s := asked_at - max(dates[NOW].values(), default=asked_at)) >= self.unknown_after_s:
            raise InvalidInput(f"its answer is {lag_s:.0f} s old. Check Prometheus's clock, and any cache")
        inputs = [(one, dates[f"newest {n}"], dates[f"oldest {n}"]) for n, one in enumerate(outline.inputs)]
        groupings, dated = {one.grouping for one in outline.inputs}, list[Measurement]()
        # A recording rule's samples are dated when it is evaluated, which may be several times a scrape.
        has_rule = any(":" in one.selector.partition("{")[0] for one in outline.inputs)
        least_s = 0.9 * self.scrape_s if has_rule and self.scrape_s else 0.0
        # That a series is still missing is news once every target has been scraped again.
        round_s = self.scrape_s or max(0.0, min([self.assumed_scrape_s, *dates[ROUND].values()]))
        has_live = bool(_on_live_series(self.text, self.awaited_s))
        is_held = all(one.reads == "held" for one in outline.inputs)
        for it in own:
            it.is_held = is_held
            keys, scrapes = {grouping: grouping.of(it.labels) for grouping in groupings}, list[float]()
            needs_none = outline.has_constant and dates[CONSTANT].get(untagged.of(it.labels)) == it.value
            for its, newest, oldest in inputs:
                is_overdue = newest.get(key := keys[its.grouping], 0.0) < asked_at - self.awaited_s
                if its.reads == "date" or (its.reads == "age" and is_overdue):
                    needs_none = True
                elif key in newest:
                    scrapes += newest[key], oldest.get(key, newest[key])
                elif its.is_needed:
                    scrapes, needs_none = [], False
                    break
            if scrapes:
                it.ts, it.span_s = max(scrapes), max(max(scrapes) - min(scrapes), least_s)
                if has_live and min(scrapes) > asked_at - self.awaited_s:
                    it.is_stale = not self._reads_alike(it.value, dates[LIVE].get(untagged.of(it.labels)))
                # An overdue series may only be dated back, and then its date moves on.
                if it.is_stale and (overdue := _overdue_dates(outline.inputs, dates, it.labels)):
                    it.ts, it.span_s = max(overdue), max(overdue) - min(overdue)
                elif it.is_stale:
                    it.span_s += outline.look_back_s + LINGERS_S
                dated.append(it)
            elif needs_none:
                it.span_s = round_s
                dated.append(it)
            elif is_held:
                it.span_s = math.inf
                dated.append(it)
        if own and not dated:
            raise AllEnded("all of its answer rests on series that Prometheus no longer scrapes")
        return dated

    def _reads_alike(self, value: float, live: float | None) -> bool:
        if live is None or live == value:
            return live is not None
        return all(one.met_by(value) == one.met_by(live) for one in self.thresholds)


def _overdue_dates(inputs: Sequence[Input], dates: _Dates, labels: dict[str, str]) -> list[float]:
    found = (
        dates[f"overdue {end} {number}"].get(one.grouping.of(labels))
        for number, one in enumerate(inputs)
        for end in ("min", "max")
    )
    return [one for one in found if one is not None]


@lru_cache(maxsize=4096)
def _on_no_series(query: str) -> str:
    tree = parsed(query)
    assert tree
    return written(tree, lambda *_: TAG)  # No metric has that name.


@lru_cache(maxsize=4096)
def _on_live_series(query: str, awaited_s: float) -> str:
    """Empty if no element can have the last scrape of an ended series beside the dates of live ones."""
    inputs, tree = outline_of(query).inputs or (), parsed(query)
    is_mixed = len(inputs) > 1 or any(one.grouping != Grouping() for one in inputs)
    if not (tree and is_mixed and all(one.reads == "value" for one in inputs)):
        return ""

    def if_live(text: str, function: str, node: ast.VectorSelector) -> str:
        if function not in _OF_THE_LAST_SCRAPE:
            return text
        age_s = awaited_s + (node.offset.total_seconds() if node.offset else 0)
        return f"({text} and timestamp({instant(node)})>time()-{age_s})"

    live = written(tree, if_live)
    return live if live != written(tree, lambda text, *_: text) else ""
