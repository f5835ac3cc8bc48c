"""Going live in one rack and reading the report, by the command line, the API and the console."""

import json

import pytest

from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import PHONE, browser, console  # noqa: F401
from tests.operations.stage import faulty, galewatch, healthy, ok
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """A host of r41 has been drained, and one of r42 shadowed. Both have recovered."""
    inventory, folder = small_inventory(440), tmp_path_factory.mktemp("trust")
    with running_cluster(folder, inventory=inventory, actuator=target.url) as running:
        ok(running, "mode", "drain_host", "shadow")
        said = ok(running, "mode", "drain_host", "live", "--select", "rack=r41")
        assert said.strip() == "drain_host is in live mode for rack=r41. That covers 10 now."
        running.send(faulty("h411") + faulty("h421"))
        assert running.ended(running.decided("drain_host", "h411")) == "done"
        running.decided("drain_host", "h421")
        running.send(healthy("h411") + healthy("h421"))
        eventually(lambda: drains(running)["cleared_by_itself"], "the recoveries")
        yield running


def drains(cluster):
    return cluster.json("GET", "/v1/report?since=1h")["kinds"]["drain_host"]


def test_selectors_are_shown_and_wrong_ones_are_refused(cluster, target):
    assert target.kinds("h421") == []
    assert "drain_host shadow (live for rack=r41)" in " ".join(ok(cluster, "status").split())
    assert "mode drain_host live for rack=r41" in ok(cluster, "orders")
    for host, mode in ("h412", "live"), ("h422", "shadow"):
        assert cluster.json("GET", f"/v1/why?target={host}")["actions"]["drain_host"]["mode"] == mode
    assert "But no tenant matches now" in ok(cluster, "mode", "throttle_tenant", "shadow", "--select", "a=b")
    assert "matcher by itself" in galewatch(cluster, "mode", "drain_host", "live", "--select", "a=b,c=d").err
    scoped = ok(cluster, "token", "create", "pay", "--role", "operate", "--select", "rack=r42").strip()
    order = {"kind": "drain_host", "mode": "shadow", "select": ["rack=r42"]}
    assert cluster.ask("POST", "/v1/mode", order, token=scoped)[0] == 403


def test_the_command_gives_what_the_route_does(cluster):
    counts = json.loads(ok(cluster, "report", "--since", "7d", "--json"))["kinds"]["drain_host"]
    assert {
        "ran": 1,
        "shadowed": 1,
        "cleared_by_itself": 1,
        "blocked": 0,
        "vetoed": 0,
    }.items() <= counts.items()
    assert counts["recovery_s"] == drains(cluster)["recovery_s"] and all(counts["recovery_s"].values())
    assert "drain_host" in ok(cluster, "report")
    later = json.loads(ok(cluster, "report", "--since", "2999-01-01T00:00:00Z", "--json"))["kinds"]
    assert later["drain_host"] == dict.fromkeys(counts, 0) | {"recovery_s": {"with": None, "without": None}}
    assert cluster.ask("GET", "/v1/report?since=soon")[0] == 400


def test_on_a_phone_the_report_is_read_and_another_rack_goes_live(console, cluster):
    with console.on_a_phone():
        console.sign_in(cluster.access["token"])
        console.click("nav a", "Report")
        console.shows("[data-kind=drain_host] [data-count=cleared_by_itself]", "1\ncleared by itself")
        console.shows("[data-kind=drain_host] .recovery", "with no action")
        console.shows("[data-kind=drain_host]", "live for rack=r41")
        assert console.run("return document.documentElement.scrollWidth") == PHONE["width"]
        assert console.box("nav a", "Cluster")["right"] <= PHONE["width"]
        console.click("nav a", "Controls")
        console.click('#modes button[aria-label$=" undrain_host"]', "Change")
        console.click("#confirm option", "approve")
        console.all("#confirm textarea")[0].send_keys("rack=r43\nid!=h430")
        console.confirm()
        console.shows("#modes .row", "undrain_host for id!=h430, rack=r43\nIt waits for a person's approval")
