"""What a session makes of its HTTP library's resends, and of the server's clock."""

import asyncio
import json
import time
from datetime import UTC, datetime
from email.utils import formatdate

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from galewatch.actuators.kubernetes.api import ApiError, Connector, Unreachable


async def in_session(folder, answer, work):
    async with RawTestServer(answer) as server:
        config = {
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
            "clusters": [{"name": "c", "cluster": {"server": f"http://127.0.0.1:{server.port}"}}],
            "users": [{"name": "u", "user": {"token": "t"}}],
        }
        (folder / "config").write_text(json.dumps(config))
        connector = Connector(folder / "config")
        try:
            async with connector.session() as api:
                return await work(api)
        finally:
            connector.log_out()


@pytest.mark.parametrize(("dropped", "error"), [(0, ApiError), (1, Unreachable)])
def test_a_refusal_counts_only_if_the_write_was_sent_once(tmp_path, dropped, error):
    async def answer(request):
        if request.method == "GET":
            return web.json_response({"metadata": {"name": "a", "resourceVersion": "1"}})
        writes.append(await request.read())
        if len(writes) <= dropped:
            request.transport.close()
        return web.Response(status=403)

    async def work(api):
        await api.write("api/v1/nodes", await api.get("api/v1/nodes/a"))

    writes = []
    with pytest.raises(error):
        asyncio.run(in_session(tmp_path, answer, work))


@pytest.mark.parametrize("ahead_s", [-600, 0, 600])
def test_an_objects_age_allows_for_the_servers_clock(tmp_path, ahead_s):
    async def answer(_):
        stamp = datetime.fromtimestamp(made + ahead_s, UTC).isoformat()
        date = formatdate(time.time() + ahead_s, usegmt=True)
        return web.json_response({"metadata": {"creationTimestamp": stamp}}, headers={"Date": date})

    async def work(api):
        return api.made_between(await api.get("api/v1/nodes/a"))

    made = int(time.time())
    earliest, latest = asyncio.run(in_session(tmp_path, answer, work))
    assert (earliest - made, latest - made) == pytest.approx((min(0, ahead_s), max(0, ahead_s)), abs=100)
