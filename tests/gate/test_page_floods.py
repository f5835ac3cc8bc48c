"""A flood of pages is bounded, and hides nothing."""

import copy
import random
from types import SimpleNamespace

import pytest

from galewatch.gate.commons.paging import listing
from galewatch.gate.commons.paging import pages as module
from galewatch.gate.state.page_keys import PageKey, Source
from galewatch.gate.state.pages import PageRequest, PageState

NO_RECEIVERS = SimpleNamespace(
    has_open_incidents=False,
    may_route_by_labels=lambda _: False,
    matching=lambda *_: set(),
    settings=dict,
    generation=int,
    is_from_before_a_copy=lambda _: False,
)


class Book:
    def __init__(self):
        self.state, self.clock = PageState(), SimpleNamespace(steady=0.0, time=0.0)
        self.pages = module.Pages(self.state, self.clock, NO_RECEIVERS)

    @property
    def standing(self):
        return {key: page for key, page in self.state.listed.items() if not page.resolved}

    def give(self, target, *keys):
        self.pages.give(
            Source("target", "host", str(target)), [PageRequest(PageKey(key), key, {}) for key in keys]
        )

    def wait(self, seconds):
        self.clock.steady += seconds
        self.pages.review()


@pytest.fixture
def small(monkeypatch):
    monkeypatch.setattr(module, "STANDING_MAX", 4)
    monkeypatch.setattr(listing, "RESOLVED_MAX", 3)


def test_no_flood_drops_a_standing_page_or_hides_a_new_cause():
    book = Book()
    book.give("db", "last_host drain_host")
    first = book.standing["last_host drain_host"]
    for number in range(30_000):
        book.pages.notify(PageRequest(PageKey("failed", "drain_host", f"h{number}"), "it failed", {}))
        book.give(f"h{number}", f"unknown a-{number}")
    book.give("late", "escalated drain_host")
    book.wait(11)
    assert book.standing["last_host drain_host"] == first
    assert len(book.state.listed) == module.STANDING_MAX + 3
    assert book.standing["more escalated"].summary.endswith("escalated drain_host")
    assert book.standing["more unknown"].summary.endswith("(and 25904 more)")

    for number in range(30_000):
        book.give(f"h{number}")
    book.wait(1)
    assert not [key for key in book.standing if "unknown" in key]
    assert len(book.state.listed) - len(book.standing) == listing.RESOLVED_MAX


def test_an_overflow_page_stands_as_long_as_any_of_its_causes(small):
    book = Book()
    for number in range(6):
        book.give(number, f"unknown a-{number}")
    for number in range(5):
        book.give(number)
    book.pages.listing.delivered(list(range(10)))
    book.wait(2 * listing.KEPT_S)
    book.pages.listing.delivered(list(range(10)))
    book.wait(2 * listing.KEPT_S)
    assert list(book.standing) == ["more unknown"]
    book.give(5)
    assert not book.standing


def test_a_bad_deploy_is_told_within_a_minute_however_many_came_before_it():
    book = Book()
    for number in range(8):
        book.pages.give(
            Source("need", "rollback", f"s{number}"),
            [PageRequest(PageKey("deploy", detail="too few"), f"s{number}", {}, is_urgent=True)],
        )
        book.give(f"h{number}", "unstarted")
        book.wait(60)
        assert book.standing["deploy too few"].summary.startswith(f"s{number}")
    assert book.standing["unstarted"].repeats == 2


def test_raising_a_page_reads_no_other_pages_sources():
    class Unlisted(dict):
        def __iter__(self):
            raise AssertionError("all sources were read")

        items = keys = values = __iter__

    book = Book()
    book.state.sources = Unlisted()
    book.give("h1", "unstarted")
    book.give("h2", "unstarted")
    book.wait(11)
    assert book.standing["unstarted"].details["targets"] == "h1, h2"


@pytest.mark.parametrize("seed", range(20))
def test_pages_restored_at_every_step_and_in_any_order_are_the_same(small, seed):
    kept, restored, draw = Book(), Book(), random.Random(seed)
    keys = [f"{word} {number}" for word in "ab" for number in range(5)]
    for _ in range(400):
        state = restored.state = copy.deepcopy(restored.state)
        for name in "listed", "sources", "news", "given", "to_reword":
            rows = list(getattr(state, name).items())
            setattr(state, name, dict(draw.sample(rows, len(rows))))
        restored.pages = module.Pages(state, restored.clock, NO_RECEIVERS)
        step, target, some = draw.randrange(5), draw.randrange(6), draw.sample(keys, draw.randrange(3))
        seconds = draw.choice([1, 20, 4000])
        for book in kept, restored:
            if step < 2:
                book.give(target, *some)
            elif step == 2:
                book.pages.notify(PageRequest(PageKey(keys[target]), "an event", {}))
            elif step == 3:
                book.pages.listing.delivered(list(range(book.state.raised + 1)))
            else:
                book.wait(seconds)
        assert kept.state == restored.state
        for key in {key for keys_given in kept.state.sources.values() for key in keys_given}:
            assert key in kept.standing or f"more {key[0]}" in kept.standing


def test_a_page_that_covers_others_is_raised_again_only_for_those_that_come_much_later():
    book = Book()

    def join(target):
        book.pages.give(
            Source("need", "drain", target), [PageRequest(PageKey("budget"), "full", {}, covers_others=True)]
        )
        book.wait(40)
        return book.standing["budget"].number, book.standing["budget"].summary

    assert list(map(join, "abc")) == [(1, "full"), (1, "full (and 1 more)"), (2, "full (and 2 more)")]
