"""A wide service's ledger is kept open, and a flood of notices is thinned. Neither may change an answer."""

import random

import pytest

from galewatch.evidence.deploys import releases
from galewatch.evidence.deploys.storage import ledgers
from galewatch.evidence.deploys.updates import floods
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.log.entries import Kind
from tests.gate.pods import Web, pods
from tests.gate.rig import refolded


@pytest.mark.parametrize("seed", range(3))
def test_a_gate_that_keeps_no_ledger_open_or_restarts_has_the_same_state(monkeypatch, seed):
    draw, running, gone, version = random.Random(seed), pods("v1", range(3), 50), [], 1
    web = Web(instances=running)
    web.scrape(running)
    for turn in range(1, 16):
        if turn > 3 and draw.random() < 0.3:
            web.deploy(f"v{(version := version + 1)}")
        left = draw.sample(running, 70 if turn == 1 else draw.choice([1, 5, 70]))
        new = [f"v{version}-{number % 3}-{1000 * turn + number}" for number in range(len(left))]
        web.update(new, left)
        running, gone = [*(pod for pod in running if pod not in left), *new], gone + left
        late = draw.sample(gone, 60)
        web.scrape(late[:40] + running, late[40:], times=1, age_s=draw.choice([0, 2.5, 6]))
        web.wait(draw.choice([0.1, 0.1, 40]))
    expected = web.gate.checkpoint()
    assert refolded(web.entries, lambda: draw.randint(1, 20)) == expected
    monkeypatch.setattr(ledgers, "DEPARTED_MIN", 1 << 60)
    assert refolded(web.entries, lambda: 1000) == expected


@pytest.mark.parametrize("seed", range(20))
def test_a_flood_leaves_the_same_deploys_as_taking_every_notice(monkeypatch, seed):
    def deploys():
        draw, web = random.Random(seed), Web()
        version, events = 1, []
        for number in range(200):
            version = draw.randrange(4) if draw.random() < (0.02, 0.5)[seed % 2] else version
            events += [Event(web.time - 20 + number / 10, "deploy", "web", text=f"v{version}")] * (
                1 + number % 2
            )
        if seed % 4 == 3:
            draw.shuffle(events)
        web.append(Kind.EVENTS, pack_frame([web.index().rows(events)]), len(events))
        history = web.gate.shard.observations.notices("web")
        changes = releases.changes(history)
        return [(one.version, one.ts) for one in changes], history[-1].last_ts

    thinned = deploys()
    monkeypatch.setattr(floods, "FLOOD_MIN", 1 << 60)
    assert thinned == deploys()
