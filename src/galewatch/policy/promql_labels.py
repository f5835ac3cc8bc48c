"""Which labels the elements of a PromQL expression can have, and by which a join matches them."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import promql_parser as ast

from galewatch.policy.promql_text import METADATA, NAME, bare, label_list

RELABELS = "label_replace", "label_join"
OF_BUCKETS = "histogram_quantile", "histogram_fraction"
_PICKERS = "topk", "bottomk", "limitk", "limit_ratio"
"""Aggregations whose results keep all their labels."""
_OF_THE_METRIC = frozenset([NAME, *METADATA])


class Grouping(NamedTuple):
    """A choice of labels, like PromQL's `by` and `without`. The default has them all."""

    names: frozenset[str] = frozenset()
    is_by: bool = False

    def by(self, names: Iterable[str]) -> "Grouping":
        return Grouping(self.names.intersection(names) if self.is_by else frozenset(names) - self.names, True)

    def without(self, names: Iterable[str]) -> "Grouping":
        return Grouping(self.names.difference(names) if self.is_by else self.names.union(names), self.is_by)

    def __invert__(self) -> "Grouping":
        return Grouping(self.names, not self.is_by)

    def __and__(self, other: "Grouping") -> "Grouping":
        return self.by(other.names) if other.is_by else self.without(other.names)

    def __or__(self, other: "Grouping") -> "Grouping":
        return ~(~self & ~other)

    def covers(self, other: "Grouping") -> bool:
        return self & other == other

    def of(self, labels: Mapping[str, str]) -> frozenset[tuple[str, str]]:
        names, is_by = self
        chosen = [label for label in labels.items() if (label[0] in names) == is_by]
        return frozenset([label for label in chosen if label[0] not in _OF_THE_METRIC])

    @property
    def matching(self) -> str:
        """For a join on these labels."""
        return "on" + label_list(self.names) if self.is_by else "ignoring" + self._ignored

    def __str__(self) -> str:
        return "by" + label_list(self.names) if self.is_by else "without" + self._ignored

    @property
    def _ignored(self) -> str:
        return label_list(self.names.union(METADATA))


ALL, NONE = Grouping(), ~Grouping()


def possible_labels(node: ast.Expr) -> Grouping:
    match node := bare(node):
        case ast.VectorSelector() | ast.MatrixSelector():
            return ALL
        case ast.SubqueryExpr():
            return possible_labels(node.expr)
        case ast.AggregateExpr():
            return possible_labels(node.expr) & kept_by(node) | _added_by(node)
        case ast.Call():
            labels = ALL.by(strings_of(node)[:1]) if node.func.name in RELABELS else NONE
            for argument in node.args if node.func.name != "scalar" else ():
                labels |= possible_labels(argument)
            return labels
        case ast.BinaryExpr():
            left, right = given_by_sides(node)
            return possible_labels(node.lhs) & left | possible_labels(node.rhs) & right
    return NONE


def kept_by(node: ast.AggregateExpr) -> Grouping:
    if str(node.op) in _PICKERS:
        return ALL
    is_by = not node.modifier or node.modifier.type == ast.AggModifierType.By
    return Grouping(frozenset(node.modifier.labels if node.modifier else ()), is_by) & ~_added_by(node)


def _added_by(node: ast.AggregateExpr) -> Grouping:
    """The label that `count_values` adds."""
    return ALL.by([node.param.val]) if isinstance(node.param, ast.StringLiteral) else NONE


def matched_by(node: ast.BinaryExpr) -> Grouping:
    if not (node.modifier and (matching := node.modifier.matching)):
        return ALL
    return Grouping(frozenset(matching.labels), matching.type == ast.LabelModifierType.Include)


def given_by_sides(node: ast.BinaryExpr) -> tuple[Grouping, Grouping]:
    """The labels in which a result agrees with its left element, and with its right."""
    operator, modifier, matched = str(node.op), node.modifier, matched_by(node)
    if operator == "or" or not modifier:
        return ALL, ALL
    if operator in ("and", "unless"):
        return ALL, matched
    copied = ALL.by(modifier.group_labels or ())
    if modifier.card == ast.VectorMatchCardinality.ManyToOne:
        return matched | ~copied, matched | copied
    if modifier.card == ast.VectorMatchCardinality.OneToMany:
        return matched | copied, matched | ~copied
    return matched, matched


def strings_of(node: ast.Call) -> list[str]:
    return [one.val for one in map(bare, node.args) if isinstance(one, ast.StringLiteral)]
