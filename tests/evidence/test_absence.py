"""Absence is no evidence: silence is never health, and an old sample is no new one."""

import math
import random
from collections import defaultdict
from itertools import pairwise

import pytest

from galewatch.evidence.premises import Premises
from galewatch.gate.shard.site_health import health_of_sites
from galewatch.ingest.queries import decode_answer
from galewatch.ingest.recording_rules import RuleDetector
from galewatch.ingest.remote_write import decode_remote_write
from galewatch.ingest.scrape_dates import Query
from galewatch.policy.inventory import Host, Patch
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.sites.stand_ins import adding_stand_ins, stand_in_for
from galewatch.policy.world import Need
from tests.evidence.test_exporters import STALE
from tests.ingest.decoding import write_request
from tests.runbooks.asking import START, measure, serving
from tests.runbooks.gateway import Gateway
from tests.runbooks.site import DRAINS, policy_of

POLICY = (
    """
scrape_interval_s: 5
signals: {heat: {of: host}, ceph: {of: site}}
conditions:
  bad: {signal: heat, fires: {above: 10}, clears: {below: 1}}
  unwell: {signal: ceph, fires: {above: 10}, clears: {below: 1}}
rules: {ceph_ok: {type: wait_for, actions: [drain], condition: unwell}}"""
    + DRAINS
)


class Sites(Gateway):
    def __init__(self, policy=POLICY):
        super().__init__(policy)
        for patch in Patch([Host("east/h0", "east/r")]), adding_stand_ins(["", "east"]):
            self.head += 1
            self.observations.follow(self.world.apply(patch, self.time), self.head, self.time)
        self._read_catalog()

    def site_series(self, site="", signal="ceph"):
        return self.world.series_named(signal, None, None, stand_in_for(site))

    def is_well(self, site=""):
        health = health_of_sites(self.observations, range(PARTITIONS))["unwell"][site]
        return health.healthy_from > -math.inf

    def scrape(self, times=1, **by_exporter):
        """An exporter's name begins with its cluster's."""
        for _ in range(times):
            self.time += 5
            samples = [
                ("ceph", {"job": "ceph", "instance": f"{name}:1", "pool": name[0]}, [value])
                for name, value in by_exporter.items()
            ]
            self.take(
                decode_remote_write(write_request(*samples, start=self.time), self.reader, RuleDetector())
            )
            self.expire()
            self.restart()


@pytest.mark.parametrize(
    "last_words", [[], [STALE], [50], [math.nan] * 30], ids=["none", "stale", "bad", "NaN"]
)
@pytest.mark.parametrize("settled_by", ["its return", "its successor", "a retraction"])
def test_a_site_is_not_well_while_one_of_its_series_is_silent(last_words, settled_by):
    sites = Sites()
    sites.scrape(5, a=0, b=0)
    assert sites.is_well()
    for value in last_words:
        sites.scrape(a=0, b=value)
    sites.scrape(60, a=0)
    assert not sites.is_well() and sites.observations.lost_firing(sites.time) == [sites.site_series()]
    if settled_by == "a retraction":
        sites.retract([sites.site_series()], 1, sites.head)
    sites.scrape(4, a=0, **{"its return": {"b": 0}, "its successor": {"b2": 0}}.get(settled_by, {}))
    assert sites.is_well() and not sites.observations.lost_firing(sites.time)


@pytest.mark.parametrize(("together", "is_replaced"), [(3, True), (40, False)])
def test_an_exporter_replaces_one_that_it_overlapped_only_briefly(together, is_replaced):
    sites = Sites()
    sites.scrape(30, a=0)
    sites.scrape(together, a=0, a2=0)
    sites.scrape(a=STALE, a2=0)
    sites.scrape(3, a2=0)
    assert sites.is_well() == is_replaced


@pytest.mark.parametrize("stand_ins", [["a2"], ["a2", "a3"]])
def test_an_exporter_that_fails_over_and_back_leaves_no_series_missing(stand_ins):
    sites = Sites()
    sites.scrape(30, a=0)
    for old, new in pairwise(["a", *stand_ins, "a"]):
        sites.scrape(**{old: STALE})
        sites.scrape(4, **{new: 0})
        assert sites.is_well()
    sites.scrape(30, a=0)
    assert sites.is_well() and not sites.observations.lost_firing(sites.time)


def test_an_exporter_that_is_back_beside_its_stand_in_does_not_replace_it_later():
    sites = Sites()
    sites.scrape(30, a=0)
    sites.scrape(a=STALE)
    sites.scrape(4, a2=0)
    sites.scrape(30, a=0, a2=0)
    sites.scrape(a=0, a2=STALE)
    sites.scrape(30, a=0)
    assert not sites.is_well()


@pytest.mark.parametrize(
    ("second", "together", "is_awaited"), [("a2", 3, False), ("a2", 40, True), ("b", 3, True)]
)
def test_a_second_exporter_of_one_system_is_awaited_only_once_it_has_lasted(second, together, is_awaited):
    sites = Sites()
    sites.scrape(30, a=0)
    sites.scrape(together, a=0, **{second: 0})
    sites.scrape(a=0, **{second: STALE})
    sites.scrape(30, a=0)
    assert sites.is_well() != is_awaited


@pytest.mark.parametrize("ends_by", [{"a2": STALE}, {}], ids=["stale", "silence"])
def test_one_exporters_replacement_does_not_stand_in_for_another_that_is_silent(ends_by):
    sites = Sites()
    sites.scrape(30, a=0, a2=0)
    sites.scrape(a=STALE, a2=0)
    for reporting in [{"a2": 0}] + [{"a2": 0, "a3": 0}] * 5 + [{"a3": 0} | ends_by] + [{"a3": 0}] * 40:
        sites.scrape(**reporting)
        assert not sites.is_well()


def test_one_of_several_exporters_has_moved_once_the_others_have_outlasted_the_overlap():
    sites = Sites()
    sites.scrape(30, a=0, a2=0)
    sites.scrape(a=STALE, a2=0)
    sites.scrape(5, a2=0)
    for _ in range(26):
        sites.scrape(a2=0, a3=0)
        assert not sites.observations.lost_firing(sites.time)
    assert sites.is_well()


def test_one_new_exporter_does_not_replace_two():
    sites = Sites()
    sites.scrape(5, a=0, a2=0)
    sites.scrape(a=STALE, a2=STALE)
    sites.scrape(5, a3=0)
    assert not sites.is_well()


def test_an_aggregate_shows_a_site_well_only_with_all_the_series_that_it_has_had(tmp_path):
    """The second series is away for ten minutes."""
    history = {
        'health{of="a"}': [0] * 74,
        'health{of="b"}': [0] * 12 + [None] * 40 + [0] * 60,
    }
    sites, found = Sites(POLICY.replace("of: site", "of: site, query: max(health)")), []
    query, shift = Query.all_of(sites.world.policy)["ceph"], sites.time - START
    with serving(tmp_path, history) as ask:
        for now in range(START + 1, START + 15 * 70, 15):
            sites.time = now + shift
            for one in (measured := measure(ask, query, now)):
                one.ts += shift
            sites.take(decode_answer("ceph", measured, sites.reader, sites.time))
            sites.expire()
            found.append((sites.is_well(), bool(sites.observations.lost_firing(sites.time))))
    assert (found[11], set(found[32:52]), found[-1]) == ((True, False), {(False, True)}, (True, False))


class Life:
    """Two sites. Each has a host with two disks, and two storage clusters. This keeps what was truly sent."""

    def __init__(self, seed):
        self.draw, self.sites, self.newest = random.Random(seed), Sites(), {}
        self.keys = [
            (what, site, which) for what in ("heat", "ceph") for site in ("", "east") for which in (1, 2)
        ]
        self.moods = dict.fromkeys(self.keys, "well")
        self.sent = {key: [] for key in self.keys}
        """The date and value of each sample that stands, up to the last timely one."""
        self.replayed = defaultdict(list)
        self.backlogs = {key: [] for key in self.keys}

    def scrape(self):
        self.sites.time += 5
        for key, mood in self.moods.items():
            backlog, sent = self.backlogs[key], self.sent[key]
            if mood == "cut off":
                backlog.append(self.sites.time)
            elif mood == "replaying" and backlog and sent and self.sites.time - backlog[0] > 40:
                self.replayed[key].append((dated := backlog.pop(0), 0))
                self.send(key, 0, self.sites.time - dated)
            elif mood in ("well", "bad"):
                backlog.clear()
                self.send(key, value := 50 * (mood == "bad"))
                sent += [*self.replayed.pop(key, ()), (self.sites.time, value)]
        self.sites.expire()

    def send(self, key, value, ago_s=0.0):
        what, site, which = key
        subject = {"host": f"{site}/h0".lstrip("/")} if what == "heat" else {"tenant": stand_in_for(site)}
        self.newest[key] = max(self.newest.get(key, 0), self.sites.time - ago_s)
        self.sites.send(what, value, gap_s=0, ago_s=ago_s, variant=which << 16, **subject)

    def disturb(self):
        draw, sites = self.draw, self.sites
        what, site, _ = key = draw.choice(self.keys)
        roll = draw.random()
        if roll < 0.7:
            choices = (
                ["replaying"] if self.moods[key] == "cut off" else ["well"] * 4 + ["bad", "silent", "cut off"]
            )
            self.moods[key] = draw.choice(choices)
        elif roll < 0.8:
            sites.restart()
        elif roll < 0.9:
            threshold = f"above: {draw.randrange(5, 40)}"
            sites.edit(policy_of(POLICY.replace("above: 10", threshold)))
        else:
            host = f"{site}/h0".lstrip("/")
            sites.retract(
                [sites.series("heat", host) if what == "heat" else sites.site_series(site)], 1, sites.head
            )
            for which in 1, 2:
                self.sent[what, site, which], self.replayed[what, site, which] = [], []

    def may_undo(self, site):
        need = Need("undrain", f"{site}/h0".lstrip("/"))
        return Premises(need, self.sites.observations, self.sites.time).symptoms() is not None

    def owes(self, key):
        """Whether it has had three bad samples in as many scrapes, and no three healthy ones since."""
        sent, owes = self.sent[key], False
        for run in zip(sent, sent[1:], sent[2:], strict=False):
            values = {value for _, value in run}
            owes = values != {0} and (owes or (values == {50} and run[2][0] - run[0][0] == 10))
        return owes

    def is_unwell_or_silent(self, key):
        return self.sent[key] and (self.owes(key) or self.sites.time - self.newest[key] > 120)


@pytest.mark.parametrize("seed", range(20))
def test_only_timely_healthy_samples_support_an_undo_or_end_a_wait_and_those_always_do(seed):
    life, has_owed = Life(seed), False
    for _ in range(300):
        life.scrape()
        for key in life.keys:
            what, site, _ = key
            has_owed |= life.owes(key)
            if what == "heat":
                assert not (life.may_undo(site) and life.owes(key))
            else:
                assert not (life.sites.is_well(site) and life.is_unwell_or_silent(key))
        if life.draw.random() < 0.25:
            life.disturb()
    life.moods = dict.fromkeys(life.keys, "well")
    for _ in range(4):
        life.scrape()
    assert has_owed and all(life.may_undo(site) and life.sites.is_well(site) for site in ("", "east"))
