"""Bugs of a request's way in that are still open."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frame import pack_frame
from galewatch.log.entries import Kind
from tests.gate.rig import Rig


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 227: only the facts of a frame that is set aside count"
)
def test_227_an_acknowledged_deploy_counts_though_its_frame_was_set_aside():
    rig = Rig()
    service = min(rig.gate.world.targets["service"])
    frame = pack_frame([rig.index().rows([Event(rig.time, "deploy", service=service, text="new")])])
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, frame)))
    assert rig.gate.seen.notices(service)[-1].version == "new"
