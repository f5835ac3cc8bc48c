"""A key in an actuator's or a pager's path goes with each call, and nowhere else."""

import asyncio

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from yarl import URL

from galewatch.actuators import credentials
from galewatch.actuators.base import Attempt
from galewatch.actuators.receivers import webhook as paging
from galewatch.actuators.receivers.alertmanager import Alertmanager
from galewatch.actuators.receivers.messages import PageMessage
from galewatch.actuators.webhook import Webhook
from galewatch.errors import InvalidInput
from galewatch.gateway.backend import settings
from galewatch.policy.parse import default_policy_text, parse_policy
from tests.executor.receiver import why_not_taken

HOOK = "https://hooks.example/services/hunter2"


def logged(folder, url):
    return settings.prepare(folder, "actuator", url, parse_policy(default_policy_text()))


def test_an_actuators_path_is_called_and_not_logged(tmp_path):
    setting = logged(tmp_path, HOOK)
    assert "hunter2" not in setting and credentials.resolve(tmp_path, setting) == URL(HOOK)
    assert logged(tmp_path, setting) == setting
    assert logged(tmp_path, "https://hooks.example") == "https://hooks.example"
    (tmp_path / "secrets" / credentials.name_in(setting)).write_text(f"{HOOK}3")
    with pytest.raises(InvalidInput, match="must hold"):
        credentials.resolve(tmp_path, setting)


def test_the_log_still_tells_one_actuator_from_another(tmp_path):
    place = credentials.place_of(logged(tmp_path, HOOK))
    as_0_6_0_logged_it = HOOK, f"{HOOK}#credentials=old"
    for same in *as_0_6_0_logged_it, logged(tmp_path, HOOK.replace("//", "//ana:pw@")):
        assert credentials.place_of(same) == place
    for other in f"{HOOK}3", HOOK.replace("hooks", "staging"), "https://hooks.example":
        assert credentials.place_of(logged(tmp_path, other)) != place
    assert credentials.place_of("kubernetes:///a") != credentials.place_of("kubernetes:///b")


def test_an_error_page_that_repeats_the_path_is_quoted_without_it():
    async def echo(request):
        return web.Response(status=404, text=f"no route to {request.path_qs}")

    async def run():
        app = web.Application()
        app.router.add_post("/{path:.*}", echo)
        async with TestServer(app) as server:
            hook, peer = server.make_url("/hunter2"), server.make_url("/hunter2/api/v2/alerts?k=swordfish")
            webhook, pager, peers = (
                Webhook(lambda: hook),
                paging.WebhookSender(lambda: [hook]),
                Alertmanager(lambda: [peer] * 2),
            )
            reply = await webhook.execute(Attempt("a", 1, 1, "drain_host", "h1", {}))
            told = [
                reply.note,
                await why_not_taken(pager.page(PageMessage("k", "s", 0))),
                *await peers.failing_peers(),
            ]
            for one in webhook, pager, peers:
                await one.close()
        return told

    told = asyncio.run(run())
    assert told[0] == "the target answered 404: no route to ***/execute" and len(told) == 4
    assert all("no route" in one and "hunter2" not in one and "swordfish" not in one for one in told)
