"""Finds the signals of a policy that read a story's metric."""

from collections.abc import Container, Iterable

import promql_parser as ast

from galewatch.policy.promql_text import metric_of, parsed, written
from galewatch.policy.readers import Readers
from galewatch.policy.schema import Policy

_ANSWER_WITHOUT_SERIES = "absent", "absent_over_time", "scalar", "vector"


def direct_readers(metric: str, policy: Policy) -> set[str]:
    """Returns the signals that read a metric as it is sent."""
    return set(Readers(policy.signals).by_metric.get(policy.labels.signals.get(metric, metric), ()))


def querying_readers(metric: str, policy: Policy) -> set[str]:
    """Returns the signals whose queries read a metric."""
    return {name for name, signal in policy.signals.items() if signal.query and _reads(signal.query, metric)}


def lacking_metric(query: str, given: Container[str]) -> str | None:
    """Returns a metric that is not given, and without which the query's answer is always empty."""
    return _lacking(tree, given) if (tree := parsed(query)) else None


def _reads(query: str, metric: str) -> bool:
    """A selector with no plain name may read any metric, and so may a query that cannot be parsed here."""
    names = set[str]()

    def note(text: str, _function: str, node: ast.VectorSelector) -> str:
        names.add(metric_of(node))
        return text

    if (tree := parsed(query)) is None:
        return True
    written(tree, note)
    return metric in names or "" in names


def _lacking(node: ast.Expr, given: Container[str]) -> str | None:
    needed: Iterable[ast.Expr] = ()
    match node:
        case ast.VectorSelector():
            return metric if (metric := metric_of(node)) and metric not in given else None
        case ast.MatrixSelector():
            needed = [node.vector_selector]
        case ast.ParenExpr() | ast.UnaryExpr() | ast.SubqueryExpr() | ast.AggregateExpr():
            needed = [node.expr]
        case ast.Call() if node.func.name not in _ANSWER_WITHOUT_SERIES:
            needed = node.args[:1] if node.func.name == "info" else node.args
        case ast.BinaryExpr() if str(node.op) == "or" or _is_filled(node):
            return _lacking(node.rhs, given) and _lacking(node.lhs, given)
        case ast.BinaryExpr():
            needed = [node.lhs] if str(node.op) == "unless" else [node.lhs, node.rhs]
    return next(filter(None, (_lacking(part, given) for part in needed)), None)


def _is_filled(node: ast.BinaryExpr) -> bool:
    fills = node.modifier and node.modifier.fill_values
    return bool(fills and (fills.lhs, fills.rhs) != (None, None))
