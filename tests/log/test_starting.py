"""What a starting member makes of a data folder that is empty, touched or unreadable."""

import os

import pytest

from galewatch.log.entries import Kind
from galewatch.log.messages import Append
from galewatch.log.storage.disk import Folder
from tests.log.stage import MemoryDisk, Stage, records
from tests.log.storage.test_lying_disks import cut_the_log_short, wipe, wipe_witness_too, with_history


def wipe_and_garble_witness(stage, name, _):
    wipe(stage, name, None)
    for slot in (0, 4096):
        stage.witnesses[name].flip(name, slot + 20)


@pytest.mark.parametrize("witnesses_left", [1, 2, 3, 4, 5])
@pytest.mark.parametrize("harm", [wipe, wipe_and_garble_witness])
def test_empty_folders_found_nothing_while_any_witness_remembers_a_log(harm, witnesses_left):
    stage = with_history()
    stage.kill(*stage.names)
    volumes = dict(stage.disks)
    for number, name in enumerate(stage.names):
        (harm if number < witnesses_left else wipe_witness_too)(stage, name, None)
    for _ in range(2):
        stage.start(*stage.names)
        stage.run(8)
        assert not any(member.store.holds_entries for member in stage.members.values())
        assert all("mounted" in member.status().waiting_for for member in stage.members.values())
        stage.lose_power(*stage.names)
    stage.disks = volumes
    stage.start(*stage.names)
    assert len(records(stage.converge())) == 121


def test_a_member_with_no_witness_holds_candidates_to_the_witnesses_of_the_others():
    stage = with_history()
    a, b, c, d, e = stage.cast
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.kill(*stage.names)
    wipe(stage, a, None)
    wipe(stage, b, None)
    stage.disks[c], stage.witnesses[c] = stage.disks[d].copy(), MemoryDisk()
    stage.heal()
    stage.start(*stage.names)
    stage.run(10)
    assert stage.leader is None


def test_an_acknowledged_entry_that_a_power_cut_takes_does_not_pass_for_a_torn_write():
    stage = with_history()
    a, b, c, d, e = stage.cast
    stage.partition([a, b, c], [d, e])
    stage.write(b"only on three")
    stage.lose_power(c)
    cut_the_log_short(stage, c, None)
    stage.partition([a, b], [c, d, e])
    stage.start(c)
    stage.run(6)
    stage.heal()
    assert b"only on three" in records(stage.converge())


@pytest.mark.parametrize("steps", range(8))
def test_a_founding_that_a_power_cut_interrupts_is_finished(steps):
    stage = Stage()
    stage.hold = lambda to, message: isinstance(message, Append)
    stage.start(*stage.names)
    stage.run(0.06 * steps)
    stage.lose_power(*stage.names)
    stage.hold = lambda to, message: False
    stage.start(*stage.names)
    assert Kind.STOP not in {entry.kind for entry in stage.converge()}


@pytest.mark.parametrize("alive", [5, 2])
def test_a_change_of_owner_under_running_members_puts_no_disk_in_doubt(alive):
    stage = with_history()
    stage.kill(*stage.names[alive:])
    stage.run(2)
    for name in stage.members:
        stage.disks[name].files["identity"].identity += ", with a later change time"
    stage.run(1)
    stage.lose_power(*stage.members)
    stage.start("a", "b", "c")
    stage.write()


def test_a_running_member_does_not_vouch_for_a_file_that_took_the_place_of_its_own(tmp_path):
    running = Folder(tmp_path)
    running.write("identity", 0, b"x")
    os.chown(tmp_path / "identity", os.getuid(), os.getgid())
    assert running.identity("identity") == Folder(tmp_path).identity("identity")
    (tmp_path / "copy").write_bytes(b"x")
    (tmp_path / "copy").rename(tmp_path / "identity")
    assert running.identity("identity") != Folder(tmp_path).identity("identity")


@pytest.mark.parametrize("direction", ["both", "to the leader", "from the leader"])
def test_an_empty_member_rejoins_through_a_peer_while_its_link_to_the_leader_is_broken(direction):
    stage = with_history()
    leader, empty, *_ = stage.cast
    term = stage.members[leader].state.term
    stage.kill(empty)
    wipe(stage, empty, None)
    links = {"to the leader": (empty, leader), "from the leader": (leader, empty)}
    stage.cut = {link for name, link in links.items() if direction in (name, "both")}
    stage.start(empty)
    stage.until(lambda: not stage.members[empty].status().waiting_for)
    assert len(records(stage.log(empty))) == 120
    assert (stage.leader, stage.members[leader].state.term) == (leader, term)


def test_a_segment_that_all_five_failed_to_read_for_a_moment_is_taken_back():
    stage = with_history()
    for member in stage.members.values():
        member.found_damage(member.store.sealed_segments.segments[0], "Input/output error")
    stage.until(lambda: not any(member.census.missing for member in stage.members.values()))
    assert len(records(stage.converge())) == 121


def test_a_lost_segment_that_is_put_back_needs_no_restart_and_a_rotten_one_stays_lost():
    stage = with_history()
    name = stage.members["a"].store.sealed_segments.segments[0].name
    backup = stage.disks["a"].copy()
    for member_name, member in stage.members.items():
        stage.disks[member_name].flip(name, 50)
        member.found_damage(member.store.sealed_segments.segments[0], "it fails its checksum")
    stage.run(12)
    assert all(member.census.lost for member in stage.members.values())
    stage.disks["c"].files[name] = backup.files[name]
    stage.until(lambda: not any(member.census.missing for member in stage.members.values()))
    assert len(records(stage.converge())) == 121
