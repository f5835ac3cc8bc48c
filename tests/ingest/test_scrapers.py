"""Several scrapers of one `job` and `instance`, which are reloaded and restarted."""

import random

import pytest

from galewatch.gateway.backend.ups import SharedUp, Ups
from galewatch.ingest.remote_write import decode_remote_write
from tests.ingest.decoding import STALE, write_request
from tests.ingest.test_disputes import new_reader

TARGET = {"job": "quota", "instance": "exporter:8080", "namespace": "monitoring"}


def scrape(reader, ts, added, *own, value=1, up=True):
    """The tenant that each series is charged to. As in Prometheus, `up` comes last."""
    series = [("quota_used", TARGET | added | its, [value]) for its in own]
    body = write_request(*series, *[("up", TARGET | added, [value])] * up, start=ts)
    return [one.tenant for one in decode_remote_write(body, reader, None).series[: len(own)]]


@pytest.mark.parametrize("seed", range(30))
def test_no_series_is_charged_to_the_wrong_tenant_and_only_a_restart_leaves_doubt(seed):
    draw, reader = random.Random(seed), new_reader()

    def configured(cluster):
        return {"cluster": cluster} | draw.choice([{}, {"tenant": "platform"}, {"tenant": "ops"}])

    scrapers = {cluster: configured(cluster) for cluster in ("east", "west", "north")}
    restarted_at = dict.fromkeys(scrapers, -1000)
    for ts in range(10, 3000, 20):
        cluster, event = draw.choice(list(scrapers)), draw.random()
        if event < 0.03:
            reader = new_reader()
        elif event < 0.06:
            scrapers[cluster], restarted_at[cluster] = configured(cluster), ts
        elif event < 0.2:
            old, scrapers[cluster] = scrapers[cluster], configured(cluster)
            if old != scrapers[cluster]:
                scrape(reader, ts - 2, scrapers[cluster])
                scrape(reader, ts - 1, old, value=STALE)
        added, own = scrapers[cluster], {"exported_namespace": draw.choice(["shop", "edge", f"new{ts}"])}
        if "tenant" not in added:
            own["tenant"] = draw.choice(["acme", "platform"])
        truth = own.get("tenant", own["exported_namespace"])
        allowed = [truth, None] if ts <= restarted_at[cluster] + 600 else [truth]
        assert scrape(reader, ts, added, own)[0] in allowed


def test_an_old_ups_stale_marker_says_nothing_of_the_new_labels():
    reader, shop = new_reader(), {"exported_namespace": "shop"}
    scrape(reader, 1, {})
    assert scrape(reader, 2, {"tenant": "platform"}, shop) == ["shop"]
    scrape(reader, 3, {}, value=STALE)
    assert scrape(reader, 4, {"tenant": "platform"}, shop, up=False) == ["shop"]


def test_two_scrapers_that_differ_only_in_the_added_label_are_told_apart():
    reader = new_reader()
    for ts in 1, 3, 5:
        assert scrape(reader, ts, {"tenant": "platform"}, {"exported_namespace": "shop"}) == ["shop"]
        assert scrape(reader, ts + 1, {}, {"exported_namespace": "edge", "tenant": "acme"}) == ["acme"]


def test_another_clusters_up_settles_nothing():
    scrape(reader := new_reader(), 1, {"cluster": "west"})
    east = {"cluster": "east", "tenant": "platform"}
    assert scrape(reader, 2, east, {"exported_namespace": "shop"}, up=False) == [None]


def test_an_up_tells_of_a_series_that_has_replaced_its_pod():
    own = {"exported_namespace": "shop", "pod": "web-0"}
    assert scrape(new_reader(), 1, {"tenant": "platform", "pod": "exporter-0"}, own) == ["shop"]


def test_a_machines_other_gateways_hear_of_a_stale_marker_at_once():
    ups = Ups()
    ups.hear([SharedUp(TARGET, 1)], 0)
    ups.take(1)
    ups.hear([SharedUp(TARGET, 2, STALE)], 0)
    assert [one.ts for one in ups.take(1)] == [2]


def test_a_new_label_blames_nobody_until_an_up_follows_it():
    reader, own = new_reader(), {"exported_namespace": "edge", "tenant": "acme"}
    for ts in 1, 2:
        scrape(reader, ts, {})
    assert scrape(reader, 3, {}, own, up=False) == [None]
    scrape(reader, 3, {})
    assert scrape(reader, 4, {}, own, up=False) == ["acme"]
    for ts in 5, 6, 7:  # After a reload, its `up` goes to other machines.
        assert scrape(reader, ts, {"tenant": "platform"}, {"exported_namespace": "shop"}, up=False) == [None]
