"""Five real machines follow a real Prometheus that forgets its targets and their health, as at a restart."""

import asyncio
import urllib.request

import yaml
from yarl import URL

from galewatch.discovery.polled import UrlSource
from galewatch.discovery.table import InventoryTable
from galewatch.policy.inventory import Inventory
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.source_labels import other_values
from tests.cluster import running_cluster, samples, webhook
from tests.discovery.scene import listed
from tests.monitoring import node_exporter, prometheus, victoria_metrics
from tests.programs import eventually


def config(exporter, h1_every):
    def job(name, every, *labels):
        targets = [{"targets": [exporter], "labels": each} for each in labels]
        return {"job_name": name, "scrape_interval": every, "static_configs": targets}

    jobs = [
        job("shop-h1", h1_every, {"host": "h1", "service": "shop"}),
        job("shop-h2", "2s", {"host": "h2", "service": "shop"}),
        job("others", "2s", *({"host": f"h{number}"} for number in range(3, 21))),
    ]
    return {"scrape_configs": jobs}


def policy_with_selectors():
    """`cool` is for the hosts that do not run `shop`. `trim` is for any, and its brake counts only those.
    `oil` is for any too, and those have a lower threshold."""
    policy = yaml.safe_load(default_policy_text())
    for kind, signal, select in (
        ("cool", "heat", ["service!=shop"]),
        ("trim", "bloat", []),
        ("oil", "wear", []),
    ):
        policy["signals"][signal] = {"of": "host"}
        policy["conditions"][signal] = {"signal": signal, "fires": {"above": 10}, "clears": {"below": 1}}
        when = [{"condition": signal, "is": "firing"}]
        policy["actions"][kind] = {"target": "host", "when": when, "select": select, "stays_in_service": True}
    policy["conditions"]["wear"]["overrides"] = [{"select": ["service!=shop"], "fires": {"above": 2}}]
    brake = {"type": "brake", "actions": ["trim"], "condition": "bloat", "select": ["service!=shop"]}
    policy["rules"]["few_bloated"] = brake | {"min_healthy": 0.9}
    return yaml.safe_dump(policy)


def test_3163_3166_and_3167_what_a_label_in_doubt_holds_back_pages(tmp_path):
    """The server is young, so it is in doubt whether h1 and h2 have the label `service`."""

    def pages():
        return {page["key"] for page in cluster.json("GET", "/v1/overview")["pages"]}

    (policy := tmp_path / "policy.yaml").write_text(policy_with_selectors())
    with (
        node_exporter(tmp_path / "exporter") as exporter,
        prometheus(tmp_path / "prometheus", config(exporter, "2s")) as address,
        webhook() as target,
        running_cluster(
            tmp_path,
            actuator=target.url,
            extra=["--from", f"http://{address}/api/v1/targets", "--policy", policy],
        ) as cluster,
    ):
        eventually(lambda: len(listed(cluster, "hosts")) == 20, "the hosts")
        for number in range(4, 21):
            cluster.send(samples("bloat", 0, host=f"h{number}"))
        cluster.send(samples("bloat", 50, host="h3"))
        cluster.send(samples("heat", 50, host="h1"))
        cluster.send(samples("wear", 5, host="h2"))
        eventually(lambda: pages() >= {"in_doubt cool", "in_doubt trim", "in_doubt oil"}, "the pages")
        assert {decision["outcome"] for decision in cluster.decisions()} == {"blocked"}


def test_3026_a_services_last_host_is_kept_until_it_has_been_scraped_again(tmp_path):
    def reload(new):
        (tmp_path / "prometheus/config.yml").write_text(yaml.safe_dump(new))
        urllib.request.urlopen(f"http://{address}/-/reload", b"").close()

    def shop():
        return listed(cluster, "services").get("shop", {"unconfirmed": True})

    with (
        node_exporter(tmp_path / "exporter") as exporter,
        prometheus(tmp_path / "prometheus", config(exporter, "2s"), "--web.enable-lifecycle") as address,
        running_cluster(tmp_path, extra=["--from", f"http://{address}/api/v1/targets"]) as cluster,
    ):
        eventually(lambda: not shop().keys() & {"unconfirmed", "gone"}, "both instances to be scraped")
        assert other_values(shop()["labels"]) == {"instance": "", "service": ""}  # The server is young.
        cluster.send(samples("hw_errors", 50, host="h2"))
        cluster.decided("drain_host", "h2")
        reload({})
        eventually(lambda: shop().get("unconfirmed"), "the targets to go")
        reload(config(exporter, "10y"))
        eventually(lambda: not shop().get("unconfirmed"), "h2 to be scraped")

        cluster.send(samples("hw_errors", 50, host="h1"))
        decision = eventually(
            lambda: [one for one in cluster.decisions() if one["subject"] == "h1"], "a decision"
        )[0]
        assert decision.get("rule") == "last_host"


def test_3165_the_labels_of_a_young_victoria_metrics_are_in_doubt(tmp_path):
    async def first_hosts():
        source = UrlSource(lambda: URL(f"http://{address}/api/v1/targets"))
        try:
            found = await source.read(
                InventoryTable(Inventory([], [], [])), parse_policy(default_policy_text())
            )
            return found.fleet.hosts
        finally:
            await source.close()

    with node_exporter(tmp_path / "exporter") as exporter:
        (path := tmp_path / "scrapes.yml").write_text(yaml.safe_dump(config(exporter, "2s")))
        with victoria_metrics(tmp_path / "victoria", f"-promscrape.config={path}") as address:
            host = eventually(lambda: asyncio.run(first_hosts()).get("h1"), "the targets")
    assert other_values(host.labels).get("service") == ""
