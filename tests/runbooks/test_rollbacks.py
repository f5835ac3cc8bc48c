"""Rollbacks that rest on a rate, or on a run with a span."""

import random

import pytest
from msgspec.structs import replace

from galewatch.evidence.event import Event
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.policy.inventory import Instance, Patch
from tests.runbooks.site import SERVICES, Site

POLICY = """
signals: {errors: {of: instance, %s}, deploy: {of: service, role: deploy}}
conditions: {failing: {signal: errors, fires: {above: 5}, clears: {below: 1}, reset_by_deploy: true, %s}}
actions:
  revert: {target: service, reverts_deploy_within_s: 900, when: [{condition: failing, is: firing}]}
"""


def rollbacks(site, story, is_counter=False):
    """Each part of the story is a version, its errors a second, and how many seconds it runs."""
    total = 0
    for version, errors, seconds in story:
        site.send([Event(site.time, "deploy", "cart", text=version)])
        for _ in range(seconds):
            site.wait(1)
            total = total * is_counter + errors
            site.send([Event(site.time, "errors", "cart", host, value=total) for host in ("h0", "h2", "h4")])
    return [(one.params["from"], one.params["to"]) for one in site.actions.values()]


def test_a_deploy_whose_counter_rises_is_rolled_back():
    story = [("v1", 0, 100), ("v2", 100, 30)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == [("v2", "v1")]


def test_errors_that_linger_in_a_rates_window_are_not_blamed_on_the_fix():
    story = [("v1", 0, 100), ("v2", 0, 910), ("v2", 100, 100), ("v3", 0, 150)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == []


def test_a_span_is_counted_from_the_deploy():
    story = [("v1", 0, 30), ("v1", 9, 25), ("v2", 9, 25)]
    assert rollbacks(Site(POLICY % ("", "for_s: 30")), story) == []
    assert rollbacks(Site(POLICY % ("", "for_s: 30")), [("v1", 0, 30), ("v2", 9, 40)]) == [("v2", "v1")]


@pytest.mark.parametrize("seed", range(24))
def test_a_rate_blames_a_version_for_its_own_errors_alone_and_does_so_at_once(seed):
    """The version before may have had a burst that was too brief to fire."""
    r, is_bad = random.Random(seed), seed % 2
    rate_s = r.choice([20, 60])
    story = [("v1", 0, rate_s + r.randint(10, 30)), ("v1", r.choice([500, 5000]), r.randint(0, 2))]
    story.append(("v2", 1000, 8) if is_bad else ("v2", r.choice([0, 0.5, 4]), rate_s + 20))
    site = Site(POLICY % (f"rate_s: {rate_s}", ""))
    assert rollbacks(site, story, is_counter=True) == [("v2", "v1")] * is_bad


@pytest.mark.parametrize(("errors", "is_failing"), [(0, False), (1000, True)])
def test_a_rates_verdict_on_a_brief_version_rests_on_its_own_errors(errors, is_failing):
    site = Site(POLICY % ("rate_s: 60", ""))
    rollbacks(site, [("v1", 0, 70), ("v1", 500, 2), ("v2", errors, 4), ("v3", 0, 1)], is_counter=True)
    verdict = site._gate.shard.observations.notices("cart")[-1].before
    assert (bool(verdict.failing), bool(verdict.doubted)) == (is_failing, not is_failing)


@pytest.mark.parametrize(("line", "expected"), [("fine", 0), ("panic", 1)])
def test_a_pattern_blames_a_version_for_its_own_lines_alone(line, expected):
    site = Site(POLICY % ("pattern: panic, within_s: 60", "samples: 3"))
    for version, text, seconds in ("v1", "fine", 10), ("v1", "panic", 1), ("v2", line, 10):
        site.wait(0.5)
        site.send([Event(site.time, "deploy", "cart", text=version)])
        for _ in range(seconds):
            site.wait(1)
            lines = [(host, f"{text} {site.time} {n}") for host in ("h0", "h2", "h4") for n in range(6)]
            site.send([Event(site.time, "errors", "cart", host, text=its) for host, its in lines])
    assert len(site.actions) == expected


def test_2393_a_hotfix_whose_own_errors_pass_the_threshold_is_rolled_back():
    story = [("v1", 0, 100), ("v2", 0, 910), ("v2", 1000, 20), ("v3", 1000, 10)]
    assert rollbacks(Site(POLICY % ("rate_s: 60", "")), story, is_counter=True) == [("v3", "v2")]


@pytest.mark.parametrize("is_bad", [False, True])
@pytest.mark.parametrize(
    "pods",
    ["unlisted", "by host", "by host, later", "by host, beside", "new names", "same names", "same, later"],
)
@pytest.mark.parametrize("meter", ["rate_s: 60", "pattern: panic, within_s: 60"])
def test_2393_a_hotfix_answers_for_its_own_errors_alone_however_it_comes(meter, pods, is_bad):
    def named(host, version):
        return f"cart-{host}" + ("" if pods.startswith("same") else version)

    def list_pods(version, on, *older):
        listed = tuple(Instance(named(host, its), host, its) for host in on for its in (version, *older))
        cart = replace(SERVICES[0], version=version, hosts=on, instances=listed)
        site.order(records.Change(records.pack_patch(Patch(services=[cart]))))
        site.series = SeriesIndex((world := site._gate.world).catalog, world.policy.signals)
        site.series.follow(world.catalog.version, [], world.present)

    def run(version, errors, seconds):
        for _ in range(seconds // 2):
            site.wait(2)
            totals[version] = totals.get(version, 0) + 500 * errors
            said = [{"value": totals[version]}]
            if "pattern" in meter:
                said = [{"text": f"panic {site.time} {n}"} for n in range(errors)] or [{"text": "fine"}]
            for host in hosts:
                pod = None if pods.startswith(("unlisted", "by host")) else named(host, version)
                site.send([Event(site.time, "errors", "cart", host, instance=pod, **its) for its in said])

    def deploy(version, old, errors):
        site.wait(0.5)
        site.send([Event(site.time, "deploy", "cart", text=version)])
        if pods != "unlisted":
            if pods.endswith("beside") and old != version:
                list_pods(version, hosts, old)
            run(old, errors, 10 * bool(errors))  # Old pods outlast the notice.
            site.wait(0.5)
            if pods.endswith("later"):
                list_pods(version, ())
                site.wait(3)
            list_pods(version, hosts)

    site, hosts, totals = Site(POLICY % (meter, "")), ("h0", "h2", "h4"), {}
    deploy("v1", "v1", 0)
    run("v1", 0, 80)
    site.order(records.Stop(True))
    deploy("v2", "v1", 0)
    run("v2", 3, 80)
    deploy("v3", "v2", 3)
    site.order(records.Stop(False))
    needs_a_window = "rate_s" in meter and pods not in ("unlisted", "same names")  # Its series are new.
    run("v3", 3 * is_bad, 20 if is_bad and not needs_a_window else 100)
    assert [(one.params["from"], one.params["to"]) for one in site.actions.values()] == [
        ("v3", "v1")
    ] * is_bad
