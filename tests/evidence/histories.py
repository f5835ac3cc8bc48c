"""Where does a rollback go, if a service's notices, patches, samples and retractions come in any order?

`story` writes what really happened, and `right_answer` reads only that. `outcome` gives the same events, each
after its own delay, to the real fold and the real `plan`. For more seeds than the tests take:

    python -m tests.evidence.histories FIRST LAST LONGEST_LAG_S [PROCESSES] [holes] [silence]
"""

import math
import random
import sys
from collections import Counter
from dataclasses import dataclass, field
from functools import partial
from itertools import pairwise
from multiprocessing import Pool

import msgspec
import numpy as np

from galewatch.evidence.deploys.releases import UNKNOWN, Rollback, current_release
from galewatch.evidence.frames.samples import Samples
from galewatch.evidence.frames.variants import Origin, variant
from galewatch.evidence.observations import Observations
from galewatch.evidence.premises import Premises, Standing, plan
from galewatch.evidence.retraction import Retraction
from galewatch.policy.inventory import Inventory, Patch
from galewatch.policy.world import Need, World
from tests.evidence.stage import edited

SCRAPE_S, WINDOW_S, PAGES_AFTER_S, START = 5.0, 900.0, 60.0, 1_800_000_000.0
SHORT_LAGS, ALL_LAGS = (0.2, 3), (0.2, 3, 15, 40, 70, 120)
SAMPLE_LAG_S_MAX = 110.0
"""A sample that is a scrape later still is older than the silence limit when the next comes."""
NEED, ALERT = Need("rollback_deploy", "s"), variant(Origin.ALERT, {"alertname": "Errors"})
POLICIES = {
    (by_alert, above): edited(
        ("above: 0.05", f"above: {above}"),
        ("reset_by_deploy:", "samples: 1, " * by_alert + "reset_by_deploy:"),
    )
    for by_alert in (False, True)
    for above in (0.05, 0.06)
}


@dataclass
class Stint:
    version: str
    kind: str
    """good, bad, sours (in its last 25 s), heals (after 30 s), dies (fails, then is silent), mute, brief (two
    bad samples), restored (by a rollback), or old (fails once its time for a rollback has passed)."""
    start: float
    is_retracted: bool = False
    end: float = math.inf
    has_healed: bool = True
    """False if it heals, but spikes kept most instances from a healthy run until the next deploy."""

    def is_bad(self, ts):
        return {
            "sours": ts > self.end - 25,
            "heals": ts < self.start + 30,
            "old": ts > self.start + WINDOW_S + 70,
        }.get(self.kind, self.kind in ("bad", "brief", "dies"))

    def reports(self, ts):
        return self.kind != "mute" and not (self.kind == "dies" and ts > self.start + 30)


@dataclass
class Story:
    shape: str
    """listed (with versions), unversioned (listed with none), hosts, pods (that only telemetry names), or
    alerts (by host, with healthy latencies beside them)."""
    width: int
    stints: list[Stint]
    events: list = field(default_factory=list)
    """Each is a `ts`, a kind, the sender whose order it keeps, and what it says."""


def right_answer(stints):
    if stints[-1].kind == "old":
        return None
    for one in reversed(stints[:-1]):
        if (one.kind in ("good", "heals", "restored") and one.has_healed) or one.is_retracted:
            return one.version
    return None


def story(seed):
    r = random.Random(seed)
    shape = r.choice(["listed"] * 4 + ["hosts"] * 3 + ["unversioned", "pods", "alerts"])
    kinds = ["good", "good", "good", "bad", "bad", "sours", "sours", "heals", "mute", "dies", "brief"]
    stints, time = [Stint("v1", r.choice(["good"] * 9 + ["sours"]), START)], START + 150
    for number in range(2, 2 + r.choice([0, 1, 1, 2, 2])):
        kind = r.choice(kinds[:-1] if shape == "alerts" else kinds)
        stints.append(Stint(f"v{number}", kind, time, kind == "sours" and r.random() < 0.3))
        time += 10 if kind == "brief" else r.uniform(65, 120)
    final = f"v{len(stints) + 1}"
    if stints[-1].kind == "bad" and (to := right_answer(stints)) and r.random() < 0.6:
        final = r.choice([stints[-1].version, final])
        stints.append(Stint(to, "restored", time + 100))
        time += 100 + r.uniform(40, 100)
    stints.append(Stint(final, "old" if r.random() < 0.02 else "bad", time))
    for one, later in pairwise(stints):
        one.end = later.start
    stints[-1].end = time + 330 + (WINDOW_S + 70) * (stints[-1].kind == "old")
    told = Story(shape, r.choice([1, 2, 3, 4, 4, 4, 4, 6, 20]), stints)
    _tell(told, r)
    told.events.sort(key=lambda event: event[0])
    for turn, one in enumerate(stints):
        one.has_healed = one.kind != "heals" or _has_healed(told, turn)
    return told


def _has_healed(told, turn):
    later = told.stints[turn + 1]
    end = next(ts for ts, kind, _, _ in told.events if kind == "notice" and ts >= later.start)
    samples = [""] * told.width
    for ts, kind, _, what in told.events:
        if kind == "sample" and what[:2] == ("error_rate", turn) and ts < end:
            samples[what[2]] += "x" if what[4] > 0.5 else "."
    return 2 * sum("xxx" in one and "..." not in one[one.rindex("xxx") :] for one in samples) <= told.width


def _tell(told, r):
    is_listed, events = told.shape in ("listed", "unversioned"), told.events
    is_gradual = told.shape == "listed" and all(one.kind != "brief" for one in told.stints)
    rollout_s, noise = r.choice([0, 12]) * is_gradual, r.choice([0, 0, 0.05, 0.2])
    names_version, repeats = is_listed or r.random() < 0.5, r.random() < 0.3
    if r.random() < 0.2:
        events.append((r.uniform(START, told.stints[-1].start + 20), "edit", None, ()))
    for turn, stint in enumerate(told.stints):
        if stint.kind == "restored":
            events.append((stint.start, "rollback", None, (stint.version,)))
        elif turn:
            dated = stint.start + r.choice([0, rollout_s])
            events.append((dated, "notice", None, (dated, stint.version)))
            for ts in np.arange(dated + 3, stint.end, 3).tolist() if repeats else ():
                events.append((ts, "repeat", None, (ts, stint.version)))
        if stint.is_retracted:
            events.append((stint.end + rollout_s, "retract", None, (turn,)))
        for host in range(told.width):
            offset = rollout_s * host / max(1, told.width - 1)
            if turn and names_version and (is_listed or not host):
                events.append((stint.start + offset, "patch", None, (turn, host)))
            _scrape(told, turn, host, offset, noise, r)


def _scrape(told, turn, host, offset, noise, r):
    stint, was_bad, began = told.stints[turn], True, None
    sender, first = (turn if told.shape in ("listed", "unversioned") else None, host), stint.start + offset
    ts = first + (0.3 + host - first) % SCRAPE_S
    while ts < stint.end + offset and stint.reports(ts):
        is_bad = stint.is_bad(ts)
        if told.shape == "alerts":
            told.events.append((ts, "sample", sender, ("latency_ms", turn, host, ts, 20.0)))
            if is_bad or began:
                began = (began or ts) * is_bad
                told.events.append((ts, "sample", sender, ("alert", turn, host, began or ts, float(is_bad))))
        else:
            # Spikes come singly, and none joins the bad samples of the version before or after.
            was_bad = is_bad or (not was_bad and ts + SCRAPE_S < stint.end and r.random() < noise)
            told.events.append(
                (ts, "sample", sender, ("error_rate", turn, host, ts, 0.6 if was_bad else 0.001))
            )
        ts += SCRAPE_S
    if began:  # The next version's start resolves it.
        told.events.append((stint.end + 0.01, "sample", sender, ("alert", turn, host, stint.end + 0.01, 0.0)))


def with_a_hole(told, r):
    """One deploy's notices name no version."""
    blank = r.choice([one for one in told.stints[1:] if one.kind != "restored"])
    told.events = [
        (ts, kind, sender, (what[0], None))
        if kind in ("notice", "repeat") and what[1] == blank.version and blank.start <= ts
        else (ts, kind, sender, what)
        for ts, kind, sender, what in told.events
    ]
    return told


def silence_some(told, r):
    """Some instances of one replaced version send nothing. Returns whether that hides how it stood."""
    if told.shape == "alerts" or told.width == 1:
        return False
    turn = r.choice([turn for turn, one in enumerate(told.stints[:-1]) if one.kind != "restored"])
    silent = r.sample(range(told.width), r.randrange(1, told.width))
    told.events = [
        (ts, kind, sender, what)
        for ts, kind, sender, what in told.events
        if not (kind == "sample" and what[1] == turn and what[2] in silent)
    ]
    stint = told.stints[turn]
    stint.has_healed = stint.kind != "heals" or _has_healed(told, turn)
    return stint.kind not in ("good", "mute") and 2 * len(silent) >= told.width


def arrivals(told, lags, r):
    """Patches keep their order, as do one sender's samples. Also the time when all orders have come: nobody
    can know of a deploy or a retraction that is still to be told."""
    lag = {kind: r.choice(lags) for kind in ("notice", "patch", "sample")}
    lag |= {"repeat": lag["notice"], "sample": min(lag["sample"], SAMPLE_LAG_S_MAX)}
    found, last, share, told_at = [], {}, {}, 0.0
    for ts, kind, sender, what in told.events:
        if kind in ("patch", "sample"):
            time = ts + lag[kind] * share.setdefault((kind, sender), r.uniform(0.2, 1)) * r.uniform(0.9, 1)
            time = last[kind, sender] = max(time, last.get((kind, sender), 0) + 1e-6)
        elif kind == "retract":
            time = ts + lag["sample"] + r.uniform(0.1, 30)
        else:
            time = ts + r.uniform(0, lag.get(kind, 0))
        told_at = max(told_at, time * (kind in ("notice", "patch", "retract")))
        found.append((time, kind, what))
    return sorted(found, key=lambda event: event[0]), told_at


class Fold:
    def __init__(self, told):
        self.told, self.by_alert = told, told.shape == "alerts"
        self.hosts = [f"h{number}" for number in range(told.width)]
        self.service = {"id": "s", "group": "g", "tenant": "t", "version": "v1"}
        self.is_listed = told.shape in ("listed", "unversioned")
        instances = [self._instance(0, host) for host in range(told.width)]
        self.service |= {"instances": instances} if self.is_listed else {"hosts": self.hosts}
        fleet = {"hosts": [{"id": h, "rack": "r"} for h in self.hosts], "tenants": [{"id": "t"}]}
        inventory = msgspec.convert(fleet | {"services": [self.service]}, Inventory)
        self.observations = Observations(World.of(POLICIES[self.by_alert, 0.05], inventory), self)
        self.position, self.rollbacks, self.waiting, self.bad, self.numbers = 0, (), [], {}, {}
        self.strays = {}, {}

    def moved(self, series, position):
        pass

    def _instance(self, turn, host):
        stint = self.told.stints[turn]
        version = {"version": stint.version} if self.told.shape == "listed" else {}
        return {"id": f"p{turn}-{host}", "host": self.hosts[host], "ready": stint.kind != "mute"} | version

    def _series(self, signal, turn, host):
        """As at a gateway, an instance that has left keeps its number, and one that is to come has none."""
        key = signal, turn * self.is_listed, host
        if not self.numbers.get(key):
            id_ = f"p{turn}-{host}" if self.is_listed else None
            self.numbers[key] = self.observations.world.series_named(signal, "s", self.hosts[host], None, id_)
        return self.numbers[key]

    def step(self, now):
        if self.waiting:
            series, ts, value, variants, pods, texts = zip(*self.waiting, strict=True)
            (strays, ids), self.strays = self.strays, ({}, {})
            positions = self.position + 1 + np.arange(len(series))
            columns = positions, np.array(series), np.array(ts), np.array(value)
            texts = {at: text for at, text in zip(positions.tolist(), texts, strict=True) if text}
            spans, self.waiting, self.position = [(self.position + 1, now)], [], self.position + len(series)
            more = {"pods": np.array(pods), "strays": strays, "stray_instances": ids}
            self.observations.fold(Samples(*columns, spans, texts, np.array(variants), **more))
        self.position += 1
        self.observations.expire(now, self.position)

    def sample(self, now, signal, turn, host, ts, value):
        series = self._series("error_rate" if signal == "alert" else signal, turn, host)
        pod = 1000 + turn if self.told.shape == "pods" else 0
        self.waiting.append((series, ts, value, ALERT if signal == "alert" else 0, pod, None))
        position = self.position + len(self.waiting)
        if not series:  # A frame keeps the names of an event that has no series.
            self.strays[0][position] = signal, "s", self.hosts[host], None
            self.strays[1][position] = f"p{turn}-{host}"
        if self.told.stints[turn].is_retracted and signal != "latency_ms" and value > 0.5:
            self.bad.setdefault((turn, host), []).append((position, now))

    def notice(self, now, ts, version):
        self.waiting.append((self.observations.histories.series_of("s"), ts, math.nan, 0, 0, version))

    repeat = notice

    def patch(self, now, turn, host):
        self.step(now)
        version = self.told.stints[turn].version
        for signal in "error_rate", "latency_ms":
            self._series(signal, turn - 1, host)
        if self.is_listed:
            update = {"service": "s", "version": version, "remove": [f"p{turn - 1}-{host}"]}
            patch = {"updates": [update | {"instances": [self._instance(turn, host)]}]}
        else:
            patch = {"services": [self.service | {"version": version}]}
        self.observations.follow(
            self.observations.world.apply(msgspec.convert(patch, Patch), now), self.position, now
        )

    def edit(self, now):
        self.step(now)
        self.observations.follow_policy(
            self.observations.world.with_policy(POLICIES[self.by_alert, 0.06]), self.position
        )

    def rollback(self, now, to):
        self.step(now)
        release = current_release(self.observations.notices("s"), self.rollbacks, WINDOW_S)
        self.rollbacks += (Rollback(release.position, now, to),)

    def retract(self, now, turn):
        """Just that stint's bad samples: by their series, or one by one if their instance is not listed."""
        for (its_turn, host), bad in self.bad.items():
            if its_turn == turn:
                self.step(now)
                if series := self._series("error_rate", turn, host):
                    orders = [Retraction([series], bad[0][0], bad[-1][0], bad[-1][1] + 1)]
                else:
                    names = "error_rate", "s", self.hosts[host]
                    orders = [Retraction([], at, at, time + 1, names=names) for at, time in bad]
                for order in orders:
                    self.observations.retract(order, self.position)

    def answer(self, now):
        """The rollback that is admissible, as (from, to), and whether the failure would lead to a page."""
        found, standing = Premises(NEED, self.observations, now), Standing(rollbacks=self.rollbacks)
        planned, symptoms = plan(NEED.kind, found.action, standing, found.notices, now), found.symptoms()
        if planned and symptoms and planned.is_shown_by(symptoms) and not planned.look_alike:
            return (planned.params["from"], planned.params["to"]), False
        release = current_release(found.notices, self.rollbacks, WINDOW_S)
        is_its = release.version == found.notices[-1].version in (self.told.stints[-1].version, UNKNOWN)
        dated = max(release.noticed, release.progress) if release.is_unnamed else release.fresh_from
        return None, is_its and found.failing_since() <= dated + WINDOW_S


def outcome(seed, lags=ALL_LAGS, has_hole=False, has_silence=False):
    """right, wrong, silent (no rollback and no page), paged (in place of a rollback), or late (after a page).

    Where a version had only two samples, both bad, a page is right too. So it is where half of a
    version's instances were silent, and the others had errors.
    """
    told = with_a_hole(story(seed), random.Random(seed)) if has_hole else story(seed)
    is_hidden = has_silence and silence_some(told, random.Random(seed))
    arrived, told_at = arrivals(told, lags, random.Random(f"{seed} {lags}"))
    fold, final, right = Fold(told), told.stints[-1], right_answer(told.stints)
    may_page = is_hidden or right is None or any(one.kind == "brief" for one in told.stints)
    second, failing_for = math.floor(arrived[0][0]), 0
    for time, kind, what in arrived:
        while second + 1 <= time < final.end:
            second += 1
            if fold.waiting or second >= told_at:
                fold.step(second)
            if second >= told_at:
                move, is_failing = fold.answer(second)
                if move and move != (final.version, right):
                    return "wrong"
                if move:
                    return "right" if failing_for < PAGES_AFTER_S or may_page else "late"
                failing_for += is_failing
        if time < final.end:
            getattr(fold, kind)(time, *what)
    if failing_for < PAGES_AFTER_S:
        return "right" if final.kind == "old" else "silent"
    return "right" if may_page else "paged"


if __name__ == "__main__":
    first, last, lag_s, *processes = (int(one) for one in sys.argv[1:] if one not in ("holes", "silence"))
    seeds, found = range(first, last), Counter()
    lags = tuple(one for one in ALL_LAGS if one <= lag_s)
    run = partial(outcome, lags=lags, has_hole="holes" in sys.argv, has_silence="silence" in sys.argv)
    with Pool(*processes) as pool:
        for seed, its in zip(seeds, pool.imap(run, seeds, 20), strict=True):
            found[its] += 1
            if its != "right":
                print(seed, its, flush=True)
    print(dict(found))
