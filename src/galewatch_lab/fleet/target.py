"""A mock of the system that drains, rolls back and throttles. It writes down every request.

It does not deduplicate: a request that comes twice runs twice, so that the record shows it.
"""

import asyncio
import enum
import random
import time
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple, Self

import msgspec
from msgspec.json import encode

from galewatch.errors import InvalidInput
from galewatch_lab.check.record import Execute, Settle, seen_path
from galewatch_lab.fleet.plain_http import Answer, Connection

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
    site: str = ""


_ORDERS, _ATTEMPTS = msgspec.json.Decoder(_Order), msgspec.json.Decoder(_Attempt)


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
        self._transports: set[asyncio.Transport] = set()

    @property
    def url(self) -> str:
        return f"http://{self._host}:{self._server.sockets[0].getsockname()[1]}"

    async def __aenter__(self) -> Self:
        connection = partial(Connection, self._answer, self._transports)
        try:
            self._server = await asyncio.get_running_loop().create_server(
                connection, self._host, self._port, backlog=4096
            )
        except OSError as error:
            raise InvalidInput(
                f"the mock target cannot listen on {self._host}:{self._port}: {error}"
            ) from None
        self._seen = seen_path(self._record, "target").open("ab", buffering=0)
        return self

    async def __aexit__(self, *_: object) -> None:
        self._server.close()
        for transport in list(self._transports):
            transport.abort()
        self._seen.close()

    def _answer(self, method: str, path: str, body: bytes) -> Answer:
        route, _, query = path.partition("?")
        try:
            match method, route:
                case "POST", "/execute":
                    return self._execute(_ORDERS.decode(body))
                case "POST", "/settle":
                    return self._settle(_ATTEMPTS.decode(body))
                case "GET", "/rollbacks" if (after := query.removeprefix("after=")).isdecimal():
                    return Answer(200, encode(self._rollbacks[int(after) :]))
                case "GET", "/rollbacks":
                    return Answer(400, encode("give after=N, the number of rollbacks to leave out"))
        except msgspec.DecodeError as error:
            return Answer(400, encode(str(error)))
        return Answer(404, encode(f"the mock target has no {method} {path}"))

    def _execute(self, order: _Order) -> Answer:
        quirk, now = self._draw_quirk() if self._quirks else None, time.time()
        status, runs_until = (0, None) if quirk is Quirk.DROPS_REQUEST else self._start(order, quirk, now)
        if quirk is Quirk.DROPS_ANSWER:
            status = 0
        seen = Execute(now, **msgspec.structs.asdict(order), status=status, runs_until=runs_until)
        self.executes.append(seen)
        self._seen.write(encode(seen) + b"\n")
        if runs_until is not None and "to" in order.params:
            self._rollbacks.append(begun := RollbackBegun(order.target, str(order.params["to"]), now))
            self.on_rollback(begun.service, begun.version)
        takes_s = runs_until - now if runs_until is not None and status == 200 else 0.0
        return Answer(status, encode({"fenced": (order.id, order.attempt) in self._fenced_out}), takes_s)

    def _draw_quirk(self) -> Quirk | None:
        shares = [*self._quirks.values(), 1 - sum(self._quirks.values())]
        return self._random.choices([*self._quirks, None], shares)[0]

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

    def _settle(self, asked: _Attempt) -> Answer:
        now = time.time()
        state: Literal["done", "running", "failed", "void"] | None = None
        if self._settles:
            fate = self._fates.setdefault((asked.id, asked.attempt), "void")
            state = fate if isinstance(fate, str) else "running" if now < fate else "done"
        status = 200 if self._settles else 404
        self._seen.write(encode(Settle(now, asked.id, asked.attempt, status, state)) + b"\n")
        is_fenced_out = (asked.id, asked.attempt) in self._fenced_out
        return Answer(status, encode({"state": state, "fenced": is_fenced_out}))
