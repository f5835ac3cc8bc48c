"""Whatever a gateway refuses evidence for, it notes the channel, so that no host is taken for dead."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from galewatch.cluster.config import token_digest
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gateway.backend.tokens import TokenCopy
from galewatch.gateway.http.http import BACKEND, INTAKE, IS_STORED, as_json_errors
from galewatch.gateway.intake.holdups import channel_of
from galewatch.log.ledger.tokens import Grant, Revoke, Right, Tokens


def answer(error, path="/v1/metrics", token="secret", is_stored=False, has_read_tokens=True):
    """Returns the status, and the channels that were noted. The token `secret` was revoked before
    the gateway started."""

    async def handler(request):
        request[IS_STORED] = is_stored
        raise error

    tokens = TokenCopy(SimpleNamespace(cluster=SimpleNamespace(first_token_digest="first")), None)
    (table := Tokens()).obey(Grant.of("collector", token_digest("secret"), [Right("send")]), 0)
    table.obey(Revoke("collector"), 0)
    if has_read_tokens:
        tokens._take(table)
    app = web.Application()
    app[BACKEND], app[INTAKE] = SimpleNamespace(tokens=tokens), mock.Mock()
    request = make_mocked_request("POST", path, {"Authorization": f"Bearer {token}"}, app=app)
    status = asyncio.run(as_json_errors(request, handler)).status
    assert app[INTAKE].holdups.note_turned_away.called == (path != "/v1/stop" and not is_stored)
    return status, [call.args[0] for call in app[INTAKE].holdups.note_refusal.call_args_list]


@pytest.mark.parametrize(
    ("error", "status"),
    [(Unavailable("overloaded"), 503), (InvalidInput("line 2"), 400), (web.HTTPUnauthorized(), 401)],
)
@pytest.mark.parametrize(("path", "route"), [("/v1/metrics", "/v1/metrics"), ("/v1/series", "/v1/events")])
def test_each_refusal_is_noted(error, status, path, route):
    assert answer(error, path) == (status, [channel_of("collector", route)])


@pytest.mark.parametrize(
    "how", [{"path": "/v1/stop"}, {"token": "guessed"}, {"is_stored": True}, {"has_read_tokens": False}]
)
def test_no_order_no_stranger_and_no_batch_that_was_stored_holds_anything_up(how):
    assert answer(Unavailable("no leader"), **how) == (503, [])
