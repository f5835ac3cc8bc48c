"""What is left of bugs 2380 and 2381: `up` series that name no host, pod, tenant or service."""

import pytest

from galewatch.evidence.facts.book import FactBook
from tests.evidence.test_exporters import Site
from tests.evidence.test_shared_addresses import after_an_alert, local

BARE = {"job": "node", "instance": "localhost:9100"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2380: equal labels pass for one exporter's")
def test_2380_agents_whose_ups_have_equal_labels_cost_no_more_than_others(monkeypatch):
    site, visits, hear_up = Site(), [], FactBook.hear_up
    site.write(*(("burn_in", local(f"h{n}"), 1) for n in range(3)))
    monkeypatch.setattr(FactBook, "hear_up", lambda *given: visits.append(hear_up(*given)))
    for _ in range(40):
        site.expire(0.1)
        site.write(("up", BARE, 1))
    assert len(visits) < 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2381: a `cluster` label names no owner")
def test_2381_an_alert_ends_although_another_clusters_exporter_is_down():
    ups = [("up", BARE | {"cluster": "east"}, 1), ("up", BARE | {"cluster": "west"}, 0)]
    assert after_an_alert("heat", local("h0") | {"cluster": "east"}, [ups] * 12).has_ended("heat")
