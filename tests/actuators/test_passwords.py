"""A URL's user and password reach the server as they were written, whatever their letters."""

import asyncio
import base64

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt
from galewatch.actuators.receivers import webhook as paging
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.actuators.webhook import Webhook
from tests.actuators.test_secret_paths import logged
from tests.executor.receiver import why_not_taken


@pytest.mark.parametrize(
    ("written", "sent"),
    [
        (":пароль", ":пароль".encode()),
        ("test:123£", base64.b64decode("dGVzdDoxMjPCow==")),  # The example of RFC 7617, section 2.1.
        ("ana:bl%E5", b"ana:bl\xe5"),
        ("ana:a%2Fb+%2541:c", b"ana:a/b+%41:c"),
        ("only-a-key", b"only-a-key:"),
    ],
)
def test_a_login_is_sent_in_utf_8_and_never_quoted(tmp_path, written, sent):
    headers = []

    async def echo(request):
        headers.append(request.headers["Authorization"])
        return web.Response(status=401, text=f"not {headers[-1]}")

    async def run():
        app = web.Application()
        app.router.add_post("/{path:.*}", echo)
        async with TestServer(app) as server:
            url = credentials.resolve(tmp_path, logged(tmp_path, f"http://{written}@127.0.0.1:{server.port}"))
            webhook, pager = Webhook(lambda: url), paging.WebhookSender(lambda: [url])
            reply = await webhook.execute(Attempt("a", 1, 1, "drain_host", "h1", {}))
            told = reply.note, await why_not_taken(pager.page(PageMessage("k", "s", 0)))
            await webhook.close()
            await pager.close()
        return told

    told = asyncio.run(run())
    assert headers == [f"Basic {base64.b64encode(sent).decode()}"] * 2
    assert all("not Basic ***" in one for one in told)
