"""How the machines of one benchmark agree on its start, and exchange the files of its record.

The first load machine serves its record's folder over HTTP, from a process of its own. Every other machine
puts what it has there, and waits for the files that it needs:

    meeting/ready-N    load machine N could begin
    meeting/start      the `Start`, once all of them could
    meeting/done-N     load machine N has delivered all that it saw
    seen/, sent/, clocks/, slices/, replayed/, usage/    the parts of the record
    time               no file, but the first load machine's clock

Every request must carry a key that follows from the token in `client.json`. The token itself is never sent.
"""

import asyncio
import contextlib
import hashlib
import hmac
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import uvloop
from aiohttp import web
from aiohttp.typedefs import Handler

from galewatch.client.access import Access
from galewatch.errors import InvalidInput, Unavailable
from galewatch_lab.check.clocks import Offset
from galewatch_lab.check.record import DELIVERY_S_MAX, LOOK_EVERY_S, write_whole

_ROUTE = r"/{part:meeting|seen|sent|clocks|slices|replayed|usage}/{name:\w[\w.-]*}"
_FILE_BYTES_MAX = 1 << 30
_REQUEST_TIMEOUT_S = 60.0
_CLOCK_READS = 20
_WRONG_KEY = "give every machine of the benchmark the same client.json"
START = "meeting/start"


class Start(msgspec.Struct, frozen=True):
    time: float
    """The Unix time at which the load begins."""
    duration_s: float
    plan: str = ""
    """A description of the workload and the shards, in which every load machine must agree."""


class Meeting(NamedTuple):
    """The address at which the first load machine serves its record."""

    host: str
    port: int
    key: str

    @classmethod
    def at(cls, host: str, port: int, client: Path) -> "Meeting":
        if not (token := Access.load(client).token):
            raise InvalidInput(f"{client} has no token, by which the benchmark's machines know each other")
        return cls(host, port, hashlib.sha256(f"meet {token}".encode()).hexdigest())

    def get(self, name: str) -> bytes:
        """Waits until that file is there."""
        return self._insist("GET", name, None)

    def put(self, name: str, content: bytes) -> None:
        self._insist("PUT", name, content)

    def await_start(self) -> Start:
        return msgspec.json.decode(self.get(START), type=Start)

    def clock_offset(self) -> Offset:
        """Measures how far this machine's clock is ahead of the first's, by the quickest of some reads."""
        offsets = []
        for _ in range(_CLOCK_READS):
            asked, told, answered = time.time(), float(self.get("time")), time.time()
            offsets.append(Offset(*sorted([asked - told, answered - told])))
        return min(offsets, key=lambda offset: offset.error_s)

    def _insist(self, method: str, name: str, content: bytes | None) -> bytes:
        request = urllib.request.Request(f"http://{self.host}:{self.port}/{name}", content, method=method)
        request.add_unredirected_header("Authorization", f"Bearer {self.key}")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        deadline = time.monotonic() + DELIVERY_S_MAX
        while True:
            try:
                with opener.open(request, timeout=_REQUEST_TIMEOUT_S) as response:
                    return bytes(response.read())
            except OSError as error:
                if isinstance(error, urllib.error.HTTPError) and error.code == 401:
                    raise InvalidInput(
                        f"{self.host}:{self.port} refuses this machine: {_WRONG_KEY}"
                    ) from None
                if time.monotonic() > deadline:
                    raise Unavailable(f"{method} {request.full_url} still fails: {error}") from None
            time.sleep(LOOK_EVERY_S)

    @contextlib.contextmanager
    def serving(self, record: Path) -> Iterator[None]:
        try:
            listener = socket.create_server((self.host, self.port))
        except OSError as error:
            raise InvalidInput(f"the record cannot be served on {self.host}:{self.port}: {error}") from None
        record.mkdir(exist_ok=True)
        command = [sys.executable, "-m", __name__, str(record), str(listener.fileno())]
        with (
            listener,
            subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=[listener.fileno()]) as server,
        ):
            assert server.stdin
            server.stdin.write(f"{self.key}\n".encode())  # Other users can read a command line.
            server.stdin.flush()
            yield


async def _serve(record: Path, listener: socket.socket, key: str) -> None:
    """Serves until its input ends."""

    @web.middleware
    async def check_key(request: web.Request, handler: Handler) -> web.StreamResponse:
        given = request.headers.get("Authorization", "").encode(errors="replace")
        if not key or not hmac.compare_digest(given, f"Bearer {key}".encode()):
            raise web.HTTPUnauthorized(text=_WRONG_KEY)
        return await handler(request)

    def path_of(request: web.Request) -> Path:
        return record / request.match_info["part"] / request.match_info["name"]

    async def get(request: web.Request) -> web.FileResponse:
        return web.FileResponse(path_of(request))

    async def put(request: web.Request) -> web.Response:
        write_whole(path_of(request), await request.read())
        return web.Response()

    async def tell_time(_: web.Request) -> web.Response:
        return web.Response(text=repr(time.time()))

    app = web.Application(client_max_size=_FILE_BYTES_MAX, middlewares=[check_key])
    app.add_routes([web.get(_ROUTE, get), web.put(_ROUTE, put), web.get("/time", tell_time)])
    await (runner := web.AppRunner(app, access_log=None)).setup()
    await web.SockSite(runner, listener).start()
    await asyncio.to_thread(sys.stdin.read)
    await runner.cleanup()


if __name__ == "__main__":
    uvloop.run(_serve(Path(sys.argv[1]), socket.socket(fileno=int(sys.argv[2])), input()))
