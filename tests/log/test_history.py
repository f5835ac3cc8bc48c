"""A member says that it lacks nothing only once no other disk holds anything that its own does not."""

import itertools

from galewatch.log import ranges
from galewatch.log.messages import HeldEntries, Piece
from tests.log.stage import MemoryDisk, Stage, records


def stage_with_history(**settings):
    stage = Stage.running(segment_entries=10, **settings)
    for number in range(100):
        stage.write(b"%d" % number)
    stage.converge()
    return stage


def wipe(stage, name):
    stage.kill(name)
    stage.disks[name] = MemoryDisk()
    stage.start(name)


def lose_second_segment(stage, *names):
    for name in names:
        stage.kill(name)
        stage.disks[name].remove(stage.disks[name].ending(".segment")[1])
        stage.start(name)
        stage.until(lambda name=name: stage.members[name].ready)


def statuses(stage):
    return [member.status() for member in stage.members.values()]


def all_are_whole(stage):
    return not any(status.waiting_for for status in statuses(stage))


def troubles(stage):
    return {trouble.key for status in statuses(stage) for trouble in status.troubles}


def test_wiping_every_disk_in_turn_loses_nothing_however_slow_the_copies():
    stage = stage_with_history()
    before = records(stage.log("a"))
    for name in stage.names:
        stage.hold = lambda to, message: isinstance(message, Piece)
        wipe(stage, name)
        stage.run(5)
        status = stage.members[name].status()
        assert status.ready
        assert "copies of entries 1 to" in status.waiting_for
        assert {status.fewest_copies for status in statuses(stage)} == {4}
        stage.release()
        stage.until(lambda: all_are_whole(stage))
    assert records(stage.converge())[: len(before)] == before
    stage.until(lambda: {status.fewest_copies for status in statuses(stage)} == {5})
    assert not troubles(stage)


def test_members_that_lack_only_old_history_make_a_quorum_and_say_that_copies_are_few():
    stage = stage_with_history()
    stage.hold = lambda to, message: isinstance(message, Piece)
    for name in "abc":
        wipe(stage, name)
        stage.until(lambda name=name: stage.members[name].ready)
    stage.until(lambda: troubles(stage) == {"too_few_copies"}, 15)
    assert {status.fewest_copies for status in statuses(stage)} == {2}
    stage.kill("d", "e")
    stage.write()
    stage.start("d", "e")
    stage.release()
    stage.until(lambda: all_are_whole(stage) and not troubles(stage))


def test_what_nobody_has_is_a_trouble_and_holds_up_neither_readiness_nor_later_segments():
    stage = stage_with_history()
    stage.hold = lambda to, message: isinstance(message, Piece)
    lose_second_segment(stage, *stage.names)
    stage.hold = lambda to, message: False
    wipe(stage, "a")
    stage.until(lambda: all_are_whole(stage))
    assert stage.disks["a"].ending(".segment") == stage.disks["b"].ending(".segment")
    for status in statuses(stage):
        assert [trouble.key for trouble in status.troubles] == ["history_lost"]
        assert "entries 11 to 20" in status.troubles[0].summary
        assert status.fewest_copies == 0


def test_history_is_not_given_up_while_a_member_that_may_have_it_is_away():
    stage = stage_with_history()
    stage.hold = lambda to, message: isinstance(message, Piece | HeldEntries) and message.sender == "e"
    for name in "abcd":
        stage.disks[name].remove(stage.disks[name].ending(".segment")[1])
    stage.kill(*"abcd")
    stage.start(*"abcd")
    stage.run(8)
    assert "word from e about entries 11 to 20" in stage.members["a"].status().waiting_for
    assert "history_lost" not in troubles(stage)
    stage.release()
    stage.converge()


def test_a_source_whose_copy_is_rotten_learns_so_from_the_member_that_copied_it():
    stage = stage_with_history(scrub_s=1e6)
    for name in "bcd":
        stage.disks[name].flip(stage.disks[name].ending(".segment")[0], 40)
    wipe(stage, "a")
    stage.run(5)
    assert (
        len({stage.disks[name].read(stage.disks[name].ending(".segment")[0], 0, 999) for name in "abcde"})
        == 1
    )


def test_segments_deleted_under_a_running_member_are_copied_again():
    stage = stage_with_history(scrub_s=1e6)
    names = stage.disks["a"].ending(".segment")
    for name in names:
        stage.disks["a"].remove(name)
    stage.until(lambda: set(names) <= set(stage.disks["a"].names()))


def test_ranges_agree_with_sets():
    def as_ranges(indexes):
        return ranges.union((index, index) for index in indexes)

    subsets = [set(chosen) for size in range(6) for chosen in itertools.combinations(range(5), size)]
    assert as_ranges({0, 1, 2, 4}) == [(0, 2), (4, 4)]
    for one, other in itertools.product(subsets, subsets):
        assert ranges.union(as_ranges(one), as_ranges(other)) == as_ranges(one | other)
        assert ranges.difference(as_ranges(one), as_ranges(other)) == as_ranges(one - other)
        assert ranges.intersection(as_ranges(one), as_ranges(other)) == as_ranges(one & other)


def test_two_copies_without_witnesses_and_three_empty_disks_elect_nobody():
    stage = stage_with_history()
    stage.kill(*stage.names)
    stage.disks = {name: stage.disks[name].copy() for name in "ab"}
    stage.witnesses = {}
    for _ in range(2):
        stage.start(*stage.names)
        stage.run(30)
        assert not any(status.ready or status.leader for status in statuses(stage))
        stage.kill(*stage.names)
