"""The log has the key of a gateway's warning as text, so the gate must know its fixed words."""

import ast
from itertools import islice
from pathlib import Path

import galewatch
from galewatch.gate.state.page_keys import PageKey
from galewatch.ingest.collector import no_version


def fixed_starts():
    """Yields the start of each key that the source spells out where it warns."""
    for path in Path(galewatch.__file__).parent.rglob("*.py"):
        for call in ast.walk(ast.parse(path.read_text())):
            if isinstance(call, ast.Call) and ast.unparse(call.func).rpartition(".")[2] in ("Warn", "warn"):
                if ast.unparse(call.args[0]).startswith("PageRequest("):
                    continue  # The gate's own, which is typed.
                texts = (node.value for node in ast.walk(call.args[0]) if isinstance(node, ast.Constant))
                yield from (text.strip() for text in islice(texts, 1))


def test_each_warning_in_the_source_is_routed_by_its_whole_name():
    starts = set(fixed_starts())
    assert {"query", "fast_clock"} <= starts
    for start in sorted(starts | {no_version("s1")[0]}):
        for text in start, f"{start} some more":
            key = PageKey.of_warning(text)
            assert (key.topic, key.text) == (start, text)
