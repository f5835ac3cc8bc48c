"""Routing reads a page's name, kind and target from its key, so it must know the fixed words of every key."""

import ast
from pathlib import Path

import galewatch
from tests.gate.test_receivers import rig_with

WITH_A_REASON = "deploy", "outage"
"""The words after these are no part of the page's name."""


def fixed_starts():
    """Of each key that the source spells out where it makes a page."""
    for path in Path(galewatch.__file__).parent.rglob("*.py"):
        for call in ast.walk(ast.parse(path.read_text())):
            if isinstance(call, ast.Call):
                makes_a_page = ast.unparse(call.func).rpartition(".")[2] in ("PageRequest", "Warn", "warn")
                named = [one.value for one in call.keywords if one.arg == "page_key"]
                for key in call.args[:makes_a_page] + named:
                    start = key.values[0] if isinstance(key, ast.JoinedStr) else key
                    if isinstance(start, ast.Constant):
                        yield start.value.strip()


def test_each_key_in_the_source_is_routed_by_its_whole_name():
    routing, starts = rig_with().gate.coordinator.routing, set(fixed_starts())
    assert {"failed", "no better", "query", "protected"} <= starts
    for start in sorted(one for one in starts if not one.startswith(WITH_A_REASON)):
        labels = routing.of_page(f"{start} drain_host h0", "")
        assert (labels["page"], labels.get("team")) == (start.replace(" ", "_"), "db"), "add it to _PHRASES"
