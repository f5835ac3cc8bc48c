"""What a shard tells the arbiter of one need: what is true, and never what to do."""

import enum
import math
from typing import NamedTuple

import msgspec

from galewatch.evidence.conditions.conditions import CLEAR, State
from galewatch.evidence.deploys.doubts.redeploys import Repeat
from galewatch.evidence.deploys.releases import DeployNotice
from galewatch.evidence.premises import Symptoms
from galewatch.gate.support import VoteTally
from galewatch.gate.timers import NEVER
from galewatch.policy.items import (
    OTHERS,
    UNNAMED,
    Item,
)

AWAY_S_MAX = 30 * 86_400.0
"""A veto is forgotten once its target has been out of the inventory for so long."""


class Persistence(enum.IntEnum):
    """Why a symptom is not known to have gone."""

    FIRES = 1
    OWES_A_RUN = 2
    """It fired, and has become unknown with no healthy run since."""
    UNPROVEN = 3
    """Its alert has resolved, as an alert also does when scrapes fail."""


class DrainCause(NamedTuple):
    kind: str
    persistence: Persistence


class SuccessorInstance(NamedTuple):
    """An instance that may have taken the place of one that left. The last two are as in `NeedStatus`."""

    joined_at: float
    shows: State
    ailed_ts: float

    @property
    def badness(self) -> tuple[bool, float]:
        return self.shows is not CLEAR, self.ailed_ts


class NeedStatus(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """All that the evidence and the votes say of one need. The default is that of a healthy target."""

    symptoms: Symptoms | None = None
    has_gone: bool = True
    """Its symptom is absent from every series. If not, it may still show on too few, or be unknown."""
    went_at: int = 0
    """The position of the last event that showed it gone. It may have come back before the next step."""
    went_ts: float = 0
    """The time that this event speaks of, if it came late. Otherwise infinity."""
    is_blind: bool = False
    """Some premise is unknown on every instance, because the target does not report it."""
    last_heard: float = -math.inf
    """If it is a host's and blind: the `ts` of its symptom's newest sample, or infinity if none is left."""
    leavers_heard: float = -math.inf
    """The same, as it was when its instances last changed. It is told until samples show a recovery."""
    unsettled_since: float = NEVER
    """Since when some premise has been unknown on every instance though samples arrive, as after an edit."""
    other_causes: tuple[DrainCause, ...] = ()
    """For an undo that returns a host to service: the other drains whose symptoms stand there."""
    look_alike: str | None = None
    """Why a declared fact explains the symptom."""
    changed_at: int = 0
    """Where such a fact last changed, or a change with no new witness may have made the premises hold."""
    notices: tuple[DeployNotice, ...] = ()
    """For a rollback: the service's deploys."""
    repeats: tuple[Repeat, ...] = ()
    """The symptoms are void if one of these notices follows a rollback, which makes it a deploy."""
    repeats_in_episode: tuple[Repeat, ...] = ()
    """If one of these is a deploy, the votes from before it are void."""
    redeployed_at: int = 0
    votes_from: int = 0
    """The arbiter adds these two positions: of the last such deploy, and where it first found the symptoms
    to hold after that."""
    persists: bool = False
    """For a rollback: its premises would hold if instances were not told apart by version."""
    failing_since: float = NEVER
    """For a rollback: since when most instances of the current version have fired, however few they are.
    For an item: since when it has fired."""
    unproven_since: float = NEVER
    """For a rollback: the last `failing_since`, while most of the version's instances no longer fire, but
    have not been seen well either. They may have been replaced, or have fallen silent."""
    may_be_old: bool = False
    """For a rollback: it has no `symptoms` only because the hosts that came with the deploy show none."""
    is_stalled: bool = False
    """For a rollback: the current version's rollout is past its progress deadline."""
    down_since: float = NEVER
    """For a rollback: since when most instances have answered no scrape or fired, after a deploy."""
    shows: State = CLEAR
    """Its `firing` premises together, by which an action's outcome is judged. Not given for an undo."""
    may_resume: bool = False
    """`shows` is unknown for a reason that may soon pass, such as a sender that is catching up."""
    ailed_ts: float = -math.inf
    """While those fire: the `ts` of a recent sample that did not meet `clears`. It may lag."""
    items: "dict[Item, NeedStatus]" = {}
    """For a kind that has items: their statuses. `shard/item_statuses.py` says which have one."""
    left_at: float = NEVER
    """For an item whose instances have all left: the log time at which they did."""
    is_past: bool = False
    """That was too long ago to keep a ladder's episode or a page going."""
    successors: tuple[SuccessorInstance, ...] = ()
    """If that item is an instance."""
    blind_since: float = NEVER
    """For an item that `is_blind`: the log time since which it has been."""
    values: str = ""
    """For pages: what its firing premises read when `symptoms` last changed, as in `hw_errors=99`."""
    failing_hosts: tuple[str, ...] = ()
    """For incidents: the hosts on which a whole service's symptom fires. A rollback's are not given."""
    tally: VoteTally | None = None
    """Left out while the votes agree and are merely too few."""

    @property
    def is_silent(self) -> bool:
        """An item `is_blind` also while it is only unsettled."""
        return self.is_blind and self.unsettled_since == NEVER

    @property
    def named(self) -> list[Item]:
        return [item for item in self.items if item not in (OTHERS, UNNAMED)]

    def of(self, item: Item) -> "NeedStatus":
        """One item's symptom. Look-alikes and votes are only in the need's own status."""
        return self.items.get(item, QUIET) if item else self

    def after(self, item: Item, began: float) -> "NeedStatus":
        """What an action that began then is judged on. An instance that has left has its successors'."""
        own = self.of(item)
        if not (successors := [one for one in own.successors if one.joined_at > began]):
            return own
        worst = max(successors, key=lambda one: one.badness)
        return NeedStatus(shows=worst.shows, ailed_ts=worst.ailed_ts)

    def lasts_after(self, item: Item, began: float) -> bool:
        """Whether the symptom of an action that began then may still need a remedy."""
        return not self.of(item).is_past and self.after(item, began).shows is not CLEAR

    @property
    def is_quiet(self) -> bool:
        """Neither side remembers such a status."""
        return (
            self.has_gone
            and self.symptoms is None
            and self.shows is CLEAR
            and not (self.is_stalled or self.items)
            and self.ailing_since == NEVER
            and self.leavers_heard == -math.inf
        )

    @property
    def ailing_since(self) -> float:
        """For a rollback: since when the current version has been unwell in a way that fires no condition."""
        if not self.notices:
            return NEVER
        newest = self.notices[-1]
        return min(newest.unready_since, newest.cut_short_since, self.down_since, self.unproven_since)

    def is_of_another_version(self, other: "NeedStatus") -> bool:
        """A deploy begins a new episode, though the old version's pods may keep the symptom from going."""
        return bool(self.notices and other.notices) and self.notices[-1].version != other.notices[-1].version


QUIET = NeedStatus()
