"""Scrape targets that share a job and an address, and those that have left a list for good."""

import pytest

from galewatch.evidence.facts.book import FactBook
from tests.discovery.test_partial_targets import Following, nodes, target
from tests.evidence.test_exporters import Site, each_sort


def with_and_without(name, reason):
    known = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize(name, [False, pytest.param(True, marks=known)])


def exporter(host, is_shared):
    return {"job": "node", "instance": "localhost:9100" if is_shared else f"{host}:9100", "host": host}


@with_and_without("is_shared", "2380: each `up` is taken to every series with its job and address")
def test_2380_a_scrape_costs_one_visit_for_each_host_under_test(is_shared, monkeypatch):
    site, visits = Site(), []
    each = [exporter(f"h{n}", is_shared) for n in range(3)]
    site.write(*(("burn_in", one, 1) for one in each))
    hear_up = FactBook.hear_up
    monkeypatch.setattr(FactBook, "hear_up", lambda *given: visits.append(hear_up(*given)))
    site.write(*(("up", one, 1) for one in each))
    assert len(visits) <= len(each)


@each_sort
@with_and_without("is_shared", "2381: another host's `up` passes for that of the alert's own exporter")
def test_2381_an_alert_ends_although_another_hosts_exporter_is_down(signal, is_shared):
    site, own = Site(), exporter("h0", is_shared)
    ups = ("up", exporter("h1", is_shared), 0), ("up", own, 1)
    site.scrape(*ups, times=5)
    for is_firing in True, False:
        site.alert(signal, own, is_firing)
        site.scrape(*ups, times=6)
    assert site.has_ended(signal)


def after_a_batch_job(monkeypatch, targets, had_batch):
    following = Following(monkeypatch)
    following.read([*nodes(), *targets, *[target("batch", "box1:9300")] * had_batch])
    following.read([*nodes(), *targets])
    return following


@with_and_without("had_batch", "2382: a departed target's lack of a label outweighs an edit of the others")
def test_2382_a_label_that_is_put_on_all_of_a_hosts_targets_counts_at_once(monkeypatch, had_batch):
    following = after_a_batch_job(monkeypatch, [target("node", "box1:9100")], had_batch)
    table = following.read([*nodes(), target("node", "box1:9100", maintenance="true")])
    assert table.hosts["box1"].labels.get("maintenance") == "true"


@with_and_without("had_batch", "2383: a departed target's last health keeps its host ready")
def test_2383_a_host_whose_targets_fail_in_turn_is_not_ready(monkeypatch, had_batch):
    def own(node, logs):
        return [target("node", "box1:9100", node), target("logs", "box1:9080", logs)]

    following = after_a_batch_job(monkeypatch, own("up", "up"), had_batch)
    following.read([*nodes(), *own("up", "down")])
    assert not following.read([*nodes(), *own("down", "down")]).hosts["box1"].ready
