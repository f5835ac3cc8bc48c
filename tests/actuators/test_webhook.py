"""The webhook actuator and the pager, against servers that answer well and badly."""

import asyncio
import json
import socket
from contextlib import asynccontextmanager

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.http import ANSWER_BYTES_MAX
from galewatch.actuators.open import check_actuator_url, open_actuator
from galewatch.actuators.pager import Page, open_pager
from galewatch.actuators.webhook import Webhook
from galewatch.errors import InvalidInput

ATTEMPT = Attempt("a-1", 2, 17, "rollback_deploy", "s-1", {"from": "v2", "to": "v1"})


@asynccontextmanager
async def serving(answer):
    """Yields the server's URL, and the list of what it has received."""
    received = []

    async def handle(request):
        received.append((request.path_qs, await request.json()))
        return await answer(request)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    async with TestServer(app, host="127.0.0.1") as server:
        yield str(server.make_url("")), received


def respond(status, body=b"", **headers):
    async def answer(request):
        return web.Response(status=status, body=body, headers=headers)

    return answer


def call(verb, answer, path=""):
    async def scenario():
        async with serving(answer) as (url, received):
            actuator = open_actuator(url + path)
            outcome = await getattr(actuator, verb)(ATTEMPT)
            await actuator.close()
            return outcome, received

    return asyncio.run(scenario())


def test_requests_have_the_documented_shape_and_keep_the_path_and_query():
    sent = {"id": "a-1", "attempt": 2}
    rest = {"fence": 17, "kind": "rollback_deploy", "target": "s-1", "params": {"from": "v2", "to": "v1"}}
    assert call("execute", respond(200), "/hook/?key=1")[1] == [("/hook/execute?key=1", sent | rest)]
    assert call("settle", respond(404), "/hook")[1] == [("/hook/settle", sent)]


@pytest.mark.parametrize(
    ("status", "outcome"),
    [
        (200, "done"),
        (202, "running"),
        (409, "refused"),
        (429, "refused"),
        (204, "lost"),
        (307, "lost"),
        (503, "lost"),
    ],
)
def test_execute_is_sent_once_whatever_the_answer(status, outcome):
    result, received = call("execute", respond(status, Location="/elsewhere"))
    assert (result, len(received)) == (outcome, 1)


@pytest.mark.parametrize(
    ("status", "body", "outcome"),
    [
        *[
            (200, json.dumps({"state": state}).encode(), state)
            for state in ("done", "running", "failed", "void")
        ],
        (404, b"", "cannot_settle"),
        (500, b'{"state": "void"}', "lost"),
        (200, b'{"state": "unsent"}', "lost"),
        (200, b'{"state": "\xff"}', "lost"),
        (200, b"<html>", "lost"),
    ],
)
def test_only_a_clear_answer_settles(status, body, outcome):
    assert call("settle", respond(status, body))[0] == outcome


def test_an_endless_answer_is_cut_off():
    assert call("settle", respond(200, b'{"state": "void"}' + b" " * ANSWER_BYTES_MAX))[0] == Outcome.LOST


def test_a_dropped_connection_is_lost_and_not_resent():
    async def hang_up(request):
        request.transport.close()
        return web.Response()

    outcome, received = call("execute", hang_up)
    assert (outcome, len(received)) == (Outcome.LOST, 1)


def test_a_silent_target_is_lost_not_unsent():
    async def scenario(port):
        actuator = Webhook(URL(f"http://127.0.0.1:{port}"), timeout_s=0)
        outcome = await actuator.execute(ATTEMPT)
        await actuator.close()
        return outcome

    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert asyncio.run(scenario(listener.getsockname()[1])) == Outcome.LOST


def test_a_target_that_went_down_after_a_call_is_unsent():
    async def scenario():
        async with serving(respond(200)) as (url, _):
            actuator = open_actuator(url)
            first = await actuator.execute(ATTEMPT)
        with socket.socket() as keeper:  # Holds the port, but does not listen.
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            keeper.bind(("127.0.0.1", URL(url).port))
            second = await actuator.execute(ATTEMPT)
        await actuator.close()
        return first, second

    assert asyncio.run(scenario()) == (Outcome.DONE, Outcome.UNSENT)


@pytest.mark.parametrize("url", ["", "localhost:80", "ftp://a", "http://", "http://a:port", "kubernetes:"])
def test_bad_actuator_urls_are_refused(url):
    with pytest.raises(InvalidInput, match="actuator"):
        check_actuator_url(url)


@pytest.mark.parametrize(
    ("user", "cause"),
    [({"exec": {"command": "login"}}, "plugins are not run"), ({"tokenFile": "missing"}, "No such file")],
)
def test_a_kubeconfig_that_cannot_work_is_refused_at_once(tmp_path, user, cause):
    config = {
        "current-context": "a",
        "contexts": [{"name": "a", "context": {"cluster": "a", "user": "a"}}],
        "clusters": [{"name": "a", "cluster": {"server": "https://127.0.0.1:1"}}],
        "users": [{"name": "a", "user": user}],
    }
    (tmp_path / "config").write_text(json.dumps(config))
    with pytest.raises(InvalidInput, match=cause):
        check_actuator_url(f"kubernetes://{tmp_path}/config")


@pytest.mark.parametrize(("status", "taken"), [(204, True), (500, False)])
def test_a_page_goes_to_a_plain_webhook_as_json(status, taken):
    async def scenario():
        async with serving(respond(status)) as (url, received):
            pager = open_pager(f"{url}/page")
            result = await pager.page(Page("k", "look", {"host": "h-1"}))
            await pager.close()
            return result, received

    body = {"key": "k", "summary": "look", "details": {"host": "h-1"}}
    assert asyncio.run(scenario()) == (taken, [("/page", body)])
