"""An answer that a proxy has cut short or replaced is treated as one that was lost."""

import pytest
from aiohttp import web

from galewatch.client import Producer
from galewatch.errors import Unavailable
from tests.client.test_client import Gateway, note, run

UNDELIMITED = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n"
DAMAGED = [
    UNDELIMITED + b'{"fir',
    UNDELIMITED,
    b"HTTP/1.1 200 OK\r\nContent-Length: 6\r\n\r\n<html>",
    b'HTTP/1.1 409 X\r\nContent-Type: application/json\r\nConnection: close\r\n\r\n{"error": "ga',
]


@pytest.fixture
def answers(monkeypatch):
    """What is sent in place of each next answer, after the request has had its effect."""
    script, handle = [], Gateway.handle

    async def through_a_proxy(gateway, request):
        is_known = request.path in ("/v1/events", "/v1/decisions")
        answer = await handle(gateway, request) if is_known else web.json_response({"position": 7})
        if script:
            request.transport.write(script.pop(0))
            request.transport.close()
        return answer

    monkeypatch.setattr(Gateway, "handle", through_a_proxy)
    return script


@pytest.mark.parametrize("damaged", [*DAMAGED, UNDELIMITED + b"{}"])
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
