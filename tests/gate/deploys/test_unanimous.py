"""The shortcuts in judging a version change no verdict."""

import random
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from galewatch.evidence.conditions.conditions import LATE_S
from galewatch.evidence.deploys.judging import unanimous
from galewatch.evidence.deploys.judging.unanimous import Review, unanimous_verdict
from galewatch.evidence.deploys.judging.verdicts import VersionJudge
from galewatch.evidence.deploys.storage import instance_periods
from galewatch.evidence.deploys.updates import deploys, moves
from galewatch.policy.inventory import Patch
from tests.evidence.histories import ALL_LAGS, SHORT_LAGS, Fold, outcome
from tests.gate.pods import Web, pods

SEEDS = 600


def churn(seed):
    """A service whose instances move between its deploys. Yields the fold after each step."""
    rng, stint = random.Random(seed), SimpleNamespace(version="v1", kind="good")
    shape = rng.choice(["hosts", "listed", "unversioned"])
    fold = Fold(SimpleNamespace(shape=shape, width=40, stints=[stint]))
    world, now, version, hosts = fold.observations.world, 1000.0, "v1", fold.hosts[: rng.randint(1, 4)]

    def place():
        listed = {"version": version} if shape == "listed" else {}
        instances = [{"id": f"{host}-{listed.get('version')}", "host": host} | listed for host in hosts]
        service = fold.service | ({"instances": instances} if fold.is_listed else {"hosts": hosts})
        patch = msgspec.convert({"services": [service | {"version": version}]}, Patch)
        fold.observations.follow(world.apply(patch, now), fold.position, now)
        return world.series_about("error_rate", "service", "s")

    reporting = place()
    fold.step(now := now + rng.choice([1, 400]))
    for _ in range(40):
        now, draw = now + rng.choice([2, 2, 2, 20]), rng.random()
        late = reporting
        if draw < 0.1:
            fold.notice(now, now - rng.choice([0, 0, 5]), version := f"v{rng.randint(1, 9)}")
        elif draw < 0.25:
            hosts = [*hosts[1:], rng.choice([one for one in fold.hosts if one not in hosts])]
            reporting = place()
        for series in late:
            for variant in range(1 + seed % 2) if rng.random() < 0.9 else ():
                value = 0.5 * (rng.random() < seed % 5 / 6)
                fold.waiting.append((series, now - 0.5 - variant / 4, value, variant, 0, None))
        fold.step(now)
        yield fold


def test_a_unanimous_verdict_is_the_one_that_the_judge_would_give(monkeypatch):
    found = Counter()

    def checked(observations, service, ledger, first, notice, time):
        if usual := unanimous_verdict(observations, service, ledger, first, notice, time):
            judge = VersionJudge(observations, service, ledger, time)
            assert replace(usual[0], is_unanimous=False) == judge.verdict(first, notice, [])
            found["moved" if ledger.departed else "still"] += 1
        return usual

    monkeypatch.setattr(unanimous, "unanimous_verdict", checked)
    for seed in range(20):
        outcome(seed, SHORT_LAGS if seed % 2 else ALL_LAGS)
    for seed in range(SEEDS):
        list(churn(seed))
    assert min(found["moved"], found["still"]) >= 20


def verdicts(seed):
    return [one.before for fold in churn(seed) for one in fold.observations.notices("s") if one.before]


def test_the_next_versions_samples_do_not_make_a_version_fail():
    """v1's failing host is replaced, and the new one becomes well. Under v5 its errors flicker."""
    first = [one for one in verdicts(5304) if (one.version, one.end) == ("v1", 1458)]
    assert first and not any(one.failing for one in first)


def test_late_samples_say_the_same_whenever_they_are_filed(monkeypatch):
    lazy = list(map(verdicts, range(SEEDS)))
    monkeypatch.setattr(instance_periods, "UNFILED_MAX", 1)
    assert list(map(verdicts, range(SEEDS))) == lazy


def test_judging_a_unanimous_verdict_again_after_a_move_would_find_no_failure(monkeypatch):
    """It could only wait in vain, because a trace has blurred since."""

    def conclusions(seed):
        return [(one.failing, one.heard, () if one.only_waits else one.doubted) for one in verdicts(seed)]

    lazy = list(map(conclusions, range(SEEDS)))
    for module in deploys, moves:
        monkeypatch.setattr(module, "is_settled", lambda *_: False)
    assert list(map(conclusions, range(SEEDS))) == lazy


@pytest.mark.parametrize("lag_s", [12, 40])
def test_samples_that_lag_behind_a_rollout_do_not_multiply_its_verdicts(lag_s, monkeypatch):
    old, new = pods("v1", range(3)), pods("v2", range(3))
    web, judged, verdict = Web(3, old), [], Review.verdict
    web.scrape(old, times=30, age_s=lag_s)
    monkeypatch.setattr(Review, "verdict", lambda *given: judged.append(1) or verdict(*given))
    web.update(new, old, version="v2")
    for _ in range(lag_s // 2):
        web.scrape(old, times=1, age_s=lag_s)
    web.deploy("v2", age_s=lag_s)
    web.scrape(bad=new, age_s=lag_s)
    assert len(judged) <= 3 + lag_s // deploys.IDLE_POLL_S
    web.scrape(bad=new, age_s=lag_s, times=6 * (lag_s > LATE_S))  # Until then, they may be a backlog.
    assert web.proposed == ("v2", "v1")
