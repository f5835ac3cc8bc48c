"""For ten minutes, a target that was removed passes for one whose job is late."""

from tests.discovery.test_departed_targets import box1, own
from tests.discovery.test_partial_targets import Following
from tests.known_bugs.staging import with_control


@with_control("had_other", False, True, "2382: the removed target still disputes the label")
def test_2382_a_label_counts_once_the_target_that_lacked_it_is_removed(monkeypatch, had_other):
    following, labelled = Following(monkeypatch), own("node", maintenance="true")
    box1(following, labelled, *[own("db")] * had_other)
    assert "maintenance" in box1(following, labelled, after_s=60).labels


@with_control("fails_over", False, True, "2382: a new follower cannot see the edit")
def test_2382_a_disputed_label_counts_if_its_edit_comes_with_a_new_follower(monkeypatch, fails_over):
    following = Following(monkeypatch)
    box1(following, own("node", maintenance="true"), own("logs"), own("batch"))
    if fails_over:
        following.fail_over(has_notes=True)
    edited = [own(job, maintenance="true") for job in ("node", "logs")]
    assert "maintenance" in box1(following, *edited).labels


@with_control("had_other", False, True, "2383: the removed target still vouches for its host")
def test_2383_a_host_is_not_ready_once_its_only_working_target_is_removed(monkeypatch, had_other):
    following = Following(monkeypatch)
    for health in "up", "down":
        box1(following, own("node", health), *[own("db")] * had_other, after_s=120)
    assert not box1(following, own("node", "down"), after_s=60).ready
