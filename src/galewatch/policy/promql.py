"""Which stored series a PromQL query reads, and how far back. Only Prometheus evaluates it."""

import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import timedelta
from functools import lru_cache
from typing import Literal, NamedTuple

import promql_parser as ast

from galewatch.policy.promql_text import NAME, TOKEN, bare, label_list, metric_of, parsed, quoted, selector

UNSEEN_RANGE_S = 300.0
"""How far back a recording rule is taken to look, and a query that cannot be parsed."""
BASELINE_S = 3600.0
"""An operand with this much more offset, as in `x / x offset 1w`, is a yardstick and not what is measured."""
INPUTS_MAX = 32

_OF_BUCKETS = "histogram_quantile", "histogram_fraction"
_PICKERS = "topk", "bottomk", "limitk", "limit_ratio"
"""Aggregations whose results keep all their labels."""
_RELABELS = "label_replace", "label_join"
_OF_ONE_SAMPLE = "last_over_time", "max_over_time", "min_over_time"
LINGERS_S = 300.0
"""For how long Prometheus answers a plain selector from a series' last sample."""


class Grouping(NamedTuple):
    """A choice of labels, like PromQL's `by` and `without`. The default has them all."""

    names: frozenset[str] = frozenset()
    is_by: bool = False

    def by(self, names: Iterable[str]) -> "Grouping":
        return Grouping(self.names.intersection(names) if self.is_by else frozenset(names) - self.names, True)

    def without(self, names: Iterable[str]) -> "Grouping":
        return Grouping(self.names.difference(names) if self.is_by else self.names.union(names), self.is_by)

    def of(self, labels: Mapping[str, str]) -> frozenset[tuple[str, str]]:
        names, is_by = self
        return frozenset([one for one in labels.items() if (one[0] in names) == is_by and one[0] != NAME])

    def __str__(self) -> str:
        return ("by" if self.is_by else "without") + label_list(self.names)


class Input(NamedTuple):
    """One selector of a query."""

    selector: str
    """With no range or offset. It is empty if Prometheus cannot be asked for its samples' times."""
    grouping: Grouping
    """An element of the answer rests only on the series that agree with it in these labels."""
    is_needed: bool
    """False where an element can do without it, as on either side of an `or`."""
    offset_s: float
    range_s: float
    relabels: tuple[tuple[str, str], ...] = ()
    """Each `label_replace` or `label_join` that comes before `grouping` applies, with its other arguments."""
    reads: Literal["value", "age", "date", "held"] = "value"
    """`time() - x` reads an age, which grows on when `x` stops. `timestamp(x)` reads only a date.
    `last_over_time(x[1d])` holds one sample's value for longer than Prometheus would."""


class Outline(NamedTuple):
    inputs: tuple[Input, ...] | None
    """None if it cannot be told which samples an answer rests on."""
    look_back_s: float
    """How much older than its newest sample the others behind one element may be."""
    ignores_names: bool
    """Elements that differ only in `__name__` are one series, as the two sides of an `or` are."""
    has_constant: bool = False
    """It has a `vector(...)`."""


@lru_cache(maxsize=4096)
def outline_of(query: str) -> Outline:
    tokens = TOKEN.findall(query)
    ignores_names = "or" in map(str.lower, tokens) and NAME not in query
    unknown = Outline(None, UNSEEN_RANGE_S, ignores_names)
    if (tree := parsed(query)) is None:
        return unknown
    try:
        inputs = list(_inputs(tree, Input("", Grouping(), True, 0.0, 0.0))) if _is_vector(tree) else []
    except (OverflowError, RecursionError):
        return unknown
    least_s = min((one.offset_s for one in inputs), default=0.0)
    reaches = [one.offset_s + one.range_s for one in inputs if one.offset_s < least_s + BASELINE_S]
    needed = {one._replace(range_s=0.0) for one in inputs if one.is_needed}
    each = dict.fromkeys(one._replace(range_s=0.0, is_needed=True) for one in inputs)
    distinct = tuple(one._replace(is_needed=one in needed) for one in each)
    is_known = len(distinct) <= INPUTS_MAX and all(one.selector for one in distinct)
    # The parser reads an escaped byte as a whole letter, so such a selector would pick other series.
    is_known &= not re.search(r"(?<!\\)(\\\\)*\\(x[89a-fA-F]|[23])", query)
    return Outline(distinct if is_known else None, max([0.0, *reaches]), ignores_names, "vector" in tokens)


def _inputs(node: ast.Expr, outer: Input) -> Iterator[Input]:
    """`outer` holds what the expressions around this one do to it."""
    match node:
        case ast.ParenExpr() | ast.UnaryExpr():
            yield from _inputs(node.expr, outer)
        case ast.VectorSelector():
            # `timestamp` drops names, so it fails on a selector of several metrics.
            has_dates = (name := metric_of(node)) and not (node.at or node.matchers.or_matchers)
            shifted = _shifted(outer, node.offset, timedelta(seconds=UNSEEN_RANGE_S * (":" in name)))
            yield shifted._replace(selector=selector(node) if has_dates else "")
        case ast.MatrixSelector():
            yield from _inputs(node.vector_selector, _shifted(outer, None, node.range))
        case ast.SubqueryExpr():
            for one in _inputs(node.expr, _shifted(outer, node.offset, node.range)):
                yield one._replace(selector="") if node.at else one
        case ast.AggregateExpr():
            yield from _inputs(node.expr, outer._replace(grouping=_aggregated(node, outer.grouping)))
        case ast.Call():
            yield from _arguments(node, outer)
        case ast.BinaryExpr():
            yield from _operands(node, outer)


def _shifted(outer: Input, offset: timedelta | None, range_: timedelta | None) -> Input:
    offset_s, range_s = (one.total_seconds() if one else 0.0 for one in (offset, range_))
    return outer._replace(offset_s=outer.offset_s + offset_s, range_s=outer.range_s + range_s)


def _aggregated(node: ast.AggregateExpr, grouping: Grouping) -> Grouping:
    if str(node.op) in _PICKERS:
        return grouping
    if isinstance(node.param, ast.StringLiteral):  # The label that `count_values` adds.
        grouping = grouping.without([node.param.val])
    if node.modifier and node.modifier.type == ast.AggModifierType.Without:
        return grouping.without(node.modifier.labels)
    return grouping.by(node.modifier.labels if node.modifier else ())


def _arguments(node: ast.Call, outer: Input) -> Iterator[Input]:
    name, grouping = node.func.name, outer.grouping
    if name in _RELABELS:
        texts = _strings(node)
        if _is_one_selector(node):
            outer = outer._replace(relabels=((name, ",".join(map(quoted, texts))), *outer.relabels))
        else:
            grouping = grouping.without(texts[:1])
    elif name in _OF_BUCKETS:
        grouping = grouping.without(["le"])
    elif name == "scalar":
        grouping = grouping.by(())
    elif name == "timestamp" and isinstance(bare(node.args[0]), ast.VectorSelector):
        outer = outer._replace(reads="date")
    elif name in _OF_ONE_SAMPLE and isinstance(only := bare(node.args[0]), ast.MatrixSelector):
        is_held = outer.reads == "value" and only.range.total_seconds() > LINGERS_S
        outer = outer._replace(reads="held") if is_held else outer
    # These speak of series that are not there, or add labels of their own choosing.
    is_opaque = name in ("absent", "absent_over_time", "info", "histogram_quantiles")
    for argument in node.args:
        for one in _inputs(argument, outer._replace(grouping=grouping)):
            yield one._replace(selector="") if is_opaque else one


def _operands(node: ast.BinaryExpr, outer: Input) -> Iterator[Input]:
    operator, modifier = str(node.op), node.modifier
    left = right = matched = outer.grouping
    if operator == "-" and isinstance(first := bare(node.lhs), ast.Call) and first.func.name == "time":
        outer = outer._replace(reads="age")
    if modifier and (matching := modifier.matching):
        is_on = matching.type == ast.LabelModifierType.Include
        matched = matched.by(matching.labels) if is_on else matched.without(matching.labels)
    if operator in ("and", "unless"):
        right = matched
    elif operator != "or" and modifier:
        many = outer.grouping.without(modifier.group_labels or ())
        matched = matched.without(modifier.group_labels or ())
        left = many if modifier.card == ast.VectorMatchCardinality.ManyToOne else matched
        right = many if modifier.card == ast.VectorMatchCardinality.OneToMany else matched
    for operand, grouping, spared_by in (node.lhs, left, ["or"]), (node.rhs, right, ["or", "unless"]):
        is_needed = outer.is_needed and operator not in spared_by
        yield from _inputs(operand, outer._replace(grouping=grouping, is_needed=is_needed))


def _is_one_selector(node: ast.Expr) -> bool:
    """Whether it has an element for each series of one selector, as `rate(errors[5m])` has, with labels
    that do not come from the metric's name."""
    if isinstance(node := bare(node), ast.Call):
        is_plain = node.func.name not in (*_OF_BUCKETS, "scalar") and NAME not in _strings(node)
        return is_plain and any(map(_is_one_selector, node.args))
    return isinstance(node, ast.VectorSelector | ast.MatrixSelector)


def _strings(node: ast.Call) -> list[str]:
    return [one.val for one in map(bare, node.args) if isinstance(one, ast.StringLiteral)]


def _is_vector(node: ast.Expr) -> bool:
    match node := bare(node):
        case ast.BinaryExpr():
            return _is_vector(node.rhs) or _is_vector(node.lhs)
        case ast.Call():
            return bool(node.func.return_type == ast.ValueType.Vector)
    return isinstance(node, ast.VectorSelector | ast.AggregateExpr)
