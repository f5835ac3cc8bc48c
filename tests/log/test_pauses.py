"""Log time just after every member has been paused."""

import pytest

from galewatch.log.entries import Appended, Kind
from galewatch.log.messages import HeartbeatReply
from tests.log.stage import Stage


def pause(stage, seconds):
    stage.now += seconds


def suspend(stage, seconds):
    """The monotonic clocks stand still."""
    stage.skew = dict.fromkeys(stage.names, seconds)


@pytest.mark.parametrize("has_replies_on_their_way", [False, True])
@pytest.mark.parametrize("seconds", [3, 8.6])
@pytest.mark.parametrize("halt", [pause, suspend])
def test_no_record_is_dated_from_before_a_pause(halt, seconds, has_replies_on_their_way):
    stage = Stage.running()
    if has_replies_on_their_way:
        stage.hold = lambda to, message: isinstance(message, HeartbeatReply)
        stage.until(lambda: len(stage.held) >= 4)
    leader = stage.leader
    halt(stage, seconds)
    woke_at = stage.members[leader].state.clock.time()
    for to, reply in stage.held:
        stage.members[to].receive(reply)
    stage.hold = lambda to, message: False
    for _ in range(20):
        stage.submit(b"result", at=leader)
        stage.run(0.02)
    times = [entry.time for entry in stage.converge() if entry.payload == b"result"]
    assert len(times) >= 15 and min(times) >= woke_at


def test_a_stop_does_not_wait_for_the_time():
    stage = Stage.running()
    stage.hold = lambda to, message: isinstance(message, HeartbeatReply)
    pause(stage, 3)
    assert isinstance(stage.answers.get(stage.submit(b"stop", kind=Kind.STOP)), Appended)


def test_a_long_pause_ends_the_term_as_any_other_outage_does():
    """Within one term, the gates would take the jump of log time for a step of the clocks."""
    stage = Stage.running()
    before = stage.converge()[-1]
    pause(stage, 30)
    stage.run(2)
    later = [entry for entry in stage.converge() if entry.time > before.time + 20]
    assert later[0].term > before.term
