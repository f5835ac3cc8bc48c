"""The few API server calls that the actuator and discovery need, on plain JSON.

The library's typed models would drop the fields that they do not know, and writing back would erase those.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from datetime import datetime
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any, Generic, TypeVar

import aiohttp
import msgspec
from kubernetes_asyncio.client import ApiClient

from galewatch.actuators.base import Permit, unconditionally
from galewatch.actuators.http import read_bounded, retry_after_s
from galewatch.actuators.kubernetes.kubeconfig import Login, read_kubeconfig
from galewatch.errors import InvalidInput

Object = dict[str, Any]
T = TypeVar("T")

FIELD_MANAGER = "galewatch"
PAGE_SIZE = 200
ANSWER_BYTES_MAX = 64 << 20  # A page of pods is a few MiB.
MESSAGE_CHARS_MAX = 400
SESSIONS_MAX = 64
PAUSE_MAX_S = 60.0
LOGIN_LIFETIME_S = 60.0  # As often as client-go reads a token file again.
CONNECTING = aiohttp.ClientTimeout(connect=3)
TIMEOUT_S = 10.0
WRITE_TIMEOUT_S = 40.0
"""A write waits for admission webhooks, 10 s for each that hangs. The server itself gives up after 34 s."""
WATCH_S = 20  # A quiet watch and a dead connection look alike until the watch is due to end.
WATCH_TIMEOUT_S = WATCH_S + TIMEOUT_S


class Unreachable(Exception):
    """This machine got no usable answer, or has no credentials that the server takes."""


class TooLate(Exception):
    """A write was not sent, since the reads that allowed it had grown old."""


class ApiError(Exception):
    """The API server, or a proxy in front of it, answered with an error."""

    def __init__(self, status: int, body: bytes, wait_s: float = 0) -> None:
        try:
            failure = msgspec.json.decode(body, type=_Status)
        except (msgspec.DecodeError, ValueError, RecursionError):
            failure = _Status(body.decode(errors="replace"))
        causes = failure.details.causes
        words = " ".join([failure.message, *(cause.message for cause in causes if status == 429)])
        super().__init__(f"the API server answered {status}: {words[:MESSAGE_CHARS_MAX]}")
        self.status = status
        self.wait_s = max(wait_s, failure.details.retry_after_seconds)
        """How long the server asked to be left alone."""
        self.by_webhook = "denied the request" in failure.message
        """An admission webhook has considered the request, and said no."""
        self.by_budget = status == 429 and "disruption budget" in failure.message
        # A 404 that names no object comes from a wrong address, and says nothing of the target.
        self.gone = (status == 404 and bool(failure.details.name)) or any(
            cause.reason == "NamespaceTerminating" for cause in causes
        )

    @property
    def is_busy(self) -> bool:
        """The server is up, and wants less load."""
        return self.status == 429 or (self.status >= 500 and self.wait_s > 0)

    @property
    def is_throttled(self) -> bool:
        """It is about the caller's rate, and not about the pod that an eviction names."""
        return self.status == 429 and not (self.by_budget or self.by_webhook)

    @property
    def permanent(self) -> bool:
        """The request had no effect, and would have none if it were sent again."""
        return 400 <= self.status < 500 and self.status not in (408, 409, 429)


class _Cause(msgspec.Struct):
    reason: str = ""
    message: str = ""


class _Details(msgspec.Struct, rename="camel"):
    name: str = ""
    retry_after_seconds: int = 0
    causes: list[_Cause] = []


class _Status(msgspec.Struct):
    message: str = ""
    details: _Details = msgspec.field(default_factory=_Details)
    code: int = 500


class _Event(msgspec.Struct, gc=False):
    type: str
    object: msgspec.Raw


_events = msgspec.json.Decoder(_Event)


class _PageMetadata(msgspec.Struct, rename="camel"):
    resource_version: str
    continue_: str = msgspec.field(default="", name="continue")


class ListPage(msgspec.Struct, Generic[T]):
    metadata: _PageMetadata
    items: list[T]


class Pause:
    """The time before which the server has asked for no request. Sessions that share it all obey it."""

    def __init__(self) -> None:
        self._until = -math.inf

    def note(self, error: ApiError) -> None:
        if error.is_throttled:
            self._until = max(self._until, time.monotonic() + min(error.wait_s, PAUSE_MAX_S))

    def check(self) -> None:
        """Raises what the server would answer."""
        if (left_s := self._until - time.monotonic()) > 0:
            raise ApiError(429, b"it has asked to be left alone", left_s)


class Api:
    """One session with the API server, which lasts for one call to the actuator, one list or one watch."""

    def __init__(self, client: ApiClient, default_namespace: str) -> None:
        self._client = client
        self.server = str(client.configuration.host)
        self.default_namespace = default_namespace
        self.may_have_written = False
        self.permit: Permit = unconditionally
        """Asked just before each request that changes anything."""
        self.pause: Pause | None = None
        self.wait_out: Callable[[ApiError], Awaitable[None]] | None = None
        """If set, a page that a busy server turns away is asked for again once this returns."""
        self._deadline = math.inf
        self._copies_sent = 0
        """Of the latest write. aiohttp sends a PUT again if its connection drops."""
        self._server_ahead_s = 0.0

    async def count_copy(self, _: object, __: object, sent: aiohttp.TraceRequestHeadersSentParams) -> None:
        self._copies_sent += sent.method != "GET"

    def made_between(self, found: Object) -> tuple[float, float]:
        """Unix times. The server keeps whole seconds, and either its clock or this machine's may be wrong."""
        stamp = datetime.fromisoformat(found["metadata"]["creationTimestamp"]).timestamp()
        return stamp - max(0, self._server_ahead_s), stamp + 1 - min(0, self._server_ahead_s)

    def _compare_clocks(self, date: str, asked: float) -> None:
        """Notes the least difference that explains an answer's `Date` header."""
        with contextlib.suppress(ValueError):
            second = parsedate_to_datetime(date).timestamp()
            self._server_ahead_s = max(0, second - time.time()) + min(0, second + 1 - asked)

    @contextlib.contextmanager
    def writing_until(self, deadline: float) -> Iterator[None]:
        """For a write that no condition can tie to what was read. `deadline` is by the monotonic clock."""
        self._deadline = deadline
        try:
            yield
        finally:
            self._deadline = math.inf

    async def get(self, path: str) -> Object:
        return await self._call("GET", path, {})

    async def items(self, path: str, **selectors: str) -> list[Object]:
        pages = self.pages(path, ListPage[Object], PAGE_SIZE, **selectors)
        return [item async for page in pages for item in page.items]

    async def pages(
        self, path: str, shape: type[ListPage[T]], size: int, **selectors: str
    ) -> AsyncIterator[ListPage[T]]:
        """One consistent list, which is at least as new as this call."""
        query = {**selectors, "limit": str(size)}
        while True:
            yield (page := await self.page(path, shape, **query))
            if not page.metadata.continue_:
                return
            query["continue"] = page.metadata.continue_

    async def page(self, path: str, shape: type[ListPage[T]], **query: str) -> ListPage[T]:
        while True:
            try:
                async with self._answer("GET", path, query) as response:
                    return msgspec.json.decode(await read_bounded(response, ANSWER_BYTES_MAX), type=shape)
            except ApiError as error:
                if not (error.is_busy and self.wait_out):
                    raise
                await self.wait_out(error)

    async def watch(
        self,
        path: str,
        version: str,
        hear: Callable[[str, msgspec.Raw], None],
        begin: Callable[[], None],
        at_most_s: float = WATCH_S,
        **selectors: str,
    ) -> None:
        """Tells each event after `version`, and its type, for up to `WATCH_S`. Expiry raises `ApiError`.

        `begin` is called once the server has taken the request.
        """
        query = {"watch": "true", "resourceVersion": version, "allowWatchBookmarks": "true"}
        query |= {**selectors, "timeoutSeconds": f"{min(at_most_s, WATCH_S):.0f}"}
        async with self._answer("GET", path, query, timeout_s=WATCH_TIMEOUT_S) as response:
            begin()
            rest = b""
            async for chunk in response.content.iter_any():
                lines, _, rest = (rest + chunk).rpartition(b"\n")
                if len(rest) > ANSWER_BYTES_MAX:
                    raise aiohttp.ClientPayloadError(f"an event is over {ANSWER_BYTES_MAX} bytes")
                for event in _events.decode_lines(lines):
                    if event.type == "ERROR":
                        raise ApiError(
                            msgspec.json.decode(event.object, type=_Status).code, bytes(event.object)
                        )
                    hear(event.type, event.object)

    async def create(self, collection: str, body: Object) -> Object:
        return await self._call("POST", collection, {"fieldManager": FIELD_MANAGER}, body)

    async def evict(self, pod: Object) -> None:
        """Only for `eviction.Guard`. `pod` is its metadata. Fails with 409 if it has changed at all."""
        await self.create(*_eviction(pod, ("uid", "resourceVersion")))

    async def try_eviction(self, pod: Object) -> ApiError | None:
        """A dry run, which returns what the server would answer. `pod` is its metadata."""
        path, eviction = _eviction(pod, ("uid",))
        try:
            await self._call("POST", path, {"dryRun": "All"}, eviction)
        except ApiError as error:
            return error
        return None

    async def write(self, collection: str, changed: Object) -> None:
        """Store an object. Fails with 409 if anyone else has changed or created it since it was read."""
        metadata = changed["metadata"]
        if "resourceVersion" in metadata:
            path = f"{collection}/{metadata['name']}"
            await self._call("PUT", path, {"fieldManager": FIELD_MANAGER}, changed)
        else:
            await self.create(collection, changed)

    async def _call(
        self, method: str, path: str, query: dict[str, str], body: Object | None = None
    ) -> Object:
        timeout_s = TIMEOUT_S if method == "GET" else WRITE_TIMEOUT_S
        async with self._answer(method, path, query, body, timeout_s) as response:
            return msgspec.json.decode(await read_bounded(response, ANSWER_BYTES_MAX), type=Object)

    @contextlib.asynccontextmanager
    async def _answer(
        self,
        method: str,
        path: str,
        query: dict[str, str],
        body: Object | None = None,
        timeout_s: float = TIMEOUT_S,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A successful one. Failing to read or decode it within the block raises `Unreachable`."""
        if self.pause:
            self.pause.check()
        if method != "GET":
            await self.permit()
            if time.monotonic() > self._deadline:
                raise TooLate
            # Not even a failed connect disproves a write: aiohttp sends a PUT again if its connection drops.
            self.may_have_written, self._copies_sent = True, 0
        asked = time.time()
        try:
            async with asyncio.timeout(timeout_s):  # aiohttp's own can swallow a cancellation.
                response = await self._client.call_api(
                    f"/{path}",
                    method,
                    query_params=list(query.items()),
                    header_params={"Accept": "application/json"},
                    body=body,
                    auth_settings=["BearerToken"],
                    _preload_content=False,
                    _request_timeout=CONNECTING,
                )
                async with response:
                    if 200 <= response.status < 300:
                        self._compare_clocks(response.headers.get("Date", ""), asked)
                        yield response
                        return
                    answer = await read_bounded(response, ANSWER_BYTES_MAX)
        except aiohttp.ClientResponseError as error:  # Its text has the proxy's URL, password included.
            raise Unreachable(f"no answer from the API server: {error.status} {error.message}") from error
        except (aiohttp.ClientError, OSError, ValueError, RecursionError, msgspec.DecodeError) as error:
            raise Unreachable(f"no answer from the API server: {str(error) or 'timed out'}") from error
        if response.status == 401:
            raise Unreachable("the API server answered 401: it does not take the kubeconfig's credentials")
        if method != "GET" and self._copies_sent > 1 and response.status != 409:
            # This says nothing of the first copy. After a conflict, the caller reads what became of it.
            raise Unreachable(
                f"no answer from the API server to a write, and {response.status} to its repeat"
            )
        failure = ApiError(response.status, answer, retry_after_s(response.headers))
        if self.pause:
            self.pause.note(failure)
        raise failure


def _eviction(pod: Object, conditions: tuple[str, ...]) -> tuple[str, Object]:
    return f"api/v1/namespaces/{pod['namespace']}/pods/{pod['name']}/eviction", {
        "apiVersion": "policy/v1",
        "kind": "Eviction",
        "metadata": {"name": pod["name"], "namespace": pod["namespace"]},
        "deleteOptions": {"preconditions": {name: pod[name] for name in conditions}},
    }


class Connector:
    """Opens sessions. It logs in again each minute and after a failure, so credentials may rotate."""

    def __init__(self, kubeconfig_path: Path) -> None:
        self._path = kubeconfig_path
        self._login: Login | None = None
        self._login_expires = 0.0
        self._logging_in = asyncio.Lock()
        self._sessions = asyncio.Semaphore(SESSIONS_MAX)

    @contextlib.asynccontextmanager
    async def session(self) -> AsyncIterator[Api]:
        async with self._sessions:
            try:
                client, namespace = await self._new_client()
                async with client:
                    api, tracing = Api(client, namespace), aiohttp.TraceConfig()
                    tracing.on_request_headers_sent.append(api.count_copy)
                    tracing.freeze()
                    client.rest_client.pool_manager.trace_configs.append(tracing)
                    yield api
            except Unreachable:
                self.log_out()
                raise

    def log_out(self) -> None:
        """Open sessions go on."""
        if self._login:
            self._login.close()
        self._login = None

    async def _new_client(self) -> tuple[ApiClient, str]:
        try:
            async with self._logging_in:
                if self._login is None or time.monotonic() > self._login_expires:
                    self.log_out()
                    self._login = await read_kubeconfig(self._path).log_in()
                    self._login_expires = time.monotonic() + LOGIN_LIFETIME_S
                kubeconfig, client = self._login.kubeconfig, ApiClient(self._login.configuration)
        except InvalidInput as error:
            raise Unreachable(str(error)) from error
        except OSError as error:
            raise Unreachable(
                f"kubeconfig {self._path}: a certificate or key is unusable: {error}"
            ) from error
        client.user_agent = FIELD_MANAGER
        # The library's own default headers hold one value for a name, and a user may have several groups.
        client.rest_client.pool_manager.headers.extend(kubeconfig.impersonation)
        return client, kubeconfig.namespace
