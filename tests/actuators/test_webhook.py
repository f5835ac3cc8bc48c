"""The webhook actuator, against servers that answer well and badly."""

import asyncio
import base64
import html
import json
import socket
import time
from contextlib import asynccontextmanager
from email.utils import formatdate
from urllib.parse import quote, unquote

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from galewatch.actuators.base import Attempt, Outcome
from galewatch.actuators.http import ANSWER_BYTES_MAX
from galewatch.actuators.receivers import webhook as paging
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.actuators.webhook import Webhook
from galewatch.errors import InvalidInput
from tests.executor.receiver import why_not_taken

ATTEMPT = Attempt("a-1", 2, 17, "rollback_deploy", "s-1", {"from": "v2", "to": "v1"})


@asynccontextmanager
async def serving(answer):
    """Yields the server's URL, and the list of what it has received."""
    received = []

    async def handle(request):
        received.append((request.path_qs, await request.json() if request.body_exists else None))
        return await answer(request)

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", handle)
    async with TestServer(app, host="127.0.0.1") as server:
        yield str(server.make_url("")), received


def respond(status, body=b"", **headers):
    async def answer(request):
        return web.Response(status=status, body=body, headers=headers)

    return answer


def ask(verb, answer, *arguments, path=""):
    """The actuator's reply, and what the server received."""

    async def scenario():
        async with serving(answer) as (url, received):
            actuator = Webhook(lambda: URL(url + path))
            reply = await getattr(actuator, verb)(ATTEMPT, *arguments)
            await actuator.close()
            return reply, received

    return asyncio.run(scenario())


def call(verb, answer, path=""):
    reply, received = ask(verb, answer, path=path)
    return reply.outcome, received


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
        (403, "refused"),
        (401, "deferred"),
        (408, "deferred"),
        (429, "deferred"),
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
            for state in ("done", "running", "failed", "overruled", "void")
        ],
        (404, b"", "cannot_settle"),
        (500, b'{"state": "void"}', "lost"),
        (429, b"", "lost"),
        (401, b"", "unsent"),
        (307, b'{"state": "void"}', "cannot_settle"),
        (405, b"", "cannot_settle"),
        (200, b'{"state": "unsent"}', "cannot_settle"),
        (200, b'{"state": "\xff"}', "cannot_settle"),
        (200, b"<html>", "cannot_settle"),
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
        actuator = Webhook(lambda: URL(f"http://127.0.0.1:{port}"), timeout_s=0)
        outcome = (await actuator.execute(ATTEMPT)).outcome
        await actuator.close()
        return outcome

    with socket.create_server(("127.0.0.1", 0)) as listener:
        assert asyncio.run(scenario(listener.getsockname()[1])) == Outcome.LOST


def test_a_target_that_went_down_after_a_call_is_unsent():
    async def scenario():
        async with serving(respond(200)) as (url, _):
            actuator = Webhook(lambda: URL(url))
            first = await actuator.execute(ATTEMPT)
        with socket.socket() as keeper:  # Holds the port, but does not listen.
            keeper.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            keeper.bind(("127.0.0.1", URL(url).port))
            second = await actuator.execute(ATTEMPT)
            why_not = await actuator.probe()
        await actuator.close()
        assert why_not.startswith(f"cannot connect to {url}")
        return first.outcome, second.outcome

    assert asyncio.run(scenario()) == (Outcome.DONE, Outcome.UNSENT)


def test_a_reply_quotes_the_target_without_its_credentials():
    async def echo(request):
        text = f"no such\nhost; see {request.path_qs}" + "!" * 5000
        return web.Response(status=429, text=text, headers={"Retry-After": "7"})

    reply, _ = ask("execute", echo, path="/?token=hunter2hunter2")
    assert reply.note.startswith("the target answered 429: no such host; see /execute?***!")
    assert (len(reply.note) < 400, reply.wait_s) == (True, 7)


def test_a_wait_may_be_given_as_a_date():
    def wait_s(text):
        return ask("execute", respond(429, **{"Retry-After": text}))[0].wait_s

    assert 1800 < wait_s(formatdate(time.time() + 3600, usegmt=True)) <= 3600
    assert (
        list(map(wait_s, [formatdate(0, usegmt=True), "Wed, 06 Jan 99999 00:00:00 GMT", "soon"])) == [0] * 3
    )


def test_an_abort_is_a_settle_with_a_reason():
    reply, received = ask("abort", respond(200, b'{"state": "failed", "note": "2 of 5 moved"}'), "on hold")
    assert (reply.outcome, reply.note) == (Outcome.FAILED, "2 of 5 moved")
    assert received == [("/settle", {"id": "a-1", "attempt": 2, "abort": "on hold"})]


@pytest.mark.parametrize(
    "escape", [html.escape, quote, unquote, lambda text: json.dumps(unquote(text)).replace("/", "\\/")]
)
def test_no_part_of_a_urls_credentials_is_quoted_however_the_answer_escapes_them(escape):
    async def repeat(request):
        login = request.headers["Authorization"]
        said = f"{request.raw_path} {login} {base64.b64decode(login.split()[1]).decode()}"
        return web.Response(status=301, text=f"moved: {escape(said)}")

    async def scenario():
        async with serving(repeat) as (url, _):
            url = (
                url.replace("//", "//Someone:Open%26Sesame@") + "/PathKey?code=First%2FSecond%3D%3D&pin=4711"
            )
            actuator, pager = (
                Webhook(lambda: URL(url, encoded=True)),
                paging.WebhookSender(lambda: [URL(url, encoded=True)]),
            )
            said = (
                (await actuator.settle(ATTEMPT)).note,
                await why_not_taken(pager.page(PageMessage("key", "", 0))),
            )
            await actuator.close()
            await pager.close()
            return said

    note, why_not = asyncio.run(scenario())
    secrets = "Someone", "Open", "Sesame", "First", "Second", "4711", "U29tZW9uZTpPcGVuJlNlc2FtZQ"
    assert [secret for secret in secrets if secret in note + why_not] == []
    assert ("moved" in note, "PathKey" in note, "PathKey" in why_not) == (True, False, False)


def test_a_target_that_allows_no_abort_is_still_settled():
    async def strict(request):
        return web.json_response({"state": "done"}, status=422 if "abort" in await request.json() else 200)

    assert ask("abort", strict, "on hold")[0].outcome == Outcome.DONE


def test_a_probe_fails_until_the_target_takes_this_machines_credentials():
    async def guarded(request):
        return web.json_response({"state": "void"}, status=200 if request.query["key"] == "new" else 401)

    async def scenario():
        async with serving(guarded) as (url, received):
            key = "old"
            actuator = Webhook(lambda: URL(f"{url}/?key={key}"))
            assert (await actuator.probe(), received) == (None, [])
            await actuator.settle(ATTEMPT)
            assert "answered 401" in await actuator.probe()
            key = "new"
            assert await actuator.probe() is None
            await actuator.close()

    asyncio.run(scenario())


def test_missing_credentials_are_a_reason_and_not_a_crash():
    def url():
        raise InvalidInput("cannot read secrets/actuator")

    actuator = Webhook(url)
    assert asyncio.run(actuator.probe()) == "cannot read secrets/actuator"
    assert asyncio.run(actuator.execute(ATTEMPT)).outcome == Outcome.UNSENT


@pytest.mark.parametrize(
    ("verb", "status", "outcome"),
    [
        ("execute", 200, Outcome.DONE),
        ("execute", 202, Outcome.RUNNING),
        ("execute", 403, Outcome.REFUSED),
        ("settle", 200, Outcome.LOST),
    ],
)
def test_a_status_stands_though_its_body_is_cut_short_unless_the_body_is_the_answer(verb, status, outcome):
    async def answer(request):
        request.transport.write(b"HTTP/1.1 %d X\r\nContent-Length: 100\r\n\r\n{" % status)
        request.transport.close()
        return web.Response()

    assert call(verb, answer)[0] is outcome


@pytest.mark.parametrize(
    "answer",
    [
        b"HTTP/1.1 202 X\r\nTransfer-Encoding: chunked\r\n\r\nnot a chunk\r\n",
        b"HTTP/1.1 103 X\r\n\r\nHTTP/1.1 202 X\r\nTransfer-Encoding: chunked\r\n\r\nnot a chunk\r\n",
        b"HTTP/1.1 202 X\r\nContent-Length: 2\r\n\r\n{} and more than it announced\r\n",
        b"HTTP/1.1 202 X\r\nContent-Encoding: br\r\nContent-Length: 2\r\n\r\n{}",
    ],
)
def test_a_202_stands_though_a_garbled_body_arrives_with_its_headers(answer):
    async def garble(request):
        request.transport.write(answer)
        request.transport.close()
        return web.Response()

    assert call("execute", garble)[0] is Outcome.RUNNING


@pytest.mark.parametrize(
    ("status", "ends", "outcome"),
    [(202, True, Outcome.RUNNING), (200, True, Outcome.DONE), (200, False, Outcome.RUNNING)],
)
def test_a_start_is_told_while_the_body_is_open_and_only_its_end_is_done(status, ends, outcome):
    async def scenario():
        started, over = asyncio.Event(), asyncio.Event()

        async def answer(request):
            request.transport.write(b"HTTP/1.1 %d X\r\nContent-Length: 2\r\n\r\n{" % status)
            await started.wait()
            request.transport.write(b"}" * ends)
            await over.wait()
            return web.Response()

        async with asyncio.timeout(60), serving(answer) as (url, _):
            actuator = Webhook(lambda: URL(url), 300 if ends else 0, lambda _: started.set())
            reply = await actuator.execute(ATTEMPT)
            over.set()
            await actuator.close()
        return reply.outcome

    assert asyncio.run(scenario()) is outcome


def test_a_call_to_execute_says_when_it_expires():
    expiries = []

    async def answer(request):
        expiries.append(int(request.headers["Galewatch-Expires"]))
        return web.Response()

    before = time.time()
    call("execute", answer)
    assert before + 9 <= expiries[0] <= time.time() + 10
