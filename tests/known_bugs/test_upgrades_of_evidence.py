"""What an upgrade from 0.5.0 still gets wrong about the evidence."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.variants import Origin, variant
from galewatch.gate.released import recall
from tests.evidence.stage import Stage
from tests.evidence.test_upgrade import upgraded
from tests.formats.test_recall import recalled


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="bug 176: 0.5.0 dropped the second statement, whose event is older than those read again",
)
def test_176_a_labelled_series_of_a_fact_holds_after_an_upgrade_however_long_ago_it_spoke(monkeypatch):
    stage, (memory, disk) = Stage(), (variant(Origin.ALERT, {"test": one}) for one in ("memory", "disk"))
    for test in memory, disk:
        stage.append([Event(stage.time, "burn_in", host="h0", value=1)], [test])
    stage.hardware(*[0] * 30)
    stage.seen = upgraded(stage)
    monkeypatch.setattr(recall, "EVENTS_AT_ONCE", 10)
    monkeypatch.setattr(recall, "EVENTS_MAX", 10)
    recalled(stage)
    stage.send("burn_in", 0, host="h0", variant=memory)
    assert stage.seen.fact_says(stage.series("burn_in"), 1)
