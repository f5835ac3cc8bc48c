"""A host that fired on plain events whose labels 0.6.0 ignored recovers by the same sender's samples."""

import pytest

from galewatch.gate import checkpoint, reopen
from galewatch.gate.history.rows import History
from tests.gate.test_reopening import mark_of


@pytest.mark.parametrize(("is_from_0_6_0", "state"), [(True, "clear"), (False, "firing")])
def test_a_series_that_fired_after_the_last_seal_gets_its_labels(rig, monkeypatch, is_from_0_6_0, state):
    if is_from_0_6_0:
        monkeypatch.setattr(reopen, "_FORMAT_OF_0_6_0", checkpoint.FORMAT)
    rig.fail("h1")
    (mark, digest), marked = mark_of(rig.entries), reopen.MarkedRows()
    marked.read([mark])
    reopening = reopen.Reopening(History(), None, marked.between("", digest), digest)
    reopening.refold(rig.entries, [])
    rig.gate = reopening.finish()
    rig.fail("h1")
    rig.send("hw_errors", 0, 0, 0, host="h1", labels={"disk": "sda"})
    series = rig.gate.world.series_named("hw_errors", None, "h1", None)
    assert rig.gate.shard.seen.reading(series, "host_faulty", rig.gate.clock.time).state == state
