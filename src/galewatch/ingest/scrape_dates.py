"""When the elements of a query's answer were measured. No IO.

Prometheus dates an answer when it is asked, and answers from one scrape until the next. So each query goes
with a question about its own selectors, in the same expression, which makes both see the same samples:

    (sum by (host) (errors)) or label_replace(max by (host) (timestamp(errors)), TAG, "newest 0", "", "")

An element is dated at the newest scrape behind it, and also says how much older the oldest is. The fold
counts it only if even that one is newer than the series' last reading. So no scrape counts twice, whoever
asks and however often, and whoever asks needs to remember nothing.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from galewatch.errors import InvalidInput
from galewatch.policy.promql import NAME, Grouping, outline_of
from galewatch.policy.schema import QUERY_EVERY_S, Policy, Signal

TAG, NOW = "galewatch_date", "now"
DEFAULT_SCRAPE_S = 60.0
"""Prometheus's own default."""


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
    """It is a new reading if the series' last is over this much older."""


class Query(NamedTuple):
    """A signal's query, with what the policy says of its timing."""

    text: str
    every_s: float
    unknown_after_s: float
    scrape_s: float | None

    @classmethod
    def of(cls, signal: Signal, policy: Policy) -> "Query":
        every_s = signal.every_s or QUERY_EVERY_S
        return cls(signal.query or "", every_s, policy.unknown_after_s, policy.scrape_interval_s)

    def with_dates(self) -> str:
        """What is sent."""
        if not (inputs := outline_of(self.text).inputs):
            return self.text
        # A series that ends with no stale marker lingers for five minutes. It must not silence its sum.
        awaited_s = max(self.unknown_after_s / 2, self.unknown_after_s - 2 * self.every_s)
        parts = {NOW: "vector(time())"}
        for number, one in enumerate(inputs):
            offset = f" offset {round(one.offset_s * 1000)}ms)+{one.offset_s}" if one.offset_s else ")"
            dates = f"timestamp({one.selector}{offset}"
            for function, arguments in one.relabels:
                dates = f"{function}({dates},{arguments})"
            parts[f"newest {number}"] = f"max {one.grouping}({dates})"
            if one.grouping != Grouping():
                parts[f"oldest {number}"] = f"min {one.grouping}({dates}>time()-{awaited_s})"
        tagged = (f'label_replace({part},"{TAG}","{tag}","","")' for tag, part in parts.items())
        return " or ".join([f"({self.text}\n)", *tagged])  # The text may end in a comment.

    def measurements(self, elements: Sequence[Element], asked_at: float) -> list[Measurement]:
        """Of the answer to `with_dates`. Raises `InvalidInput` if it is of no use.

        An element is left out if a series that it needs has ended, although a range still finds old samples.
        """
        outline, own = outline_of(self.text), list[Measurement]()
        dates = defaultdict[str, dict[frozenset[tuple[str, str]], float]](dict)
        untagged = Grouping().without([TAG])
        # With no dates, only a whole scrape interval shows that a value is new. A constant is always new.
        span_s = (self.scrape_s or DEFAULT_SCRAPE_S) if outline.inputs is None else self.every_s / 2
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
        for it in own:
            keys, scrapes = {grouping: grouping.of(it.labels) for grouping in groupings}, list[float]()
            for its, newest, oldest in inputs:
                if (key := keys[its.grouping]) in newest:
                    scrapes += newest[key], oldest.get(key, newest[key])
                elif its.is_needed:
                    scrapes.clear()
                    break
            if scrapes:
                it.ts, it.span_s = max(scrapes), max(max(scrapes) - min(scrapes), least_s)
                dated.append(it)
        if own and not dated:
            raise InvalidInput("all of its answer rests on series that Prometheus no longer scrapes")
        return dated
