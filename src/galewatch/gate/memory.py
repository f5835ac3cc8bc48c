"""What the gate remembers from one entry to the next, in the shape in which a checkpoint stores it."""

import msgspec

from galewatch.evidence.retraction import Retraction
from galewatch.gate.actions import Dossier
from galewatch.gate.clock import Clock
from galewatch.gate.controls import Controls
from galewatch.gate.decisions import Totals
from galewatch.gate.roster import Roster

ANSWERS_MAX = 1024
RETRACTIONS_MAX = 256
REFUSED_EDITS_MAX = 1024


class Answer(msgspec.Struct, frozen=True):
    """What became of an operator's record."""

    decision: int | None = None
    error: str | None = None
    message: str = ""
    position: int = 0


class Retracted(msgspec.Struct, frozen=True):
    position: int
    retraction: Retraction


class Memory(msgspec.Struct):
    """All of the gate's state, but for the world, the observations and the cases."""

    cluster: str = ""
    digest: str = ""
    rules: int = 1
    policy_text: str = ""
    clock: Clock = msgspec.field(default_factory=Clock)
    roster: Roster = msgspec.field(default_factory=Roster)
    controls: Controls = msgspec.field(default_factory=Controls)
    totals: Totals = msgspec.field(default_factory=Totals)
    dossiers: dict[str, Dossier] = {}
    requests: dict[str, tuple[int, int]] = {}
    answers: dict[int, Answer] = {}
    retractions: list[Retracted] = []
    refused_edits: dict[int, int] = {}
    """By version: where an edit of it was last refused for what was in force, which replicas cannot tell."""
    chores_steady: float = 0
    silent_series: int = 0
    voting: list[str] = []

    def note_answer(self, answer: Answer) -> None:
        self.answers[self.clock.position] = answer
        if len(self.answers) > ANSWERS_MAX:
            del self.answers[next(iter(self.answers))]

    def note_refused_edit(self, version: int) -> None:
        self.refused_edits[version] = self.clock.position
        if len(self.refused_edits) > REFUSED_EDITS_MAX:
            del self.refused_edits[next(iter(self.refused_edits))]

    def note_retraction(self, retraction: Retraction) -> None:
        self.retractions.append(
            Retracted(self.clock.position, msgspec.structs.replace(retraction, sequels={}))
        )
        del self.retractions[:-RETRACTIONS_MAX]
