"""What a person is told when a URL is not an inventory's."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.discovery.open import read_once
from galewatch.errors import InvalidInput


@pytest.mark.parametrize(
    ("path", "status", "cause"),
    [("/", 302, "end the URL with /api/v1/targets"), ("/fleet", 200, "a web page, and not JSON$")],
)
def test_a_web_page_is_named_as_the_cause(path, status, cause):
    async def page(_):
        return web.Response(status=status, text="\n<!doctype html>")

    async def read():
        app = web.Application()
        app.router.add_get(path, page)
        async with TestServer(app) as server:
            await read_once(str(server.make_url(path)), None)

    with pytest.raises(InvalidInput, match=cause):
        asyncio.run(read())
