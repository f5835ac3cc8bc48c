"""Open bugs of a worker that runs on while the members are restored. Each test asserts what is promised."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from galewatch.actuators.base import Withheld
from galewatch.gateway import http
from galewatch.log.basis import Basis
from galewatch.log.entries import Head, Latest
from tests.executor.test_permits import Machine

GENERATION = 1_800_000_000
RESTORED = Head(25, 25, stop_index=23, latest=Latest(generation=GENERATION))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 487: the header comes from an older copy of the settings"
)
def test_487_an_answer_names_the_generation_of_the_head_that_it_was_read_at():
    async def barrier():
        return RESTORED

    async def reach(head):
        backend.tokens.basis = Basis(head.latest.generation, head.index)

    backend = SimpleNamespace(
        configured=True,
        settings=SimpleNamespace(controls=SimpleNamespace(generation=0)),
        log=SimpleNamespace(barrier=barrier),
        tokens=SimpleNamespace(reach=reach, basis=Basis(0, 0)),
    )

    async def answer():
        app, response = web.Application(), web.Response()
        app[http.BACKEND] = backend
        request = make_mocked_request("GET", "/v1/head", app=app)
        await http.check_tokens(request)
        await http.name_generation(request, response)
        return response

    assert asyncio.run(answer()).headers.get("Galewatch-Generation") == str(GENERATION)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bug 489: the permit compares indexes of two generations"
)
def test_489_a_view_from_before_a_restore_allows_no_call(monkeypatch):
    machine = Machine(monkeypatch)
    machine.head, machine.applied = Head(900, 900), 900
    machine.begin = lambda: setattr(machine, "head", RESTORED)
    try:
        seen = machine.confirm()
    except Withheld:
        return
    assert seen[-1] != 900, "the call was allowed by a view that has not seen the restore's stop"
