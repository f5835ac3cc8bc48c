"""What the checker concludes."""

from collections import Counter
from typing import Any, Literal

import msgspec

Promise = Literal["P1", "P2", "P3", "P4", "P5", "P6"]


class Violation(msgspec.Struct, frozen=True):
    promise: Promise
    check: str
    evidence: str


class Need(msgspec.Struct):
    """One stretch of the log in which an action was the right one."""

    kind: str
    target: str
    position: int
    """The entry that made it right."""
    cause: Literal["event", "hold_down", "unblocked"]
    since: float
    """The scheduled send of that event, or else the log time at which the obstacle ended."""
    params: list[dict[str, Any]] = []
    """Those that were right at first."""
    onset: int = 0
    """Where the run began that made its premises true."""
    required: bool = False
    """It stayed right for 15 s, or would have if it had not been taken."""
    decision: int | None = None
    """The number of the decision that took it."""
    seen: float | None = None
    """When a client first saw that decision."""
    ended: float = 0.0
    """The log time at which it ceased to be right, or was taken."""
    excuse: Literal["error", "latency"] | None = None
    """It was missed or late, and the log shows that the reasoner was the cause."""
    escalated: bool = False
    disturbed: bool = False
    """No majority was known to be connected for part of its first 15 s."""
    declined: bool = False
    """The replicas had dismissed it earlier in its episode, or escalated it while it was in shadow mode."""

    @property
    def time_to_decision(self) -> float:
        return float("inf") if self.seen is None or self.escalated else self.seen - self.since


class Verdict(msgspec.Struct):
    violations: list[Violation]
    """The first few of each check. `broken` counts them all."""
    broken: dict[str, int]
    judged: dict[str, int]
    """For each check, how many cases it judged. A check that judged none has shown nothing."""
    entries: int
    events: int
    outcomes: dict[str, int]
    action_states: dict[str, int]
    faults: dict[str, int]
    prefix_ages: list[float]
    """For each decision that has supporters, the age of the first entry past its prefix."""
    needs: list[Need]
    look_alikes: int
    """Incidents in which an action was admissible and compatible, yet not right."""
    wrong: list[int]
    """The decision that acted on a look-alike, once for each such incident."""
    events_read: int | None = None
    """How many of the events were read back and compared with what was sent, if not all."""

    @property
    def kept(self) -> bool:
        return not self.broken

    @property
    def required(self) -> list[Need]:
        return [need for need in self.needs if need.required]

    @property
    def excused(self) -> Counter[str]:
        return Counter(need.excuse for need in self.needs if need.excuse)

    @property
    def missed(self) -> list[Need]:
        return [need for need in self.required if need.decision is None]
