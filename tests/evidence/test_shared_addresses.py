"""A job and an address may have many `up` series: one for each host's agent, or each server of an HA pair."""

import random

import pytest

from galewatch.evidence.facts.book import FactBook
from tests.evidence.test_exporters import A, B, Site, each_sort, hand_over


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
