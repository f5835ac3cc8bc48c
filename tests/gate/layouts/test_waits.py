"""No action goes before its turn in lives with edits, orders, ladders and restarts, in any layout."""

from collections import Counter

from galewatch_lab.simulation.timeline import Timeline
from galewatch_lab.simulation.waits import live_with_waits
from tests.gate.layouts.test_teams import check_life


def test_what_is_unknown_blocks_in_every_layout():
    marks = Counter()
    for seed in range(2):
        life = live_with_waits(timeline := Timeline(f"waits {seed}", None))
        check_life(life, timeline.rng, stops=12)
        marks += timeline.marks
    assert (
        marks["a drain waited its turn"] and marks["a cycle waited its turn"] and marks["a claim had to wait"]
    )
