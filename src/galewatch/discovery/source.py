"""What every source of the inventory provides."""

import math
from collections.abc import Iterable, Mapping
from itertools import islice
from typing import NamedTuple, Protocol

import msgspec

from galewatch.discovery.node_conditions import Statuses
from galewatch.discovery.table import Changed, InventoryTable
from galewatch.policy.inventory import LABELS_MAX, TEXT_MAX
from galewatch.policy.schema import Policy, Target

DEFAULT = "default"
"""The rack, group or tenant of whatever has no label for it."""
SYSTEM_NAMESPACES_PREFIX = "kube-"
"""Kubernetes reserves it."""
ALIASES_MAX = 64
SOURCE_LABELS_MAX = 2
"""A source adds up to this many labels of its own to those that it finds."""
BUSY_WAIT_MAX_S = 60.0
"""A source that asks to be left alone for longer is asked again after this."""
UNLISTED_S = 600.0
"""What a list of targets lacks is taken to be unknown for so long, and then to be gone."""

Subject = tuple[Target, str]


class SourceFailed(Exception):
    """It cannot be read just now. The message holds no credentials."""

    def __init__(self, message: str, unnoticed_s: float = 0, *, is_busy: bool = False) -> None:
        super().__init__(message)
        self.unnoticed_s = unnoticed_s
        """How long it may already have been unreadable, while it seemed only to be quiet."""
        self.is_busy = is_busy
        """It asked for less load, so another machine should not take over and read all of it afresh."""


class Deploy(NamedTuple):
    version: str
    ts: float


class Found(msgspec.Struct, frozen=True):
    fleet: InventoryTable
    """The source may change it at its next `read`."""
    changed: Changed | None = None
    """What has changed since the last `read`, each removal having been announced by the source.

    None if the fleet comes from a new list. A list can only lack things, and may be partial.
    """
    deploys: dict[str, Deploy] = {}
    """By service. Each is of another version than the inventory has."""
    answered_at: float = math.inf
    """When a watched source last showed that it is alive, by the monotonic clock."""
    node_conditions: Statuses = {}
    nodes_confirmed_at: float = -math.inf
    """When the source last showed that it had told of every change to those, by the monotonic clock."""


def agreed_labels(each: Iterable[Mapping[str, str]]) -> dict[str, str]:
    """Those that all of a subject's objects or targets have alike, as far as the inventory can hold them."""
    pairs = [set(labels.items()) for labels in each]
    fitting = (
        (name, value)
        for name, value in sorted(set.intersection(*pairs) if pairs else ())
        if 0 < len(name) <= TEXT_MAX and len(value) <= TEXT_MAX
    )
    return dict(islice(fitting, LABELS_MAX - SOURCE_LABELS_MAX))


def standing_label(values: set[str | None], was: str | None) -> str | None:
    """A subject's label, from its value on each object or target. None stands for having no such label.

    It comes when all agree, and stays while any has it and none disagrees. So a newcomer that says nothing
    of a label lifts no hold.
    """
    if len(values) == 1:
        return next(iter(values))
    return was if values == {was, None} else None


class InventorySource(Protocol):
    async def read(self, logged: InventoryTable, policy: Policy) -> Found:
        """The fleet as it is now. It waits a little for a change.

        `logged` is the inventory in force: the same object as last time, if it has had every change that
        was found. Raises `SourceFailed`, after which it may be called again.
        """

    async def close(self) -> None: ...
