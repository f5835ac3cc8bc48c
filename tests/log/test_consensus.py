"""Elections, replication and reads, under broken networks and slow disks."""

import itertools

import msgspec
import pytest

from galewatch.errors import InvalidInput
from galewatch.log.entries import Appended, FrameBatch, Head, Kind
from galewatch.log.messages import Append, AppendAccepted, HeartbeatReply, RequestVote, Vote
from galewatch.log.requests import Declined, Unknown
from tests.log.stage import Stage, machine, records


@pytest.mark.parametrize("size", [1, 3, 5])
def test_positions_are_dense_and_survive_a_power_cut_everywhere(size):
    stage = Stage.running(size)
    answers = [stage.write(b"%d" % number, [FrameBatch(3), FrameBatch(4)]) for number in range(120)]
    stage.lose_power(*stage.names)
    stage.start(*stage.names)
    log = stage.converge()
    assert [entry.first for entry in log] == [1, *(entry.last + 1 for entry in log[:-1])]
    for number, answer in enumerate(answers):
        entry = log[answer.index - 1]
        assert entry.payload == b"%d" % number
        assert [verdict.first for verdict in answer.verdicts] == [entry.first, entry.first + 3]


def test_nothing_is_acknowledged_until_a_majority_has_synced_it():
    stage = Stage.running()
    _, b, c, d, _ = stage.cast
    stage.stalled = {b, c, d}
    request = stage.submit()
    stage.run(1)
    assert request not in stage.answers
    stage.stalled.remove(b)
    stage.settle()
    assert isinstance(stage.answers[request], Appended)


def test_a_vote_is_on_disk_before_it_is_sent_and_is_given_once():
    stage = Stage.running()
    _, b, c, d, _ = stage.cast
    term, end = stage.members[b].state.term + 1, stage.members[b].store.tail.end
    stage.hold = lambda to, message: isinstance(message, Vote)
    stage.stalled = {b}
    for candidate in (c, d):
        stage.members[b].receive(RequestVote(candidate, term, False, end))
    stage.settle()
    assert not stage.held
    stage.stalled = set()
    stage.settle()
    stage.lose_power(b)
    stage.start(b)
    stage.run(0.04)
    stage.members[b].receive(RequestVote(d, term, False, end))
    stage.settle()
    assert [(to, vote.granted) for to, vote in stage.held] == [(c, True), (d, False), (d, False)]


def test_an_earlier_terms_entry_does_not_commit_by_being_on_a_majority():
    stage = Stage.running()
    stage.cut = {(name, stage.leader) for name in stage.names}
    stage.submit()
    stage.kill(stage.leader)
    stage.hold = lambda to, message: isinstance(message, Append) and message.entries
    stage.until(lambda: stage.leader)
    committed = stage.members[stage.leader].store.commit_index
    stage.run(0.5)
    assert stage.members[stage.leader].store.commit_index == committed


def test_the_sync_of_a_dropped_entry_does_not_count_for_the_one_that_replaced_it():
    stage = Stage.running()
    a, b, c, *_ = stage.cast
    member, stage.hold = stage.members[b], lambda to, message: True
    last, end = member.store.tail.last, member.store.tail.end
    dropped = msgspec.structs.replace(last, index=last.index + 1, first=last.last + 1, kind=Kind.TICK)
    term = last.term + 1
    stage.stalled = {b}
    member.receive(Append(a, last.term, end, [dropped], 0))
    member.receive(Append(c, term, end, [], 0))
    stage.settle()
    member.receive(Append(c, term, end, [msgspec.structs.replace(dropped, term=term)], 0))
    for _ in range(len(stage.jobs[b].steps)):
        stage.step_disk(b)
    assert max(reply.durable for to, reply in stage.held if to == c) == last.index


@pytest.mark.parametrize("seconds_into_the_beat", [0, 0.02, 0.04])
def test_a_new_leader_commits_within_half_a_second(seconds_into_the_beat):
    stage = Stage.running()
    stage.run(seconds_into_the_beat)
    stage.kill(stage.leader)
    lost_at = stage.now
    stage.write()
    assert stage.now - lost_at <= 0.5


def test_events_reach_two_followers_at_once_and_the_others_as_soon_as_they_are_needed():
    stage = Stage.running()
    stage.write()
    index = stage.answers[stage.submit(batches=[FrameBatch(1)])].index
    holders = [name for name in stage.cast[1:] if stage.members[name].store.durable_index >= index]
    assert len(holders) == 2
    stage.frozen = set(holders)
    request = stage.submit(batches=[FrameBatch(1)])
    stage.run(stage.settings.beat_s)
    assert request in stage.answers
    assert stage.submit(batches=[FrameBatch(1)]) in stage.answers


def test_a_minority_commits_nothing_and_knows_it():
    stage = Stage.running()
    a, b, *others = stage.cast
    stage.partition([a, b], others)
    write, read = stage.submit(b"lost"), stage.barrier()
    stage.run(2)
    assert not stage.members[a].ready and not stage.members[b].ready
    assert write not in stage.answers and isinstance(stage.answers[read], Declined)
    stage.write(b"kept")
    stage.heal()
    assert records(stage.converge()) == [b"kept", b"the end"]
    assert isinstance(stage.answers[write], Declined)


def test_an_old_commit_from_a_peer_does_not_make_a_minority_ready_again():
    stage = Stage.running()
    _, a, b, *_ = stage.cast
    others = [name for name in stage.names if name not in (a, b)]
    stage.partition([a], [b, *others])
    written = stage.write()
    stage.until(lambda: stage.members[b].store.commit_index >= written.index)
    stage.partition([a], [b], others)
    stage.run(2)
    stage.partition([a, b], others)
    stage.until(lambda: stage.members[a].store.commit_index >= written.index, 10)
    assert not stage.members[a].ready


def test_an_append_is_answered_even_if_the_next_leader_commits_it():
    stage = Stage.running()
    a = stage.leader
    stage.cut = {(name, a) for name in stage.names}
    request = stage.submit(b"inherited")
    stage.until(lambda: stage.leader not in (a, None))
    stage.heal()
    assert stage.converge()[stage.answers[request].index - 1].payload == b"inherited"


def test_an_old_leader_that_needs_a_snapshot_does_not_guess_what_became_of_its_appends():
    stage = Stage.running()
    a, *others = stage.cast
    stage.partition([a], others)
    request = stage.submit()
    stage.run(1)
    for _ in range(200):
        stage.write()
    stage.heal()
    stage.converge()
    assert isinstance(stage.answers[request], Unknown)


def test_a_thawed_leader_serves_no_read_on_the_strength_of_old_replies():
    stage = Stage.running()
    a = stage.leader
    stage.hold = lambda to, message: isinstance(message, HeartbeatReply) and to == a
    stage.run(0.2)
    stage.frozen = {a}
    stage.write()
    stage.frozen = set()
    stage.partition([a], stage.names)
    read = stage.barrier(at=a)
    stage.release()
    stage.run(2)
    assert isinstance(stage.answers[read], Declined)


def test_a_new_leader_serves_no_read_before_it_has_committed_in_its_own_term():
    stage = Stage.running()
    a, *others = stage.cast
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    write = stage.submit()
    stage.partition([a], others)  # They never hear that it committed.
    stage.release()
    stage.kill(a)
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    stage.until(lambda: stage.leader)
    read = stage.barrier()
    assert read not in stage.answers
    stage.release()
    assert isinstance(stage.answers[read], Head) and stage.answers[read].index > stage.answers[write].index


def test_a_member_that_hears_but_is_not_heard_is_not_ready():
    stage = Stage.running()
    mute = stage.cast[1]
    stage.cut = {(mute, name) for name in stage.names}
    stage.run(2)
    assert not stage.members[mute].ready


@pytest.mark.parametrize("direction", ["from the leader", "to the leader", "both"])
def test_one_broken_link_changes_no_leader_and_starves_nobody(direction):
    stage = Stage.running()
    a, b, *_ = stage.cast
    term = stage.members[a].state.term
    stage.cut = {"from the leader": {(a, b)}, "to the leader": {(b, a)}, "both": {(a, b), (b, a)}}[direction]
    stage.run(5)
    answer = stage.write()
    assert stage.members[b].store.commit_index == answer.index and stage.members[b].ready
    stage.heal()
    stage.converge()
    assert {member.state.term for member in stage.members.values()} == {term}


def test_leadership_moves_to_the_one_member_that_everyone_can_reach():
    stage = Stage.running()
    hub = stage.cast[2]
    stage.cut = {pair for pair in itertools.permutations(stage.names, 2) if hub not in pair}
    stage.until(lambda: stage.leader == hub, 3)
    term = stage.members[hub].state.term
    stage.run(5)
    stage.converge()
    assert (stage.leader, stage.members[hub].state.term) == (hub, term)


def test_a_pause_of_every_process_causes_no_election():
    stage = Stage.running()
    leader, term = stage.leader, stage.members["a"].state.term
    stage.now += 5
    stage.run(2)
    assert (stage.leader, stage.members[leader].state.term) == (leader, term)


def test_a_leader_whose_disk_stalls_keeps_committing_and_then_hands_over():
    stage = Stage.running()
    a = stage.leader
    stage.stalled = {a}
    assert stage.submit() in stage.answers
    stage.until(lambda: stage.leader not in (a, None), 3)
    assert "stalled" in stage.members[a].status().waiting_for
    stage.write()
    stage.stalled = set()
    stage.converge()


@pytest.mark.parametrize("trouble", ["full", "stalled"])
def test_a_leader_that_cannot_write_lets_go_of_the_two_followers_that_a_majority_needs(trouble):
    stage = Stage.running()
    a, b, c, *_ = stage.cast
    stage.kill(b)
    stage.cut = {(a, c), (c, a)}
    stage.disks[a].full, stage.stalled = trouble == "full", {a} if trouble == "stalled" else set()
    stage.until(lambda: stage.leader not in (a, None), 4)
    stage.write()


@pytest.mark.parametrize("trouble", ["full", "stalled"])
def test_a_follower_that_answers_but_cannot_write_does_not_keep_a_useless_leader_in_place(trouble):
    stage = Stage.running()
    a, troubled, _, *beyond = stage.cast
    stage.partition([a, troubled], beyond)
    stage.disks[troubled].full = trouble == "full"
    stage.stalled = {troubled} if trouble == "stalled" else set()
    stage.until(lambda: stage.leader not in (a, None), 4)
    stage.write()


def test_disks_that_all_stall_together_cause_no_election():
    stage = Stage.running()
    leader = stage.leader
    stage.stalled = set(stage.names)
    stage.run(5)
    stage.stalled = set()
    stage.converge()
    assert stage.leader == leader


def test_full_disks_refuse_clearly_and_lose_nothing():
    stage = Stage.running()
    stage.write(b"before")
    for disk in stage.disks.values():
        disk.full = True
    stage.run(1)
    assert "disks are full" in stage.answers[stage.submit(b"refused")].reason
    stage.run(2)
    assert all(
        "full" in member.status().waiting_for and not member.ready for member in stage.members.values()
    )
    for disk in stage.disks.values():
        disk.full = False
    assert records(stage.converge()) == [b"before", b"the end"]


def test_overload_is_refused_instead_of_queued():
    stage = Stage.running(uncommitted_bytes_max=10_000)
    stage.stalled = set(stage.names)
    requests = [stage.submit(bytes(1000)) for _ in range(50)]
    refused = [request for request in requests if request in stage.answers]
    assert len(refused) >= 40 and all(stage.answers[request].overloaded for request in refused)
    stage.stalled = set()
    assert len(records(stage.converge())) == len(requests) - len(refused) + 1


def test_memory_holds_only_the_last_segments():
    stage = Stage.running()
    stage.kill(stage.cast[1])
    for _ in range(500):
        stage.write()
    assert all(m.store.tail.last.index - m.store.tail.base_index <= 100 for m in stage.members.values())


@pytest.mark.parametrize("jump_s", [3600, -3600])
def test_log_time_follows_the_majority_of_clocks(jump_s):
    stage = Stage.running()
    stage.skew = dict.fromkeys(stage.cast[:2], jump_s)
    stage.run(5)
    log = stage.converge()
    assert log[-1].time == pytest.approx(stage.wall, abs=0.01)
    assert all(before.time <= after.time for before, after in itertools.pairwise(log))


def test_two_wrong_clocks_that_elect_a_leader_do_not_drag_log_time_forwards():
    stage = Stage.running()
    stage.kill(*stage.names)
    stage.skew = {"a": 3600, "b": 3600}
    stage.hold = lambda to, message: isinstance(message, RequestVote) and {to, message.sender} & {"d", "e"}
    stage.start(*stage.names)
    stage.run(2)
    assert stage.converge()[-1].time == pytest.approx(stage.wall, abs=0.01)


@pytest.mark.parametrize("jump_s", [3600, -3600])
def test_two_wrong_clocks_among_three_survivors_leave_log_time_right_afterwards(jump_s):
    stage = Stage.running()
    stage.kill(*stage.names)
    stage.skew = {"a": jump_s, "b": jump_s}
    stage.start("a", "b", "c")
    stage.run(3)
    stage.start("d", "e")
    stage.run(3)
    assert stage.converge()[-1].time == pytest.approx(stage.wall, abs=0.01)


def test_clocks_that_were_wrong_when_last_heard_do_not_second_a_third():
    stage = Stage.running()
    _, *early, late, _ = stage.cast
    stage.skew = dict.fromkeys(early, 3600)
    stage.run(1)
    stage.kill(*early)
    stage.run(6)
    stage.skew = {late: 3600}
    stage.run(2)
    stage.start(*early)
    stage.run(1)
    assert stage.converge()[-1].time == pytest.approx(stage.wall, abs=0.01)


def test_clock_readings_that_were_held_up_do_not_second_a_third():
    stage = Stage.running()
    _, *early, late, _ = stage.cast
    stage.skew = dict.fromkeys(early, 3600)
    stage.hold = lambda to, message: message.sender in early
    stage.run(1)
    stage.skew = {}
    stage.run(6)
    stage.skew = {late: 3600}
    stage.run(1)
    del stage.held[len(stage.held) // 16 :]
    stage.release()
    stage.write()
    assert stage.converge()[-1].time == pytest.approx(stage.wall, abs=0.01)


@pytest.mark.parametrize(("trial", "granted"), [(True, True), (False, False)])
def test_votes_that_may_answer_an_old_canvass_do_not_tell_the_time(trial, granted):
    stage = Stage.running()
    leader, *early, late, _ = stage.cast
    stage.kill(*early)
    stage.skew = {late: 3600}
    stage.run(6)
    member = stage.members[leader]
    member._election._stood_at = stage.now
    for name in early:
        member.receive(Vote(name, member.state.term, trial, granted, stage.wall + 3600, []))
    assert member.state.wall_clock() == pytest.approx(stage.wall, abs=0.01)


def test_steady_time_leaves_out_an_outage_that_nobody_timed():
    stage = Stage.running()
    stage.kill(*stage.names)
    stage.now += 100
    stage.start(*stage.names)
    log = stage.converge()
    assert log[-1].time - log[0].time > 100 and 0 < log[-1].steady < 5


def test_ticks_follow_events_promptly_and_are_sparse_when_idle():
    stage = Stage.running()
    first = stage.write(batches=[FrameBatch(1)]).index
    stage.run(0.12)
    assert [entry.kind for entry in stage.log("a")[first:]] == [Kind.TICK]
    stage.run(10)
    assert 35 <= len(stage.log("a")[first:]) <= 41


def replace(stage, old, new):
    stage.until(lambda: stage.leader and stage.members[stage.leader].replace(old, machine(new)) is True, 30)


@pytest.mark.parametrize("whom", ["the leader", "a dead follower"])
def test_a_member_is_replaced_only_once_its_successor_holds_everything(whom):
    stage = Stage.running()
    for _ in range(200):
        stage.write()
    old = stage.cast[whom != "the leader"]
    if whom != "the leader":
        stage.kill(old)
    stage.members[stage.leader].replace(old, machine("f"))
    stage.run(3)
    assert not stage.members[stage.leader].members.votes("f")
    stage.start("f")
    stage.until(lambda: stage.leader and stage.members[stage.leader].members.votes("f"))
    assert len(records(stage.log("f"))) == 200
    replace(stage, old, "f")
    kept = [name for name in stage.names if name != old]
    assert [voter.name for voter in stage.members[stage.leader].members.voters] == [*kept, "f"]
    stage.kill(*kept[:2])
    stage.write()


@pytest.mark.parametrize("voters", [5, 6])
def test_a_replacement_finishes_by_itself_when_its_leader_dies(voters):
    stage = Stage.running()
    a, old, *_ = stage.cast
    stage.start("f")
    stage.members[a].replace(old, machine("f"))
    stage.settle()
    stage.until(lambda: len(stage.members[a].members.voters) == voters)
    stage.kill(a)
    stage.until(lambda: stage.leader and not stage.members[stage.leader].members.votes(old))
    assert stage.members[stage.leader].members.votes("f")
    stage.write()


@pytest.mark.parametrize(
    ("old", "new", "cause"), [("z", "f", "z does not hold"), ("a", "b", "b holds the log")]
)
def test_a_senseless_replacement_is_refused(old, new, cause):
    stage = Stage.running()
    with pytest.raises(InvalidInput, match=cause):
        stage.members[stage.leader].replace(old, machine(new))
