"""However late a worker collects its updates, or begins, it ends up with what the gate holds."""

from galewatch.evidence.premises import Standing
from galewatch.gate import records
from galewatch.gate.view.feed import Feeds
from galewatch.policy.world import Need
from tests.gate.rig import Rig

SPARE = {"id": "spare", "rack": "r0"}


class Fed(Rig):
    feeds = None

    def take(self, output):
        super().take(output)
        if self.feeds:
            self.feeds.publish(output)


def test_a_worker_that_lags_is_not_left_with_the_standing_of_a_target_that_left():
    rig = Fed()
    rig.patch(hosts=[SPARE])
    rig.feeds = Feeds(rig.gate.view)
    feed = (feeds := rig.feeds).open("n1", "s")
    rig.request("drain_host", "spare")
    rig.finish()
    rig.request("undrain_host", "spare", override_hold_down=True)
    rig.finish()
    rig.patch(remove={"hosts": ["spare"]})
    rig.patch(hosts=[SPARE])
    assert len(feeds) == 1
    assert feed.take().standings["host:spare"] == Standing()


def test_a_vote_after_an_action_that_the_gate_has_forgotten_does_not_silence_the_others(rig):
    rig.fail("h5")
    rig.wait(0)
    stale = records.Proposal(Need("drain_host", "h5"), "1", True, {}, rig.head, 0, "", [], rig.time, after=3)
    rig.report("n5", [stale])
    assert rig.vote("drain_host", "h5") == ["act"]


def test_a_new_session_hears_of_an_undo_that_has_no_votes_yet(rig):
    rig.fail("h5")
    rig.do("drain_host", "h5")
    rig.wait(70)
    rig.heal("h5")
    rig.wait(1)
    questions = Feeds(rig.gate.view).open("n1", "s").take().questions
    assert [one.need for one in questions if one.open] == [("undrain_host", "h5")]
