"""Disks that come back empty, damaged or older, and the members that must not trust them."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.log.messages import Append, AppendAccepted, Piece, RequestVote
from galewatch.log.raft.member import Member
from tests.log.stage import MemoryDisk, Stage, records


def wipe(stage, name, _):
    stage.disks[name] = MemoryDisk()


def wipe_witness_too(stage, name, _):
    stage.disks[name], stage.witnesses[name] = MemoryDisk(), MemoryDisk()


def restore_a_copy(stage, name, old):
    stage.disks[name] = old[0].copy()


def restore_a_copy_with_its_witness(stage, name, old):
    stage.disks[name], stage.witnesses[name] = old[0].copy(), old[1]


def roll_back_in_place(stage, name, old):
    stage.disks[name] = old[0]


def flip_the_last_byte(stage, name, _):
    disk = stage.disks[name]
    disk.flip(disk.ending(".open")[-1], -1)


def flip_the_first_length(stage, name, _):
    disk = stage.disks[name]
    disk.flip(disk.ending(".open")[-1], 3)


def cut_the_log_short(stage, name, _):
    disk = stage.disks[name]
    last = disk.ending(".open")[-1]
    disk.truncate(last, disk.size(last) - 5)


def delete_the_open_segment(stage, name, _):
    stage.disks[name].remove(stage.disks[name].ending(".open")[-1])


def damage_the_snapshot(stage, name, _):
    stage.disks[name].flip("snapshot", 30)


def damage_the_promises(stage, name, _):
    stage.disks[name].flip("promises", 20)


HARMS = [
    wipe,
    wipe_witness_too,
    restore_a_copy,
    restore_a_copy_with_its_witness,
    roll_back_in_place,
    flip_the_last_byte,
    flip_the_first_length,
    cut_the_log_short,
    delete_the_open_segment,
    damage_the_snapshot,
    damage_the_promises,
]


def with_history():
    stage = Stage.running()
    for _ in range(120):
        stage.write()
    return stage


def image(stage, name):
    return stage.disks[name].copy(same_identities=True), stage.witnesses[name].copy()


@pytest.mark.parametrize("harm", HARMS)
def test_a_harmed_member_does_not_help_two_laggards_to_lose_an_entry(harm):
    stage = with_history()
    a, b, c, d, e = stage.cast
    old = image(stage, c)
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.kill(c)
    harm(stage, c, old)
    stage.partition([a, b], [c, d, e])
    for _ in range(2):  # The doubt must outlast a restart.
        stage.start(c)
        stage.run(6)
        assert stage.leader is None
        assert "3 intact members" in stage.members[c].status().waiting_for
        stage.lose_power(c)
    stage.start(c)
    stage.heal()
    assert b"only on three" in records(stage.converge())
    assert not stage.disks[c].ending(".damaged")


def test_damage_is_told_from_a_torn_write_even_when_a_power_cut_set_the_witness_back():
    stage = with_history()
    a, b, c, d, e = stage.cast
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.lose_power(c)
    flip_the_last_byte(stage, c, None)
    stage.partition([a, b], [c, d, e])
    stage.start(c)
    stage.run(6)
    assert stage.leader is None


@pytest.mark.parametrize("harm", HARMS)
def test_two_harmed_members_rejoin_with_no_election(harm):
    stage = with_history()
    a, *harmed = stage.cast[:3]
    term = stage.members[a].state.term
    images = {name: image(stage, name) for name in harmed}
    for _ in range(110):
        stage.write()
    stage.kill(*harmed)
    for name in harmed:
        harm(stage, name, images[name])
    stage.start(*harmed)
    assert len(records(stage.converge())) == 231
    assert (stage.leader, stage.members[a].state.term) == (a, term)


def test_a_whole_machine_rolled_back_is_found_out_by_a_peer_that_saw_more():
    stage = with_history()
    a, b, c, d, e = stage.cast
    old = image(stage, c)
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.kill(b, c)
    stage.disks[c], stage.witnesses[c] = old
    stage.heal()
    stage.hold = lambda to, message: isinstance(message, Append)
    stage.start(c)
    stage.run(0.1)
    assert f"{a} has seen more" in stage.members[c].status().waiting_for
    stage.kill(a)
    stage.held.clear()
    stage.release()
    stage.run(6)
    assert stage.leader is None
    stage.start(a, b)
    assert b"only on three" in records(stage.converge())


@pytest.mark.parametrize("tear", [lambda record: record[:-3], lambda record: record[:30] + bytes(2000)])
def test_any_three_go_on_after_a_power_cut_that_tore_their_last_writes(tear):
    stage = with_history()
    stage.stalled = set(stage.names)
    stage.submit(bytes([1]) * 1500)
    for name in stage.names:
        disk = stage.disks[name]
        last = disk.ending(".open")[-1]
        size = disk.size(last)
        stage.jobs[name].step()
        stage.kill(name)
        disk.files[last].data[size:] = tear(disk.read(last, size, 10_000))
        stage.witnesses[name].lose_power()
    stage.stalled = set()
    stage.start("c", "d", "e")
    assert len(records(stage.converge())) == 121


@pytest.mark.parametrize("steps", range(16))
@pytest.mark.parametrize("crash", [Stage.kill, Stage.lose_power])
def test_a_crash_at_any_step_of_sealing_leaves_a_proven_disk(crash, steps):
    stage = Stage.running(1)
    while stage.members["a"].store.tail.last.index < 49:
        stage.write()
    stage.stalled = {"a"}
    stage.submit()
    acknowledged = len(records(stage.log("a")))
    for _ in range(steps):
        stage.step_disk("a")
    crash(stage, "a")
    stage.stalled = set()
    stage.start("a")
    assert stage.members["a"].store.promises.doubt is None
    assert len(records(stage.converge())) > acknowledged


@pytest.mark.parametrize("steps", range(26))
@pytest.mark.parametrize("kept", [10, 100], ids=["by entries", "by a snapshot"])
def test_a_power_cut_at_any_step_of_replacing_lost_entries_leaves_a_proven_disk(kept, steps):
    stage = Stage.running()
    a, *others = stage.cast
    stage.partition([a], others)
    for _ in range(160):
        stage.submit(b"lost")
    stage.run(1)
    for _ in range(kept):
        stage.write(b"kept")
    stage.stalled = {a}
    stage.heal()
    for _ in range(steps):
        stage.run(0.04)
        stage.step_disk(a)
    stage.lose_power(a)
    stage.stalled = set()
    stage.start(a)
    assert stage.members[a].store.promises.doubt is None
    assert records(stage.converge()) == [b"kept"] * kept + [b"the end"]


def test_what_a_failed_sync_left_in_the_cache_is_written_again_before_it_is_relied_on():
    stage = Stage.running(1)
    stage.stalled = {"a"}
    stage.submit(b"in the cache")
    stage.step_disk("a")
    stage.disks["a"].fail_sync(stage.disks["a"].ending(".open")[0])
    stage.kill("a")
    stage.stalled = set()
    stage.start("a")
    before = stage.converge()
    assert b"in the cache" in records(before)
    stage.lose_power("a")
    stage.start("a")
    assert stage.converge()[: len(before)] == before


def test_a_witness_from_before_the_doubt_does_not_vouch_for_a_failed_sync_after_it():
    stage = with_history()
    name = stage.cast[1]
    disk, end = stage.disks[name], stage.members[name].store.tail.end
    stage.kill(name)
    cut_the_log_short(stage, name, None)
    stage.stalled = {name}
    stage.start(name)
    last = disk.ending(".open")[-1]
    while stage.members[name].store.tail.end < end or disk.files[last].data == disk.files[last].synced:
        stage.members[name].tick()
        stage.members[stage.leader].tick()
        stage.settle()
        stage.step_disk(name)
        stage.now += 0.002
    assert stage.members[name].store.tail.end == end
    disk.fail_sync(last)
    stage.kill(name)
    stage.stalled = set()
    stage.start(name)
    stage.converge()
    stage.lose_power(name)
    stage.start(name)
    assert stage.members[name].store.promises.doubt is None


def test_a_whole_machine_rolled_back_holds_candidates_to_what_its_peers_report():
    stage = with_history()
    a, b, c, d, e = stage.cast
    old = image(stage, c)
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.kill(a, b, c)  # So nobody remembers what C acknowledged.
    stage.disks[c], stage.witnesses[c] = old
    stage.heal()
    stage.hold = lambda to, message: isinstance(message, RequestVote) and message.sender in (a, b)
    stage.start(a, b, c)
    stage.run(1.5)
    stage.release()
    assert b"only on three" in records(stage.converge())


def test_the_first_start_needs_all_five():
    stage = Stage()
    stage.start("a", "b", "c", "d")
    stage.run(5)
    assert stage.leader is None
    assert "e: the first start needs every log machine" in stage.members["a"].status().waiting_for
    stage.start("e")
    stage.converge()


def test_a_cluster_whose_folders_were_all_moved_starts_once_all_five_meet():
    stage = with_history()
    stage.kill(*stage.names)
    stage.disks = {name: disk.copy() for name, disk in stage.disks.items()}
    stage.start("a", "b", "c", "d")
    stage.run(5)
    assert stage.leader is None
    stage.start("e")
    assert len(records(stage.converge())) == 121


@pytest.mark.parametrize("harm", [wipe, wipe_witness_too])
def test_losing_every_copy_of_an_entry_stops_the_log_instead_of_rewriting_it(harm):
    stage = with_history()
    *holders, d, e = stage.cast
    stage.partition(holders, [d, e])
    stage.write(b"only on three")
    stage.kill(*holders)
    for name in holders:
        harm(stage, name, None)
    stage.heal()
    stage.start(*holders)
    stage.run(10)
    assert stage.leader is None


def test_a_vote_from_a_disk_that_has_since_been_wiped_elects_nobody():
    """X holds C's vote.

    C is wiped, rejoins the old leader and commits with it. Only then does Y vote for X.
    """
    stage = with_history()
    a, c, x, y, z = stage.cast
    stage.hold = lambda to, message: isinstance(message, RequestVote) and not message.trial and to == y
    stage.partition([a, z], [c, x, y])
    stage.frozen = {a, z}
    stage.cut |= {(c, y), (y, c)}
    stage.until(lambda: stage.held)
    assert stage.members[c].store.promises.vote == x
    stage.frozen = {x}
    stage.kill(c)
    wipe_witness_too(stage, c, None)
    stage.heal()
    stage.hold = lambda to, message: isinstance(message, Append) and to == y
    stage.start(c)
    stage.until(lambda: stage.members[c].ready)
    stage.write(b"committed meanwhile")
    stage.partition([a, c, z], [x, y])
    stage.frozen = set()
    stage.held = [(to, message) for to, message in stage.held if isinstance(message, RequestVote)]
    stage.release()
    assert stage.members[y].store.promises.vote == x
    assert not stage.members[x].leads
    stage.heal()
    assert b"committed meanwhile" in records(stage.converge())


def test_a_snapshot_does_not_cost_a_member_the_whole_segments_that_it_holds():
    stage = Stage.running()
    a, b, *_ = stage.cast
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    for _ in range(60):
        stage.submit()
    stage.kill(b)
    stage.release()
    for _ in range(200):
        stage.write()
    assert not stage.disks[b].ending(".segment")
    stage.hold = lambda to, message: isinstance(message, Piece)
    stage.start(b)
    stage.until(lambda: stage.members[b].store.commit_index > 250)
    assert stage.disks[b].ending(".segment") == stage.disks[a].ending(".segment")[:1]


def test_damage_to_old_segments_is_found_and_repaired_from_whoever_has_a_good_copy():
    stage = Stage.running(scrub_s=0.5)
    for _ in range(200):
        stage.write()
    first, *_, newest = stage.disks["a"].ending(".segment")
    good = {name: stage.disks["e"].read(name, 0, 1 << 20) for name in (first, newest)}
    for name in "abcd":
        stage.disks[name].flip(first, 100)
    stage.disks["e"].remove(newest)

    def repaired():
        disks = stage.disks.values()
        return all(
            name in disk.files and disk.files[name].data == good[name] for disk in disks for name in good
        )

    stage.until(repaired, 30)
    assert stage.disks["a"].ending(".segment")[-1] == newest


def test_a_segment_is_copied_even_if_every_piece_comes_too_late():
    stage = Stage.running(message_bytes=1000)
    for _ in range(60):
        stage.write()
    name = stage.cast[1]
    stage.kill(name)
    wipe(stage, name, None)
    for _ in range(60):
        stage.write()
    stage.start(name)
    stage.hold = lambda to, message: isinstance(message, Piece)
    for _ in range(12):
        stage.run(stage.settings.copy_timeout_s + 1)
        late, stage.held = stage.held, []
        for to, piece in late:
            stage.members[to].receive(piece)
    assert stage.members[name].store.sealed_segments.holding(1)


def test_another_clusters_data_folder_is_refused():
    stage = Stage.running(1)
    state = stage.members["a"].state
    with pytest.raises(InvalidInput, match="belongs to cluster test"):
        Member("a", "other", [], stage.disks["a"], MemoryDisk(), state.clock, state.rng, stage.settings)
