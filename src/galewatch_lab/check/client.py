"""A client that writes down every read and operator request that it makes, whatever becomes of it."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import zstandard
from yarl import URL

from galewatch.client.access import Access
from galewatch.errors import InvalidInput
from galewatch_lab.check.api import (
    ActionState,
    Approve,
    ControlsView,
    Decision,
    Hold,
    Order,
    Resolve,
    SetMode,
    Status,
    Stop,
    digest,
    line_hashes,
)
from galewatch_lab.check.record import (
    ActionRead,
    Call,
    ControlsRead,
    DecisionsRead,
    LogRead,
    Observation,
    OperatorRequest,
    OrderSent,
    StatusRead,
)

TIMEOUT_S = 6.0
"""Twice the time in which a machine without a quorum must refuse."""
LISTING_EVERY_S = 0.5

_DECISION = msgspec.json.Decoder(Decision)


async def listings(client: Path) -> AsyncIterator[dict[str, str]]:
    """The machines in `client.json`, again and again, since an operator may be changing them."""
    while True:
        await asyncio.sleep(LISTING_EVERY_S)
        with contextlib.suppress(InvalidInput):  # It is being copied.
            yield Access.load(client).urls


class RecordingClient:
    def __init__(self, access: Access, session: aiohttp.ClientSession) -> None:
        self.seen: list[Observation] = []
        self._urls: dict[str, URL] = {}
        self._session = session
        self.meet(access.urls)

    def meet(self, urls: dict[str, str]) -> None:
        self._urls |= {name: URL(url) / "v1" for name, url in urls.items()}

    async def status(self, machine: str) -> StatusRead:
        call, body = await self._call(machine, self._urls[machine] / "status")
        view = msgspec.json.decode(body, type=Status) if body else None
        self.seen.append(read := StatusRead(**msgspec.structs.asdict(call), view=view))
        return read

    async def log(self, machine: str, start: int, limit: int) -> LogRead:
        call, body = await self.page(machine, start, limit)
        hashes = line_hashes(body)
        read = LogRead(
            **msgspec.structs.asdict(call), start=start, limit=limit, count=len(hashes), digest=digest(hashes)
        )
        self.seen.append(read)
        return read

    async def page(
        self,
        machine: str,
        start: int,
        limit: int,
        timeout_s: float = TIMEOUT_S,
        packed: bool = False,
        outline: bool = False,
    ) -> tuple[Call, bytes]:
        """Entries as they came, or `packed` with zstd. This one request is not written down."""
        url = (
            self._urls[machine]
            / "log"
            % ({"from": start, "limit": limit} | ({"events": 0} if outline else {}))
        )
        return await self._call(machine, url, timeout_s=timeout_s, packed=packed)

    async def decisions(self, machine: str, after: int, limit: int, wait_s: int = 0) -> DecisionsRead:
        url = self._urls[machine] / "decisions" % {"after": after, "limit": limit, "wait": wait_s}
        call, body = await self._call(machine, url)
        read = DecisionsRead(
            **msgspec.structs.asdict(call), after=after, limit=limit, decisions=_DECISION.decode_lines(body)
        )
        self.seen.append(read)
        return read

    async def action(self, machine: str, id_: str) -> ActionRead:
        call, body = await self._call(machine, self._urls[machine] / "actions" / id_)
        view = msgspec.json.decode(body, type=ActionState) if body else None
        self.seen.append(read := ActionRead(**msgspec.structs.asdict(call), id=id_, view=view))
        return read

    async def request(self, machine: str, key: str, kind: str, target: str, prefix: int) -> OperatorRequest:
        fields: dict[str, Any] = {"key": key, "kind": kind, "target": target, "params": {}, "prefix": prefix}
        call, body = await self._call(machine, self._urls[machine] / "actions", fields)
        decision = _DECISION.decode(body) if body else None
        self.seen.append(
            request := OperatorRequest(**msgspec.structs.asdict(call), **fields, decision=decision)
        )
        return request

    async def order(self, machine: str, order: Order, scoped_token: str = "") -> OrderSent:
        """400 is an answer like any other here: the order came too late, or had already taken effect.

        With a scoped token, so is 403.
        """
        path, fields = _as_request(order)
        url = self._urls[machine].joinpath(*path)
        fields |= {"reason": order.reason}
        call, _ = await self._call(machine, url, fields, may_refuse=True, scoped_token=scoped_token)
        if call.status == 409 and isinstance(order, Stop | Hold | SetMode):  # It is told to give a prefix.
            self.seen.append(OrderSent(**msgspec.structs.asdict(call), order=order))
            call, head = await self._call(machine, self._urls[machine] / "head")
            if head:
                fields |= {"prefix": msgspec.json.decode(head)["position"]}
                call, _ = await self._call(machine, url, fields, may_refuse=True, scoped_token=scoped_token)
        self.seen.append(sent := OrderSent(**msgspec.structs.asdict(call), order=order))
        return sent

    async def retry(self, machine: str, kind: str, target: str) -> Call:
        """It is not written down, since the checker works out from the log what a retry covers."""
        fields = {"kind": kind, "target": target}
        call, _ = await self._call(machine, self._urls[machine] / "retry", fields, may_refuse=True)
        return call

    async def create_token(self, machine: str, name: str, select: list[str]) -> tuple[Call, str]:
        """Makes an operator's token with a scope. It is not written down."""
        fields = {"name": name, "roles": ["operate"], "select": select}
        call, body = await self._call(machine, self._urls[machine] / "tokens", fields)
        return call, msgspec.json.decode(body)["token"] if body else ""

    async def controls(self, machine: str) -> ControlsRead:
        call, body = await self._call(machine, self._urls[machine] / "controls")
        view = msgspec.json.decode(body, type=ControlsView) if body else None
        self.seen.append(read := ControlsRead(**msgspec.structs.asdict(call), view=view))
        return read

    async def policy(self, machine: str) -> tuple[Call, bytes]:
        """Not written down."""
        return await self._call(machine, self._urls[machine] / "policy")

    async def put(self, machine: str, what: str, replaces: int, content: object) -> Call:
        """Replaces the policy or the inventory. Write down a `Reconfigured` once that is accepted."""
        url = self._urls[machine] / what % {"replaces": replaces}
        call, _ = await self._call(machine, url, msgspec.to_builtins(content), method="PUT")
        return call

    async def _call(
        self,
        machine: str,
        url: URL,
        post: object = None,
        timeout_s: float = TIMEOUT_S,
        method: str = "POST",
        may_refuse: bool = False,
        packed: bool = False,
        scoped_token: str = "",
    ) -> tuple[Call, bytes]:
        """The body is empty unless the status is 200."""
        headers = {"Accept-Encoding": "zstd"} if packed else {}
        headers |= {"Authorization": f"Bearer {scoped_token}"} if scoped_token else {}
        invoked = time.time()
        try:
            async with self._session.request(
                "GET" if post is None else method,
                url,
                json=post,
                timeout=aiohttp.ClientTimeout(timeout_s),
                headers=headers,
                auto_decompress=not packed,
            ) as response:
                status, body = response.status, await response.read()
            if packed and status == 200 and response.headers.get("Content-Encoding") != "zstd":
                body = zstandard.compress(body, 1)
        except (aiohttp.ClientError, TimeoutError):
            status, body = 0, b""
        if status == 401 or (status == 403 and not scoped_token) or (status == 400 and not may_refuse):
            raise InvalidInput(f"{url} was refused with {status}: {body.decode(errors='replace')}")
        return Call(machine, invoked, time.time(), status), body if status == 200 else b""


def _as_request(order: Order) -> tuple[list[str], dict[str, object]]:
    match order:
        case Stop():
            return ["stop" if order.stopped else "resume"], {}
        case Hold():
            fields = {name: getattr(order, name) for name in ("of", "target", "kind", "select", "expires_s")}
            return ["hold" if order.held else "release"], {name: its for name, its in fields.items() if its}
        case SetMode():
            return ["mode"], {"kind": order.kind, "mode": order.mode, "expires_s": order.expires_s}
        case Approve():
            return ["actions", order.action, "approve" if order.approved else "cancel"], {}
        case Resolve():
            return ["actions", order.action, "resolve"], {"state": order.state}
