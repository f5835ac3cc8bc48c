"""What each person is told of other people's stops, and of holds that cover only a part. In Chromium too."""

import asyncio
import sys
from unittest import mock

import pytest

from galewatch.cli import orders
from galewatch.client import Client
from galewatch.errors import InvalidInput
from tests.cluster import running_cluster, small_inventory
from tests.operations.browser import browser, console  # noqa: F401
from tests.operations.stage import faulty, galewatch, ok
from tests.programs import eventually

# ruff: noqa: F811


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, target):
    """Three of the twenty hosts in the rack `big` are pay's."""
    inventory = small_inventory(300)
    inventory["hosts"] += [
        {"id": f"y{number}", "rack": "big", "labels": {"team": "pay" if number < 3 else "web"}}
        for number in range(20)
    ]
    folder = tmp_path_factory.mktemp("people")
    with running_cluster(folder, inventory=inventory, actuator=target.url) as running:
        ok(running, "mode", "drain_host", "approve")
        yield running


@pytest.fixture(scope="module")
def tokens(cluster):
    rights = {"ada": ["--select", "team=pay"], "bob": []}
    return {
        name: ok(cluster, "token", "create", name, "--role", "operate", *more).strip()
        for name, more in rights.items()
    }


def stoppers(cluster):
    return [stop["author"] for stop in cluster.json("GET", "/v1/controls")["stops"]]


def test_resume_lifts_another_persons_stop_only_if_that_is_named_or_confirmed(cluster, tokens):
    """Bug 5023."""
    for token in *tokens.values(), cluster.access["token"]:
        ok(cluster, "stop", "-m", "migration", "--token", token)
    for named in [], ["--placed-by", "ada"]:
        ran = galewatch(cluster, "resume", *named)
        assert ran.code and "galewatch resume --placed-by ada --placed-by bob" in ran.err
    assert stoppers(cluster) == ["ada", "bob", "admin"]
    at_a_terminal = mock.Mock(wraps=sys, stdin=mock.Mock(isatty=lambda: True))
    with mock.patch.object(orders, "sys", at_a_terminal):
        assert galewatch(cluster, "resume", typed="n\n").code
        assert "by ada (migration); bob (migration) too?" in ok(cluster, "resume", typed="y\n")
    ok(cluster, "stop", "--token", tokens["bob"])
    assert "Resumed" in ok(cluster, "resume", "--placed-by", "bob")


def test_the_python_client_lifts_no_stop_that_its_caller_has_not_seen(cluster, tokens):
    """Bug 5482."""

    async def resume(**order):
        async with Client(cluster.client) as client:
            return await client.call("POST", "/v1/resume", order or None)

    ok(cluster, "stop")
    ok(cluster, "stop", "-m", "migration", "--token", tokens["bob"])
    with pytest.raises(InvalidInput, match=r"stopped by bob \(migration\)"):
        asyncio.run(resume())
    assert stoppers(cluster) == ["admin", "bob"]
    (bobs,) = asyncio.run(resume(own=True))["stops"]
    assert not asyncio.run(resume(prefix=bobs["prefix"]))["stopped"]
    ok(cluster, "stop")
    assert not asyncio.run(resume())["stopped"]


@pytest.mark.parametrize(
    "what", [["h7"], ["h7", "--kind", "drain_host"], ["--select", "rack=r1", "--select", "a=b"]], ids=" ".join
)
def test_release_lifts_another_persons_hold_only_if_that_is_named(cluster, tokens, what):
    """Bug 5481."""
    ok(cluster, "hold", "h8")
    for verb in "hold", "release":
        ok(cluster, verb, *what)
    ok(cluster, "hold", *what, "-m", "forensics", "--token", tokens["bob"])
    ran = galewatch(cluster, "release", *what)
    assert ran.code and "bob (forensics)" in ran.err
    ok(cluster, "release", "h8")
    ok(cluster, "release", *what, "--placed-by", "bob")


@pytest.mark.parametrize(("name", "offered"), [("ada", ["Stop too"]), ("bob", ["Resume", "Stop too"])])
def test_a_second_person_can_stop_and_is_told_when_their_resume_starts_actions(
    console, cluster, tokens, name, offered
):
    """Bug 5023."""
    ok(cluster, "stop", "-m", "bad telemetry")
    console.sign_in(tokens[name])
    eventually(lambda: console.texts("#switch button") == offered, "the buttons")
    with console.on_a_phone():
        assert console.run("return document.documentElement.scrollWidth") <= 390
    console.click("#switch button", "Stop")
    console.confirm("mine")
    eventually(lambda: stoppers(cluster) == ["admin", name], "both stops")
    eventually(lambda: console.texts("#switch button") == ["Resume"], "only Resume")
    console.click("#switch button", "Resume")
    console.shows("#other-stops", "Actions stay stopped")
    galewatch(cluster, "resume", "--own")
    console.shows("#other-stops", "actions start again")
    console.confirm()
    console.shows("#confirm-error", "Actions have started again")
    assert not stoppers(cluster)


def test_a_partial_hold_is_never_shown_as_a_whole_one(console, cluster, tokens):
    """Bug 5024."""
    cluster.send([sample for number in range(6) for sample in faulty(f"y{number}")])
    eventually(lambda: "rack=big" in ok(cluster, "incidents"), "an incident")
    console.sign_in(tokens["ada"])
    console.open("#/incident?id=1")
    console.click("#hold", "Hold")
    console.shows("#confirm-title", "only among team=pay?")
    console.confirm("rewiring")
    console.shows("#holds", "Hold on the members of incident 1, only among team=pay")
    said = ok(cluster, "hold", "--incident", 1, "--kind", "rollback_deploy")
    assert "It leaves out every action but the agent's rollback_deploy." in said
    console.open("#/incidents")
    console.shows("#list", "held only among team=pay")
    console.shows("#list", "held only for rollback_deploy")
    assert console.texts("#list .badges")[0].lower().startswith("partly held")
    assert "members of incident 1 among team=pay" in ok(cluster, "status")
    assert "held only among team=pay, held only for rollback_deploy\n" in ok(cluster, "incidents")
    ok(cluster, "hold", "--incident", 1)
    console.shows("#list .badges", "on hold")


def test_a_hold_by_selector_says_what_it_leaves_out(cluster, tokens):
    """Bug 5024."""
    said = ok(cluster, "hold", "--rack", "big", "--token", tokens["ada"])
    assert "hosts with rack=big among team=pay are on hold" in said
    assert "It leaves out tenants, and services, and whatever is not among team=pay." in said
