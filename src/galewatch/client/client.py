"""Requests to a cluster, sent again on other machines until one answers."""

import asyncio
import logging
import math
import random
import re
import secrets
from collections import deque
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, Self
from urllib.parse import quote

import aiohttp
import msgspec

from galewatch.client import checks, lifts
from galewatch.client.access import Access, AccessFiles
from galewatch.client.answers import Reader, as_answer_to, as_json, as_lines, is_delimited, whole
from galewatch.errors import MAY_BE_FORGOTTEN, InvalidInput, Unavailable

Json = dict[str, Any]
Query = Mapping[str, str | int | float]

HEDGE_AFTER_S = 0.3
"""Silence for this long brings in the next machine. The first request is left running."""
PAUSE_S, PAUSE_MAX_S = 0.02, 1.0
FOLLOW_WAIT_S = 2.0
ORDERS_PER_PAGE, SEARCH_S = 50_000, 5.0
PAGE_ROWS = 1000
DOCTOR_S = 6.0
"""A gateway takes up to this long over its checks if something hangs."""
GENERATION_HEADER = "Galewatch-Generation"
DRILL_HEADER = "Galewatch-Drill"
_IN_DOUBT = "The request may or may not have taken effect"
_NAME_THE_HEAD = re.compile(r"/v1/(resume|release|hold|mode|actions|retry|incidents/[^/]+/[a-z]+)")
_OF_ONE_GENERATION = re.compile(
    r"/v1/(resume|release|mode|settings|retractions|inventory/accept|actions(/[^/]+/(approve|resolve))?"
    r"|retry|incidents/[^/]+/(approve|retry)|tokens|machines(/.+)?)"
)
"""The orders that must not outlast a recovery. A stop, a hold, a cancel and a revocation always may."""
_IDENTITY = "number", "position", "time"
"""What tells a decision from one that took its number after a restore."""

log = logging.getLogger("galewatch.client")


class Rejected(InvalidInput):
    """The cluster answered 4xx. The same request would get the same answer."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(message)
        self.status, self.code = status, code
        self.had_other_copies = False
        """Another copy of the request went out in the same call, and got no answer."""

    @property
    def may_be_forgotten(self) -> bool:
        """It is a `gap` that says nothing of any other copy."""
        return self.code == "gap" and MAY_BE_FORGOTTEN in str(self)

    @property
    def is_unread(self) -> bool:
        """Its token was refused, or a proxy turned it away. That says nothing of any other copy."""
        return self.status in (401, 403) or (self.code == "http" and self.status != 413)


class HistoryChanged(Exception):
    """The cluster has lost a decision that was seen. Following from `after` skips none of its new ones."""

    def __init__(self, lost: int, after: int) -> None:
        super().__init__(
            f"the cluster no longer has decision {lost} as it was seen: it was restored, or is another"
            f" cluster. Numbers after {after} may now name other decisions"
        )
        self.after = after


class _NotSent(Unavailable):
    pass


class _NoConnection(_NotSent):
    """The machine neither took the connection in time nor refused it."""


class _Problem(msgspec.Struct):
    error: str
    message: str


class _Positioned(msgspec.Struct):
    position: int


class Client:
    """Use it with `async with`. A request raises `Unavailable` after `patience_s` without an answer."""

    def __init__(
        self, client_json: Path | str, *, token: str | None = None, patience_s: float = 30.0
    ) -> None:
        self._files = AccessFiles(Path(client_json), token)
        self._patience_s = patience_s
        self._machines = deque[str]()
        self._usual_wait_s = 0.0
        self._distrusted = False
        self._idle_patchers: list[tuple[str, int]] = []
        """Producers with no change in flight, and their next numbers."""
        self.generation: int | None = None
        """The highest that any answer has named."""

    async def __aenter__(self) -> Self:
        self._session = self.access.session(self._patience_s)
        self._single_use = self.access.session(self._patience_s, keep_alive=False)
        """For requests that cannot be repeated. Only a new connection shows whether a machine was reached."""
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()
        await self._single_use.close()

    @property
    def access(self) -> Access:
        return self._files.access

    @property
    def machine(self) -> str:
        """The machine that last answered, which is asked first."""
        if self.access.urls.keys() != set(self._machines):
            self._machines = deque(random.sample(list(self.access.urls), len(self.access.urls)))
        return self._machines[0]

    async def status(self, machine: str) -> Json:
        """One machine's own view."""
        try:
            async with asyncio.timeout(self._patience_s + FOLLOW_WAIT_S):
                status: Json = await self._get_from(machine, "/v1/status")
        except TimeoutError:
            raise Unavailable(f"{machine}: no answer") from None
        return status

    async def statuses(self) -> list[Json]:
        """Every machine's own view. One that gives none has only `node`, `ready` and `error`."""

        async def of(machine: str) -> Json:
            try:
                return await self.status(machine)
            except (Unavailable, Rejected) as error:
                return {"node": machine, "ready": False, "error": str(error)}

        return await asyncio.gather(*map(of, self.access.urls))

    async def doctor(self) -> list[checks.Check]:
        """The checks of `galewatch doctor`. If the cluster gives none, each says why it could not be made."""
        try:
            await self.call("GET", "/v1/head")  # A hung machine is left sooner by a request that is quick.
            found: list[checks.Check] = (await self.call("GET", "/v1/doctor", expect_s=DOCTOR_S))["checks"]
            return found
        except Rejected as error:
            cause = "the cluster refused to say. Use a valid token that may read", str(error)
        except Unavailable as error:
            cause = "the cluster gave no answer. Mend `machines` first", str(error)
        return checks.without_an_answer(await self.statuses(), *cause)

    async def has_current_tokens(self, machine: str) -> bool:
        """Whether that machine shows in time that it knows of every token granted or revoked so far."""
        try:
            async with asyncio.timeout(self._patience_s):
                await self._get_from(machine, "/v1/tokens")
        except Rejected as error:
            return error.code == "unauthorized"  # It judges a token only once it has caught up.
        except (Unavailable, TimeoutError):
            return False
        return True

    async def _get_from(self, machine: str, path: str) -> Any:
        return await self._try(machine, "GET", path, as_answer_to("GET", path))

    async def log(self, start: int = 1, limit: int = 1000) -> list[Json]:
        query, read = {"from": start, "limit": limit}, as_lines("position")
        return list(await self.request("GET", "/v1/log", query=query, expect_s=limit / 1e5, read=read))

    async def decisions(
        self, after: int = 0, limit: int = 1000, wait_s: float = 0, filters: Query | None = None
    ) -> list[Json]:
        """One page. `filters` are further parameters of `GET /v1/decisions`, like `{"target": "h6"}`."""
        query, read = {"after": after, "limit": limit, **(filters or {})}, as_lines("number")
        query |= {"wait": wait_s} if wait_s else {}
        return list(await self.request("GET", "/v1/decisions", query=query, expect_s=wait_s, read=read))

    async def search(
        self, filters: Query, *, after: int = 0, most: int | None = None, newest_first: bool = False
    ) -> AsyncIterator[Json]:
        """Pages through all the decisions that match, or the first `most`."""
        query = {**filters, "order": "newest" if newest_first else "oldest"}
        left = math.inf if most is None else most
        while left and (page := await self.decisions(after, int(min(left, PAGE_ROWS)), filters=query)):
            query["before" if newest_first else "after"], left = page[-1]["number"], left - len(page)
            for decision in page:
                yield decision

    async def orders(self, filters: Query | None = None) -> AsyncIterator[Json]:
        """Pages through people's orders, the oldest first. `filters` are `since`, `by` and `target`."""
        query, read = {"limit": ORDERS_PER_PAGE, **(filters or {})}, as_lines("position")
        while page := await self.request("GET", "/v1/orders", query=query, expect_s=SEARCH_S, read=read):
            query["after"] = page[-1]["position"]
            for order in page:
                yield order

    async def follow(self, after: int | Json = 0, filters: Query | None = None) -> AsyncIterator[Json]:
        """Every later match, once and in order. It waits out any outage, and logs that it does.

        `after` is a number, or better the last decision seen: then a restore since is always noticed.
        Raises `HistoryChanged` if the cluster no longer has that decision.
        """
        last: Json = {"number": after} if isinstance(after, int) else after
        while True:
            try:
                page = await self._decisions_if_any(last["number"], wait_s=FOLLOW_WAIT_S, filters=filters)
                # Checked after the page was read, so the page cannot be of another history.
                last = await self._still_held(last)
            except Unavailable as error:
                log.warning("still waiting for decisions after number %d: %s", last["number"], error)
                continue
            for decision in page:
                last = {name: decision[name] for name in _IDENTITY}
                yield decision

    async def _decisions_if_any(
        self, after: int, limit: int = 1000, wait_s: float = 0, filters: Query | None = None
    ) -> list[Json]:
        try:
            return await self.decisions(after, limit, wait_s, filters)
        except Rejected as error:
            if error.status != 409:  # There are fewer than `after`.
                raise
            return []

    async def _still_held(self, seen: Json) -> Json:
        """The cluster's own copy of a decision, of which perhaps only the number is known."""
        if not seen["number"]:
            return seen
        for held in await self._decisions_if_any(seen["number"] - 1, 1):
            if all(held[name] == seen[name] for name in _IDENTITY if name in seen):
                return held
        # Times never fall, and whatever was decided after a restore is later than what was lost in it.
        shared, most = 0, seen["number"] - 1
        while shared < most:
            middle = (shared + most + 1) // 2
            found = await self._decisions_if_any(middle - 1, 1)
            if found and found[0]["time"] <= seen.get("time", -math.inf):
                shared = middle
            else:
                most = middle - 1
        raise HistoryChanged(seen["number"], shared)

    async def act(self, kind: str, target: str, *, key: str | None = None, **fields: Any) -> Json:
        """An operator's own action. Give `prefix` to have it refused if the log has moved far past that."""
        body = {"key": key or secrets.token_hex(16), "kind": kind, "target": target, **fields}
        decision: Json = await self.call("POST", "/v1/actions", body, repeatable=True)
        return decision

    async def hold(
        self, target: str | None = None, *, select: Sequence[str] | None = None, **fields: Any
    ) -> Json:
        """Keeps actions off a target, all that match, or an `incident`. `fields` are as in the HTTP API."""
        body = {"target": target, "select": select, **fields}
        held: Json = await self.call("POST", "/v1/hold", body, repeatable=True)
        return held

    async def release(
        self, target: str | None = None, *, select: Sequence[str] | None = None, **fields: Any
    ) -> Json:
        """Lifts the hold with the same target or matchers, `of` and `kind`. Another's needs `placed_by`."""
        body = {"target": target, "select": select, **fields}
        released: Json = await self.call("POST", "/v1/release", body, repeatable=True)
        return released

    async def incidents(self) -> list[Json]:
        """Lists the open incidents, and then the closed ones that are remembered."""
        return list(await self.request("GET", "/v1/incidents", read=as_lines("scope")))

    async def incident(self, incident: int, *, with_members: bool = True) -> Json:
        found: Json = await self.call(
            "GET", f"/v1/incidents/{incident}", query={"members": int(with_members)}
        )
        return found

    async def order_incident(
        self, incident: int, verb: Literal["approve", "cancel", "retry"], kind: str, **fields: Any
    ) -> Json:
        """Covers the members that wait for it. `fields` are `at_most`, `prefix`, `key` and `reason`."""
        path, body = f"/v1/incidents/{incident}/{verb}", {"kind": kind, **fields}
        covered: Json = await self.call("POST", path, body, repeatable=True)
        return covered

    async def retry(self, kind: str, target: str, **fields: Any) -> Json:
        """Has the agent take its last step on a target once more. `fields` are `prefix`, `key`, `reason`."""
        body = {"kind": kind, "target": target, **fields}
        covered: Json = await self.call("POST", "/v1/retry", body, repeatable=True)
        return covered

    async def action(self, action: str) -> Json:
        state: Json = await self.call("GET", f"/v1/actions/{quote(action, safe='')}")
        return state

    async def patch_inventory(self, patch: object, *, producer: str | None = None, seq: int = 0) -> int:
        """Changes some of the inventory, whole and once, and returns the position at which it did.

        Calls that overlap may take effect in any order. Give `producer` and `seq` to be able to send the same
        change again after `Unavailable` or a crash.
        """
        if producer is not None:
            query: Query = {"producer": producer, "seq": seq}
            answer: _Positioned = await self.call(
                "PATCH", "/v1/inventory", patch, query=query, repeatable=True, shape=_Positioned
            )
            return answer.position
        # One that fails is never used again, since a copy of its request may still be on its way.
        name, seq = (
            self._idle_patchers.pop() if self._idle_patchers else (f"python-{secrets.token_hex(8)}", 1)
        )
        try:
            position = await self.patch_inventory(patch, producer=name, seq=seq)
        except Rejected as error:
            if error.code != "gap":
                raise
            if error.may_be_forgotten and error.had_other_copies:
                raise Unavailable(f"{error}. {_IN_DOUBT}") from None
            return await self.patch_inventory(patch)  # The cluster was restored, or forgot that producer.
        self._idle_patchers.append((name, seq + 1))
        return position

    async def series(self, names: Sequence[Mapping[str, str]]) -> list[int]:
        """The 64-bit numbers of series, named as events name them, for `Producer.send_columns`."""
        numbers: list[int] = []
        for start in range(0, len(names), 50_000):
            some = names[start : start + 50_000]
            numbers += await self.call(
                "POST", "/v1/series", some, query={"bits": 64}, repeatable=True, shape=list[int]
            )
        if 0 in numbers:
            name = dict(names[numbers.index(0)])
            raise InvalidInput(f"the policy and inventory declare no series {name} that columns can carry")
        return numbers

    async def call(
        self, method: str, path: str, json: object = None, *, shape: Any = None, **options: Any
    ) -> Any:
        """`request`, with JSON both ways. The answer must be the route's own, or of the type `shape`.

        An order that lets the agent do more names the head and its generation, so that a late copy can
        neither lift a later order nor take effect after a recovery. With your own `prefix`, give its
        `generation` too. Without one, a resume or a release lifts nobody else's stop or hold unnamed.
        """
        # A timed hold may end its sender's longer one sooner.
        is_timed_hold = path == "/v1/hold" and isinstance(json, dict) and json.get("expires_s")
        names_head = is_timed_hold or _OF_ONE_GENERATION.fullmatch(path) or path.startswith("/v1/incidents/")
        order = json or {} if method != "GET" and names_head else None
        if isinstance(order, dict) and order.get("prefix") is None and order.get("mode") != "shadow":
            head = await self.call("GET", "/v1/head")
            if lifts.may_lift_anothers(path, order):
                me = await self.call("GET", "/v1/whoami")
                if not me.get("scope"):  # The gate lets a team's token lift only its own.
                    lifts.check_lift(path, order, await self.call("GET", "/v1/controls"), me["name"])
            options.setdefault("generation", head.get("generation"))
            json = order | {"prefix": head["position"]} if _NAME_THE_HEAD.fullmatch(path) else json
        body = None if json is None else msgspec.json.encode(json)
        read = as_answer_to(method, path) if shape is None else as_json(shape)
        return await self.request(method, path, body=body, read=read, **options)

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
        read: Reader = whole,
        generation: int | None = None,
    ) -> Any:
        """Unless it is a GET or `repeatable`, it moves on only from a machine that it never reached.

        It returns what `read` makes of the answer: by default, its bytes. One that cannot be read is as one
        that was lost. An order with a `generation` is refused in any other. A PUT replaces something that was
        read before, so by default it names the generation of the last answer.
        """
        repeatable, loop = repeatable or method == "GET", asyncio.get_running_loop()
        silence_s = max(HEDGE_AFTER_S, 4 * self._usual_wait_s)
        headers = {"Content-Type": content_type}
        if method != "GET":  # So that an order which reaches several machines takes effect once.
            headers["Idempotency-Key"] = secrets.token_hex(16)
        if method == "PUT" and generation is None:
            generation = self.generation
        if generation is not None:
            headers[GENERATION_HEADER] = str(generation)
        flying: dict[asyncio.Task[Any], tuple[str, float]] = {}
        trouble, pause_s, in_doubt = "no machine answered", PAUSE_S, False
        try:
            async with asyncio.timeout(self._patience_s + expect_s):
                while True:
                    if (machine := self.machine) not in [name for name, _ in flying.values()]:
                        connect_s = None if repeatable else silence_s
                        attempt = self._try(machine, method, path, read, query, body, headers, connect_s)
                        flying[asyncio.create_task(attempt)] = machine, loop.time()
                    hedge_s = expect_s + silence_s if repeatable else None
                    done, _ = await asyncio.wait(flying, timeout=hedge_s, return_when=asyncio.FIRST_COMPLETED)
                    for task in done:
                        answered, sent = flying.pop(task)
                        try:
                            answer = task.result()
                        except _NotSent as error:
                            trouble = str(error)
                            silence_s *= 1.5 if isinstance(error, _NoConnection) else 1
                        except Unavailable as error:
                            trouble, in_doubt = str(error), True
                            if not repeatable:
                                self._leave(machine)
                                raise Unavailable(f"{trouble}. {_IN_DOUBT}") from None
                        except Rejected as error:
                            error.had_other_copies = in_doubt or bool(flying)
                            if method == "GET" or not error.is_unread:
                                raise
                            trouble = f"{error}. {_IN_DOUBT}"
                            return await _answer_to_another_copy(error, flying, in_doubt)
                        else:
                            if answered in self._machines:
                                self._machines.rotate(-self._machines.index(answered))
                            if not expect_s:
                                self._usual_wait_s += (loop.time() - sent - self._usual_wait_s) / 16
                            return answer
                    if done:
                        await asyncio.sleep(pause_s * random.uniform(0.5, 1))
                        pause_s = min(pause_s * 1.5, PAUSE_MAX_S)
                    else:
                        silence_s *= 1.5
                    self._leave(machine)
        except TimeoutError:
            self._leave(machine)
            raise Unavailable(f"gave up after {self._patience_s:g} s: {trouble}") from None
        except asyncio.CancelledError:
            self._leave(machine)  # The caller's own patience has ended.
            raise
        finally:
            for task in flying:
                task.cancel()
            await asyncio.gather(*flying, return_exceptions=True)

    def _leave(self, machine: str) -> None:
        if self._machines[0] == machine:
            self._machines.rotate(-1)

    async def _try(
        self,
        machine: str,
        method: str,
        path: str,
        read: Reader,
        query: Query | None = None,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
        connect_s: float | None = None,
    ) -> Any:
        """The caller limits the whole time. With `connect_s` it makes a new connection, within that time."""
        self._files.refresh()
        if machine not in self.access.urls:
            raise _NotSent(f"client.json names no machine {machine}")
        url = self.access.urls[machine] + path
        headers = {"Authorization": f"Bearer {self.access.token}", **(headers or {})}
        headers[DRILL_HEADER] = str(self.access.drill)
        session = self._single_use if connect_s else self._session
        timeout = aiohttp.ClientTimeout(connect=connect_s)
        try:
            async with session.request(
                method, url, params=query, data=body, headers=headers, ssl=self._files.tls, timeout=timeout
            ) as response:
                answer = await response.read()
        except aiohttp.ClientConnectorCertificateError as error:
            trouble = (
                f"{machine}: {error.certificate_error}: copy the cluster's current ca.pem to "
                f"{self.access.ca}, after `galewatch machine renew` if a certificate has expired"
            )
            if not self._distrusted:
                log.warning("%s", trouble)
            self._distrusted = True
            raise _NotSent(trouble) from None
        except aiohttp.ConnectionTimeoutError:
            raise _NoConnection(f"{machine}: no answer to a new connection") from None
        except (aiohttp.ClientError, TimeoutError) as error:
            kind = _NotSent if isinstance(error, aiohttp.ClientConnectorError) else Unavailable
            raise kind(f"{machine}: {str(error) or 'no answer'}") from None
        if response.ok:
            self._distrusted = False
            self._note_generation(response.headers.get(GENERATION_HEADER, ""))
        try:
            if response.ok:
                return read(answer, is_delimited(response.headers))
            # A refusal that was cut short has lost the code that says what it means.
            if response.status in (400, 409) and response.content_type == "application/json":
                msgspec.json.decode(answer)
        except ValueError as error:
            raise Unavailable(f"{machine}: its answer, a {response.status}, is damaged: {error}") from None
        try:
            problem = msgspec.json.decode(answer, type=_Problem)
        except ValueError:  # A proxy answered, or the server did before any route saw the request.
            problem = _Problem("http", f"{response.status} {response.reason}")
        if response.status == 421:
            raise _NotSent(f"{machine}: {problem.message}")
        if response.status >= 500 or response.status in (408, 429):
            raise Unavailable(f"{machine}: {problem.message}")
        raise Rejected(response.status, problem.error, problem.message)

    def _note_generation(self, header: str) -> None:
        if header.isdecimal():
            if self.generation is not None and int(header) > self.generation:
                log.warning("the cluster was restored or recovered, and is now in generation %s", header)
            self.generation = max(self.generation or 0, int(header))


async def _answer_to_another_copy(
    unread: Rejected, copies: Iterable[asyncio.Task[Any]], in_doubt: bool
) -> Any:
    """One copy of a request was turned away unread. That is the answer only if no other can take effect."""
    for copy in asyncio.as_completed(list(copies)):
        try:
            return await copy
        except Unavailable as error:
            in_doubt |= not isinstance(error, _NotSent)
        except Rejected as error:
            if not error.is_unread:
                error.had_other_copies = True
                raise
    raise Unavailable(f"{unread}. {_IN_DOUBT}") if in_doubt else unread
