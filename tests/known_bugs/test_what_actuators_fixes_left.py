"""Neighbours of the fixes to throttles, scales, copied workloads and logins."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt, Outcome, Standing, unconditionally
from galewatch.executor.core import Call
from galewatch.executor.targets import Targets
from galewatch.runner.server import _password_in
from tests.actuators.kubernetes.fake import NOW, FakeServer
from tests.actuators.kubernetes.scene import action, allow
from tests.actuators.kubernetes.test_own_objects import scale
from tests.known_bugs.test_what_fixes_left import still_open

QUOTA = "resourcequotas", "galewatch-throttle"


@pytest.fixture
def server():
    server = FakeServer("a", "b")
    server.add_set("db", "a", "b")
    server.edit("statefulsets", "db")["status"]["replicas"] = 2
    return server


def limit_after_tending(server, throttle):
    pods = len(server.all("pods"))
    server.edit("statefulsets", "db")["status"]["replicas"] = pods
    server.edit(*QUOTA)["status"] = {"used": {"pods": str(pods)}, "hard": {"pods": "2"}}
    server.ask("tend", [Standing(throttle.id, throttle.kind, "shop")], allow)
    return server.objects[QUOTA]["spec"]["hard"]["pods"]


def test_2350_a_pod_that_was_ending_at_a_throttle_comes_back(server):
    server.edit("pods", "db-0")["metadata"]["deletionTimestamp"] = "2099-01-01T00:00:00Z"
    server.ask("execute", throttle := action("throttle_tenant", "shop"))
    del server.objects["pods", "db-0"]
    assert limit_after_tending(server, throttle) == "2"


def test_2351_a_limit_that_a_person_puts_back_stays(server):
    server.ask("execute", throttle := action("throttle_tenant", "shop"))
    limits = [limit_after_tending(server, throttle)]
    server.add_pod("db-2", "a", NOW + 3600)
    for limit in "3", "2":
        server.edit(*QUOTA)["spec"]["hard"]["pods"] = limit
        limits.append(limit_after_tending(server, throttle))
    assert limits == ["2", "3", "2"]


@still_open("bug 2356: a copy on another control plane has its original's path")
def test_2356_a_workload_from_another_cluster_is_not_fenced_off(server):
    of_older_cluster, other = action("scale", "shop/db", by=1, max=9), FakeServer("a")
    server.ask("execute", scale(1))
    other.add_set("db", "a", made=NOW + 3600)
    copied = server.objects["statefulsets", "db"]["metadata"]["labels"]
    other.edit("statefulsets", "db")["metadata"]["labels"] = copied
    assert not other.ask("execute", of_older_cluster).is_fenced


async def outcome_after(folder, url, secrets):
    """Of a question about an attempt that was sent with the first secret, once each has been in force."""

    async def settle(request):
        given = request.query.get("key") or _password_in(request).decode()
        return web.json_response({"state": "running"}, status=200 if given == valid else 401)

    def setting(secret):
        logged, kept = credentials.split(url.format(port=target.port, secret=secret), "actuator", secret)
        credentials.keep(folder, kept)
        return logged

    app = web.Application()
    app.router.add_post("/settle", settle)
    async with TestServer(app) as target, asyncio.TaskGroup() as tasks:
        targets, first = Targets(folder, tasks), setting(secrets[0])
        call = Call("settle", Attempt("a", 1, 1, "reboot", "h1", {}), first, 1)
        for valid in secrets:
            targets.keep({first: {setting(valid)}}, {"actuator": setting(valid)})
            while not targets.usable:
                await asyncio.sleep(0.01)
            replies = [await targets.call(call, unconditionally) for _ in range(3)]
        targets.keep({}, {})
    return replies[-1].outcome


@still_open("bug 2354: a successor may differ only in its password")
def test_2354_an_unfinished_attempt_takes_a_new_key_in_the_query(tmp_path):
    found = outcome_after(tmp_path, "http://127.0.0.1:{port}/?key={secret}", ["old", "new"])
    assert asyncio.run(found) is Outcome.RUNNING


@still_open("bug 2355: a setting that is current again keeps its successor's login")
def test_2355_a_change_of_password_can_be_taken_back(tmp_path):
    found = outcome_after(tmp_path, "http://:{secret}@127.0.0.1:{port}", ["blue", "green", "blue"])
    assert asyncio.run(found) is Outcome.RUNNING
