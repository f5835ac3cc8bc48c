"""The console hides neither a stop nor a dead machine, and its filters say what they cover."""

import pytest
from selenium.webdriver import ActionChains

from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.stage import faulty, ok
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    folder = tmp_path_factory.mktemp("console")
    with running_cluster(folder, inventory=small_inventory(300), actuator=target.url) as running:
        yield running


def test_a_new_tab_sees_the_stop_without_a_quorum(console, cluster):
    ok(cluster, "stop", "-m", "a drill")
    try:
        eventually(lambda: cluster.json("GET", "/v1/status", on="n2")["stop"], "n2 to know of the stop")
        with cluster.paused("log", "n3", "n4", "n5"):
            console.sign_in("wrong")
            console.shows("#banners", "nothing can be decided")
            assert "a drill" not in console.texts("body")[0]
            console.all("#token")[0].clear()
            console.sign_in(cluster.access["token"])
            console.shows("#banners", "stopped all actions")
    finally:
        cluster.wait_ready()
        ok(cluster, "resume")


def test_lesser_warnings_do_not_hide_a_machine_that_is_down(console, cluster):
    console.sign_in(cluster.access["token"])
    console.run("""
        const send = fetch;
        window.fetch = async (path, options) => {
          const answer = await send(path, options);
          if (!path.startsWith("/v1/overview") || !answer.ok) return answer;
          const overview = await answer.json();
          for (const machine of overview.machines) machine.problem ??= `${machine.name} is low on disk.`;
          return Response.json(overview);
        };
    """)
    console.shows("#banners", "5 machines")
    with cluster.paused("gateway", "n5"):
        console.shows("#banners", "n5: No answer from its gateway")
        eventually(lambda: console.state(".machine", "n1") == "not ready", "a warning's own colour")


def test_the_target_box_follows_the_address_and_offers_a_search(console, cluster):
    cluster.send(faulty("h110"))
    cluster.decided("drain_host", "h110")
    console.sign_in(cluster.access["token"])
    console.click("nav a", "Decisions")
    console.click("#target", "")
    console.type("H11\n")
    console.shows("#decisions", "Search for H11")
    console.type("0\n")
    console.shows("#decisions", "Search for H110")
    console.browser.back()
    eventually(lambda: console.all("#target")[0].get_property("value") == "H11", "the earlier filter")
    console.click("#decisions a", "Search for H11")
    console.shows("#list", "h110")


def test_a_racks_page_marks_the_hosts_that_are_drained_or_held(console, cluster):
    rack = cluster.json("GET", "/v1/why?target=h200")["labels"]["rack"]
    cluster.send(faulty("h200"))
    cluster.ended(cluster.decided("drain_host", "h200"))
    ok(cluster, "hold", "--select", "id=~h20[0]")
    console.sign_in(cluster.access["token"])
    console.open(f"#/rack?id={rack}")
    console.shows("#list .row", "drain_host is in force, held by admin")
    assert [text.split()[0] for text in console.texts("#list .row") if "held" in text] == ["h200"]


def test_a_dialog_outlasts_the_second_half_of_a_double_tap_on_confirm(console, cluster):
    console.sign_in(cluster.access["token"])
    console.open("#/host?id=h290")
    console.click("#hold", "Hold")
    console.await_confirm_button()
    console.run("""
        const dialog = document.getElementById("confirm");
        dialog.addEventListener("pointerdown", () => (window.tapped = performance.now()));
        dialog.addEventListener("close", () => (window.lasted = performance.now() - window.tapped));
    """)
    ActionChains(console.browser).click(console.all("#confirm-send")[0]).perform()
    assert eventually(lambda: console.run("return window.lasted"), "the dialog to close") > 500
