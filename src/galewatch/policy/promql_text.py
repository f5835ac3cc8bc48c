"""Reads PromQL into the parser's tree, and writes a tree out again with each selector changed."""

import json
import re
from collections.abc import Callable, Iterable, Sequence
from datetime import timedelta

import promql_parser as ast

NAME = "__name__"
METADATA = "__type__", "__unit__"
"""Prometheus can add these labels. Like the name, they are dropped by some functions and kept by others."""
TOKENS_MAX = 1000
"""The parser takes quadratic time, and a few thousand nested operators overflow its stack."""

_STRING = r""""(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?|`[^`]*`?"""
TOKEN = re.compile(rf"{_STRING}|#[^\n]*|[\w:.]+|\S", re.DOTALL)
PLAIN_NAME = re.compile(r"[a-zA-Z_][a-zA-Z0-9_]*")
_OPERATORS = {"MatchOp.Equal": "=", "MatchOp.NotEqual": "!=", "MatchOp.Re": "=~", "MatchOp.NotRe": "!~"}
_RESERVED = "inf", "nan", "without"
"""In a list of labels, Prometheus takes these only in quotes."""

Change = Callable[[str, str, ast.VectorSelector], str]
"""Takes the text of a selector, or of the call that reads its range, that function's name, and the node."""


def has_escaped_bytes(query: str) -> bool:
    """The parser reads an escaped byte as a whole letter, so its selectors would pick other series."""
    return bool(re.search(r"(?<!\\)(\\\\)*\\(x[89a-fA-F]|[23])", query))


def parsed(query: str) -> ast.Expr | None:
    """None if the parser cannot take it. The server may speak a wider dialect."""
    if len(TOKEN.findall(query)) > TOKENS_MAX:
        return None
    try:
        return ast.parse(TOKEN.sub(_without_backticks, query))
    except BaseException as error:
        # The parser is written in Rust. Its panic is no `Exception`, and has no class that can be imported.
        if type(error).__name__ == "PanicException" or isinstance(error, ValueError | OverflowError):
            return None
        raise


def union_of(parts: Sequence[str]) -> str:
    """Joins expressions with `or`, as a balanced tree. In a chain, each `or` would go over all before it."""
    if len(parts) == 1:
        return parts[0]
    middle = len(parts) // 2
    return f"({union_of(parts[:middle])} or {union_of(parts[middle:])})"


def _without_backticks(token: re.Match[str]) -> str:
    """The parser would look for escapes in a raw string."""
    return quoted(token[0][1:-1]) if token[0].startswith("`") else token[0]


def written(node: ast.Expr, change: Change = lambda text, *_: text) -> str:
    """Returns the tree as text. The parser's own printer drops milliseconds and escapes."""
    match node:
        case ast.NumberLiteral():
            return repr(node.val)
        case ast.StringLiteral():
            return quoted(node.val)
        case ast.ParenExpr():
            return f"({written(node.expr, change)})"
        case ast.UnaryExpr():
            return f"-{written(node.expr, change)}"
        case ast.VectorSelector():
            return change(instant(node), "", node)
        case ast.MatrixSelector():
            return f"{selector(node.vector_selector)}[{_ms(node.range)}]{_shift(node.vector_selector)}"
        case ast.SubqueryExpr():
            return written(node.expr, change) + steps_of(node)
        case ast.Call():
            return _call(node, change)
        case ast.AggregateExpr():
            arguments = ",".join(written(one, change) for one in (node.param, node.expr) if one)
            if not (modifier := node.modifier):
                return f"{node.op}({arguments})"
            word = "by" if modifier.type == ast.AggModifierType.By else "without"
            return f"{node.op} {word}{label_list(modifier.labels)}({arguments})"
    assert isinstance(node, ast.BinaryExpr)
    return f"{written(node.lhs, change)} {node.op}{_matching(node.modifier)} {written(node.rhs, change)}"


def _call(node: ast.Call, change: Change) -> str:
    name = node.func.name
    if name == "timestamp" and isinstance(only := bare(node.args[0]), ast.VectorSelector):
        return change(f"timestamp({instant(only)})", name, only)  # Of anything else it gives the time now.
    text = f"{name}({','.join(written(one, change) for one in node.args)})"
    ranges = [one for one in map(bare, node.args) if isinstance(one, ast.MatrixSelector)]
    return change(text, name, ranges[0].vector_selector) if ranges else text


def _matching(modifier: ast.BinModifier | None) -> str:
    if not modifier:
        return ""
    text = " bool" * modifier.return_bool
    if matching := modifier.matching:
        text += " on" if matching.type == ast.LabelModifierType.Include else " ignoring"
        text += label_list(matching.labels)
    if modifier.card == ast.VectorMatchCardinality.ManyToOne:
        text += f" group_left{label_list(modifier.group_labels or ())}"
    elif modifier.card == ast.VectorMatchCardinality.OneToMany:
        text += f" group_right{label_list(modifier.group_labels or ())}"
    fills = ("left", modifier.fill_values.lhs), ("right", modifier.fill_values.rhs)
    return text + "".join(f" fill_{side}({value})" for side, value in fills if value is not None)


def metric_of(node: ast.VectorSelector) -> str:
    """Empty if it may select several."""
    named = (one.value for one in node.matchers.matchers if (one.name, one.op) == (NAME, ast.MatchOp.Equal))
    return node.name or next(named, "")


def selector(node: ast.VectorSelector) -> str:
    """With no range or offset."""
    each = (_label(one.name) + _OPERATORS[str(one.op)] + quoted(one.value) for one in node.matchers.matchers)
    return f"{node.name or ''}{{{','.join(each)}}}"


def instant(node: ast.VectorSelector) -> str:
    return selector(node) + _shift(node)


def steps_of(node: ast.SubqueryExpr) -> str:
    return f"[{_ms(node.range)}:{_ms(node.step)}]{_shift(node)}"


def _shift(node: ast.VectorSelector | ast.SubqueryExpr) -> str:
    """Returns the node's `offset` and `@` modifiers."""
    offset = f" offset {_ms(node.offset)}" if node.offset else ""
    if not node.at:
        return offset
    if node.at.at:
        return f"{offset} @ {node.at.at.timestamp():.3f}"
    return offset + (" @ start()" if node.at.type == ast.AtModifierType.Start else " @ end()")


def limited(query: str, matchers: Iterable[tuple[str, str, str]]) -> str | None:
    """Adds matchers, each a label, an operator and a value, to every selector of a query.

    Returns None if the query cannot be parsed and written out again with the same meaning.
    """
    added = ",".join(_label(label) + operator + quoted(value) for label, operator, value in matchers)
    has_alternatives = False

    def limit(text: str, _function: str, node: ast.VectorSelector) -> str:
        nonlocal has_alternatives
        has_alternatives |= bool(node.matchers.or_matchers)
        before, plain, after = text.partition(selector(node))
        return f"{before}{plain[:-1]}{',' * bool(node.matchers.matchers)}{added}}}{after}"

    if has_escaped_bytes(query) or (tree := parsed(query)) is None:
        return None
    text = written(tree, limit)
    return None if has_alternatives else text


def _ms(span: timedelta | None) -> str:
    return f"{round(span.total_seconds() * 1000)}ms" if span else ""


def bare(node: ast.Expr) -> ast.Expr:
    return bare(node.expr) if isinstance(node, ast.ParenExpr | ast.UnaryExpr) else node


def label_list(names: Iterable[str]) -> str:
    return f"({','.join(quoted(one) if one.lower() in _RESERVED else _label(one) for one in sorted(names))})"


def _label(name: str) -> str:
    return name if PLAIN_NAME.fullmatch(name) else quoted(name)


def quoted(text: str) -> str:
    return json.dumps(text, ensure_ascii=False)
