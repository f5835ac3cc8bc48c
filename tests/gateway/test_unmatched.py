"""What is counted and paged as unmatched, and that no frame mixes epochs."""

from collections import deque
from types import SimpleNamespace

import numpy as np
import pytest

from galewatch.gateway.backend import unmatched
from galewatch.gateway.backend.unmatched import Unmatched
from galewatch.gateway.intake import intake
from galewatch.gateway.intake.costs import Cost
from galewatch.policy.catalog import STRAY, Catalog, SeriesBlock

PATIENCE_S = 120


def hear(watch, now, *hosts, known=(), signal="hw_errors"):
    watch.suspect([(signal, None, host, None) for host in hosts])
    lasting = watch.review(lambda keys, _: [key[2] not in known for key in keys], now, PATIENCE_S)
    return [example.host for example in lasting]


def test_only_what_goes_on_for_long_pages():
    watch = Unmatched()
    assert hear(watch, 0, "typo", "brief", "late", "new", known=["new"]) == []
    assert hear(watch, PATIENCE_S - 1, "typo") == []
    assert hear(watch, PATIENCE_S + 1) == []
    assert hear(watch, PATIENCE_S + 2, "late", "typo", known=["late"]) == ["typo"]
    view = watch.view(with_examples=True)
    assert (view.events, [(one.host, one.events) for one in view.examples]) == (5, [("typo", 3)])


@pytest.mark.parametrize(("matched_each_second", "pages"), [(0, True), (5, False)])
def test_names_that_never_repeat_page_only_if_they_are_most_of_a_signal(matched_each_second, pages):
    watch, lasting = Unmatched(), []
    catalog = Catalog(
        hosts=["h"], blocks=[SeriesBlock("other", "host", 0, 1), SeriesBlock("hw_errors", "host", 0, 1)]
    )
    for now in range(PATIENCE_S + 2):
        watch.count_matched(catalog, np.array([STRAY, 1, 1, 1] + [2] * matched_each_second))
        lasting += hear(watch, now, f"request-{now}a", f"request-{now}b")
    assert lasting == [f"request-{PATIENCE_S}a"] * pages


def test_one_that_returns_after_long_starts_afresh():
    watch = Unmatched()
    hear(watch, 0, "rare")
    hear(watch, 10 * PATIENCE_S)
    assert hear(watch, 10 * PATIENCE_S + 1, "rare") == []


def test_a_crowd_of_one_signal_hides_nothing_of_another():
    watch, crowd = Unmatched(), [f"pod{number}" for number in range(2 * unmatched.FOLLOWED_MAX)]
    for now in 0, 1:
        hear(watch, now, *crowd, signal="error_rate")
    watch.suspect([("error_rate", None, name, None) for name in crowd])
    hear(watch, 2, "typo")
    assert hear(watch, 2 + PATIENCE_S, "typo") == ["typo"]


def test_thousands_that_come_and_go_page_nobody_and_hide_none_that_lasts():
    watch, paged = Unmatched(), []
    for now in range(0, 3 * PATIENCE_S, 10):
        passing = [f"pod{now - age}-{number}" for age in (0, 10) for number in range(500)]
        paged += hear(watch, now, *passing, *["typo"] * (now >= PATIENCE_S and now % 30 == 0))
    assert set(paged) == {"typo"}


def test_a_whole_fleet_that_is_unmatched_pages():
    watch, fleet = Unmatched(), [f"h{number}" for number in range(3 * unmatched.FOLLOWED_MAX)]
    assert [hear(watch, now, *fleet) for now in (0, 60, PATIENCE_S)] == [[], [], ["h0"]]


def test_an_instance_that_its_service_does_not_list_is_named():
    watch, key = Unmatched(), ("error_rate", "web", "h1", None)
    for now in 0, PATIENCE_S:
        watch.suspect([key, key], ["web-1", "web-2"])
        lasting = watch.review(lambda _, instances: [one != "web-1" for one in instances], now, PATIENCE_S)
    assert list(map(str, lasting)) == ["error_rate of instance 'web-2' of service 'web' on host 'h1'"]


def test_a_crowd_is_counted_in_full_and_hides_none_that_lasts():
    watch, crowd = Unmatched(), unmatched.FOLLOWED_MAX + 5
    hear(watch, 0, *(f"passing{number}" for number in range(crowd)))
    assert (watch.events, watch.view(with_examples=False).series <= unmatched.SHOWN_MAX) == (crowd, True)
    hear(watch, 1, "x" * 5000)
    assert hear(watch, 1 + PATIENCE_S, "x" * 5000) == ["x" * unmatched.SHOWN_CHARACTERS_MAX]


def test_a_frame_holds_one_epoch():
    def waiting(epoch):
        return SimpleNamespace(rows=SimpleNamespace(epoch=epoch), footing=epoch, cost=Cost(1), size=1)

    lane = SimpleNamespace(small=deque(map(waiting, [0, 7])), bulk=deque(map(waiting, [0, 0, 7])))
    frames = [[one.rows.epoch for one in intake._take_frame(lane)] for _ in range(2)]
    assert frames == [[0, 0, 0], [7, 7]]
