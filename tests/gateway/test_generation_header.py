"""The generation that an answer names is the log's, whatever the gates have yet to tell the gateway."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web

from galewatch.client.client import GENERATION_HEADER
from galewatch.gateway.http.http import BACKEND, name_generation
from galewatch.log.ledger.basis import Basis


@pytest.mark.parametrize("has_heard_a_gate", [False, True])
def test_an_answer_names_the_generation_under_which_its_token_was_checked(has_heard_a_gate):
    backend = SimpleNamespace(
        tokens=SimpleNamespace(is_loaded=True, basis=Basis(7, 1)),
        configured=has_heard_a_gate,
        settings=SimpleNamespace(controls=SimpleNamespace(generation=0)),
    )
    response = web.Response()
    asyncio.run(name_generation(SimpleNamespace(app={BACKEND: backend}), response))
    assert response.headers[GENERATION_HEADER] == "7"
