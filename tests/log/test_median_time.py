"""Log time can lose an outage, and the time on a call to an actuator must not."""

from types import SimpleNamespace

from galewatch.log.raft.member import Member


def test_the_time_that_others_are_told_is_not_held_back_by_log_time():
    clock = SimpleNamespace(monotonic=lambda: 7.0)
    state = SimpleNamespace(wall_clock=lambda: 940.0, median_wall_clock=lambda: 1000.0, clock=clock, now=5.0)
    leader = SimpleNamespace(state=state, times=(985.0, 0.0))
    assert (Member.agreed_time.fget(leader), Member.median_time.fget(leader)) == (987.0, 1002.0)
