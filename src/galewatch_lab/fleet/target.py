"""A mock of the system that drains, rolls back and throttles. It writes down every request.

It does not deduplicate: a request that comes twice runs twice, so that the record shows it.
"""

import asyncio
import enum
import random
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self, TypeVar

import msgspec
from aiohttp import web

from galewatch.errors import InvalidInput
from galewatch_lab.check.record import Execute, Settle, write_seen

ACTION_S = 2.0
SLOW_ACTION_S = 20.0


class Quirk(enum.Enum):
    """A way to mishandle a request to `/execute`."""

    SLOW = enum.auto()
    REFUSES = enum.auto()
    DROPS_REQUEST = enum.auto()
    DROPS_ANSWER = enum.auto()


class RollbackBegun(NamedTuple):
    service: str
    version: str
    time: float


class _Attempt(msgspec.Struct):
    id: str
    attempt: int


class _Order(_Attempt):
    fence: int
    kind: str
    target: str
    params: dict[str, Any]


Body = TypeVar("Body", bound=_Attempt)


class MockTarget:
    """Serves while it is entered. `quirks` gives the share of requests that meet each one."""

    def __init__(
        self,
        record: Path,
        *,
        host: str = "127.0.0.1",
        port: int = 0,
        settles: bool = True,
        accepts_early: bool = False,
        quirks: Mapping[Quirk, float] | None = None,
        seed: int = 0,
        action_s: float = ACTION_S,
    ) -> None:
        self.executes: list[Execute] = []
        self.on_rollback: Callable[[str, str], None] = lambda service, version: None
        """Called as each rollback starts, so that the fleet can replace the service's instances."""
        self._rollbacks: list[RollbackBegun] = []
        """`GET /rollbacks?after=N` gives these to a fleet in another process."""
        self._record = record
        self._host, self._port = host, port
        self._settles = settles
        self._accepts_early = accepts_early
        self._quirks = quirks or {}
        self._random = random.Random(seed)
        self._action_s = action_s
        self._fences: dict[str, tuple[int, str]] = {}
        self._fates: dict[tuple[str, int], float | Literal["failed", "void"]] = {}
        """A number is the time at which the attempt is done."""
        self._fenced_out: set[tuple[str, int]] = set()
        app = web.Application()
        app.add_routes([web.post("/execute", self._execute), web.post("/settle", self._settle)])
        app.add_routes([web.get("/rollbacks", self._list_rollbacks)])
        self._runner = web.AppRunner(app, access_log=None, shutdown_timeout=0.1)

    @property
    def url(self) -> str:
        return f"http://{self._host}:{self._runner.addresses[0][1]}"

    async def __aenter__(self) -> Self:
        await self._runner.setup()
        try:
            await web.TCPSite(self._runner, self._host, self._port, backlog=4096).start()
        except OSError as error:
            raise InvalidInput(
                f"the mock target cannot listen on {self._host}:{self._port}: {error}"
            ) from None
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._runner.cleanup()

    async def _execute(self, request: web.Request) -> web.Response:
        order = await _read(request, _Order)
        shares = [*self._quirks.values(), 1 - sum(self._quirks.values())]
        quirk = self._random.choices([*self._quirks, None], shares)[0]
        now = time.time()
        status, runs_until = (0, None) if quirk is Quirk.DROPS_REQUEST else self._start(order, quirk, now)
        if quirk is Quirk.DROPS_ANSWER:
            status = 0
        seen = Execute(now, **msgspec.structs.asdict(order), status=status, runs_until=runs_until)
        self.executes.append(seen)
        write_seen(self._record, "target", [seen])
        if runs_until is not None and "to" in order.params:
            self._rollbacks.append(begun := RollbackBegun(order.target, str(order.params["to"]), now))
            self.on_rollback(begun.service, begun.version)
        if runs_until is not None and status == 200:
            await asyncio.sleep(runs_until - now)
        if status == 0 and request.transport is not None:
            request.transport.abort()
        return web.json_response(
            {"fenced": (order.id, order.attempt) in self._fenced_out}, status=status or 500
        )

    def _start(self, order: _Order, quirk: Quirk | None, now: float) -> tuple[int, float | None]:
        key = order.id, order.attempt
        fence, holder = self._fences.get(order.target, (order.fence, order.id))
        fenced_out = order.fence < fence or (order.fence == fence and order.id != holder)
        if fenced_out and key not in self._fates:
            self._fenced_out.add(key)
        if fenced_out or quirk is Quirk.REFUSES or self._fates.get(key) in ("void", "failed"):
            self._fates.setdefault(key, "failed")
            return 422 if quirk is Quirk.REFUSES else 409, None
        self._fences[order.target] = order.fence, order.id
        self._fates[key] = runs_until = now + (SLOW_ACTION_S if quirk is Quirk.SLOW else self._action_s)
        return 202 if self._accepts_early else 200, runs_until

    async def _list_rollbacks(self, request: web.Request) -> web.Response:
        try:
            return web.json_response(self._rollbacks[int(request.query["after"]) :])
        except (KeyError, ValueError):
            raise web.HTTPBadRequest(text="give after=N, the number of rollbacks to leave out") from None

    async def _settle(self, request: web.Request) -> web.Response:
        asked = await _read(request, _Attempt)
        now = time.time()
        state: Literal["done", "running", "failed", "void"] | None = None
        if self._settles:
            fate = self._fates.setdefault((asked.id, asked.attempt), "void")
            state = fate if isinstance(fate, str) else "running" if now < fate else "done"
        status = 200 if self._settles else 404
        write_seen(self._record, "target", [Settle(now, asked.id, asked.attempt, status, state)])
        is_fenced_out = (asked.id, asked.attempt) in self._fenced_out
        return web.json_response({"state": state, "fenced": is_fenced_out}, status=status)


async def _read(request: web.Request, shape: type[Body]) -> Body:
    try:
        return msgspec.json.decode(await request.read(), type=shape)
    except msgspec.DecodeError as error:
        raise web.HTTPBadRequest(text=str(error)) from None
