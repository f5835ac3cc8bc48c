"""A scraper goes on naming a version that was rolled back, because it was put straight back."""

import random

import pytest

from galewatch.evidence.deploys.updates import timeline
from galewatch.evidence.event import Event
from tests.gate.pods import Web

HOSTS = range(3)


def rolled_back():
    web = Web(3)
    web.scrape(HOSTS)
    web.deploy("v2")
    web.scrape(bad=HOSTS)
    web.deploy("v2")
    web.roll_back(("v2", "v1"))
    return web


def after_bad_v3(web, repeats=0):
    for _ in range(1 + repeats):
        web.deploy("v3")
    web.scrape(bad=HOSTS)
    return web.proposed


@pytest.mark.parametrize("repeats_of_v3", [0, 25])
@pytest.mark.parametrize("repeats", [3, 25])
def test_a_version_that_has_been_well_since_it_came_again_is_gone_back_to(repeats, repeats_of_v3):
    web = rolled_back()
    for _ in range(repeats):
        web.deploy("v2")
        web.scrape(HOSTS, times=8)
    assert after_bad_v3(web, repeats_of_v3) == ("v3", "v2")


def test_samples_among_merged_repeats_may_be_the_restored_versions():
    web = rolled_back()
    web.scrape(HOSTS)
    web.deploy("v2")
    for _ in range(25):
        web.wait(10)
        web.deploy("v2")
    assert after_bad_v3(web) != ("v3", "v2")


class NamedPods(Web):
    """Only telemetry names its pods, and they keep their names."""

    def _event(self, name, value, age_s):
        return Event(self.time - age_s, "error_rate", "web", f"h{name}", value=value, instance=f"p{name}")


@pytest.mark.parametrize("repeats", [3, 25])
@pytest.mark.parametrize("has_healed", [False, True])
def test_pods_that_failed_right_through_the_rollback_count_against_its_version(repeats, has_healed):
    web, pods = NamedPods(4), range(4)
    web.scrape(pods)
    web.deploy("v2")
    web.scrape(pods[3:], pods[:3])
    web.deploy("v2")
    web.roll_back(("v2", "v1"))
    for _ in range(repeats):
        web.deploy("v2")
        web.scrape(*([pods] if has_healed else [pods[3:], pods[:3]]), times=8)
    web.deploy("v3")
    web.scrape(pods)
    web.scrape(bad=pods)
    assert web.proposed == (("v3", "v2") if has_healed else None)


def outcome(seed):
    r, web = random.Random(seed), rolled_back()
    web.scrape(HOSTS, times=r.choice([0, 0, 3]))
    for _ in range(r.randint(1, 3)):
        kind, times = r.choice(["well", "well", "bad", "mute"]), r.choice([1, 3])
        for _ in range(r.choice([1, 3, 14])):
            web.deploy("v2")
            web.scrape(HOSTS if kind == "well" else (), HOSTS if kind == "bad" else (), times)
    return after_bad_v3(web, r.choice([0, 14]))


@pytest.mark.parametrize("seed", range(12))
def test_merging_repeats_never_changes_where_a_rollback_goes(seed, monkeypatch):
    merged = outcome(seed)
    monkeypatch.setattr(timeline, "REPEATS_MAX", 1000)
    assert merged in (None, outcome(seed))


def test_a_version_is_gone_back_to_if_all_its_healthy_samples_lie_among_merged_repeats():
    web = rolled_back()
    for _ in range(3):
        web.deploy("v2")
        web.scrape(HOSTS, times=1)
    for _ in range(25):
        web.deploy("v2")
        web.wait(2.1)
    assert after_bad_v3(web) == ("v3", "v2")
