"""What a gate keeps when patches come faster than any fixed count would allow for."""

import random

import pytest

from galewatch.gate import records
from galewatch.gate.state import recent_answers
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.view import feed
from galewatch.gate.view.feed import Feeds
from galewatch.policy.inventory import Host, Patch
from tests.gate.rig import WORKERS


def add_hosts(rig, count):
    """Returns the positions of the patches."""
    patches = (Patch([Host(f"new-{rig.head}", "r")]) for _ in range(count))
    return [rig.record(records.Change(records.pack_patch(patch))).position for patch in patches]


def test_answers_are_kept_for_some_seconds_however_many_there_are(rig, monkeypatch):
    def add_hosts_apart(count):
        return [rig.wait(0.1) or add_hosts(rig, 1)[0] for _ in range(count)]

    monkeypatch.setattr(recent_answers, "ANSWERS_MAX", 5)
    positions = add_hosts_apart(20)
    assert set(positions) <= set(rig.gate.view.answers)
    rig.wait(recent_answers.ANSWERS_KEPT_S + 1)
    assert [*positions, *add_hosts_apart(1)][-5:] == list(rig.gate.view.answers)


@pytest.mark.parametrize("seed", range(20))
def test_runs_give_each_position_its_own_answer_and_none_to_any_other(seed):
    draw, kept, expected, position = random.Random(seed), recent_answers.RecentAnswers(), {}, 5
    for _ in range(30):
        answers = {}
        for _ in range(draw.randrange(4)):
            first = position + 1 + draw.choice([0, 0, 3])
            position = first + draw.choice([0, 0, 4])
            if position > first:
                answers[first] = OrderAnswer(position=position)
                expected |= {own: OrderAnswer(position=own) for own in range(first, position + 1)}
            else:
                repeat, order = OrderAnswer(position=first - 2), OrderAnswer(decision=1, position=first)
                choices = OrderAnswer(position=first), OrderAnswer(error="conflict"), repeat, order
                answers[first] = expected[first] = draw.choice(choices)
        kept.add(dict(draw.sample(list(answers.items()), len(answers))), 0)
    assert dict(kept) == expected
    first, last = sorted(draw.sample(range(position + 5), 2))
    runs = kept.between(first, last)
    assert all(recent_answers.answer_in(runs, own) == expected.get(own) for own in range(first, last + 1))


def test_a_feeder_that_is_loading_the_world_keeps_its_feed_but_not_for_ever(rig, monkeypatch):
    monkeypatch.setattr(feed, "QUEUED_PIECES_MAX", 5)
    monkeypatch.setattr(feed, "EDITS_QUEUED_S", 2.0)
    feeds, apply = Feeds(rig.gate.view), rig.gate.apply
    monkeypatch.setattr(rig.gate, "apply", lambda *given: feeds.publish(output := apply(*given)) or output)
    opened = feeds.open(WORKERS[0], "s", remote=True)
    add_hosts(rig, 20)
    assert not opened.closed
    rig.wait(3)
    assert opened.closed and rig.gate.view.roster.in_session(WORKERS[0], "s")
