"""What operators have set, where it differs from today's `Controls`."""

from galewatch_compat.release_0_5_0.gate import controls
from galewatch_compat.release_0_5_0.gate.records import Mode, SetMode
from galewatch_compat.release_0_5_0.policy.schema import Target


class Controls(controls.Controls):
    connected: bool = False
    """Whether an executor has ever had an actuator."""

    def mode(self, kind: str) -> Mode:
        if not self.connected:
            return "shadow"
        return self.modes[kind].mode if kind in self.modes else "live"

    def objection(self, of: Target, target: str) -> tuple[str, str] | None:
        """The rule that keeps every action off a target, and why."""
        if self.stop:
            return "stop", f"{self.stop.author} stopped all actions"
        if hold := self.hold_on(of, target):
            return "hold", f"{hold.author} put a hold on {target}"
        return None

    def set_mode(self, order: SetMode, position: int) -> None:
        super().set_mode(order, position)
        self.set_at[f"mode {order.kind}"] = position  # A repeat counts as setting it anew.
