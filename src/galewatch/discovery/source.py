"""What every source of the inventory provides."""

from typing import NamedTuple, Protocol

import msgspec

from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy

DEFAULT = "default"
"""The rack, group or tenant of whatever has no label for it."""
NOTHING = Inventory([], [], [])


class SourceFailed(Exception):
    """It cannot be read just now. The message holds no credentials."""


class Deploy(NamedTuple):
    version: str
    ts: float


class Found(msgspec.Struct, frozen=True):
    inventory: Inventory
    is_listing: bool = True
    """It comes from a list, which may be partial. Otherwise the source has announced each removal."""
    deploys: dict[str, Deploy] = {}
    """By service. They are news only where the inventory has another version."""


class Source(Protocol):
    async def read(self, logged: Inventory, policy: Policy) -> Found:
        """The whole fleet. It waits a little for a change, and gives the same `Found` again if none came.

        `logged` is the inventory in force. Raises `SourceFailed`, after which it may be called again.
        """

    async def close(self) -> None: ...
