"""The console says what is so, and all that waits for a person can be reached. In a real Chromium."""

from datetime import UTC, datetime

import pytest

from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.stage import faulty, galewatch, healthy, ok
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """Its own, since these tests leave vetoes and resolved pages that the others would count."""
    folder = tmp_path_factory.mktemp("console")
    with running_cluster(folder, inventory=small_inventory(300), actuator=target.url) as running:
        yield running


@pytest.fixture
def waiting(cluster):
    """Makes a drain wait three days for approval."""
    hosts = []

    def drain(host):
        hosts.append(host)
        cluster.send(faulty(host))
        return cluster.decided("drain_host", host)["action"]["id"]

    ok(cluster, "mode", "drain_host", "approve", "--expires", 3 * 86_400)
    yield drain
    cluster.send([event for host in hosts for event in healthy(host)])
    ok(cluster, "mode", "drain_host", "live")


def test_a_machine_whose_gateway_hangs_is_not_green(console, cluster):
    console.sign_in(cluster.access["token"])
    eventually(lambda: console.state(".machine", "n5") == "ready", "green")
    with cluster.paused("gateway", "n5"):
        console.shows("#banners", "n5: No answer from its gateway")
    eventually(lambda: console.state(".machine", "n5") == "ready", "green again")


def test_with_no_replicas_the_console_and_status_say_that_nothing_can_be_decided(console, cluster):
    console.sign_in(cluster.access["token"])
    with cluster.paused("replicas", "n1", "n3", "n4", "n5"):
        console.shows("#banners", "Nothing can be decided: an action takes votes from two zones")
        ran = galewatch(cluster, "status")
        assert ran.code == 1 and "nothing can be decided" in ran.out
    cluster.wait_ready()
    eventually(lambda: galewatch(cluster, "status").code == 0, "status to be well")


def test_a_cancel_that_comes_too_late_says_what_became_of_the_action(console, cluster, target, waiting):
    console.sign_in(cluster.access["token"])
    target.stalls.add("h240")
    target.proceed.clear()
    action = waiting("h240")
    expires = datetime.fromtimestamp(cluster.json("GET", f"/v1/actions/{action}")["approve_by"], UTC)
    console.shows("#waiting", f"Expires {expires:%Y-%m-%d %H:%M:%S} UTC")
    console.click("#waiting button", "Cancel")
    try:
        ok(cluster, "approve", action)
        eventually(lambda: target.kinds("h240"), "the call")
        console.confirm()
        console.shows("#confirm-error", "Too late")
    finally:
        target.proceed.set()
    assert cluster.ended({"action": {"id": action}}) == "done"
    target.proceed.clear()
    console.confirm()
    console.shows("#confirm-error", "Its state is done: it ran")


def test_every_hold_can_be_reached(console, cluster):
    hosts = [f"h{number}" for number in range(250, 258)]
    for host in hosts:
        ok(cluster, "hold", host)
    console.sign_in(cluster.access["token"])
    console.click("#holds a", "All")
    console.shows("#list", "Hold on h257")
    for host in hosts:
        ok(cluster, "release", host)


def test_an_action_whose_target_left_waits_for_a_person(console, cluster):
    cluster.json("PATCH", "/v1/inventory", {"hosts": [{"id": "spare", "rack": "spares"}]})
    cluster.send(faulty("spare"))
    assert cluster.ended(cluster.decided("drain_host", "spare")) == "done"
    cluster.json("PATCH", "/v1/inventory", {"remove": {"hosts": ["spare"]}})
    console.sign_in(cluster.access["token"])
    console.shows("#waiting", "drain_host spare\nIts target left the inventory")
    console.click("#waiting button", "No effect is left")
    console.shows("#confirm", "it never ran, or you have undone all that it did")
    console.await_confirm_button()
    console.click("#confirm-back", "Go back")
    console.click("#waiting button", "It is done")
    console.confirm()
    eventually(lambda: not cluster.json("GET", "/v1/overview")["departed"], "it to be resolved")


def test_stop_works_with_the_gates_down(console, cluster):
    console.sign_in(cluster.access["token"])
    console.shows("#figures", "Decisions")
    with cluster.paused("gate", *cluster.names):
        console.browser.refresh()
        console.shows("#banners", "nothing can be decided. It cannot tell whether actions have been stopped")
        console.click("#switch button", "Stop all actions")
        console.confirm()
        console.shows("#banners", "Someone stopped all actions")
    cluster.wait_ready()
    ok(cluster, "resume")


def test_resume_is_within_reach_on_a_phone_whatever_the_reason(console, cluster):
    screen = {"width": 390, "height": 720, "deviceScaleFactor": 1, "mobile": True}
    console.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    ok(cluster, "stop", "-m", "WWW " * 250)
    try:
        console.sign_in(cluster.access["token"])
        console.click("#switch button", "Resume")
        box = console.box("#confirm-send", "Confirm")
        assert box["bottom"] <= 720 and box["right"] <= 390
    finally:
        console.browser.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})
        ok(cluster, "resume")


def test_an_overlong_token_leaves_the_form(console, cluster):
    console.shows("#sign-in", "Sign in")
    console.browser.execute_script("document.getElementById('token').value = 'x'.repeat(9000)")
    console.all("#token")[0].send_keys("\n")
    console.shows("#sign-in-error", "That is no token")
    console.browser.refresh()
    console.sign_in(cluster.access["token"])
    console.shows("#figures", "Decisions")


def test_the_second_half_of_a_double_tap_confirms_nothing(console, cluster, waiting):
    console.sign_in(cluster.access["token"])
    action = waiting("h260")
    console.shows("#waiting", "h260")
    tap_twice = """
        const sent = [], send = fetch;
        window.fetch = (path, options) =>
          options.method === "POST" ? sent.push(path) && new Promise(() => {}) : send(path, options);
        const buttons = [...document.querySelectorAll("#waiting button")];
        buttons.findLast((one) => one.textContent === "Cancel").click();
        return Promise.resolve().then(() => { // By now the dialog has been drawn, and no timer has run.
          for (const button of document.querySelectorAll("#confirm button")) button.click();
          window.fetch = send;
          return [sent, document.getElementById("confirm").open];
        });
    """
    assert console.run(tap_twice) == [[], True]
    console.await_confirm_button()
    console.click("#confirm-send", "Confirm")
    assert cluster.ended({"action": {"id": action}}) == "cancelled"


def test_a_filter_covers_every_decision_and_the_list_says_whether_it_is_whole(console, cluster):
    def decide(kind, host, key):
        head = cluster.json("GET", "/v1/head")["position"]
        return cluster.json("POST", "/v1/actions", {"key": key, "kind": kind, "target": host, "prefix": head})

    def listed():
        return console.browser.execute_script(
            "return [...document.querySelectorAll('#decisions a')].map((row) => Number(row.hash.slice(1)))"
        )

    def numbers(outcome):
        return [one["number"] for one in cluster.lines(f"/v1/decisions?outcome={outcome}&limit=100000")][::-1]

    decide("drain_host", "h270", "first")
    ok(cluster, "hold", "h280")
    for number in range(530):
        assert decide("drain_host", "h280", f"held {number}")["outcome"] == "blocked"
    decide("drain_host", "h290", "last")
    console.sign_in(cluster.access["token"])
    console.click("#figures a", "Decisions")
    console.click("#outcome option", "act")
    eventually(lambda: listed() == numbers("act"), "every action")
    console.shows(".extent", f"All {len(numbers('act'))}.")
    console.click("#outcome option", "blocked")
    blocked = numbers("blocked")
    eventually(lambda: listed() == blocked[:25], "the first page")
    steps = {
        "Older": blocked[25:50],
        "Oldest": blocked[-25:],
        "Newer": blocked[-50:-25],
        "Newest": blocked[:25],
    }
    for step, page in steps.items():
        console.click("#decisions button", step)
        eventually(lambda page=page: listed() == page, step)
    decide("drain_host", "h280", "one more")
    eventually(lambda: listed() == numbers("blocked")[:25], "the newest on top")
    console.click("#outcome option", "escalated")
    console.shows("#decisions", "No decision matches")
    ok(cluster, "release", "h280")


def test_no_machine_is_green_while_the_pages_own_gateway_hangs(console, cluster):
    console.sign_in(cluster.access["token"])
    eventually(lambda: console.state(".machine", "n1") == "ready", "green")
    # With no time limit on requests, the warning cannot be one that waited for it.
    console.run("AbortSignal.timeout = () => (window.isPatient = true) && undefined")
    eventually(lambda: console.run("return window.isPatient"), "the next poll")
    with cluster.paused("gateway", "n2"):
        console.shows("#banners", "This page is out of date: this machine has yet to answer")
        assert console.all("[data-state=ready]") == []
    console.shows("#health", "n2 is ready")


def test_the_dialogs_say_what_an_order_would_take_away(console, cluster):
    """Bugs 3002 and 3003."""
    eventually(lambda: galewatch(cluster, "status").code == 0, "the cluster to decide")
    other = ok(cluster, "token", "create", "second", "--role", "operate").strip()
    ok(cluster, "stop", "-m", "migration", "--token", other)
    ok(cluster, "stop", "-m", "incident")
    ok(cluster, "hold", "--rack", "r7", "-m", "new switch")
    console.sign_in(cluster.access["token"])
    console.shows("#banners", "second stopped all actions: migration\nadmin stopped all actions: incident")
    console.click("#switch button", "Resume")
    console.shows("#confirm-title", "Lift this stop? admin: incident")
    console.shows("#confirm", "Actions stay stopped")
    console.confirm()
    eventually(lambda: "admin stopped" not in console.all("#banners")[0].text, "one stop to be left")
    console.click("#switch button", "Resume")
    console.shows("#confirm-title", "Lift this stop? second: migration")
    console.confirm()
    eventually(lambda: not cluster.json("GET", "/v1/controls")["stops"], "both stops to be lifted")

    console.open("#/controls")
    console.shows("#holds", "new switch")
    console.click("#hold", "Place a hold")
    console.click("[name=by] option", "A rack")
    console.all("[name=which]")[0].send_keys("r7")
    console.shows("#replaces", "admin: new switch · Until released")
    console.confirm()
    eventually(lambda: any(hold["expires"] for hold in cluster.json("GET", "/v1/controls")["holds"]), "it")
    ok(cluster, "release", "--rack", "r7")
