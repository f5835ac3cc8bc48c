"""What operators have set: the stop switch, holds, each kind's mode, the cluster's settings, and tokens."""

from urllib.parse import parse_qs

import msgspec

from galewatch_compat.release_0_5_0.actuators import kubernetes
from galewatch_compat.release_0_5_0.errors import InvalidInput, Refusal
from galewatch_compat.release_0_5_0.gate.records import (
    Follow,
    Grant,
    Hold,
    Mode,
    Revoke,
    SetMode,
    Setting,
    SettingName,
    Stop,
    Switch,
    hold_name,
)
from galewatch_compat.release_0_5_0.policy.schema import Target

FIRST_TOKEN = "admin"
TOKENS_MAX = 10_000


class Controls(msgspec.Struct):
    generation: int = 0
    generation_after: int = 0
    """How many decisions there were when the generation began."""
    settings: dict[SettingName, Setting] = {}
    follower: Follow | None = None
    stop: Stop | None = None
    holds: dict[str, Hold] = {}
    """By `Hold.name`."""
    modes: dict[str, SetMode] = {}
    tokens: dict[str, Grant] = {}
    first_token_revoked: bool = False
    set_at: dict[str, int] = {}
    """The position of the stop, and of each hold and mode."""
    founded_with: dict[SettingName, str] = {}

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

    def set_stop(self, order: Stop, position: int) -> None:
        self._admit("stop", order, order.stopped, position)
        self.stop = order if order.stopped else None

    def hold(self, order: Hold, position: int) -> None:
        if not order.held and order.name not in self.holds:
            what = f"{order.kind} for " if order.kind else ""
            raise InvalidInput(f"there is no hold on {what}{order.of} {order.target!r}")
        self._admit(order.name, order, order.held, position)
        if order.held:
            self.holds[order.name] = order
        else:
            del self.holds[order.name]

    def set_mode(self, order: SetMode, position: int) -> None:
        self._admit(f"mode {order.kind}", order, True, position)
        self.modes[order.kind] = order

    def _admit(self, name: str, order: Switch, stays: bool, position: int) -> None:
        """Refuses an order that was overtaken on its way."""
        if order.prefix is not None and order.prefix < self.set_at.get(name, 0):
            raise Refusal("stale", f"someone set this after position {order.prefix}: look, and order again")
        if stays:
            self.set_at[name] = position
        else:
            self.set_at.pop(name, None)

    def grant(self, grant: Grant) -> None:
        if grant.name in self.tokens or grant.name in (FIRST_TOKEN, "agent"):
            raise InvalidInput(f"the name {grant.name!r} is taken")
        if len(self.tokens) == TOKENS_MAX:
            raise InvalidInput(f"there are already {TOKENS_MAX} tokens, which is the limit")
        self.tokens[grant.name] = grant

    def revoke(self, revoke: Revoke) -> None:
        first = revoke.name == FIRST_TOKEN
        if not first and revoke.name not in self.tokens:
            raise InvalidInput(f"no token is named {revoke.name!r}")
        others = [t for t in self.tokens.values() if "operate" in t.roles and t.name != revoke.name]
        if not others and (first or self.first_token_revoked):
            raise InvalidInput("that is the last token that can operate: create another first")
        self.first_token_revoked |= first
        self.tokens.pop(revoke.name, None)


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
