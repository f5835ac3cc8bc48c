"""Which scrape targets feed the bad elements of a query's answer, and which targets are down. No IO.

`evidence/sums.py` compares the two. `scrape_dates.py` sends these questions with the query's others.
"""

import base64
from collections import defaultdict
from collections.abc import Iterable, Mapping

import xxhash

from galewatch.evidence.sums import ANY_TARGET
from galewatch.policy.promql import Input
from galewatch.policy.promql_labels import ALL, NONE, Grouping

NAMES_MAX = 1_000_000
"""An answer's labels may name this many targets of each sort, which takes 7 MB."""
_TARGET = "galewatch_target"
_BY_TARGET = ALL.by([_TARGET])

Labels = frozenset[tuple[str, str]]


def which_are_down(up: str, sources: Iterable[Input]) -> str:
    """Returns PromQL with an element for each of these targets whose last scrape failed.

    A rate needs two samples, so a target still counts as down while only one scrape in a range has worked.
    """
    down = f"{up}==0"
    if ranges := [source.range_s for source in sources if source.range_s]:
        scrapes = f"{up}[{round(min(ranges) * 1000)}ms]"
        is_just_back = f"(sum_over_time({scrapes})==1)<count_over_time({scrapes})"
        down += f" or {up} and {ALL.matching}({is_just_back})"
    return f"group {_BY_TARGET}({_with_target(down)})"


def which_feed(source: Input, series: str) -> str:
    """Returns PromQL with an element for each target of these series, and each element that it feeds."""
    traced = _traced(source)
    steps = tuple(step._replace(grouping=step.grouping | _BY_TARGET) for step in traced.steps)
    widened = traced._replace(steps=steps, grouping=traced.grouping | _BY_TARGET)
    return widened.carried("max", _with_target(series))


def which_lack_an_up(source: Input, series: str, ups: str) -> str:
    """Returns PromQL with each element that one of these series feeds, if that series' target has no `up`."""
    return source.carried("max", f"{series} unless on(job,instance){ups}")


def _with_target(series: str) -> str:
    return f'label_join({series},"{_TARGET}"," ","job","instance")'


def _traced(source: Input) -> Input:
    """Returns as much of a selector's way to the answer as a target's name can follow.

    PromQL cannot take several names through a join whose labels a sum then drops. So an element is taken to
    rest on all the targets that agree with it in the labels which outlast that join.
    """
    joins = [number for number, step in enumerate(source.steps) if step.is_join]
    if not joins:
        return source
    grouping = source.grouping
    for step in source.steps[joins[0] :]:
        grouping &= NONE if step.before else step.grouping  # A relabelling may change any of them.
    return source._replace(steps=source.steps[: joins[0]], grouping=grouping)


class Feeders:
    """Reads the answers to `which_feed`."""

    def __init__(self, answers: Iterable[tuple[Input, Iterable[Labels]]]) -> None:
        self._found = list[tuple[Grouping, Mapping[Labels, set[str]]]]()
        for source, elements in answers:
            grouping, by_key = _traced(source).grouping.without([_TARGET]), defaultdict[Labels, set[str]](set)
            for labels in map(dict, elements):
                by_key[grouping.of(labels)].add(labels[_TARGET])
            self._found.append((grouping, by_key))

    def of(self, labels: Mapping[str, str]) -> set[str]:
        return set[str]().union(*[by_key.get(grouping.of(labels), ()) for grouping, by_key in self._found])


def targets_in(elements: Iterable[Labels]) -> set[str]:
    """Reads the answer to `which_are_down`."""
    return {dict(labels)[_TARGET] for labels in elements}


def as_label(targets: set[str], elements: int) -> str:
    """Returns a short name for each target, unless that is too much for this many elements to carry."""
    if len(targets) * elements > NAMES_MAX:
        return ANY_TARGET
    digests = (xxhash.xxh32_digest(target.encode()) for target in targets)
    return " ".join(sorted(base64.b64encode(digest)[:6].decode() for digest in digests))
