"""The facts in a frame that is set aside still count, and nothing in it can keep a gate from passing it."""

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.facts import early, facts
from galewatch.evidence.frames.frame import pack_frame
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.log.entries import Kind
from galewatch.policy.inventory import Host
from tests.gate.rig import WORKERS, Rig


def burn_in(rig, value, host="h5", **more):
    return Event(rig.time, "burn_in", host=host, value=value, **more)


def frame_of(rig, *events):
    return pack_frame([rig.index().rows(list(events))]), len(events)


def set_aside(rig, frame):
    rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, *frame)))
    rig.gate = Gate(rig.gate.checkpoint())


def resume(rig):
    assert rig.record(records.Stop(False)).error is None
    for name in WORKERS:
        rig.record(records.Join(name, "s"))


def is_drained(rig, host):
    rig.fail(host)
    return "act" in rig.vote("drain_host", host)


def test_a_look_alike_holds_its_action_back_after_the_resume_until_it_ends(rig):
    set_aside(rig, frame_of(rig, burn_in(rig, 1)))
    assert not any(worker.session for worker in rig.gate.memory.roster.workers.values())
    resume(rig)
    assert not is_drained(rig, "h5")
    rig.send("burn_in", 0, host="h5")
    assert is_drained(rig, "h5")


def test_the_facts_are_those_of_a_gate_that_folded_the_frame_and_its_samples_are_left_out(rig):
    twin = Rig()
    frame = frame_of(
        rig,
        burn_in(rig, 1, labels={"disk": "a"}),
        *[Event(rig.time - age, "hw_errors", host="h6", value=50) for age in (3, 2, 1)],
        burn_in(rig, 0, labels={"disk": "b"}),
        burn_in(rig, 1, "unlisted"),
        Event(rig.time, "undeclared", host="h5", value=1),
    )
    set_aside(rig, frame)
    twin.append(Kind.EVENTS, *frame)
    for one in rig, twin:
        assert one.patch(hosts=[Host("unlisted", "r0")]).error is None
    assert len(twin.gate.observations.facts) == 2
    assert rig.gate.observations.facts == twin.gate.observations.facts
    assert twin.gate.observations.notable() and not rig.gate.observations.notable()


def test_a_look_alike_that_fails_again_is_in_doubt_and_the_others_count(rig, monkeypatch):
    def failing(old, new, *rest, heard=facts.heard):
        if new.position <= head + 2:
            raise OverflowError("planted")
        return heard(old, new, *rest)

    head = rig.head
    monkeypatch.setattr(early, "heard", failing)
    set_aside(rig, frame_of(rig, burn_in(rig, 1), burn_in(rig, 0, "h20"), burn_in(rig, 1, "h7")))
    resume(rig)
    assert [is_drained(rig, host) for host in ("h5", "h7", "h20")] == [False, False, True]


@pytest.mark.parametrize("kept", [0, 10, -1])
def test_a_frame_that_cannot_be_read_is_passed(rig, kept):
    payload, count = frame_of(rig, burn_in(rig, 1))
    set_aside(rig, (payload[:kept], count))
    assert rig.gate.memory.controls.stop and not rig.gate.observations.facts
