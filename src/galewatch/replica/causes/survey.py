"""What a worker has found about other causes of one deploy's errors.

A survey asks a bounded sample of witnesses, drawn by the worker's own seed. It yields beliefs for the
reasoner to weigh, and says how long it is still worth waiting for witnesses that have yet to report. So it
can delay or withdraw a vote, and never supplies one.

Most surveys clear every suspect. Such a *cleared survey* stands for as long as no witness rises, which a
glance can tell.
"""

import weakref
from collections.abc import Hashable
from typing import NamedTuple

from galewatch.native.library import Integers
from galewatch.replica.causes.weighing import (
    Suspect,
)
from galewatch.replica.causes.witnesses import (
    Draws,
)
from galewatch.replica.lineage import Belief

Heard = list[tuple[str, Integers]]
"""Signals, each with the fleet's slots of the witnesses that were read."""


class ClearedSurvey(NamedTuple):
    """What a survey went by, if it cleared every suspect and waits for nothing."""

    onset_ts: float
    failing: list[int]
    dependencies: list[int]
    draws: "weakref.ref[Draws]"


class Survey(NamedTuple):
    suspects: tuple[Suspect, ...]
    awaits_s: float
    """0 once guilt is knowable. Otherwise how long it may still be worth waiting."""
    bearing: Hashable
    """It changes only when new evidence could change a conclusion. None if nothing else is implicated."""
    beliefs: list[Belief]
    heard: Heard
    cleared_survey: ClearedSurvey | None = None


class Revisit(NamedTuple):
    is_over: bool
    """The culprit is now seen to be healthy, or has left the inventory."""
    heard: Heard
