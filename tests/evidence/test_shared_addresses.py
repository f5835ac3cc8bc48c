"""A job and an address may have many `up` series: one for each host's agent, or each server of an HA pair."""

import random

import pytest

from galewatch.evidence.facts.book import FactBook
from tests.evidence.test_exporters import NODE, POLICY, A, B, Site, each_sort, hand_over


def local(host):
    return {"job": "node", "instance": "localhost:9100", "host": host}


def seen_by(server, value, **more):
    return "up", A | {"prometheus_replica": server} | more, value


def after_an_alert(signal, labels, scrapes):
    """It fires for three scrapes, and is resolved for the rest."""
    site = Site()
    for turn, ups in enumerate(scrapes):
        if turn in (0, 3):
            site.alert(signal, labels, is_firing=not turn)
        site.scrape(*ups)
    return site


@pytest.mark.parametrize("first", [0, 3], ids=["with their own", "with only others'"])
def test_a_scrape_costs_at_most_one_visit_for_each_host_under_test(first, monkeypatch):
    site, visits, ups = Site(), [], [("up", local(f"h{n}"), 1) for n in range(first, 40)]
    site.write(*(("burn_in", local(f"h{n}"), 1) for n in range(3)))
    hear_up = FactBook.hear_up
    monkeypatch.setattr(FactBook, "hear_up", lambda *given: visits.append(hear_up(*given)))
    site.scrape(*ups)
    assert len(visits) < len(ups) * 3 / 2  # The first scrape shows that the address is shared.
    visits.clear()
    site.scrape(*ups)
    assert len(visits) == 3 - first


@each_sort
@pytest.mark.parametrize("seed", range(8))
def test_only_its_own_hosts_up_holds_an_alert(signal, seed):
    rng, own = random.Random(seed), seed % 2
    ups = [("up", local(f"h{n}"), 1 - own if n else own) for n in range([2, 5, 12, 40][seed // 2])]
    site = after_an_alert(signal, local("h0"), [rng.sample(ups, len(ups)) for _ in range(9)])
    assert site.has_ended(signal) == own


@each_sort
@pytest.mark.parametrize("place", [{}, {"node": "h3"}], ids=["nowhere", "on another host"])
def test_an_exporter_that_reports_on_other_hosts_is_still_known_by_its_up(signal, place):
    down = "up", {"job": A["job"], "instance": A["instance"]} | place, 0
    assert not after_an_alert(signal, A, [[down]] * 12).has_ended(signal)
    hand_over(site := Site(), signal, down)
    site.scrape((signal, B, 0), down, times=8)
    assert not site.has_ended(signal)


@each_sort
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize(
    ("seen_by_a", "ends"),
    [([1] * 9, True), ([0] * 6 + [1] * 7, True), ([0] * 9 + [1] * 3, False), ([1, 1, 0] * 4 + [1], False)],
    ids=["always", "again", "only lately", "now and then"],
)
def test_an_alert_ends_if_one_server_of_a_pair_steadily_reaches_its_exporter(signal, order, seen_by_a, ends):
    site = after_an_alert(signal, A, [[seen_by("a", up), seen_by("b", 0)][::order] for up in seen_by_a])
    assert site.has_ended(signal) == ends


@each_sort
def test_another_clusters_server_does_not_vouch_for_an_exporter(signal):
    ups = [seen_by("a", 1, cluster="east"), seen_by("b", 0, cluster="west")]
    assert not after_an_alert(signal, A | {"cluster": "west"}, [ups] * 12).has_ended(signal)


BARE = {"job": "node", "instance": "localhost:9100"}


@pytest.mark.parametrize("labels", [{}, {"cluster": "east"}])
@pytest.mark.parametrize(("spread_s", "delay_s"), [(15, 0), (15, 5), (0, 0)])
def test_agents_whose_ups_have_equal_labels_soon_cost_no_visits(labels, spread_s, delay_s, monkeypatch):
    site, visits, hear_up, rng = Site(), [], FactBook.hear_up, random.Random(0)
    site.write(*(("burn_in", local(f"h{n}") | labels, 1) for n in range(3)))
    monkeypatch.setattr(FactBook, "hear_up", lambda *given: visits.append(hear_up(*given)))
    offsets = [rng.uniform(0, spread_s) for _ in range(1000)]
    for _ in range(2):
        visits.clear()
        site.expire(15)
        for offset in sorted(offsets, key=lambda one: one + rng.uniform(0, delay_s)):
            site.write(("up", BARE | labels, 1), ts=site.time - 15 + offset)
    assert not visits


@each_sort
def test_one_exporters_retries_and_backlog_are_not_taken_for_many_agents(signal):
    site = after_an_alert(signal, local("h0"), [[("up", BARE, 0)] * 20] * 12)
    for ago_s in range(300, 0, -1):
        site.write(("up", BARE, 0), ts=site.time - ago_s)
    site.scrape(("up", BARE, 0), times=12)
    assert not site.has_ended(signal)


@each_sort
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("own", [0, 1])
def test_only_its_own_clusters_up_holds_an_alert(signal, order, own):
    ups = [("up", BARE | {"cluster": "east"}, own), ("up", BARE | {"cluster": "west"}, 1 - own)][::order]
    assert after_an_alert(signal, local("h0") | {"cluster": "east"}, [ups] * 12).has_ended(signal) == own


@each_sort
@pytest.mark.parametrize("seed", range(12))
def test_its_own_clusters_up_counts_among_many_and_after_a_gap(signal, seed):
    rng, own = random.Random(seed), seed % 2
    clusters, missed = [(20, 0), (60, 0), (6, 30)][seed % 3]
    others = [("up", BARE | {"cluster": f"c{n}"}, 1 - own) for n in range(1, clusters)]
    before, after = ([*others, ("up", BARE | {"cluster": "c0"}, up)] for up in (1, own))
    site = Site(POLICY.replace("signal: heat,", "signal: heat, samples: 1,"))
    labels = local("h0") | {"cluster": "c0"}
    for ups in [before] * 2 + [others] * missed + [before] * 2:
        site.alert(signal, labels, is_firing=True)
        site.scrape(*rng.sample(ups, len(ups)))
    site.scrape(*after)
    site.alert(signal, labels, is_firing=False)
    site.scrape(*after, times=6)
    assert site.has_ended(signal) == own


def among_agents(signal, alert, agents, count, down, every_s=15):
    """An alert has resolved 90 s ago, just after the `down` agents began to fail.
    Returns the site, and what runs more scrapes."""
    site = Site(POLICY.replace("signal: heat,", "signal: heat, samples: 1,"))

    def run(seconds, down):
        for _ in range(seconds // every_s):
            for n in range(count):
                site.expire(every_s / count)
                site.write(("up", BARE | agents(n), int(n not in down)))
            site.write(("load", NODE, 0))
            site.restart()

    site.alert(signal, local("h0") | alert, is_firing=True)
    run(30, ())
    run(every_s, down)
    site.alert(signal, local("h0") | alert, is_firing=False)
    run(90, down)
    return site, run


UNTOLD = {
    "equal": ({}, lambda n: {}),
    "of one site": ({"env": "prod"}, lambda n: {"env": "prod", "agent": f"a{n}"}),
    "by a label that the alert lacks": ({}, lambda n: {"agent": f"a{n}"}),
    "by one of the alert's labels": ({"agent": "a17", "team": "db"}, lambda n: {"agent": f"a{n}"}),
    "by their pods": ({}, lambda n: {"pod": f"agent-{n}"}),
}


@each_sort
@pytest.mark.parametrize("fleet", UNTOLD)
def test_any_failure_holds_an_alert_whose_own_up_is_lost_among_many(signal, fleet):
    site, run = among_agents(signal, *UNTOLD[fleet], 30, down=[17], every_s=5)
    assert not site.has_ended(signal)
    run(60, [17])
    assert not site.has_ended(signal) and site.pages(signal)
    run(200, ())
    assert site.has_ended(signal)


@each_sort
@pytest.mark.parametrize("fleet", UNTOLD)
def test_an_alert_ends_among_many_that_answer_and_a_later_failure_does_not_hold_it(signal, fleet):
    site, run = among_agents(signal, *UNTOLD[fleet], 30, down=(), every_s=5)
    assert site.has_ended(signal)
    run(10, [17])
    assert site.has_ended(signal)


@each_sort
@pytest.mark.parametrize("count", [2, 30])
@pytest.mark.parametrize("down", [0, 1])
def test_any_label_that_an_alert_shares_with_an_up_names_its_site(signal, count, down):
    alert = {"hall": "1", "severity": "page", "device": "sda"}
    site, _ = among_agents(signal, alert, lambda n: {"hall": f"{n}"}, count, [down])
    assert site.has_ended(signal) == (down != 1)


def test_the_failures_of_many_agents_cost_about_one_visit_a_second(monkeypatch):
    site, visits, hear_up = Site(), [], FactBook.hear_up
    site.write(("burn_in", local("h0"), 1))
    monkeypatch.setattr(FactBook, "hear_up", lambda *given: visits.append(hear_up(*given)))
    for _ in range(2):
        visits.clear()
        site.expire(15)
        for n in range(1000):
            site.write(("up", BARE, 0), ts=site.time - 15 + 0.015 * n)
    assert 0 < len(visits) <= 16


@pytest.mark.parametrize("resolved_for_s", [60, 5])
def test_an_alert_holds_between_two_failed_scrapes_of_its_exporter(resolved_for_s):
    site = Site(POLICY.replace("resolved_for_s: 60", f"resolved_for_s: {resolved_for_s}"))
    site.alert("burn_in", local("h0"), is_firing=True)
    for turn in range(6):
        site.write(("up", BARE, 0))
        if not turn:
            site.alert("burn_in", local("h0"), is_firing=False)
        site.expire(1)
        site.write(("up", BARE, 1))
        for _ in range(7):
            site.expire(2)
            site.write(("load", NODE, 0))
    assert not site.has_ended("burn_in")
