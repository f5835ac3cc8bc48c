"""On random streams of every kind of row: each change is announced, and nothing depends on restores."""

import random

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.variants import ENDED, GAP, Origin, variant
from tests.evidence.stage import Stage, edited, fleet

HOSTS = "h0", "h1"
VARIANTS = [
    0,
    *(
        variant(origin, {"disk": disk}, replica, {"instance": address})
        for origin in (Origin.SCRAPE, Origin.ALERT)
        for disk in "ab"
        for replica, address in ((None, "x"), (None, "y"), ("left", "x"))
    ),
]


def policy(samples=3, above=0.05):
    thresholds = "fires: {above: 0.4}, clears: {below: 0.1}"
    second = f"  worse: {{signal: error_rate, {thresholds}, samples: {samples}}}\n"
    return edited(("  service_slow:", f"{second}  service_slow:"), ("above: 0.05", f"above: {above}"))


def gist(stage, series, condition):
    """What a watcher may keep of a series until it is told of a change."""
    return sorted(
        (
            pod.pod,
            pod.state,
            pod.may_resume,
            *((pod.since, pod.began, pod.fired_ts) if pod.state == "firing" else ()),
        )
        for pod in stage.observations.pods(series, condition)
        if pod.counts
    )


def send_some(stage, draw):
    host, which, pod = (
        draw.choice(HOSTS),
        draw.choice(VARIANTS[:4] * 3 + VARIANTS),
        draw.choice([None, "a", "b"]),
    )
    value = draw.choice([0, 0, 0.03, 0.5, 0.5, None])
    for _ in range(draw.randint(1, 6)):
        stage.time += draw.choice([0, 0.5, 1, 1, 1])
        ts, mark = stage.time - draw.choice([0] * 12 + [1, 3, 130, -9]), draw.choice([0] * 12 + [ENDED, GAP])
        event = Event(ts, "error_rate", "cart", host, value=None if mark else value, instance=pod)
        stage.append([event], [which | mark])
        yield


def happenings(stage, seed):
    """Yields after each, and yields True if every reading must be taken afresh."""
    draw = random.Random(seed)
    for _ in range(400):
        roll = draw.random()
        if roll < 0.75:
            yield from send_some(stage, draw)
        elif roll < 0.92:
            yield stage.expire(draw.choice([0, 0, 1, 5, 5, 40, 110, 900]))
        elif roll < 0.96:
            stage.deploy(f"v{stage.head}", ago_s=draw.choice([0, 2, 60]))
            yield
        elif roll < 0.98:
            yield stage.retract([stage.series("error_rate", draw.choice(HOSTS))], stage.head - 9, stage.head)
        else:
            stage.edit(policy(draw.choice([1, 3, 7, 70]), draw.choice([0.05, 0.025])))
            stage.edit(inventory=fleet(on=["h0", "h1", draw.choice(["h2", "h3"])]))
            yield True


@pytest.mark.parametrize("seed", range(12))
def test_every_change_of_a_reading_is_announced(seed):
    stage, met = Stage(policy()), set()
    every = [
        (stage.series("error_rate", host), name) for host in HOSTS for name in ("service_errors", "worse")
    ]
    kept = {pair: gist(stage, *pair) for pair in every}
    for is_edit in happenings(stage, seed):
        moved, stage.notes.moves = {series for series, _ in stage.notes.moves}, []
        for pair in every:
            now = gist(stage, *pair)
            assert now and (now == kept[pair] or is_edit or pair[0] in moved), (stage.head, kept[pair], now)
            kept[pair] = now
            met.update((pod != 0, state) for pod, state, *_ in now)
    assert len(met) == 6


@pytest.mark.parametrize("seed", range(12))
def test_restores_change_nothing_that_is_announced_or_saved(seed):
    steady, restored, draw = Stage(policy()), Stage(policy()), random.Random(seed)
    for _ in zip(happenings(steady, seed), happenings(restored, seed), strict=True):
        if draw.random() < 0.05:
            assert restored.saved() == steady.saved()
            restored.restart()
    assert restored.notes.moves == steady.notes.moves
