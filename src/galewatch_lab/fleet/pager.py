"""A mock of the service that calls a person. It writes down every page, and turns some away."""

import asyncio
import time
from pathlib import Path
from random import Random
from typing import Self

from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch_lab.check.record import PagerCall, write_seen

REFUSED_SHARE = 0.1


class MockPager:
    """Serves while it is entered."""

    def __init__(self, record: Path, seed: int, host: str = "127.0.0.1", port: int = 0) -> None:
        self.keys: asyncio.Queue[str] = asyncio.Queue()
        """The key of each page that it took."""
        self._record = record
        self._random = Random(seed)
        self._host, self._port = host, port
        app = web.Application()
        app.add_routes([web.post("/", self._page)])
        self._runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)

    @property
    def url(self) -> str:
        return f"http://{self._host}:{self._runner.addresses[0][1]}/"

    async def __aenter__(self) -> Self:
        await self._runner.setup()
        try:
            await web.TCPSite(self._runner, self._host, self._port).start()
        except OSError as error:
            raise InvalidInput(
                f"the mock pager cannot listen on {self._host}:{self._port}: {error}"
            ) from None
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._runner.cleanup()

    async def _page(self, request: web.Request) -> web.Response:
        page, taken = await request.json(), self._random.random() >= REFUSED_SHARE
        write_seen(
            self._record,
            "pager",
            [PagerCall.of(time.time(), page["key"], taken, page["summary"], page["details"])],
        )
        if taken:
            self.keys.put_nowait(page["key"])
        return web.Response(status=200 if taken else 503)
