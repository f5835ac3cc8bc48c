"""The console, in a real headless Chromium."""

import json

import pytest
from selenium.webdriver.common.by import By

from tests.cluster import samples
from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.stage import faulty, healthy, ok
from tests.programs import eventually

# ruff: noqa: F811

MARKUP = '<img src=x onerror="document.title=1"></script>&amp;'


def test_a_decision_arrives_and_is_explained(console, cluster):
    console.sign_in(cluster.access["token"])
    console.shows("#health", "n2 is ready")
    console.click("#machines", "n1")
    console.shows("#list", "leader")
    console.click("nav a", "Now")
    cluster.send(samples("hw_errors", 0, 4, host="h150") + faulty("h150"))
    decision = cluster.decided("drain_host", "h150")
    console.shows("#in-force", "drain_host h150")
    console.click("#decisions a", "h150")
    console.shows("#decision h1", "drain_host h150")
    assert console.state("#decision .badge", "done") == "done"
    assert [len(console.all(f"circle[data-leads={leads}]")) for leads in ("clear", "firing")] == [4, 3]
    owner = decision["slot"].split("/")[0]
    seconds = [v for v in decision["supporters"] + decision["others"] if v["replica"].split("/")[0] != owner]
    assert len(console.all(".replica")) == 5 + len(seconds)
    for voter in decision["supporters"]:
        console.shows(".replica", voter["summary"])
    votes = cluster.json("GET", f"/v1/decisions/{decision['number']}/why")["votes"]
    explained = [text for text in console.texts(".replica") if "Not counted: it" in text]
    assert len(explained) == sum(vote["act"] and not vote["counted"] for vote in votes)


def test_a_person_approves_and_stops(console, cluster, target):
    console.sign_in(cluster.access["token"])
    ok(cluster, "mode", "drain_host", "approve")
    try:
        cluster.send(faulty("h160"))
        console.shows("#waiting", "drain_host h160")
        assert target.kinds("h160") == []
        console.click("#waiting button", "Approve")
        console.confirm()
        assert cluster.ended(cluster.decided("drain_host", "h160")) == "done"
    finally:
        ok(cluster, "mode", "drain_host", "live")
    console.shows("#waiting", "Nothing")
    console.click("#switch button", "Stop all actions")
    console.confirm("a drill")
    console.shows("#banners", "admin stopped all actions: a drill")
    console.click("#switch button", "Resume")
    console.confirm()
    console.shows("#switch", "Stop all actions")
    assert cluster.json("GET", "/v1/controls")["stop"] is None


def test_other_people_s_text_stays_text(console, cluster):
    console.sign_in(cluster.access["token"])
    ok(cluster, "hold", "h170", "-m", MARKUP)
    cluster.send([{**samples("deploy", None, 1, service="s180")[0], "text": MARKUP}])
    for host in "h180", "h181":
        cluster.send(samples("error_rate", 1, service="s180", host=host))
    console.shows("#holds", MARKUP)
    assert console.all("img") == []
    console.click("#decisions a", "s180")
    console.shows("#summary", MARKUP)
    console.shows("#decision figcaption", MARKUP)
    assert (console.all("img"), console.browser.title) == ([], "rollback_deploy s180 · Galewatch")
    console.browser.back()
    console.click("#holds button", "Release")
    console.confirm()
    eventually(lambda: not cluster.json("GET", "/v1/controls")["holds"], "the release")


def test_a_wrong_token_and_a_missing_role_are_explained(console, cluster):
    console.sign_in("wrong")
    console.shows("#sign-in-error", "the token is wrong")
    console.sign_in(ok(cluster, "token", "create", "only-sends", "--role", "send").strip())
    console.shows("#sign-in-error", "does not have the role read")
    for given, flaw in ("é" * 50, "only ASCII"), ("   ", "it is empty"), ("two words", "no spaces"):
        console.sign_in(given)
        console.shows("#sign-in-error", flaw)


HOLD_BACK_ANSWERS = """
const real = fetch;
window.held = [];
window.fetch = async (path, options) => {
  const answer = await real(path, options);
  if (options.method === "POST") await new Promise((release) => held.push(release));
  return answer;
};
"""


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_slow_answer_to_an_earlier_order_leaves_the_next_dialog_alone(console, cluster, is_refused):
    run = console.browser.execute_script
    console.sign_in(cluster.access["token"])
    ok(cluster, "hold", "h195", "-m", "the old reason")
    console.shows("#holds", "the old reason")
    run(HOLD_BACK_ANSWERS)
    console.click("#holds button", "Release")
    if is_refused:
        ok(cluster, "hold", "h195", "-m", "a new reason")
    console.confirm()
    eventually(lambda: run("return held.length"), "the answer")
    console.shows("#confirm-send", "Sending")
    console.click("#confirm-back", "Go back")
    console.click("#switch button", "Stop all actions")
    console.await_confirm_button()
    console.browser.execute_async_script("held.pop()(); setTimeout(arguments[0], 500)")
    if is_refused:
        console.shows("#late-failures", "Nothing was lifted")
        ok(cluster, "release", "h195")
    assert console.all("#confirm")[0].is_displayed()
    assert console.all("#confirm-error")[0].text == ""


def test_a_stop_stays_in_view_without_a_quorum(console, cluster):
    console.sign_in(cluster.access["token"])
    ok(cluster, "stop", "-m", "a drill")
    try:
        console.shows("#banners", "stopped all actions: a drill")
        with cluster.paused("log", "n3", "n4", "n5"):
            console.shows("#banners", "This page is out of date")
            assert "stopped all actions: a drill" in console.all("#banners")[0].text
            console.browser.refresh()
            console.shows("#banners", "stopped all actions: a drill")
    finally:
        cluster.wait_ready()
        ok(cluster, "resume")
    eventually(lambda: "stopped" not in console.all("#banners")[0].text, "the banner to go")


def test_a_lost_quorum_is_shown_and_recovered_from(console, cluster):
    console.sign_in(cluster.access["token"])
    console.shows("#figures", "Decisions")
    with cluster.paused("log", "n3", "n4", "n5"):
        console.shows("#banners", "This page is out of date")
    console.shows("#health", "n2 is ready")
    cluster.wait_ready()


def test_without_a_quorum_the_form_says_that_the_token_cannot_be_checked(console, cluster):
    with cluster.paused("log", "n3", "n4", "n5"):
        console.sign_in(cluster.access["token"])
        console.shows("#sign-in-error", "The token cannot be checked now")
        assert console.all("#sign-out") == []
    cluster.wait_ready()


@pytest.mark.parametrize(
    ("order", "panel", "button", "lift"),
    [
        (["stop"], "#banners", "Resume", ["resume"]),
        (["hold", "h190"], "#holds", "Release", ["release", "h190"]),
    ],
)
@pytest.mark.parametrize("lifted_between", [False, True])
def test_an_open_dialog_never_lifts_a_newer_order(
    console, cluster, order, panel, button, lift, lifted_between
):
    def in_force():
        return json.dumps(cluster.json("GET", "/v1/controls"))

    console.sign_in(cluster.access["token"])
    ok(cluster, *order, "-m", "the old reason")
    console.shows(panel, "the old reason")
    console.click("#switch button, #holds button", button)
    if lifted_between:
        ok(cluster, *lift)
    ok(cluster, *order, "-m", "a new reason")
    console.shows(panel, "a new reason")
    console.shows("#confirm-title", "the old reason")
    console.confirm()
    console.shows("#confirm-error", "Nothing was lifted")
    assert "a new reason" in in_force()

    console.click("#confirm-back", "Go back")
    console.click("#switch button, #holds button", button)
    console.confirm()
    eventually(lambda: "a new reason" not in in_force(), "the order that was seen to be lifted")


@pytest.mark.parametrize("process", ["log", "gate", "executor"])
def test_a_machine_with_a_hung_process_is_not_green(console, cluster, process):
    name = next(name for name in ("n4", "n5") if name != cluster.find_leader())
    console.sign_in(cluster.access["token"])
    eventually(lambda: console.state(".machine", name) == "ready", "green")
    with cluster.paused(process, name):
        console.shows("#banners", f"{name}: No answer from its {process}")
        assert console.state(".machine", name) == "down"
    eventually(lambda: console.state(".machine", name) == "ready", "green again")
    cluster.wait_ready()


def test_only_an_action_that_ran_looks_as_if_it_did(console, cluster, target):
    def looks(decision, words):
        number = decision["number"]
        console.open(f"/decisions?target={decision['subject']}")
        in_feed = console.state(f'#decisions .row:has(a[href="#{number}"]) .badge', words)
        console.click(f'#decisions a[href="#{number}"]', decision["subject"])
        console.shows("#decision h1", decision["subject"])
        assert console.state("#decision .heading .badge", words) == in_feed
        return in_feed

    def drain(host):
        cluster.send(faulty(host))
        return cluster.decided("drain_host", host)

    console.sign_in(cluster.access["token"])
    target.refuses.add("h200")
    assert looks(drain("h200"), "failed") == "failed"
    try:
        ok(cluster, "mode", "drain_host", "shadow")
        assert looks(drain("h210"), "shadow, not run") == "shadow"
        forces = cluster.json("GET", "/v1/overview")["in_force"]
        assert (forces[-1]["target"], forces[-1]["shadow"]) == ("h210", True)
        console.open("/")
        console.shows("#figures a", f"{sum(not force['shadow'] for force in forces)}\nIn force")
        cluster.send(healthy("h210") + healthy("h200"))
        ok(cluster, "mode", "drain_host", "approve")
        waiting = drain("h220")
        assert looks(waiting, "awaits approval") == "pending"
        ok(cluster, "cancel", waiting["action"]["id"])
        assert looks(waiting, "cancelled") == "cancelled"
        console.shows("#decision .note", "It never ran: admin cancelled it")
    finally:
        cluster.send(healthy("h220"))
        ok(cluster, "mode", "drain_host", "live")
    assert target.kinds("h200") == target.kinds("h210") == target.kinds("h220") == []


def test_an_expired_approval_leaves_a_veto_and_a_resolved_page(console, cluster):
    def held():
        return [h.get("kind") for h in cluster.json("GET", "/v1/controls")["holds"] if h["target"] == "h230"]

    console.sign_in(cluster.access["token"])
    ok(cluster, "mode", "drain_host", "approve", "--expires", 1)
    try:
        cluster.send(faulty("h230"))
        blocked = cluster.decided("drain_host", "h230", "blocked")
    finally:
        ok(cluster, "mode", "drain_host", "live")
    console.click(f'#decisions a[href="#{blocked["number"]}"]', "h230")
    console.shows("#decision .check", "nobody approved it in time")
    console.open("/pages")
    console.shows("#list .row:has([data-state=resolved])", "Approve drain_host of h230")
    console.open("/host?id=h230")
    console.shows("#timeline .badge", "approval expired")
    console.shows("#holds", "Hold on drain_host of h230\nagent: nobody approved it in time · A veto, until")

    ok(cluster, "hold", "h230", "-m", "all of it")
    console.shows("#holds", "all of it")
    console.shows("#holds .row", "A veto", lambda row: row.find_element(By.TAG_NAME, "button").click())
    console.confirm()
    eventually(lambda: held() == [None], "the veto alone to be released")
    ok(cluster, "release", "h230")
