"""When pages are sent, repeated and resolved."""

from collections import Counter

from galewatch.actuators.api import Troubles
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.executor.deliveries import REPEAT_EVERY_S, SENDS_AT_ONCE, Deliveries
from galewatch.executor.troubles import TroublePages
from galewatch.trouble import Trouble


def page(number, key=None):
    return PageMessage(key or f"k{number}", "look", 0, {}, number)


def run(listing, seconds, takes=lambda _: True, elsewhere=()):
    """`listing(now)` gives each page and what is known of it, or None if the gate cannot be asked."""
    deliveries, sent = Deliveries(1), []
    for now in range(seconds):
        if (listed := listing(now)) is not None:
            for shown, known in listed:
                deliveries.show(shown, now, **known)
            deliveries.keep_only_shown(now, set(elsewhere))
        while started := deliveries.start(now):
            for delivery, step in started:
                sent.append((now, step, delivery.page.number))
                deliveries.finish(delivery, step, now, taken=takes(delivery.page))
    return sent


def test_refused_pages_hold_up_no_other():
    refused = [(page(number), {}) for number in range(1, 5 * SENDS_AT_ONCE)]
    sent = run(lambda now: refused + [(page(999), {})] * (now >= 30), 120, lambda sent: sent.number == 999)
    assert (30, "page", 999) in sent
    assert 5 < Counter(number for _, _, number in sent)[1] < 20


def test_a_page_shown_before_any_zone_was_heard_goes_at_its_real_turn():
    assert run(lambda now: [(page(1), {"wait_s": 25 if now < 2 else 5})], 30) == [(5, "page", 1)]


def test_a_call_that_hangs_takes_one_place():
    deliveries = Deliveries(1)
    for now in range(2):
        for number in range(now + 1):
            deliveries.show(page(number), now)
        deliveries.keep_only_shown(now, set())
        assert [delivery.page.number for delivery, _ in deliveries.start(now)] == [now]


def test_a_page_is_repeated_while_it_stands_and_then_resolved_once():
    sent = run(lambda now: [(page(1), {"stands": now < 150})] * (now < 400), 600)
    assert sent == [(0, "page", 1), (60, "repeat", 1), (120, "repeat", 1), (150, "resolve", 1)]


def test_raising_a_key_again_resolves_the_old_page_and_sends_the_new():
    sent = run(lambda now: [(page(1 if now < 10 else 2, "same"), {})], 20)
    assert sent == [(0, "page", 1), (10, "page", 2), (11, "resolve", 1)]


def test_the_old_page_is_not_resolved_until_the_new_one_is_taken():
    sent = run(lambda now: [(page(1 if now < 10 else 2, "same"), {})], 100, lambda sent: sent.number == 1)
    assert "resolve" not in {step for _, step, _ in sent}


def test_sending_a_flood_looks_at_each_page_once(monkeypatch):
    looks, is_due = Counter(), Deliveries._is_due
    monkeypatch.setattr(Deliveries, "_is_due", lambda *given: looks.update("n") or is_due(*given))
    assert len(run(lambda now: [(page(number), {}) for number in range(2000)], 1)) == looks["n"] == 2000


def test_a_page_that_moves_to_another_machine_is_not_resolved():
    assert run(lambda now: [(page(1), {})] * (now < 10), 200, elsewhere=[1]) == [(0, "page", 1)]


def test_a_page_that_another_zone_delivered_is_only_repeated():
    sent = run(lambda now: [(page(1), {"wait_s": 5, "taken": now >= 2})], 100)
    assert sent == [(2 + REPEAT_EVERY_S, "repeat", 1)]


def test_a_machine_that_is_cut_off_pages_late_and_repeats_nothing():
    assert run(lambda now: None if now else [(page(1), {"wait_s": 5})], 600) == [(65, "page", 1)]


NAMES = ["n1", "n2", "n3", "n4", "n5"]


def troubles_paged(troubled, seconds=300, pages=lambda _: True, connected=True):
    """`troubled(name, now)` says who has the trouble. Gives who paged for whom, and whose pages stand."""
    books, paged, standing = {name: TroublePages(name) for name in NAMES}, [], {}
    for now in range(seconds):
        told: dict[str, Troubles] = {name: book.told for name, book in books.items()}
        for name, book in books.items():
            peers = {other: told[other] for other in NAMES if other != name and connected}
            standing[name] = book.step([Trouble("disk", "full")] * troubled(name, now), peers, now, now)
            for raised in standing[name]:
                if pages(name) and not book.told.paged:
                    book.delivered(raised)
                    paged.append((name, raised.details["machines"]))
    return paged, [name for name in NAMES if standing[name]]


def test_a_shared_trouble_pages_once_and_names_every_machine():
    paged, standing = troubles_paged(lambda name, now: now >= 5 - NAMES.index(name))
    assert (paged, standing) == ([("n1", "n1, n2, n3, n4, n5")], ["n1"])


def test_another_machine_pages_if_the_first_cannot():
    paged, standing = troubles_paged(lambda *_: True, pages=lambda name: name != "n1")
    assert (paged, standing) == ([("n2", "n1, n2, n3, n4, n5")], ["n2"])


def test_a_trouble_that_spreads_pages_again_until_it_is_widespread():
    paged, _ = troubles_paged(lambda name, now: now >= 50 * NAMES.index(name))
    assert paged == [("n1", "n1"), ("n2", "n2"), ("n3", "n3")]


def test_a_trouble_that_outlasts_its_page_gets_another():
    paged, standing = troubles_paged(lambda name, now: name == "n4" or (name == "n2" and now < 60))
    assert (paged, standing) == ([("n2", "n2, n4"), ("n4", "n4")], ["n4"])


def test_a_machine_that_reaches_no_other_pages_for_itself():
    assert troubles_paged(lambda name, _: name == "n5", connected=False)[0] == [("n5", "n5")]


def test_a_brief_trouble_does_not_page_and_one_that_flaps_pages_once():
    assert troubles_paged(lambda name, now: name == "n1" and now % 20 < 5) == ([], [])
    assert troubles_paged(lambda name, now: name == "n1" and now % 40 < 20 and now < 200) == (
        [("n1", "n1")],
        [],
    )
