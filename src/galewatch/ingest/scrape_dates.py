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

TAG, NOW, ROUND = "galewatch_date", "now", "round"
DEFAULT_SCRAPE_S = 60.0
"""Prometheus's own default."""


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
        if outline.constant_labels is not None or any(one.reads != "value" for one in inputs):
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
                fresh, extreme = f"{dates}>time()-{self.awaited_s}", f"{one.extreme} {one.grouping}"
                awaited = f"min {one.grouping}({fresh})"
                if one.extreme:  # The value of a lingering series is not new because others are.
                    awaited += f" unless {extreme}({values})!={extreme}({values} and {fresh})"
                parts[f"oldest {number}"] = f"{awaited} or min {one.grouping}({dates})"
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
        for it in own:
            keys, scrapes = {grouping: grouping.of(it.labels) for grouping in groupings}, list[float]()
            needs_none = outline.constant_labels is not None and outline.constant_labels.issuperset(it.labels)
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
                dated.append(it)
            elif needs_none:
                it.span_s = round_s
                dated.append(it)
        if own and not dated:
            raise AllEnded("all of its answer rests on series that Prometheus no longer scrapes")
        return dated
