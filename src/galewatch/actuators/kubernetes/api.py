"""The few API server calls that the actuator needs. Nothing is retried here."""

from typing import Any

import msgspec

from galewatch.actuators.base import Outcome
from galewatch.actuators.http import Caller, NoAnswer
from galewatch.actuators.kubernetes.kubeconfig import Kubeconfig

Object = dict[str, Any]

FIELD_MANAGER = "galewatch"
PAGE_SIZE = 200


class ApiError(Exception):
    """The API server answered with an error."""

    def __init__(self, status: int, body: bytes) -> None:
        super().__init__(f"the API server answered {status}: {body[:400]!r}")
        self.status = status

    @property
    def permanent(self) -> bool:
        """The request had no effect, and would have none if it were sent again."""
        return 400 <= self.status < 500 and self.status not in (408, 409, 429)


class Api:
    def __init__(self, config: Kubeconfig) -> None:
        self.default_namespace = config.namespace
        self._config = config
        self._caller = Caller(config.tls)

    async def get(self, path: str) -> Object:
        return await self._call("GET", path, {})

    async def items(self, path: str, **selectors: str) -> list[Object]:
        found: list[Object] = []
        query = {**selectors, "limit": str(PAGE_SIZE)}
        while True:
            page = await self._call("GET", path, query)
            found += page["items"]
            if not page["metadata"].get("continue"):
                return found
            query["continue"] = page["metadata"]["continue"]

    async def create(self, collection: str, body: Object) -> None:
        await self._call("POST", collection, {"fieldManager": FIELD_MANAGER}, body)

    async def write(self, collection: str, changed: Object) -> None:
        """Store an object. Fails with 409 if anyone else has changed or created it since it was read."""
        metadata = changed["metadata"]
        if "resourceVersion" in metadata:
            await self._call(
                "PUT", f"{collection}/{metadata['name']}", {"fieldManager": FIELD_MANAGER}, changed
            )
        else:
            await self.create(collection, changed)

    async def close(self) -> None:
        await self._caller.close()

    async def _call(
        self, method: str, path: str, query: dict[str, str], body: Object | None = None
    ) -> Object:
        try:
            headers = self._config.headers()
        except OSError as error:
            raise NoAnswer(Outcome.UNSENT) from error
        answer = await self._caller.call(
            method, (self._config.server / path).with_query(query), body, headers
        )
        if not 200 <= answer.status < 300:
            raise ApiError(answer.status, answer.body)
        try:
            return msgspec.json.decode(answer.body, type=Object)
        except msgspec.DecodeError as error:
            raise NoAnswer(Outcome.LOST) from error
