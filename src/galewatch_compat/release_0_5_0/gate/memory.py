"""What the whole gate remembers, beside its partition's and its arbiter's own state."""

from typing import TypeVar

import msgspec

from galewatch_compat.release_0_5_0.evidence.retraction import Retraction
from galewatch_compat.release_0_5_0.gate.arbiter.sequence import Totals
from galewatch_compat.release_0_5_0.gate.clock import Clock
from galewatch_compat.release_0_5_0.gate.controls import Controls
from galewatch_compat.release_0_5_0.gate.pages import PageState
from galewatch_compat.release_0_5_0.gate.roster import Roster

ANSWERS_MAX = 8192
PRODUCERS_MAX = 10_000
KEYS_MAX = 20_000
RETRACTIONS_MAX = 256

K = TypeVar("K")
V = TypeVar("V")


class Answer(msgspec.Struct, frozen=True, omit_defaults=True):
    """What became of an operator's record."""

    decision: int | None = None
    error: str | None = None
    message: str = ""
    position: int = 0


class Retracted(msgspec.Struct, frozen=True):
    position: int
    retraction: Retraction


class Memory(msgspec.Struct):
    cluster: str = ""
    digest: str = ""
    """A rolling hash of all decisions and all changes to actions. Gates compare it in their marks."""
    policy_text: str = ""
    clock: Clock = msgspec.field(default_factory=Clock)
    roster: Roster = msgspec.field(default_factory=Roster)
    controls: Controls = msgspec.field(default_factory=Controls)
    totals: Totals = msgspec.field(default_factory=Totals)
    pages: PageState = msgspec.field(default_factory=PageState)
    requests: dict[str, tuple[int, int]] = {}
    """By the key of an operator's own action: a hash of what it asked for, and its decision."""
    orders: dict[int, Answer] = {}
    """By a hash of any other order and its key."""
    producers: dict[str, bytes] = {}
    """The last changes of the inventory that each has made, as the log keeps its batches."""
    answers: dict[int, Answer] = {}
    """By position."""
    retractions: list[Retracted] = []
    chores_steady: float = 0


def remember(table: dict[K, V], key: K, value: V, limit: int) -> None:
    """Forgets the oldest to make room."""
    table[key] = value
    if len(table) > limit:
        del table[next(iter(table))]
