"""What the demo has seen so far. The show fills it in and the view draws it."""

from dataclasses import dataclass

import msgspec

from galewatch_lab.check.api import Decision, Status
from galewatch_lab.check.record import Execute
from galewatch_lab.fleet.script import Incident, Script


class Vote(msgspec.Struct):
    replica: str
    act: bool
    summary: str
    trace: list[str]
    basis: int = 0
    """Votes with a lower one answered an earlier question."""


class Why(msgspec.Struct):
    decision: Decision
    votes: list[Vote]

    @property
    def last_votes(self) -> list[Vote]:
        """Each replica's latest."""
        return sorted({vote.replica: vote for vote in self.votes}.values(), key=lambda vote: vote.replica)


@dataclass
class Scene:
    script: Script
    start: float
    """The Unix time from which the script's times count."""
    machines: list[str]
    # The target and the observer keep these three up to date.
    executes: list[Execute]
    statuses: dict[str, Status | None]
    decisions: list[Decision]
    spotlight: Why | None = None
    caption: str = "A simulated fleet is reporting. The leader will be killed in mid-decision."
    killed: str | None = None

    def name(self, incident: Incident) -> str:
        return self.script.fleet.names[incident.subject]

    def decision_on(self, incident: Incident) -> Decision | None:
        """The decision that acted on an incident, or else the latest that considered it."""
        name, kind = self.name(incident), self.script.action(incident.subject)
        about = [
            decision
            for decision in self.decisions
            if decision.about == name
            and (decision.action is None or decision.action.kind == kind)
            and decision.time >= self.start + incident.start_s - 1
        ]
        acts = [decision for decision in about if decision.outcome == "act"]
        return acts[0] if acts else about[-1] if about else None

    def executions(self, decision: Decision) -> int:
        return sum(execute.id == decision.action.id for execute in self.executes) if decision.action else 0
