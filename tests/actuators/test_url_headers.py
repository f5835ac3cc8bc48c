"""A URL's query may ask for headers, which are sent as such and shown to nobody."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators import credentials
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.errors import InvalidInput


def echoed(query):
    """Returns what the server got, and how its answer, which repeats the headers, is quoted."""
    requests = []

    async def answer(request):
        requests.append(request)
        return web.Response(status=401, text=f"bad {request.headers.get('Authorization')}")

    async def scenario():
        async with RawTestServer(answer) as server:
            try:
                return await (caller := Caller()).call("GET", server.make_url("/").with_query(query))
            finally:
                await caller.close()

    quoted = asyncio.run(scenario()).quoted
    return requests[0], quoted


def test_headers_and_a_rotated_token_are_sent_and_leave_the_url(tmp_path):
    for token in "first.dummy", "second.dummy":
        (tmp_path / "token").write_text(token + "\n")
        request, quoted = echoed(
            {"a": "1", "header.X-Scope-OrgID": "a|b", "bearer_token_file": f"{tmp_path}/token"}
        )
        assert (request.headers["X-Scope-OrgID"], request.headers["Authorization"]) == (
            "a|b",
            f"Bearer {token}",
        )
        assert dict(request.query) == {"a": "1"} and "dummy" not in quoted


@pytest.mark.parametrize(
    ("content", "cause"), [(None, "No such file"), ("http://a:b@c", "one token"), ("", "one token")]
)
def test_a_file_that_holds_no_token_is_not_sent(tmp_path, content, cause):
    if content is not None:
        (tmp_path / "token").write_text(content)
    with pytest.raises(NoAnswer, match=cause):
        echoed({"bearer_token_file": f"{tmp_path}/token"})


def test_a_header_stays_out_of_the_log():
    logged, _ = credentials.split("http://127.0.0.1/prometheus?header.X-Key=dummy", "prometheus", "p")
    assert logged == "http://127.0.0.1/prometheus#credentials=p"


@pytest.mark.parametrize(
    "url",
    [
        "127.0.0.1?header.a%20b=c",
        "127.0.0.1?header.a=b%0Ac",
        "127.0.0.1?bearer_token_file=t",
        "u:p@127.0.0.1?bearer_token_file=/t",
    ],
)
def test_a_header_that_cannot_be_sent_is_refused_when_it_is_set(url):
    with pytest.raises(InvalidInput, match="URL"):
        credentials.split(f"http://{url}", "prometheus", "p")
