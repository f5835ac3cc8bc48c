"""Bugs of a request's way in that are still open."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frame import pack_frame
from galewatch.log.entries import Batch, Kind, Stored
from tests.gate.rig import Rig
from tests.log.stage import Stage


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: a forgotten producer starts again at 1"
)
def test_227_a_forgotten_producers_first_batch_is_not_stored_twice():
    stage = Stage.running(1, producers_max=2)
    first, *_, repeat = (stage.write(b"rows", [Batch(10, name, 1)]).verdicts[0] for name in "pqrp")
    assert repeat == first or not isinstance(repeat, Stored)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: only the facts of a frame that is set aside count"
)
def test_227_an_acknowledged_deploy_counts_though_its_frame_was_set_aside():
    rig = Rig()
    service = min(rig.gate.world.targets["service"])
    frame = pack_frame([rig.index().rows([Event(rig.time, "deploy", service=service, text="new")])])
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, frame)))
    assert rig.gate.seen.notices(service)[-1].version == "new"
