"""Three racks fail, and a person deals with that in a real browser and on the command line."""

import json

import pytest
from selenium.webdriver import Keys

from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import PHONE, browser, console  # noqa: F401
from tests.operations.stage import faulty, galewatch, ok
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """Its hosts are named apart from those of the folder's other tests, which share the target."""
    inventory = small_inventory(600)
    inventory["hosts"] += [{"id": f"x{number}", "rack": f"big{number // 100}"} for number in range(300)]
    with running_cluster(
        tmp_path_factory.mktemp("racks"), inventory=inventory, actuator=target.url
    ) as running:
        ok(running, "mode", "drain_host", "approve")
        yield running


def test_three_failed_racks_are_seen_at_a_glance_and_ordered_as_wholes(console, cluster, target):
    def drained():
        return [effect for effect in target.effects if effect["target"].startswith("x")]

    assert ok(cluster, "incidents") == "No incident is open.\n"
    cluster.send([sample for number in range(300) for sample in faulty(f"x{number}")])
    console.sign_in(cluster.access["token"])
    with console.on_a_phone():
        for text in "300 hosts failing in 3 racks", "60 awaiting approval", "0 acted on", "blocked by":
            console.shows("#incidents", text)
        assert console.box("#incidents .row", "Rack big2")["bottom"] < PHONE["height"] - 60
        assert console.run("return document.documentElement.scrollWidth") <= PHONE["width"]
        console.click("#incidents a", "Rack big0")
        console.click("#incident button", "Approve")
        console.all("[name=at_most]")[0].send_keys(Keys.CONTROL, "a", Keys.NULL, "3")
        console.confirm("three first")
        console.shows("#incident", "3 under drain_host")
    eventually(lambda: len(drained()) == 3, "three drains")
    console.click("#incident a", "Every host")
    console.shows("#list .badge", "awaits approval")

    listed = [json.loads(line) for line in ok(cluster, "incidents", "--json").splitlines()]
    first = next(found["id"] for found in listed if found["scope"] == {"rack": "big0"})
    assert len(json.loads(ok(cluster, "incidents", first, "--json"))["members"]) == 100
    for _ in range(2):
        said = ok(
            cluster, "approve", "--incident", first, "--kind", "drain_host", "--at-most", 2, "--key", "k"
        )
        assert said.startswith("Approved drain_host for 2: x") and "leaves 15" in said
    assert "rack=big0  100 of 100 hosts failing" in ok(cluster, "status")
    for words, cause in (
        (["approve", "--incident", 99, "--kind", "drain_host"], "does not exist"),
        (["approve", "--incident", first], "--kind"),
        (["cancel", "some-id", "--at-most", 1], "needs --incident"),
        (["retry", "h1", "--kind", "drain_host"], "has taken no drain_host"),
    ):
        assert cause in galewatch(cluster, *words).err

    eventually(lambda: len(drained()) == 5, "five drains")
    ok(cluster, "hold", "--incident", first)
    console.open(f"#/incident?id={first}")
    console.shows("#incident", "95 blocked by hold")
    console.click("#holds button", "Release")
    console.confirm()
    console.shows("#incident", "15 awaiting approval")
    console.click("nav a", "Orders")
    console.shows("#orders .row", "three first")
    assert f"release incident {first} of admin" in console.texts("#orders .row")[0]
