"""What is counted and paged as unmatched, and that no frame mixes epochs."""

from collections import deque
from types import SimpleNamespace

from galewatch.gateway import intake, unmatched
from galewatch.gateway.unmatched import Unmatched

PATIENCE_S = 120


def hear(watch, now, *hosts, known=()):
    watch.suspect([("hw_errors", None, host, None) for host in hosts])
    lasting = watch.review(lambda keys: [key[2] not in known for key in keys], now, PATIENCE_S)
    return [example.host for example in lasting]


def test_only_what_goes_on_for_long_pages():
    watch = Unmatched()
    assert hear(watch, 0, "typo", "brief", "late", "new", known=["new"]) == []
    assert hear(watch, PATIENCE_S - 1, "typo") == []
    assert hear(watch, PATIENCE_S + 1) == []
    assert hear(watch, PATIENCE_S + 2, "late", "typo", known=["late"]) == ["typo"]
    view = watch.view(with_examples=True)
    assert (view.events, [(one.host, one.events) for one in view.examples]) == (5, [("typo", 3)])


def test_one_that_returns_after_long_starts_afresh():
    watch = Unmatched()
    hear(watch, 0, "rare")
    hear(watch, 10 * PATIENCE_S)
    assert hear(watch, 10 * PATIENCE_S + 1, "rare") == []


def test_a_crowd_is_counted_in_full_and_hides_none_that_lasts():
    watch, crowd = Unmatched(), unmatched.SUSPECTS_MAX + 5
    hear(watch, 0, *(f"passing{number}" for number in range(crowd)))
    assert (watch.events, watch.view(with_examples=False).series <= unmatched.FOLLOWED_MAX) == (crowd, True)
    hear(watch, 1, "x" * 5000)
    assert hear(watch, 1 + PATIENCE_S, "x" * 5000) == ["x" * unmatched.SHOWN_CHARACTERS_MAX]


def test_a_frame_holds_one_epoch():
    def waiting(epoch):
        return SimpleNamespace(rows=SimpleNamespace(epoch=epoch), batch=SimpleNamespace(count=1), size=1)

    queues = [deque(map(waiting, [0, 7])), deque(map(waiting, [0, 0, 7]))]
    frames = [[one.rows.epoch for one in intake._take_frame(queues)] for _ in range(2)]
    assert frames == [[0, 0, 0], [7, 7]]
