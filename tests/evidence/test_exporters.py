"""Only the series that fired, or its sure successor, ends it. Each story is told as a scraper sends it."""

import json
import random
from datetime import UTC, datetime
from typing import NamedTuple

import numpy as np
import pytest

from galewatch.evidence.frames.samples import Samples
from galewatch.ingest.alertmanager import decode_alerts
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from tests.evidence.stage import START
from tests.ingest.decoding import STALE, write_request
from tests.runbooks.gateway import Gateway

POLICY = """
unknown_after_s: 120
resolved_for_s: 60
scrape_interval_s: 15
signals: {heat: {of: host}, load: {of: host}, burn_in: {of: host, role: fact}}
conditions: {bad: {signal: heat, fires: {above: 0.5}, clears: {below: 0.5}}}
actions:
  drain:
    target: host
    when: [{condition: bad, is: firing}]
    unless: [{fact: burn_in, equals: 1, because: it is under test}]
"""
EVERY_S = 15
A, B = ({"job": "hardware", "instance": f"10.0.0.{number}:9100", "host": "h0"} for number in (1, 2))
NODE = {"job": "node", "instance": "10.0.0.9:9100", "host": "h0"}
each_sort = pytest.mark.parametrize("signal", ["heat", "burn_in"])


class Site(Gateway):
    def __init__(self, policy=POLICY):
        super().__init__(policy)

    def write(self, *samples, ts=None):
        body = write_request(
            *((name, labels, [value]) for name, labels, value in samples), start=ts or self.time
        )
        self.take(decode_remote_write(body, self.reader, RuleDetector()))

    def scrape(self, *samples, times=1):
        for _ in range(times):
            self.expire(EVERY_S)
            self.write(*samples, ("load", NODE, 0), ("up", NODE, 1))
            self.restart()

    def alert(self, name, labels, is_firing):
        began, now = (datetime.fromtimestamp(one, UTC).isoformat() for one in (START, self.time))
        alert = {"labels": labels | {"alertname": name}, "startsAt": began, "endsAt": now}
        alert["status"] = "firing" if is_firing else "resolved"
        self.take(decode_alerts(json.dumps({"version": "4", "alerts": [alert]}).encode(), self.reader))

    def has_ended(self, signal):
        series = self.series(signal)
        if signal == "burn_in":
            return not (self.observations.fact_says(series, 1) or self.observations.fact_in_doubt(series))
        return self.state("h0", "bad") == "clear" and not self.observations.recovery_is_unproven(
            series, self.time
        )

    def pages(self, signal):
        return self.series(signal) in self.observations.lost_firing(
            self.time
        ) + self.observations.outlived_facts(self.time)


class SiteWithNoUp(Site):
    def write(self, *samples, ts=None):
        super().write(*(sample for sample in samples if sample[0] != "up"), ts=ts)


def hand_over(site, signal, *ups):
    """A reads bad and stops. B reads bad once, and then healthy."""
    site.scrape((signal, A, 1), ("up", A, 1), times=4)
    site.scrape((signal, A, STALE), (signal, B, 1), *ups)
    site.scrape((signal, B, 0), *ups, times=4)


@each_sort
@pytest.mark.parametrize("up", [0, 1])
@pytest.mark.parametrize(
    "policy", [POLICY, POLICY.replace("load:", "up: {of: host}, load:")], ids=["", "read"]
)
def test_a_second_exporter_ends_nothing_of_one_that_is_still_a_target(signal, up, policy):
    hand_over(site := Site(policy), signal, ("up", A, up))
    site.scrape((signal, B, 0), ("up", A, up), times=8)
    assert not site.has_ended(signal) and site.pages(signal)
    site.scrape((signal, B, 0), ("up", A, STALE))
    site.scrape((signal, B, 0), times=4)
    assert not site.has_ended(signal) and site.pages(signal)


@each_sort
@pytest.mark.parametrize(("last_words", "scrapes"), [([STALE], 1), ([STALE, 1], 1), ([], 9)])
def test_a_move_is_followed_once_the_old_target_has_gone(signal, last_words, scrapes):
    hand_over(site := Site(), signal, ("up", A, 0))
    assert not site.has_ended(signal)
    for value in last_words:
        site.scrape(("up", A, value))
    site.scrape((signal, B, 0), times=scrapes)
    assert site.has_ended(signal) and not site.pages(signal)


@each_sort
@pytest.mark.parametrize("last_word", [0, STALE], ids=["it is down", "it has moved"])
@pytest.mark.parametrize(("follow", "is_followed"), [("true", False), ("false", False), ("always", True)])
def test_with_no_up_a_move_is_followed_only_if_the_policy_declares_one_exporter_a_host(
    signal, last_word, follow, is_followed
):
    hand_over(site := SiteWithNoUp(f"follow_exporters: {follow}{POLICY}"), signal, ("up", A, last_word))
    site.scrape((signal, B, 0), times=9)
    assert (site.has_ended(signal), site.pages(signal)) == (is_followed, not is_followed)


@each_sort
def test_up_outranks_a_policy_that_declares_one_exporter_a_host(signal):
    hand_over(site := Site(f"follow_exporters: always{POLICY}"), signal, ("up", A, 0))
    assert not site.has_ended(signal)


@each_sort
@pytest.mark.parametrize("route", ["remote_write", "lines", "otlp"])
@pytest.mark.parametrize("label", ["container_id", "pod"])
@pytest.mark.parametrize("follow", ["true", "always"])
def test_a_series_with_no_job_is_followed_only_if_the_policy_declares_one_exporter_a_host(
    signal, route, label, follow
):
    site = Site(f"follow_exporters: {follow}{POLICY}")
    for address, value in [("old", 1)] * 4 + [("new", 1)] + [("new", 0)] * 15:
        site.sample(route, signal, value, EVERY_S, **{label: address})
    assert (site.has_ended(signal), site.pages(signal)) == (follow == "always", follow != "always")


def test_a_devices_series_is_followed_within_one_target():
    site, in_use = Site(), A | {"gpu": "0", "container": "train"}
    site.scrape(("heat", in_use, 1), ("up", A, 1), times=4)
    site.scrape(("heat", in_use, STALE), ("up", A, 1))
    site.scrape(("heat", A | {"gpu": "0"}, 0), ("up", A, 1), times=3)
    assert site.has_ended("heat")


def under_an_alert(signal, sender=Site):
    site = sender()
    site.scrape(("up", A, 1), times=5)
    site.alert(signal, A, is_firing=True)
    site.scrape(("up", A, 1))
    return site


@each_sort
@pytest.mark.parametrize("end", [1, STALE], ids=["it answers again", "it is removed"])
def test_an_alert_that_resolves_while_its_exporter_is_away_has_not_ended(signal, end):
    site = under_an_alert(signal)
    site.scrape(("up", A, 0))
    site.alert(signal, A, is_firing=False)
    site.scrape(("up", A, 0), times=12)
    assert not site.has_ended(signal) and site.pages(signal)
    site.scrape(("up", A, end), times=2)
    assert not site.has_ended(signal)
    site.scrape(times=3 if end is STALE else 10)
    assert site.has_ended(signal) and not site.pages(signal)


@each_sort
def test_with_no_up_an_alert_that_names_its_exporter_never_ends(signal):
    site = under_an_alert(signal, SiteWithNoUp)
    site.alert(signal, A, is_firing=False)
    site.scrape(times=12)
    assert not site.has_ended(signal)
    Site.write(site, ("up", A, 1))
    site.scrape()
    assert site.has_ended(signal)


@each_sort
def test_an_exporter_may_exit_once_its_alert_has_resolved(signal):
    site = under_an_alert(signal)
    site.alert(signal, A, is_firing=False)
    site.scrape(("up", A, 0), times=5)
    assert site.has_ended(signal)


def test_every_shard_is_dealt_an_up_and_only_its_readers_as_a_sample():
    site = Site(POLICY.replace("load:", "up:"))
    site.write(("heat", A, 1), ("up", A, 0))
    run = Samples.read(site.entries)
    run = Samples(*run.columns, run.spans, {}, targets=run.targets)
    reader, other = map(Samples.unpack, run.deal(np.ones(2, np.uint64), everyone=0b11).values())
    assert reader.series.tolist() == [site.series("heat"), site.series("up")]
    assert (other.series.tolist(), other.value.tolist()) == ([0], [0])
    assert other.target_at(0) == reader.target_at(0) == reader.target_at(1) != 0


class Life(NamedTuple):
    """An exporter at one address, which is a target from `first` until `removed`. Times are in scrapes."""

    address: str
    first: int
    died: int
    removed: int
    bad_until: int


SCRAPES = 60


def true_history(rng):
    """The lives of the exporter that sees the fault, and of another. Then when the fault ends."""
    mended = rng.choice([rng.randrange(30, 36), SCRAPES])
    if rng.random() < 0.5:  # It dies, and stays a target. The other may have a brief fault of its own.
        died = rng.randrange(8, 20)
        began = died + rng.choice([-8, -2, 0, 1, 1, 2, 3, 9])
        other = Life("other", began, SCRAPES, SCRAPES, began + rng.choice([0, 2, 5]))
        back = [Life("own", mended, SCRAPES, SCRAPES, 0)] * (mended < SCRAPES)
        return [Life("own", 0, died, mended, SCRAPES), *back, other], mended
    lives, first = [], 0
    for died in sorted(rng.sample([8, 16, 24], rng.randrange(1, 4))):
        lives.append(Life(f"own{died}", first, died, died + rng.randrange(5), mended))
        first = died + rng.randrange(3)
    return [*lives, Life("own", first, SCRAPES, SCRAPES, mended)], mended


def as_seen(lives, signal, rng):
    """Each sample that one or two servers send, after when it arrives. Each series lags by itself."""
    has_markers, observations = rng.random() < 0.7, []
    for server in rng.choice([[""], "ab"]):
        for life in lives:
            labels = {"job": "hardware", "instance": life.address + ":1", "pod": life.address, "host": "h0"}
            labels |= {"prometheus_replica": server} if server else {}
            samples = [(signal, at, int(at < life.bad_until)) for at in range(life.first, life.died)]
            samples += [("up", at, int(at < life.died)) for at in range(life.first, life.removed)]
            samples += [(signal, life.died, STALE)] * has_markers
            returns = any((one.address, one.first) == (life.address, life.removed) for one in lives)
            samples += [("up", life.removed, STALE)] * (has_markers and not returns)
            phase_s, lags_s = rng.uniform(0, 14), {name: rng.uniform(0, 25) for name in (signal, "up")}
            for name, at, value in (one for one in samples if one[1] < SCRAPES):
                ts = round(START + at * EVERY_S + phase_s, 3)
                copies_s = [0, rng.uniform(0, 40)][: 1 + (rng.random() < 0.1)]
                observations += [
                    (ts + lags_s[name] + late_s, ts, (name, labels, value)) for late_s in copies_s
                ]
    return sorted(observations, key=lambda one: one[:2])


@each_sort
@pytest.mark.parametrize("seed", range(12))
def test_nothing_ends_while_its_true_owner_is_bad_and_true_recoveries_are_seen(signal, seed):
    rng, site, has_begun = random.Random(seed), Site(), False
    lives, mended = true_history(rng)
    for arrival, ts, sample in as_seen(lives, signal, rng):
        site.expire(arrival - site.time)
        site.write(sample, ts=ts)
        if rng.random() < 0.02:
            site.restart()
        has_begun |= not site.has_ended(signal)
        assert not (has_begun and site.has_ended(signal) and site.time < START + mended * EVERY_S)
    assert has_begun and site.has_ended(signal) == (mended < SCRAPES)
    assert site.pages(signal) == (mended == SCRAPES and lives[-1].address == "other")


@each_sort
@pytest.mark.parametrize("seed", range(20))
def test_nothing_ends_while_its_true_owner_is_bad_whichever_up_is_left_out(signal, seed):
    rng, site, has_begun = random.Random(seed), Site(), False
    lives, mended = true_history(rng)
    without_up = {life.address + ":1" for life in lives if rng.random() < 0.6}
    for arrival, ts, (name, labels, value) in as_seen(lives, signal, rng):
        site.expire(arrival - site.time)
        if name != "up" or labels["instance"] not in without_up:
            site.write((name, labels, value), ts=ts)
        has_begun |= not site.has_ended(signal)
        assert not (has_begun and site.has_ended(signal) and site.time < START + mended * EVERY_S)
    assert site.has_ended(signal) or site.pages(signal) or mended == SCRAPES
