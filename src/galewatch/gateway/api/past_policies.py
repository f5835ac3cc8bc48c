"""The policy under which a decision was made. Today's may give its names other meanings, or lack them."""

from bisect import bisect_right
from typing import Self

from galewatch.errors import Expired
from galewatch.gate.api import ClusterSettings
from galewatch.gate.records import Configure, unpack_record
from galewatch.gateway.api.controls import settings_at_head
from galewatch.gateway.api.scan import entry_at
from galewatch.gateway.backend.backend import Backend
from galewatch.policy.schema import Policy


class PastPolicies:
    """Keeps the last one that it read, which serves a walk through the log in order."""

    def __init__(self, backend: Backend, settings: ClusterSettings) -> None:
        self._backend, self._settings = backend, settings
        self._last: dict[int, Policy | None] = {}

    @classmethod
    async def of(cls, backend: Backend) -> Self:
        return cls(backend, await settings_at_head(backend))

    async def at(self, position: int) -> Policy | None:
        """None if it was applied under an earlier release, or very many policies ago, or has expired."""
        applied = self._settings.controls.policies_at
        if not (count := bisect_right(applied, position)):
            return None
        if (since := applied[count - 1]) not in self._last:
            self._last = {since: await self._read(since)}
        return self._last[since]

    async def _read(self, position: int) -> Policy | None:
        try:
            record = unpack_record((await entry_at(self._backend, position)).payload)
        except Expired:
            return self._settings.policy if position == self._settings.controls.policies_at[-1] else None
        assert isinstance(record, Configure)
        return record.policy
