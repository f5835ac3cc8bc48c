"""Which stored series a PromQL query reads, and how far back. Only Prometheus evaluates it."""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from datetime import timedelta
from functools import lru_cache
from typing import Literal, NamedTuple

import promql_parser as ast

NAME = "__name__"
UNSEEN_RANGE_S = 300.0
"""How far back a recording rule is taken to look, and a query that cannot be parsed."""
BASELINE_S = 3600.0
"""An operand with this much more offset, as in `x / x offset 1w`, is a yardstick and not what is measured."""
TOKENS_MAX = 1000
"""The parser takes quadratic time, and a few thousand nested operators overflow its stack."""
INPUTS_MAX = 32

_STRING = r""""(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?|`[^`]*`?"""
_TOKEN = re.compile(rf"{_STRING}|#[^\n]*|[\w:.]+|\S", re.DOTALL)
PLAIN_NAME = re.compile(r"[a-zA-Z_][a-zA-Z0-9_]*")
_OPERATORS = {"MatchOp.Equal": "=", "MatchOp.NotEqual": "!=", "MatchOp.Re": "=~", "MatchOp.NotRe": "!~"}
_OF_BUCKETS = "histogram_quantile", "histogram_fraction"
_PICKERS = "topk", "bottomk", "limitk", "limit_ratio"
"""Aggregations whose results keep all their labels."""
_RELABELS = "label_replace", "label_join"
_RESERVED = "inf", "nan", "without"
"""In a list of labels, Prometheus takes these only in quotes."""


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
        names = (quoted(one) if one.lower() in _RESERVED else _label(one) for one in sorted(self.names))
        return f"{'by' if self.is_by else 'without'}({','.join(names)})"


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
    reads: Literal["value", "age", "date"] = "value"
    """`time() - x` reads an age, which grows on when `x` stops. `timestamp(x)` reads only a date."""
    extreme: str = ""
    """`max` or `min`, if that is taken of the selector itself, and so is the value of one series alone."""


class Outline(NamedTuple):
    inputs: tuple[Input, ...] | None
    """None if it cannot be told which samples an answer rests on."""
    look_back_s: float
    """How much older than its newest sample the others behind one element may be."""
    ignores_names: bool
    """Elements that differ only in `__name__` are one series, as the two sides of an `or` are."""
    constant_labels: frozenset[str] | None = None
    """If it has a `vector(...)`: its strings, which name every label that it can give to that constant."""


@lru_cache(maxsize=4096)
def outline_of(query: str) -> Outline:
    tokens = _TOKEN.findall(query)
    ignores_names = "or" in map(str.lower, tokens) and NAME not in query
    try:
        if len(tokens) > TOKENS_MAX:
            raise ValueError("the query is too long to parse")
        parsed = ast.parse(_TOKEN.sub(_without_backticks, query))
        inputs = list(_inputs(parsed, Input("", Grouping(), True, 0.0, 0.0))) if _is_vector(parsed) else []
    except BaseException as error:
        # The parser is written in Rust. Its panic is no `Exception`, and has no class that can be imported.
        is_panic = type(error).__name__ == "PanicException"
        if not (is_panic or isinstance(error, ValueError | OverflowError | RecursionError)):
            raise
        return Outline(None, UNSEEN_RANGE_S, ignores_names)  # The server may speak a wider dialect.
    least_s = min((one.offset_s for one in inputs), default=0.0)
    reaches = [one.offset_s + one.range_s for one in inputs if one.offset_s < least_s + BASELINE_S]
    needed = {one._replace(range_s=0.0) for one in inputs if one.is_needed}
    each = dict.fromkeys(one._replace(range_s=0.0, is_needed=True) for one in inputs)
    distinct = tuple(one._replace(is_needed=one in needed) for one in each)
    is_known = len(distinct) <= INPUTS_MAX and all(one.selector for one in distinct)
    # The parser reads an escaped byte as a whole letter, so such a selector would pick other series.
    is_known &= not re.search(r"(?<!\\)(\\\\)*\\(x[89a-fA-F]|[23])", query)
    strings = frozenset(one[1:-1] for one in tokens if one[0] in "\"'`")
    constant_labels = strings if "vector" in tokens else None
    return Outline(distinct if is_known else None, max([0.0, *reaches]), ignores_names, constant_labels)


def _without_backticks(token: re.Match[str]) -> str:
    """The parser would look for escapes in a raw string."""
    return quoted(token[0][1:-1]) if token[0].startswith("`") else token[0]


def _inputs(node: ast.Expr, outer: Input) -> Iterator[Input]:
    """`outer` holds what the expressions around this one do to it."""
    match node:
        case ast.ParenExpr() | ast.UnaryExpr():
            yield from _inputs(node.expr, outer)
        case ast.VectorSelector():
            name, selector = _selector(node)
            yield _shifted(outer, node.offset, timedelta(seconds=UNSEEN_RANGE_S * (":" in name)))._replace(
                selector=selector
            )
        case ast.MatrixSelector():
            yield from _inputs(node.vector_selector, _shifted(outer, None, node.range))
        case ast.SubqueryExpr():
            for one in _inputs(node.expr, _shifted(outer, node.offset, node.range)):
                yield one._replace(selector="") if node.at else one
        case ast.AggregateExpr():
            if str(node.op) in ("max", "min") and isinstance(_bare(node.expr), ast.VectorSelector):
                outer = outer._replace(extreme=str(node.op))
            yield from _inputs(node.expr, outer._replace(grouping=_aggregated(node, outer.grouping)))
        case ast.Call():
            yield from _arguments(node, outer)
        case ast.BinaryExpr():
            yield from _operands(node, outer)


def _shifted(outer: Input, offset: timedelta | None, range_: timedelta | None) -> Input:
    offset_s, range_s = (one.total_seconds() if one else 0.0 for one in (offset, range_))
    return outer._replace(offset_s=outer.offset_s + offset_s, range_s=outer.range_s + range_s)


def _selector(node: ast.VectorSelector) -> tuple[str, str]:
    """Its metric and its text. `timestamp` drops names, so it fails on a selector of several metrics."""
    matchers = [(one.name, _OPERATORS[str(one.op)], one.value) for one in node.matchers.matchers]
    name = node.name or next((value for *which, value in matchers if which == [NAME, "="]), "")
    if not name or node.at or node.matchers.or_matchers:
        return name, ""
    text = ",".join(_label(label) + operator + quoted(value) for label, operator, value in matchers)
    return name, f"{node.name or ''}{{{text}}}"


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
    elif name == "timestamp" and isinstance(_bare(node.args[0]), ast.VectorSelector):
        outer = outer._replace(reads="date")
    # These speak of series that are not there, or add labels of their own choosing.
    is_opaque = name in ("absent", "absent_over_time", "info", "histogram_quantiles")
    for argument in node.args:
        for one in _inputs(argument, outer._replace(grouping=grouping)):
            yield one._replace(selector="") if is_opaque else one


def _operands(node: ast.BinaryExpr, outer: Input) -> Iterator[Input]:
    operator, modifier = str(node.op), node.modifier
    left = right = matched = outer.grouping
    if operator == "-" and isinstance(first := _bare(node.lhs), ast.Call) and first.func.name == "time":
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
    if isinstance(node := _bare(node), ast.Call):
        is_plain = node.func.name not in (*_OF_BUCKETS, "scalar") and NAME not in _strings(node)
        return is_plain and any(map(_is_one_selector, node.args))
    return isinstance(node, ast.VectorSelector | ast.MatrixSelector)


def _strings(node: ast.Call) -> list[str]:
    return [one.val for one in map(_bare, node.args) if isinstance(one, ast.StringLiteral)]


def _bare(node: ast.Expr) -> ast.Expr:
    return _bare(node.expr) if isinstance(node, ast.ParenExpr | ast.UnaryExpr) else node


def _is_vector(node: ast.Expr) -> bool:
    match node := _bare(node):
        case ast.BinaryExpr():
            return _is_vector(node.rhs) or _is_vector(node.lhs)
        case ast.Call():
            return bool(node.func.return_type == ast.ValueType.Vector)
    return isinstance(node, ast.VectorSelector | ast.AggregateExpr)


def _label(name: str) -> str:
    return name if PLAIN_NAME.fullmatch(name) else quoted(name)


def quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
