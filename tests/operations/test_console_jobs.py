"""What a person on call does in the console, on a phone and by keyboard. In a real Chromium."""

import time
from datetime import UTC, datetime, timedelta
from unittest import mock
from urllib.parse import quote

import pytest
from selenium.webdriver import Keys

from galewatch.gateway.api.browse.samples import SAMPLES_MAX
from tests.cluster import running_cluster, samples, small_inventory
from tests.operations.browser import PHONE, browser, console  # noqa: F401
from tests.operations.stage import faulty, ok
from tests.operations.test_console import HOLD_BACK_ANSWERS, MARKUP
from tests.programs import eventually

# ruff: noqa: F811

ODD = "<img/src=x>?a=1&b#%zz+"
BLOCKED = 30


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    inventory = small_inventory(600)
    inventory["hosts"].append({"id": ODD, "rack": ODD, "labels": {"note": MARKUP}, "aliases": ["10.1.2.3"]})
    with running_cluster(
        tmp_path_factory.mktemp("jobs"), inventory=inventory, actuator=target.url
    ) as running:
        ok(running, "mode", "drain_host", "approve", "--expires", 86_400)
        yield running


@pytest.fixture
def storm(cluster):
    """Three hosts fail in each of 30 racks. Two of the drains await approval, and the third is blocked."""
    cluster.send([one for n in range(300, 600) if n % 10 < 3 for one in faulty(f"h{n}")])
    eventually(lambda: cluster.json("GET", "/v1/overview")["counts"]["awaiting_approval"] > 55, "approvals")


@pytest.fixture
def admin(console, cluster):
    console.sign_in(cluster.access["token"])
    console.shows("#figures", "Decisions")
    return console


def holds(cluster):
    return cluster.json("GET", "/v1/controls")["holds"]


def test_a_host_with_two_bad_samples_is_found_and_its_page_follows_it(admin, cluster):
    cluster.send(samples("hw_errors", 0, 20, host="h17"))
    cluster.send(faulty("h17", 2))
    admin.type("/H17\n")
    admin.shows("#conditions header .badge", "pending")
    admin.shows(".legend", "fires above 10")
    admin.shows("#prospects .row", "not needed")

    def dots():
        return [len(admin.all(f"circle[data-leads={leads}]")) for leads in ("clear", "firing")]

    eventually(lambda: dots() == [20, 2], "the log's samples")
    cluster.send(faulty("h17", 1))
    eventually(lambda: dots() == [20, 3], "the new sample")
    admin.shows("#waiting", "drain_host h17")
    admin.tab_to("Approve")
    admin.type("\n", "by keyboard\n")
    admin.shows("#timeline .badge", "done")
    admin.shows("#prospects .badge", "in force")
    admin.shows(".plot", "drain_host")

    decision = cluster.decided("drain_host", "h17")
    for typed in decision["number"], decision["action"]["id"]:
        admin.type("/t1\n")
        admin.shows("#list .extent", "1 to 25 of 150")
        admin.type(f"/{typed}\n")
        admin.shows("#decision h1", "drain_host h17")


def test_samples_page_backwards_and_are_only_the_targets_own(cluster):
    for value in range(3):
        for service in "s40", "s41":
            for signal in "error_rate", "latency_ms":
                stored = cluster.send(samples(signal, value / 1000, 1, service=service, host="h41"))
        if value == 1:
            middle = stored["first"]

    def read(more=""):
        lines = cluster.json("GET", f"/v1/samples?target=s40&of=service{more}")["series"]
        return [(one["signal"], one["service"], [s["value"] for s in one["samples"]]) for one in lines]

    assert read() == [("error_rate", "s40", [0, 0.001, 0.002]), ("latency_ms", "s40", [0, 0.001, 0.002])]
    assert read(f"&before={middle}") == [("error_rate", "s40", [0, 0.001]), ("latency_ms", "s40", [0, 0.001])]
    assert read(f"&after={middle}") == [("error_rate", "s40", [0.002]), ("latency_ms", "s40", [0.002])]
    assert read("&before=1") == []


def test_a_plot_gets_every_sample_of_a_burst_and_goes_back_on_request(admin, cluster):
    def plotted(count):
        eventually(
            lambda: admin.all(f'.plot svg[aria-label="hw_errors: {count} samples"]'), f"{count} samples"
        )
        assert admin.all(".plot path")[0].get_attribute("d").count("M") == 1

    cluster.send(samples("hw_errors", 0, SAMPLES_MAX + 100, host="h27"))
    admin.open("/host?id=h27")
    plotted(SAMPLES_MAX)
    cluster.send(samples("hw_errors", 0.5, 30, host="h27"))
    plotted(SAMPLES_MAX + 30)
    admin.click("#earlier", "Plot earlier samples")
    plotted(SAMPLES_MAX + 130)
    assert admin.all("#earlier") == []


@pytest.mark.parametrize(
    ("path", "status", "words"),
    [
        ("search?q=%20", 400, "give q"),
        ("search?q=h&offset=-1", 400, "offset"),
        ("samples?target=h1", 400, "of: one of"),
        ("samples?target=h1&of=tenant", 404, "no tenant"),
        ("lists/racks", 404, "There are deciding"),
        ("lists/rack", 400, "give id"),
        ("lists/blocked?id=h1", 400, "takes no id"),
        ("page?key=none", 404, "no page"),
    ],
)
def test_wrong_questions_are_refused_with_the_cause(cluster, path, status, words):
    answer = cluster.ask("GET", f"/v1/{path}")
    assert answer[0] == status and words in answer[1].decode()


def test_all_of_a_searchs_results_can_be_reached(admin):
    expected, seen = [f"s{n}" for n in range(600) if str(n).startswith("5")], []
    admin.type("/s5")
    admin.shows("#suggestions[aria-busy=false]", "All results")
    admin.type(Keys.UP, "\n")
    for first in range(1, len(expected), 25):
        if seen:
            admin.click(".pager button", "Next")
        admin.shows("[aria-busy=false] .extent", f"{first} to")
        seen += admin.texts("#list a")
    assert seen == expected


def test_a_rack_is_held_for_two_hours_by_keyboard_and_its_names_stay_text(admin, cluster):
    admin.type("/10.1.2.3\n")
    admin.shows("#labels", MARKUP)
    assert (admin.texts("h1"), admin.all("img")) == ([ODD], [])
    admin.tab_to("rack=")
    admin.type("\n")
    admin.shows(".over", "Rack")
    admin.shows("#list a", ODD)
    admin.tab_to("Hold")
    admin.type("\n")
    admin.tab_to("Reason")
    before = time.time()
    admin.type("a new switch\n")
    (hold,) = eventually(lambda: holds(cluster), "the hold")
    assert hold["select"] == [f"rack={ODD}"] and before - 5 < hold["expires"] - 7200 < time.time() + 5
    admin.open(f"/host?id={quote(ODD)}")
    admin.click("#holds:has(~ #prospects) button", "Release")
    admin.confirm()
    eventually(lambda: not holds(cluster), "the release")


def test_a_selector_is_held_and_a_mode_is_set_on_a_phone(admin, cluster):
    with admin.on_a_phone():
        admin.click("nav a", "Controls")
        admin.click("#hold", "Place a hold")
        admin.click("#confirm option", "Every service")
        admin.click("#confirm option", "Until released")
        admin.click("#confirm option", "rollback_deploy")
        admin.all("#confirm textarea")[0].send_keys("tenant=t1\nid=~(s1")
        admin.confirm()
        admin.shows("#confirm-error", "not an RE2 regex")
        admin.all("#confirm textarea")[0].send_keys(".*)")
        admin.confirm()
        admin.shows("#holds", "rollback_deploy of services with")
        (hold,) = holds(cluster)
        assert (sorted(hold["select"]), hold["expires"]) == (["id=~(s1.*)", "tenant=t1"], None)
        admin.click("#holds button", "Release")
        admin.confirm()
        admin.shows("#holds", "Nothing is held")
        admin.click('#modes button[aria-label$=" throttle_tenant"]', "Change")
        admin.click("#confirm option", "approve")
        admin.confirm()
        admin.shows("#modes .row", "throttle_tenant\nIt waits for a person's approval, for 15 min")


def test_a_throttle_and_a_rollback_are_shown_and_a_running_one_is_aborted(admin, cluster, target):
    ok(cluster, "mode", "throttle_tenant", "live")
    cluster.send(samples("quota_used", 9, tenant="t2"))
    admin.shows("#in-force", "throttle_tenant t2")
    running = mock.Mock(return_value=(200, {"state": "running"}))
    starts = mock.Mock(return_value=(202, {}))
    with mock.patch.multiple(target, create=True, execute=starts, settle=running, abort=running):
        cluster.send([{**samples("deploy", None, 1, service="s250")[0], "text": "v2"}])
        for host in "h250", "h251":
            cluster.send(samples("error_rate", 1, service="s250", host=host))
        admin.click("#decisions a", "rollback_deploy s250")
        admin.shows("#summary", "from=v2 to=v1")
        admin.click("#summary button", "Abort")
        admin.confirm("the wrong version")
        admin.shows("#decision .badge", "aborting")
        admin.shows("#summary", "admin cancelled it: the wrong version")
        running.return_value = 200, {"state": "done"}
        admin.shows("#decision .badge", "done")
    ok(cluster, "release", "s250", "--kind", "rollback_deploy")


def test_a_time_from_before_midnight_has_its_date(admin, cluster):
    cluster.send(samples("quota_used", 9, tenant="t3"))
    decided = datetime.fromtimestamp(cluster.decided("throttle_tenant", "t3")["time"], UTC)
    midnight = datetime.combine(decided + timedelta(days=1), datetime.min.time(), UTC).timestamp()
    for now, shown in (midnight - 0.5, f"{decided:%H:%M:%S}"), (midnight, f"{decided:%Y-%m-%d %H:%M:%S}"):
        admin.run("Date.now = () => arguments[0] * 1000", now)
        admin.open("#/decisions?target=t3&outcome=act")
        admin.shows("#decisions .row", f"t3\n{shown} UTC")


def test_each_count_opens_what_it_counts(admin, cluster, storm):
    admin.click("#figures a", f"{BLOCKED}\nBlocked")
    admin.shows(".extent", f"1 to 25 of {BLOCKED}")
    admin.shows("#list .row", "drain_host, by rack_budget")
    blocked = admin.texts("#list a")
    admin.click(".pager button", "Next")
    admin.shows(".extent", "26 to 30")
    blocked += admin.texts("#list a")
    waiting = [one["target"] for one in cluster.json("GET", "/v1/overview")["unfinished"]]
    assert len({host[:-1] for host in blocked}) == BLOCKED and not set(blocked) & set(waiting)

    admin.open("/")
    admin.click("#waiting a", f"All {len(waiting)}")
    admin.click(".pager button", "Last")
    eventually(lambda: admin.texts("#list a strong") == waiting[50:], "the last approvals")


def test_a_page_about_several_targets_opens_them_all(admin, cluster):
    hosts = [{"id": name, "rack": name} for name in ("back-1", "back-2")]
    cluster.json("PATCH", "/v1/inventory", {"hosts": hosts})
    for host in hosts:
        cluster.send(faulty(host["id"]))
        decision = cluster.decided("drain_host", host["id"])
        ok(cluster, "approve", decision["action"]["id"])
        assert cluster.ended(decision) == "done"
    cluster.json("PATCH", "/v1/inventory", {"remove": {"hosts": ["back-1", "back-2"]}})
    cluster.json("PATCH", "/v1/inventory", {"hosts": hosts})
    admin.click("#pages a", "(and 1 more)")
    eventually(lambda: admin.texts("#list a") == ["back-1", "back-2"], "both")
    admin.click("#list a", "back-2")
    admin.shows("#labels", "rack=back-2")


def test_on_a_phone_approvals_come_first_a_warning_stays_in_view_and_nothing_is_too_wide(
    admin, cluster, storm
):
    with admin.on_a_phone():
        box = admin.box("#waiting button", "Approve")
        assert box["bottom"] < PHONE["height"] / 2 and box["height"] >= 44
        admin.click("#waiting .row a", "drain_host")
        assert 0 < admin.box("#decision button", "Approve")["bottom"] < PHONE["height"] - 60
        for address, selector in {
            "/": "#outcomes td",
            f"/host?id={quote(ODD)}": "#labels span",
            "/controls": "#modes .row",
            "/cluster": "#doctor",
            "/decisions": ".pager",
        }.items():
            admin.open(address)
            admin.shows(selector, "")
            assert admin.run("return document.documentElement.scrollWidth") == PHONE["width"], address
        admin.run("scrollTo(0, 1000)")
        ok(cluster, "stop", "-m", "a drill")
        try:
            assert 0 < admin.box("#banners p", "a drill")["top"] < 300 < admin.run("return scrollY")
        finally:
            ok(cluster, "resume")


@pytest.mark.parametrize(("role", "offered"), [("read", set()), ("approve", {"Approve", "Cancel"})])
def test_a_receivers_link_opens_its_decision_and_a_role_is_offered_only_what_it_may_do(
    console, cluster, storm, role, offered
):
    action = cluster.json("GET", "/v1/overview")["unfinished"][0]
    console.open(action["id"].rpartition("-")[2])
    console.browser.refresh()
    console.sign_in(ok(cluster, "token", "create", role, "--role", role).strip())
    console.shows("#decision h1", f"drain_host {action['target']}")
    buttons = console.texts("button")
    for address, selector in (
        ("/", "#figures"),
        (f"/host?id={action['target']}", ".plot"),
        ("/controls", "#modes"),
    ):
        console.open(address)
        console.shows(selector, "")
        buttons += console.texts("button:not(#earlier)")
    assert set(buttons) == {"Sign out", *offered}


def test_a_lost_answer_is_not_called_a_failure_and_nothing_outlives_a_sign_out(console, cluster):
    console.sign_in(ok(cluster, "token", "create", "leaver", "--role", "operate").strip())
    console.open("/controls")
    console.run(HOLD_BACK_ANSWERS.replace("(release) =>", "(_, release) =>"))
    console.click('#modes button[aria-label$=" rollback_deploy"]', "Change")
    console.confirm()
    eventually(lambda: console.run("return held.length"), "the answer")
    console.click("#confirm-back", "Go back")
    console.run("held.pop()()")
    words = console.shows("#late-failures", "may or may not have taken effect", lambda note: note.text)
    assert "fail" not in words
    console.click("#switch button", "Stop all actions")
    ok(cluster, "token", "revoke", "leaver")
    console.shows("#sign-in-error", "revoked")
    assert console.all("dialog, #late-failures") == []
