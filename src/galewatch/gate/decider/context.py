"""The state that nearly all of a decider's rules read, passed around as one."""

from typing import NamedTuple

from galewatch.gate.decider.cases import Cases
from galewatch.gate.decider.memory import DeciderMemory
from galewatch.gate.decider.plans import Plans
from galewatch.gate.decider.targets import Targets
from galewatch.gate.rulebook.inventory_summary import InventorySummary


class Context(NamedTuple):
    """A new policy makes a new context, over the same memory and the same stored rows."""

    summary: InventorySummary
    memory: DeciderMemory
    targets: Targets
    cases: Cases
    plans: Plans


class Component:
    """One of a decider's jobs. Its constructor names only what it needs beyond the context."""

    def __init__(self, context: Context) -> None:
        self._summary, self._memory, self._targets, self._cases, self._plans = context
        self._clock, self._controls = context.memory.clock, context.memory.controls
        self._actions = context.summary.policy.actions
