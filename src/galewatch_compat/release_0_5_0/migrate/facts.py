"""Recovers each fact's earlier values, which a retraction brings back. In 0.4.0 only replicas kept those."""

import math
from pathlib import Path

import msgspec
import numpy as np

from galewatch_compat.release_0_5_0.evidence.facts import STATEMENTS_MAX, Fact, Statement
from galewatch_compat.release_0_5_0.migrate import checkpoint
from galewatch_compat.release_0_5_0.migrate.old_gate.gate import OldGate


class _Era(msgspec.Struct, array_like=True):
    """A stretch of statements with one value or, if it is not about a "fact", with values that are lost."""

    about: str
    name: str
    value: float
    claim: str
    confidence: float
    evidence: tuple[int, int]


class _Observed(msgspec.Struct):
    series: bytes
    """A bit for each series: whether the replicas followed it."""


class _Remembered(msgspec.Struct):
    observed: _Observed
    kept: dict[int, list[_Era]]


class _Checkpoint(msgspec.Struct):
    position: int
    remembered: _Remembered


def find_facts(data: Path, gate: OldGate) -> dict[int, Fact]:
    """By series. Where the replicas' checkpoint does not say, the earlier values are in doubt."""
    saved, world, now = checkpoint.read(data, "replicas", _Checkpoint), gate.world, gate.clock.position
    followed = np.unpackbits(np.frombuffer(saved.remembered.observed.series if saved else b"", np.uint8))
    facts = {}
    for signal in (name for name, declared in world.policy.signals.items() if declared.role == "fact"):
        for series in world.series[signal][gate.seen.changed[world.series[signal]] > 0].tolist():
            at, value, eras = gate.seen.changed_at(series), gate.seen.facts.get(series), None
            if saved and at <= saved.position <= now and series < len(followed) and followed[series]:
                eras = saved.remembered.kept.get(series, [])
            if eras is None or (value is not None and [era.value for era in eras[-1:]] != [value]):
                eras = [_Era("doubt", "", 0, "", 0, (1, at - 1))]
                eras += [] if value is None else [_Era("fact", "", value, "", 0, (at, at))]
            facts[series] = _fact(eras, now if value is not None else 0)
    return facts


def _fact(eras: list[_Era], repeated_until: int) -> Fact:
    statements: list[Statement] = []
    forgotten = None
    for number, era in enumerate(eras, 1 - len(eras)):
        first, last = era.evidence
        if era.about != "fact" or number <= -STATEMENTS_MAX:
            statements, forgotten = [], (eras[0].evidence[0], last)
        else:
            last = last if number else max(last, repeated_until)
            statements.append(Statement(-math.inf, first, -math.inf, era.value, (first, last)))
    return Fact(tuple(statements), forgotten)
