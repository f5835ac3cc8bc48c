"""Requests to a cluster, sent again on other machines until one answers."""

import asyncio
import contextlib
import random
import secrets
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Self
from urllib.parse import quote

import aiohttp
import msgspec

from galewatch.client.access import Access
from galewatch.errors import InvalidInput, Unavailable

Json = dict[str, Any]
Query = Mapping[str, str | int | float]

HEDGE_AFTER_S = 0.3
"""Silence for this long brings in the next machine. The first request is left running."""
PAUSE_S, PAUSE_MAX_S = 0.02, 1.0
FOLLOW_WAIT_S = 2.0


class Rejected(InvalidInput):
    """The cluster answered 4xx. The same request would get the same answer."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status, self.code = status, code


class _NotSent(Unavailable):
    pass


class Client:
    """Use it with `async with`. A request raises `Unavailable` after `patience_s` without an answer."""

    def __init__(
        self, client_json: Path | str, *, token: str | None = None, patience_s: float = 30.0
    ) -> None:
        access = Access.load(Path(client_json))
        self.access = msgspec.structs.replace(access, token=token or access.token)
        self._patience_s = patience_s
        self._machines = deque(random.sample(list(access.urls), len(access.urls)))
        self._usual_wait_s = 0.0

    async def __aenter__(self) -> Self:
        self._session = self.access.session(timeout_s=self._patience_s + FOLLOW_WAIT_S)
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    @property
    def machine(self) -> str:
        """The machine that last answered, which is asked first."""
        return self._machines[0]

    async def status(self, machine: str) -> Json:
        """One machine's own view."""
        status: Json = msgspec.json.decode(await self._try(machine, "GET", "/v1/status"))
        return status

    async def log(self, start: int = 1, limit: int = 1000) -> list[Json]:
        return _lines(
            await self.request("GET", "/v1/log", query={"from": start, "limit": limit}, expect_s=limit / 1e5)
        )

    async def decisions(self, after: int = 0, limit: int = 1000, wait_s: float = 0) -> list[Json]:
        query = {"after": after, "limit": limit, "wait": wait_s}
        return _lines(await self.request("GET", "/v1/decisions", query=query, expect_s=wait_s))

    async def follow(self, after: int = 0) -> AsyncIterator[Json]:
        """Every decision from number `after` + 1, once and in order. It waits out any outage."""
        while True:
            with contextlib.suppress(Unavailable):
                for decision in await self.decisions(after, wait_s=FOLLOW_WAIT_S):
                    after = decision["number"]
                    yield decision

    async def act(self, kind: str, target: str, *, key: str | None = None, **fields: Any) -> Json:
        """An operator's own action. Give `prefix` to have it refused if the log has moved far past that."""
        body = {"key": key or secrets.token_hex(16), "kind": kind, "target": target, **fields}
        if "prefix" not in body:
            body["prefix"] = (await self.call("GET", "/v1/head"))["position"]
        decision: Json = await self.call("POST", "/v1/actions", body, repeatable=True)
        return decision

    async def action(self, action: str) -> Json:
        state: Json = await self.call("GET", f"/v1/actions/{quote(action, safe='')}")
        return state

    async def series(self, names: Sequence[Mapping[str, str]]) -> list[int]:
        """The lasting numbers of series, named as events name them, for `Producer.send_columns`."""
        numbers: list[int] = []
        for start in range(0, len(names), 50_000):
            numbers += await self.call("POST", "/v1/series", names[start : start + 50_000], repeatable=True)
        if 0 in numbers:
            raise InvalidInput(f"the policy and inventory declare no series {dict(names[numbers.index(0)])}")
        return numbers

    async def call(self, method: str, path: str, json: object = None, **options: Any) -> Any:
        """`request`, with JSON both ways."""
        body = None if json is None else msgspec.json.encode(json)
        return msgspec.json.decode(await self.request(method, path, body=body, **options))

    async def request(
        self,
        method: str,
        path: str,
        *,
        query: Query | None = None,
        body: bytes | None = None,
        content_type: str = "application/json",
        repeatable: bool = False,
        expect_s: float = 0,
    ) -> bytes:
        """Unless it is a GET or `repeatable`, it moves on only from a machine that it never reached."""
        repeatable, loop = repeatable or method == "GET", asyncio.get_running_loop()
        hedge_s = expect_s + max(HEDGE_AFTER_S, 4 * self._usual_wait_s) if repeatable else None
        flying: dict[asyncio.Task[bytes], tuple[str, float]] = {}
        trouble, pause_s = "no machine answered", PAUSE_S
        try:
            async with asyncio.timeout(self._patience_s + expect_s):
                while True:
                    if (machine := self._machines[0]) not in [name for name, _ in flying.values()]:
                        attempt = self._try(machine, method, path, query, body, content_type)
                        flying[asyncio.create_task(attempt)] = machine, loop.time()
                    done, _ = await asyncio.wait(flying, timeout=hedge_s, return_when=asyncio.FIRST_COMPLETED)
                    for task in done:
                        answered, sent = flying.pop(task)
                        try:
                            answer = task.result()
                        except Unavailable as error:
                            trouble = str(error)
                            if not (repeatable or isinstance(error, _NotSent)):
                                raise Unavailable(
                                    f"{trouble}. The request may or may not have taken effect"
                                ) from None
                        else:
                            self._machines.rotate(-self._machines.index(answered))
                            if not expect_s:
                                self._usual_wait_s += (loop.time() - sent - self._usual_wait_s) / 16
                            return answer
                    if done:
                        await asyncio.sleep(pause_s * random.uniform(0.5, 1))
                        pause_s = min(pause_s * 1.5, PAUSE_MAX_S)
                    elif hedge_s:
                        hedge_s *= 1.5
                    if self._machines[0] == machine:
                        self._machines.rotate(-1)
        except TimeoutError:
            raise Unavailable(f"gave up after {self._patience_s:g} s: {trouble}") from None
        finally:
            for task in flying:
                task.cancel()
            await asyncio.gather(*flying, return_exceptions=True)

    async def _try(
        self,
        machine: str,
        method: str,
        path: str,
        query: Query | None = None,
        body: bytes | None = None,
        content_type: str = "application/json",
    ) -> bytes:
        url, headers = self.access.urls[machine] + path, {"Content-Type": content_type}
        try:
            async with self._session.request(
                method, url, params=query, data=body, headers=headers
            ) as response:
                answer = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            kind = _NotSent if isinstance(error, aiohttp.ClientConnectorError) else Unavailable
            raise kind(f"{machine}: {error or 'no answer'}") from None
        if response.ok:
            return answer
        problem = {"error": "http", "message": f"{response.status} {response.reason}"}
        if response.content_type == "application/json":
            problem = msgspec.json.decode(answer)
        if response.status >= 500 or response.status == 408:
            raise Unavailable(f"{machine}: {problem['message']}")
        raise Rejected(response.status, problem["error"], problem["message"])


def _lines(body: bytes) -> list[Json]:
    return msgspec.json.Decoder().decode_lines(body)
