"""The fold against a model that keeps every sample and starts again each time, on seeded random streams."""

import math
import random
from collections import Counter

import pytest

from galewatch.evidence.event import Event
from galewatch.evidence.frames.resolver import resolved
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations
from tests.evidence.stage import Notes, Stage, edited, fleet

HOSTS = "h0", "h1", "h2"


class Model:
    """`service_errors` on one instance, with samples that are each a reading of their own."""

    def __init__(self, length):
        self.length, self.samples, self.deploys, self.start, self.heard = length, [], [], "clear", None
        self.woke_ts, self.woke_owing, self.ahead_from = -math.inf, False, math.inf
        self.is_late = False
        """Whether its newest sample came late. `test_catching_up.py` says how long that hides its state."""

    def sample(self, sent, value, time, position, met):
        ts, (_, run, _, owes) = min(sent, time), self.replay()
        follows_on = self.is_silent(time) and value is not None and ts <= self.heard + 120 and (run or owes)
        wakes = self.is_silent(time) and not follows_on
        last_few = [] if wakes else self.samples[-4:]
        if ts < time - 120:
            met["stale"] += 1
            self.heard = ts if self.heard is None and value is not None else self.heard
        elif any((sent, value) == one[2:] for one in last_few):
            met["repeat"] += 1
        elif len(last_few) == 4 and ts < last_few[0][0]:
            met["too late"] += 1
        elif len(last_few) == 4 and self.ahead_from <= sent < min(one[2] for one in last_few):
            met["too late as sent"] += 1
        elif value is not None or not (self.heard is None or wakes):
            if wakes:
                met["woke"] += 1
                self.samples, self.start, self.woke_ts = [], "unknown", ts
                self.woke_owing, self.ahead_from = owes, math.inf
            self.ahead_from = min(self.ahead_from, sent if sent > time else math.inf)
            if not last_few or wakes or ts > last_few[-1][0]:
                self.is_late = ts < time - 15
            met["late"] += bool(last_few) and ts < last_few[-1][0]
            self.samples = sorted([*self.samples, (ts, position, sent, value)], key=lambda one: one[:2])
            self.woke_ts = min(self.woke_ts, ts)
            self.heard = self.heard if value is None else max(ts, self.heard or ts)

    def is_silent(self, time):
        return self.heard is not None and self.heard < time - 120

    def read(self, time):
        """The state, the length of the run towards another, and the date of the newest whole run."""
        return ("unknown", 0, None) if self.is_silent(time) else self.replay()[:3]

    def replay(self):
        """The same but for silence, and whether it owes a healthy run."""
        state, run, dated = self.start, [], -math.inf
        for ts, _, sent, value in sorted(self.samples + self.deploys, key=lambda one: one[:2]):
            if sent == "deploy":
                state, run, dated = (
                    state if ts < self.woke_ts else "clear",
                    [],
                    -math.inf,
                )
                continue
            leads = None if value is None else "firing" if value > 0.05 else "clear" if value < 0.02 else None
            run = [*(run if run and run[-1][1] == leads else []), (ts, leads)] if leads else []
            if len(run) >= self.length:
                state, dated = leads, run[-self.length][0]
        owes = state == "firing" or (state == "unknown" and self.woke_owing)
        return state, len(run) if run and run[-1][1] != state else 0, dated, owes


def random_event(draw, time, sent, mood):
    if sent and draw.random() < 0.08:
        return draw.choice(sent[-12:])
    host = draw.choice(HOSTS)
    if draw.random() < 0.1:
        mood[host] = draw.choice([0, 0.03, 0.5])
    value = mood[host] if draw.random() < 0.85 else draw.choice([0, 0.02, 0.03, 0.05, 0.5, None])
    ago_s = draw.choice([0] * 20 + [0.5, 1, 2, 4, 119, 121, 500, -0.25, -700])
    return Event(time - ago_s, "error_rate", "cart", host, value=value)


@pytest.mark.parametrize("length", [1, 3, 6])
@pytest.mark.parametrize("seed", range(8))
def test_readings_are_those_of_the_model(seed, length):
    draw, met, sent, mood = random.Random(seed), Counter(), [], dict.fromkeys(HOSTS, 0)
    stage = Stage(edited(("reset_by_deploy: true", f"reset_by_deploy: true, samples: {length}")))
    models, before = {host: Model(length) for host in HOSTS}, {}
    deployed = 0
    for _ in range(1500):
        stage.time += draw.choices([0, 0.25, 1, 125], [20, 60, 19.5, 0.5])[0]
        if draw.random() < 0.3:
            stage.expire()
        held, stage.notes.moves = {h: stage.reading(h, "service_errors") for h in HOSTS}, []
        if draw.random() < 0.01:
            ago_s = min(draw.choice([0, 0, 0.6, 2.1, 60.1]), stage.time - deployed)
            position, deployed = stage.deploy(f"v{stage.head + 2}", gap_s=0, ago_s=ago_s), stage.time - ago_s
            for model in models.values():
                model.deploys.append((deployed, position, "deploy", None))
        else:
            sent.append(event := random_event(draw, stage.time, sent, mood))
            models[event.host].sample(event.ts, event.value, stage.time, stage.append([event]), met)
        for host, model in models.items():
            series, reading = stage.series("error_rate", host), stage.reading(host, "service_errors")
            state, run, dated = model.read(stage.time)
            if model.is_late and reading.state == "unknown" != state:
                assert reading.may_resume, (stage.head, host)
                continue
            assert (reading.state, reading.run) == (state, run), (stage.head, host)
            assert state == "unknown" or reading.dated == dated, (stage.head, host)
            assert reading.state == held[host].state or (series, stage.head) in stage.notes.moves
            if reading.state != "unknown" and not held[host].may_resume:
                changed = reading.state != held[host].state
                assert reading.since == (stage.head if changed else held[host].since)
                assert not changed or stage.observations.changed_at(series) == stage.head
            met[reading.state] += reading.state != before.get(host)
            before[host] = reading.state
    assert all(met[what] for what in ("stale", "repeat", "too late", "late", "woke", "firing", "unknown")), (
        met
    )


def eventful(stage, seed, restart_share=0.0, edits=True):
    """Variants of every origin, facts, notices, subjects that are not there yet, edits and retractions."""
    draw, restarts = random.Random(seed), random.Random(seed + 1)
    variants = [
        0,
        *(variant(origin, {"disk": disk}, r) for origin in Origin for disk in "ab" for r in (None, "x")),
    ]
    for _ in range(500):
        roll, host = draw.random(), f"h{draw.randrange(6)}"
        how = {"ago_s": draw.choice([0] * 9 + [1, 3, 130, -9]), "gap_s": draw.choice([0, 0.5, 0.5, 2, 9])}
        if roll < 0.5:
            values = [draw.choice([0, 0, 5, 50, None])] * draw.randint(1, 5)
            stage.hardware(*values, host=host, variant=draw.choice(variants[:5] * 3 + variants), **how)
        elif roll < 0.75:
            stage.errors(*[draw.choice([0, 0.5])] * 3, **how)
        elif roll < 0.85:
            stage.deploy(f"v{draw.randrange(4)}", draw.choice(["cart", "shop"]), **how)
        elif roll < 0.95 or not edits:
            stage.send("burn_in", draw.randrange(2), host=host, **how)
        elif roll < 0.98:
            series = [stage.series(draw.choice(["hw_errors", "burn_in", "error_rate"]))]
            stage.retract(series, max(1, stage.head - 40), stage.head)
        else:
            policy = edited(("above: 10", f"above: {draw.choice([4, 10])}"))
            services = ("cart", "shop")[: draw.randint(1, 2)]
            stage.edit(policy, fleet(draw.randint(3, 6), f"v{draw.randrange(3)}", services))
        if restarts.random() < restart_share:
            stage.restart()
    return stage


@pytest.mark.parametrize("seed", range(6))
def test_restarts_change_no_byte_of_a_checkpoint(seed):
    steady, restarted = eventful(Stage(), seed), eventful(Stage(), seed, restart_share=0.1)
    assert steady.observations.tables.by_condition["host_faulty"].native.further and steady.observations.facts
    assert restarted.saved() == steady.saved()
    assert restarted.notes.moves == steady.notes.moves


@pytest.mark.parametrize("seed", range(6))
def test_how_samples_are_cut_and_packed_changes_nothing(seed):
    stage, draw = eventful(Stage(), seed, edits=False), random.Random(seed)
    expected, moves = stage.saved(), stage.notes.moves
    whole = Samples.read(stage.entries)
    cuts = [*sorted(draw.sample(range(1, stage.head), 30)), stage.head]

    stage.observations = Observations(stage.world, staged := Notes())
    fold_before = stage.observations.folding(whole)
    for cut in cuts:
        fold_before(cut + 1)
    assert (stage.saved(), staged.moves) == (expected, moves)

    stage.observations = Observations(stage.world, shipped := Notes())
    whole = resolved(whole, stage.world)
    for cut in cuts:
        piece, whole = whole.split_after(cut)
        stage.observations.fold(Samples.unpack(piece.pack()))
    assert (stage.saved(), shipped.moves) == (expected, moves)
