"""What operators have set: the stop switch, holds, each kind's mode, and the cluster's settings."""

from collections.abc import Iterable
from typing import get_args
from urllib.parse import parse_qs

import msgspec

from galewatch.actuators import kubernetes
from galewatch.errors import InvalidInput, Refusal
from galewatch.evidence.premises import AGENT
from galewatch.gate.clock import Moment
from galewatch.gate.records import (
    Follow,
    Hold,
    Mode,
    SetMode,
    Setting,
    SettingName,
    Stop,
    Switch,
    hold_name,
)
from galewatch.policy.schema import Target

DELAY_S_MAX = 60.0
"""How long a request with no prefix is taken to be on its way at most."""


class Lifted(msgspec.Struct, frozen=True):
    """A person's order for which a late request to lift it may still come."""

    author: str
    reason: str
    until: float
    doubt_until: float = 0.0
    """Set once a different order has followed, which such a request would lift in its place."""


class EndedVeto(msgspec.Struct, frozen=True):
    """A veto that a recovery ended. It stands again if that recovery is retracted."""

    veto: Hold
    since: float
    """The log time from which a healthy run counted."""
    positions: tuple[int, int]
    """The recovery's samples lie between these."""


class Controls(msgspec.Struct):
    generation: int = 0
    generation_after: int = 0
    """How many decisions there were when the generation began."""
    untagged_generation: int = 0
    """The one whose series numbers carry no tag: the first, or that in which 0.5.0 gave them out."""
    inherited_series: tuple[int, ...] | None = None
    """`Catalog.ever_named` when the first generation ended. Those mean the same in every restore."""
    settings: dict[SettingName, Setting] = {}
    follower: Follow | None = None
    source_read: Moment = Moment(0.0, 0.0)
    """When the inventory's source was last read, or was set."""
    source_notes: bytes = b""
    """The follower's own, from its last `SourceRead`."""
    stop: Stop | None = None
    holds: dict[str, Hold] = {}
    """By `Hold.name`."""
    merged: dict[str, tuple[str, ...]] = {}
    """The holds on services that an earlier release may have merged across namespaces. With each, the ids of
    the form NAMESPACE/NAME that it is not to be copied to: they were listed then, or have had their copy."""
    modes: dict[str, SetMode] = {}
    set_at: dict[str, int] = {}
    """The position of the stop, and of each hold and mode."""
    policies_at: tuple[int, ...] = ()
    """Where the latest policies were accepted, so that a decision can be read under its own."""
    founded_with: dict[SettingName, str] = {}
    renewed: dict[str, None] = {}
    """The stop, holds and modes that one person's order set on top of a different one."""
    lifted: dict[str, Lifted] = {}
    """By the names in `set_at`."""
    vetoed_at: dict[str, float] = {}
    """For each veto, the log time of its casting or of its target's leaving. No earlier sample ends it."""
    ended_vetoes: dict[str, EndedVeto] = {}
    """By `Hold.name`, the oldest first."""
    set_aside_at: tuple[float, ...] = ()
    """The steady times of the last few entries that were set aside."""
    unseen_stop: int = 0
    """The index of an entry whose setting aside stopped all actions, until some gate has said so. The log may
    have gone far past it by then, and no `resume` in between knew of this stop."""
    is_halted: bool = False
    """Deciding has failed again and again, so none is tried until the stop is lifted."""
    fails_while_halted: bool = False
    """Even so an entry was set aside. Vetoes are then not looked at by the clock, which may be the cause."""

    def setting(self, name: SettingName) -> str | None:
        return self.settings[name].value if name in self.settings else None

    @property
    def following(self) -> str | None:
        """The one session whose findings may change the inventory."""
        return self.follower.session if self.follower else None

    def follow(self, order: Follow) -> None:
        if order.source != self.setting("inventory") or self.following not in (order.replaces, order.session):
            raise Refusal("stale", "the inventory has another source or another follower by now")
        self.follower = order

    def mode(self, kind: str) -> Mode:
        if self.setting("actuator") is None:
            return "shadow"
        return self.modes[kind].mode if kind in self.modes else "live"

    def hold_on(self, of: Target, target: str, kind: str | None = None) -> Hold | None:
        """The hold on one kind of action or, with no kind, the one on all."""
        return self.holds.get(hold_name(of, target, kind)) if self.holds else None

    def types_on_hold(self, target: str, kinds: Iterable[str]) -> list[Target]:
        """Which of a host, a tenant and a service with this id are on hold, wholly or for these kinds."""
        return [of for of in get_args(Target) if any(self.hold_on(of, target, k) for k in (None, *kinds))]

    def set_stop(self, order: Stop, position: int) -> None:
        if self.unseen_stop and order.prefix is not None and not order.stopped:
            raise Refusal("stale", "the gates stopped all actions meanwhile: look, and order again")
        self._admit("stop", order, order.stopped, position)
        self._note_renewal("stop", self.stop, order if order.stopped else None)
        self.stop = order if order.stopped else None

    def hold(self, order: Hold, position: int) -> None:
        if not order.held and order.name not in self.holds:
            what = f"{order.kind} for " if order.kind else ""
            raise InvalidInput(f"there is no hold on {what}{order.of} {order.target!r}")
        self._admit(order.name, order, order.held, position)
        self._note_renewal(order.name, self.holds.get(order.name), order if order.held else None)
        self.vetoed_at.pop(order.name, None)
        self.ended_vetoes.pop(order.name, None)
        if order.held:
            self.holds[order.name] = order
        else:
            del self.holds[order.name]
            self.merged.pop(order.name, None)

    def set_mode(self, order: SetMode, position: int) -> None:
        self._admit(mode_name(order.kind), order, True, position)
        old, new = (
            one if one and one.mode != "live" else None for one in (self.modes.get(order.kind), order)
        )
        self._note_renewal(mode_name(order.kind), old, new)
        self.modes[order.kind] = order

    def note_lift(self, name: str, old: Switch | None, time: float) -> None:
        for other in [other for other, one in self.lifted.items() if one.until <= time]:
            del self.lifted[other]
        if old and old.author != AGENT:
            doubt_until = self.lifted[name].doubt_until if name in self.lifted else 0.0
            self.lifted[name] = Lifted(old.author, old.reason, time + DELAY_S_MAX, doubt_until)

    def note_successor(self, name: str, new: Switch) -> None:
        old = self.lifted.get(name)
        if old and new.author != AGENT and (old.author, old.reason) != (new.author, new.reason):
            self.lifted[name] = msgspec.structs.replace(old, doubt_until=old.until)

    def needs_prefix(self, name: str, time: float) -> bool:
        """Whether a request to lift this may have been meant for a different order than the one in force."""
        return name in self.renewed or (name in self.lifted and time < self.lifted[name].doubt_until)

    def _note_renewal(self, name: str, old: Switch | None, new: Switch | None) -> None:
        if not (old and new) or new.author == AGENT:
            self.renewed.pop(name, None)
        elif old.author != AGENT and (old.author, old.reason) != (new.author, new.reason):
            self.renewed[name] = None

    def _admit(self, name: str, order: Switch, stays: bool, position: int) -> None:
        """Refuses an order that was overtaken on its way."""
        if order.prefix is not None and order.prefix < self.set_at.get(name, 0):
            cause = f"someone set this after position {order.prefix}"
            cause = cause if order.prefix else "this may have been meant for an earlier order"
            raise Refusal("stale", f"{cause}: look, and order again with the head as your `prefix`")
        if stays:
            self.set_at[name] = position
        else:
            self.set_at.pop(name, None)


def mode_name(kind: str) -> str:
    return f"mode {kind}"


def check_tenants(actuator: str | None, source: str | None, has_tenants_by_label: bool = False) -> None:
    """Refuses settings under which the Kubernetes actuator could throttle the wrong namespace."""
    if not (actuator or "").startswith(kubernetes.PREFIX):
        return
    cause = "the Kubernetes actuator takes a tenant's name for a namespace"
    if source and source.startswith(kubernetes.PREFIX) and "tenant" in parse_qs(source.partition("?")[2]):
        raise InvalidInput(
            f"{cause}, but tenant= in the inventory's source names tenants by a label:"
            " take tenant= out, or use a webhook actuator"
        )
    if has_tenants_by_label:
        raise InvalidInput(
            f"{cause}, so it cannot go with tenants that a label names (`by_label` in the inventory):"
            " make each tenant a namespace and let the others leave, or use a webhook actuator"
        )
