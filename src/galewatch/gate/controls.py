"""What operators have set: the stop switch, holds, each kind's mode, and tokens."""

import msgspec

from galewatch.errors import InvalidInput
from galewatch.gate.records import Grant, Hold, Mode, Revoke, SetMode, Setting, SettingName, Stop
from galewatch.policy.schema import Target
from galewatch.policy.world import target_key

FIRST_TOKEN = "admin"
TOKENS_MAX = 10_000


class Controls(msgspec.Struct):
    connected: bool = False
    generation: int = 0
    settings: dict[SettingName, Setting] = {}
    stop: Stop | None = None
    holds: dict[str, Hold] = {}
    modes: dict[str, SetMode] = {}
    tokens: dict[str, Grant] = {}
    first_token_revoked: bool = False
    set_at: dict[str, int] = {}
    """The position of the stop, and of each hold and mode."""

    def setting(self, name: SettingName) -> str | None:
        return self.settings[name].value if name in self.settings else None

    def mode(self, kind: str) -> Mode:
        if not (self.connected or self.setting("actuator")):
            return "shadow"
        return self.modes[kind].mode if kind in self.modes else "live"

    def objection(self, of: Target, target: str) -> tuple[str, str] | None:
        """The rule that keeps every action off a target, and why."""
        if self.stop:
            return "stop", f"{self.stop.author} stopped all actions"
        if self.holds and (hold := self.holds.get(target_key(of, target))):
            return "hold", f"{hold.author} put a hold on {target}"
        return None

    def admits(self, order: Stop | Hold | SetMode, position: int) -> bool:
        """False for an order that was overtaken on its way. Otherwise it notes the order's position."""
        match order:
            case Stop():
                key, stays, is_repeat = "stop", order.stopped, False
            case Hold():
                key, stays, is_repeat = target_key(order.of, order.target), order.held, False
            case SetMode():
                key, stays, is_repeat = f"mode {order.kind}", True, self.modes.get(order.kind) == order
        if order.prefix is not None and order.prefix < self.set_at.get(key, 0) and not is_repeat:
            return False
        if stays:
            self.set_at[key] = position
        else:
            self.set_at.pop(key, None)
        return True

    def hold(self, hold: Hold) -> None:
        if hold.held:
            self.holds[target_key(hold.of, hold.target)] = hold
        elif self.holds.pop(target_key(hold.of, hold.target), None) is None:
            raise InvalidInput(f"there is no hold on {hold.of} {hold.target!r}")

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
