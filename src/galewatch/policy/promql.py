"""Which stored series a PromQL query reads, and how far back. Only Prometheus evaluates it."""

from collections.abc import Callable, Container, Iterator
from datetime import timedelta
from functools import lru_cache
from typing import Literal, NamedTuple

import promql_parser as ast

from galewatch.policy.promql_labels import (
    ALL,
    NONE,
    OF_BUCKETS,
    RELABELS,
    Grouping,
    given_by_sides,
    kept_by,
    matched_by,
    possible_labels,
    strings_of,
)
from galewatch.policy.promql_text import (
    NAME,
    PLAIN_NAME,
    TOKEN,
    bare,
    has_escaped_bytes,
    metric_of,
    parsed,
    quoted,
    selector,
    steps_of,
    written,
)

UNSEEN_RANGE_S = 300.0
"""How far back a recording rule is taken to look, and a query that cannot be parsed."""
BASELINE_S = 3600.0
"""An operand with this much more offset, as in `x / x offset 1w`, is a yardstick and not what is measured."""
INPUTS_MAX = 32

_OLD_VALUE = "galewatch_was"
_OF_ONE_SAMPLE = "last_over_time", "max_over_time", "min_over_time"
LINGERS_S = 300.0
"""For how long Prometheus answers a plain selector from a series' last sample."""


class JoinStep(NamedTuple):
    """Gives a selector's dates the labels that a join or a relabelling gives its values."""

    grouping: Grouping
    """The dates are first aggregated by this, and then put between the two texts."""
    before: str = ""
    after: str = ""

    @property
    def is_join(self) -> bool:
        return bool(self.after) and not self.before


class Input(NamedTuple):
    """One selector of a query."""

    selector: str
    """With no range or offset. It is empty if Prometheus cannot be asked for its samples' times."""
    grouping: Grouping
    """An element of the answer rests only on the series that agree with it in these labels."""
    offset_s: float = 0.0
    range_s: float = 0.0
    steps: tuple[JoinStep, ...] = ()
    """They come before `grouping` applies, the innermost first."""
    reads: Literal["value", "age", "date", "held", "nothing", "match"] = "value"
    """`time() - x` reads an age, which grows on when `x` stops. `timestamp(x)` reads only a date.
    `last_over_time(x[1d])` holds one sample's value for longer than Prometheus would.
    `vector(0)` reads nothing, and stands in a selector's place.
    A *match* has the elements of a join for a selector. It has no dates, but ends when all of those have."""
    operands: "RequiredInputs | None" = None
    """Of a match: what each element of its join needs."""
    is_summed: bool = False
    """It lies under an aggregation such as `sum` or `max`, which hides it when one of its series ends."""
    is_in_match: bool = False
    """While the query is read: a match around it speaks for its joins too."""

    @property
    def is_selector(self) -> bool:
        return self.reads not in ("nothing", "match")

    @property
    def is_aggregated(self) -> bool:
        """Whether one element may rest on several of its series."""
        return self.grouping != ALL or bool(self.steps)

    def keeps(self, labels: Grouping) -> bool:
        """Whether series that differ in one of these labels always lie under different elements."""
        return all(step.grouping.covers(labels) for step in self.steps) and self.grouping.covers(labels)

    def carried(self, aggregation: str, dates: str) -> str:
        """PromQL that takes a number for each of its series to the elements that rest on that series."""
        for grouping, before, after in self.steps:
            dates = (
                before + (f"({dates})" if grouping == ALL else f"{aggregation} {grouping}({dates})") + after
            )
        return f"{aggregation} {self.grouping}({dates})"


class RequiredInputs(NamedTuple):
    """An element needs all of these parts, or for an `or`, any of them."""

    parts: "tuple[Input | RequiredInputs, ...]" = ()
    is_any: bool = False

    def inputs(self) -> Iterator[Input]:
        for one in self.parts:
            yield from one.inputs() if isinstance(one, RequiredInputs) else [one]

    def changed(self, change: Callable[[Input], Input]) -> "RequiredInputs":
        parts = [
            one.changed(change) if isinstance(one, RequiredInputs) else change(one) for one in self.parts
        ]
        return RequiredInputs(tuple(parts), self.is_any)

    def required(self) -> Iterator[Input]:
        """Yields the inputs whose series are not meant to come and go.

        The left of an `or` may end, since the right then stands in. So may the right of an `unless`.
        """
        for part in self.parts[-1:] if self.is_any else self.parts:
            yield from part.required() if isinstance(part, RequiredInputs) else [part]

    def met_by(self, present: Container[Input]) -> set[Input] | None:
        """Those of the inputs that an element can rest on. None if they are not enough."""
        met = [
            one.met_by(present) if isinstance(one, RequiredInputs) else {one} if one in present else None
            for one in self.parts
        ]
        is_met = (any if self.is_any else all)(one is not None for one in met)
        return set[Input]().union(*filter(None, met)) if is_met else None


class QueryOutline(NamedTuple):
    inputs: tuple[Input, ...] | None
    """None if it cannot be told which samples an answer rests on."""
    look_back_s: float
    """How much older than its newest sample the others behind one element may be."""
    ignores_names: bool
    """Elements that differ only in `__name__` are one series, as the two sides of an `or` are."""
    needs: RequiredInputs = RequiredInputs()


@lru_cache(maxsize=4096)
def outline_of(query: str) -> QueryOutline:
    tokens = TOKEN.findall(query)
    ignores_names = "or" in map(str.lower, tokens) and NAME not in query
    unknown = QueryOutline(None, UNSEEN_RANGE_S, ignores_names)
    if (tree := parsed(query)) is None:
        return unknown
    try:
        needs = _needs(tree, Input("", ALL), ()) if _is_vector(tree) else RequiredInputs()
        inputs = [one for one in needs.inputs() if one.is_selector]
        # Ranges of one selector have the same dates, so the longest stands for all.
        longest = {one._replace(range_s=0.0): one for one in sorted(inputs, key=lambda one: one.range_s)}
        needs = needs.changed(lambda one: longest.get(one._replace(range_s=0.0), one))
    except (OverflowError, RecursionError):
        return unknown
    least_s = min((one.offset_s for one in inputs), default=0.0)
    reaches = [one.offset_s + one.range_s for one in inputs if one.offset_s < least_s + BASELINE_S]
    selectors = {(one.selector, one.offset_s) for one in inputs}
    is_known = len(selectors) <= INPUTS_MAX and all(one.selector for one in inputs)
    is_known &= not has_escaped_bytes(query)
    distinct = tuple(dict.fromkeys(needs.inputs())) if inputs else ()
    return QueryOutline(distinct if is_known else None, max([0.0, *reaches]), ignores_names, needs)


def _needs(node: ast.Expr, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    """`outer` holds what the expressions around this one do to it, and the labels that they keep.
    `subqueries` has the range of each subquery around it, the innermost first."""
    match node := bare(node):
        case ast.VectorSelector():
            # `timestamp` drops names, so it fails on a selector of several metrics.
            has_dates = (name := metric_of(node)) and not (node.at or node.matchers.or_matchers)
            shifted = _shifted(outer, node.offset, timedelta(seconds=UNSEEN_RANGE_S * (":" in name)))
            return RequiredInputs((shifted._replace(selector=selector(node) if has_dates else ""),))
        case ast.MatrixSelector():
            return _needs(node.vector_selector, _shifted(outer, None, node.range), subqueries)
        case ast.SubqueryExpr():
            needs = _needs(node.expr, _shifted(outer, node.offset, node.range), (steps_of(node), *subqueries))
            return needs.changed(_undated) if node.at else needs
        case ast.AggregateExpr():
            return _needs(
                node.expr,
                outer._replace(
                    grouping=outer.grouping & kept_by(node), is_summed=kept_by(node) != ALL or outer.is_summed
                ),
                subqueries,
            )
        case ast.Call():
            return (_of_relabelling if node.func.name in RELABELS else _of_call)(node, outer, subqueries)
        case ast.BinaryExpr():
            return (_of_union if str(node.op) == "or" else _of_join)(node, outer, subqueries)
    return RequiredInputs()


def _undated(one: Input) -> Input:
    return one._replace(selector="", reads="value")


def _shifted(outer: Input, offset: timedelta | None, range_: timedelta | None) -> Input:
    offset_s, range_s = (one.total_seconds() if one else 0.0 for one in (offset, range_))
    return outer._replace(offset_s=outer.offset_s + offset_s, range_s=outer.range_s + range_s)


def _of_call(node: ast.Call, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    if (name := node.func.name) in OF_BUCKETS:
        outer = outer._replace(grouping=outer.grouping.without(["le"]))
    elif name == "scalar":
        outer = outer._replace(grouping=NONE)
    elif name == "timestamp" and isinstance(bare(node.args[0]), ast.VectorSelector):
        outer = outer._replace(reads="date")
    elif name in _OF_ONE_SAMPLE and isinstance(only := bare(node.args[0]), ast.MatrixSelector):
        is_held = outer.reads == "value" and only.range.total_seconds() > LINGERS_S
        outer = outer._replace(reads="held") if is_held else outer
    # These speak of series that are not there, or add labels of their own choosing.
    is_opaque = name in ("absent", "absent_over_time", "info", "histogram_quantiles")
    own = [Input("vector(0)", NONE, reads="nothing")] if name == "vector" else []
    needs = RequiredInputs((*own, *[_needs(one, outer, subqueries) for one in node.args]))
    return needs.changed(_undated) if is_opaque else needs


def _of_relabelling(node: ast.Call, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    name, operand, texts, kept = node.func.name, node.args[0], strings_of(node), outer.grouping
    made, sources = ALL.by(texts[:1]), ALL.by(texts[2:] if name == "label_join" else texts[2:3])
    sources = sources.without([""])  # The source of a constant label, which no `by` may name.
    if not kept.covers(made) or NAME in texts:  # Dates have no metric's name.
        return _needs(operand, outer._replace(grouping=kept & ~made), subqueries)
    read = (made | sources) & possible_labels(operand)
    # Servers disagree on how to write a name such as `host.name` in `by`, so all labels are kept instead.
    wide = kept | sources if all(map(PLAIN_NAME.fullmatch, sources.names)) else ALL

    def relabelled(one: Input) -> Input:
        if not one.grouping.covers(read):
            one = _spread(one, operand, wide, subqueries)
        # The old value is kept, since Prometheus fails if two elements end up with the same labels.
        old = ",".join(map(quoted, [_OLD_VALUE, "", texts[0]]))
        step = JoinStep(one.grouping, f"{name}(label_join(", f",{old}),{','.join(map(quoted, texts))})")
        grouping = (one.grouping | made).without([_OLD_VALUE]) & kept
        return one._replace(steps=(*one.steps, step), grouping=grouping)

    return _needs(operand, outer._replace(grouping=wide), subqueries).changed(relabelled)


def _of_union(node: ast.BinaryExpr, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    def of_side(side: ast.Expr) -> RequiredInputs:
        """In `a or sum(b)`, an element that has any label cannot be the sum's."""
        needs, lacked = _needs(side, outer, subqueries), outer.grouping & ~possible_labels(side)
        if lacked == NONE:
            return needs
        return needs.changed(
            lambda one: one._replace(
                steps=(*one.steps, JoinStep(one.grouping)), grouping=one.grouping | lacked
            )
        )

    return RequiredInputs((of_side(node.lhs), of_side(node.rhs)), is_any=True)


def _of_join(node: ast.BinaryExpr, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    operator, kept, matched = str(node.op), outer.grouping, matched_by(node)
    if operator == "-" and isinstance(first := bare(node.lhs), ast.Call) and first.func.name == "time":
        outer = outer._replace(reads="age")
    sides, wide = list(zip((node.lhs, node.rhs), given_by_sides(node), strict=True)), kept | matched
    # Once a sum has dropped the labels that were matched, only the join can tell which series went into it.
    is_hidden = not kept.covers(matched) and (matched != ALL or operator in ("and", "unless"))

    if matched == ALL and not is_hidden and _needs_match(node, outer):
        return _with_match(node, outer, subqueries)

    def of_side(side: ast.Expr, given: Grouping) -> RequiredInputs:
        if not is_hidden:
            return _needs(side, outer._replace(grouping=kept & given), subqueries)
        needs = _needs(side, outer._replace(grouping=wide & given), subqueries)
        return needs.changed(lambda one: _spread(one, link, wide, subqueries)._replace(grouping=kept))

    # A side such as `kube_pod_info` may have all the labels itself, and costs less than the whole join.
    enough = [side for side, given in sides if given.covers(wide)]
    is_copied = node.modifier and kept.by(node.modifier.group_labels or ()) != NONE
    link = enough[0] if is_copied and len(enough) == 1 else node
    left, right = of_side(*sides[0]), of_side(*sides[1])
    return RequiredInputs(
        (left, RequiredInputs((right, RequiredInputs()), is_any=True) if operator == "unless" else right)
    )


def _needs_match(node: ast.BinaryExpr, outer: Input) -> bool:
    """Whether a sum hides which series found a partner."""
    is_join = not outer.is_in_match and _is_vector(node.rhs) and _is_vector(node.lhs)
    return is_join and not outer.grouping.covers(possible_labels(node))


def _with_match(node: ast.BinaryExpr, outer: Input, subqueries: tuple[str, ...]) -> RequiredInputs:
    """In `sum by (host) (rate(a[5m]) / b)`, an `a` with no `b` must not stand in for one that has ended.

    One match serves a whole chain of arithmetic. To take each selector's dates through the chain
    would evaluate it several times for each of them.
    """
    needs = _of_join(node, outer._replace(is_in_match=True), subqueries)
    needs = needs.changed(lambda one: one._replace(is_in_match=False))
    if not any(one.reads == "value" and one.range_s for one in needs.inputs()):
        return needs  # With no range, an element ends with its series.
    operands = _of_join(node, outer._replace(grouping=ALL), subqueries)
    match = Input(_elements(node, ALL, subqueries), outer.grouping, reads="match", operands=operands)
    return RequiredInputs((needs, match))


def _elements(node: ast.Expr, labels: Grouping, subqueries: tuple[str, ...]) -> str:
    """PromQL that gives 1 for each, at any step of the subqueries around it."""
    elements = f"group {labels}({written(node)})"
    for steps in subqueries:
        elements = f"max_over_time({elements}{steps})"
    return elements


def _spread(one: Input, link: ast.Expr, labels: Grouping, subqueries: tuple[str, ...]) -> Input:
    """Gives its dates to the elements of `link` that agree with them. Grouping rules out duplicates."""
    elements = _elements(link, labels, subqueries)
    step = JoinStep(one.grouping, after=f"*{one.grouping.matching}group_right(){elements}")
    return one._replace(steps=(*one.steps, step), grouping=labels)


def _is_vector(node: ast.Expr) -> bool:
    match node := bare(node):
        case ast.BinaryExpr():
            return _is_vector(node.rhs) or _is_vector(node.lhs)
        case ast.Call():
            return bool(node.func.return_type == ast.ValueType.Vector)
    return isinstance(node, ast.VectorSelector | ast.AggregateExpr)
