"""Under a heavy load the leader sends each entry twice, and two followers pass it on."""

from collections import Counter

import msgspec
import pytest

from galewatch.log import messages
from galewatch.log.entries import FrameBatch, Kind
from galewatch.log.segment import Span
from tests.log.stage import Stage

FRAME = bytes(5000)


class Traffic:
    """A cluster whose log counts as heavy from 20 frames a second on, and the frames that members send."""

    def __init__(self, **settings):
        self.stage = Stage.running(**{"relay_bytes_per_s": 100_000, "segment_entries": 10_000} | settings)
        self.stage.hold, self.sent = self._count, Counter()

    def _count(self, to, message):
        if isinstance(message, messages.Append):
            self.sent[message.sender, to] += sum(entry.payload == FRAME for entry in message.entries)
        return False

    def write(self, count, gap_s=0.02):
        """Returns how many copies of the frames the leader sent."""
        self.sent.clear()
        for _ in range(count):
            self.stage.write(FRAME, [FrameBatch(1)])
            self.stage.run(gap_s)
        return sum(copies for (sender, _), copies in self.sent.items() if sender == self.stage.leader)

    @property
    def relays(self):
        return [link for link, copies in self.sent.items() if copies and link[0] != self.stage.leader]

    def are_level(self):
        return len({member.store.ledger.last.last for member in self.stage.members.values()}) == 1


@pytest.fixture
def heavy():
    (traffic := Traffic()).write(50)
    return traffic


def test_a_heavy_load_is_relayed_and_a_light_one_is_not(heavy):
    assert heavy.write(50) == 2 * 50 and heavy.sent.total() == 4 * 50 and heavy.are_level()
    assert len({sender for sender, _ in heavy.relays}) == 2
    heavy.write(10, gap_s=0.2)
    assert heavy.write(10, gap_s=0.2) == 4 * 10 and not heavy.relays


def test_relaying_goes_on_after_an_order_that_the_leader_sent_to_all(heavy):
    heavy.stage.write(b"stop", kind=Kind.STOP)
    heavy.write(1)
    assert heavy.are_level() and heavy.write(10) == 2 * 10


def test_a_follower_that_cannot_reach_its_source_is_served_by_the_leader(heavy):
    heavy.write(5)
    heavy.stage.cut = {heavy.relays[0]}
    heavy.write(50)
    assert heavy.are_level() and heavy.write(50) == 3 * 50


def test_commits_go_on_when_both_sources_die(heavy):
    heavy.write(5)
    heavy.stage.kill(*(sender for sender, _ in heavy.relays))
    heavy.write(5)
    assert heavy.are_level()


def test_a_follower_of_the_release_before_is_served_by_the_leader(heavy):
    def as_the_release_before(to, message):
        if isinstance(message, messages.HeartbeatReply):
            heavy.stage.members[to].receive(msgspec.structs.replace(message, is_after_0_9=False))
            return True
        return count(to, message)

    count, heavy.stage.hold = heavy.stage.hold, as_the_release_before
    heavy.write(10)
    assert heavy.write(10) == 4 * 10


@pytest.mark.parametrize(("tail_bytes_max", "is_kept"), [(1 << 20, True), (100_000, False)])
def test_the_segments_of_the_last_seconds_stay_in_memory_within_a_bound(tail_bytes_max, is_kept):
    traffic = Traffic(segment_entries=10, tail_s=2.5, tail_bytes_max=tail_bytes_max)
    traffic.write(20)
    leader = traffic.stage.members[traffic.stage.leader]
    span = Span(leader.store.commit_index, None, 1)
    traffic.write(50)
    assert isinstance(leader.read(span), list) == is_kept
    traffic.write(100)
    assert not isinstance(leader.read(span), list)
