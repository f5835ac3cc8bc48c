"""An answer that a proxy has cut short or replaced is treated as one that was lost."""

import re

import pytest
from aiohttp import web

from galewatch.client import Producer
from galewatch.client.answers import mark_of
from galewatch.errors import Unavailable
from galewatch.gateway.api.openapi import JSON, OPERATIONS
from tests.client.test_client import Gateway, note, run

UNDELIMITED = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
DAMAGED = [
    UNDELIMITED + b'{"fir',
    UNDELIMITED,
    b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n<html>",
    b'HTTP/1.1 409 X\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n{"error": "ga',
    UNDELIMITED + b"{}",
    b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}",
    b'HTTP/1.1 200 OK\r\nContent-Length: 15\r\n\r\n{"status":"ok"}',
    UNDELIMITED + b"null",
]
TRUE_ANSWER = {"position": 7, "outcome": "act", "attempt": 1}


@pytest.fixture
def answers(monkeypatch):
    """What is sent in place of each next answer, after the request has had its effect."""
    script, handle = [], Gateway.handle

    async def through_a_proxy(gateway, request):
        is_known = request.path in ("/v1/events", "/v1/decisions")
        answer = await handle(gateway, request) if is_known else web.json_response(TRUE_ANSWER)
        if script:
            request.transport.write(script.pop(0))
            request.transport.close()
        return answer

    monkeypatch.setattr(Gateway, "handle", through_a_proxy)
    return script


@pytest.mark.parametrize("damaged", DAMAGED)
def test_a_batch_is_stored_once(tmp_path, answers, damaged):
    async def scenario(gateway, client):
        answers.append(damaged)
        async with Producer(client) as producer:
            assert (await producer.send([note("one")])).first == 1
            await producer.add(note("two"))
        assert gateway.texts == ["one", "two"]

    run(tmp_path, scenario)


@pytest.mark.parametrize("damaged", DAMAGED)
def test_a_patch_is_sent_again_and_an_order_that_cannot_be_is_in_doubt(tmp_path, answers, damaged):
    async def scenario(_, client):
        answers.append(damaged)
        assert await client.patch_inventory({}) == 7
        answers.append(damaged)
        with pytest.raises(Unavailable, match=r"is damaged.*may or may not have taken effect"):
            await client.call("POST", "/v1/stop", {})

    run(tmp_path, scenario)


@pytest.mark.parametrize("damaged", [*DAMAGED, UNDELIMITED + b'{"number": 1}\n'])
def test_a_list_that_may_have_lost_lines_is_asked_for_again(tmp_path, answers, damaged):
    async def scenario(gateway, client):
        gateway.decide(1, 2)
        answers.append(damaged)
        assert await client.decisions() == gateway.decisions

    run(tmp_path, scenario)


@pytest.mark.parametrize("damaged", DAMAGED)
def test_an_action_and_its_state_are_asked_for_again(tmp_path, answers, damaged):
    async def scenario(_, client):
        answers.append(damaged)
        assert await client.act("drain_host", "h1", prefix=1) == TRUE_ANSWER
        answers.append(damaged)
        assert await client.action("a-1") == TRUE_ANSWER

    run(tmp_path, scenario)


def test_every_route_that_answers_in_json_has_a_mark_that_its_answers_must_have():
    set_by_others = "POST /v1/metrics", "POST /v1/logs", "POST /v1/alerts"
    for route, operation in OPERATIONS.items():
        if operation.gives and operation.gives.media == JSON and route not in set_by_others:
            mark, shape = mark_of(*re.sub(r"{\w+}", "1", route).split()), operation.gives.shape
            if hasattr(shape, "__struct_fields__"):
                assert mark in shape.__struct_fields__, route
            else:
                assert mark and (mark is list) == (shape.__origin__ is list), route
