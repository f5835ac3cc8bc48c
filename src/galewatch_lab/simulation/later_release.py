"""A made-up later release, with other rules and another layout of the snapshot, to try upgrades on.

It decides in another order and words its decisions otherwise. So if it folded any entry that this release had
decided on, clients would see two histories.
"""

import contextlib
from collections.abc import Iterator
from typing import Any

import msgspec

from galewatch.capture import Parts, Section, Sections, as_array, sections_in, whole
from galewatch.gate import checkpoint, records
from galewatch.gate.decider.cases import Cases
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.policy.world import Need
from galewatch_compat import steps as upgrades

WORDING = " (says the later release)"
_FORMAT = checkpoint.FORMAT
_close, _take_due = DecisionSequence.close, Cases.take_due


def _close_in_other_words(sequence: DecisionSequence, *arguments: Any, **options: Any) -> Any:
    slot, need, outcome, reason = arguments
    return _close(sequence, slot, need, outcome, reason + WORDING, **options)


def _take_due_backwards(cases: Cases) -> list[Need]:
    due = _take_due(cases)
    queued = [need for need in due if (waiting := cases[need].waiting) and waiting.queue]
    return queued + [need for need in due[::-1] if need not in queued]


def _wrapped_section(name: str, content: Parts) -> Section:
    """Each is an array, with today's section as its one item."""
    return name, as_array([content])


def _read_wrapped(saved: Sections, name: str, type_: type[Any]) -> Any:
    (inner,) = msgspec.msgpack.decode(saved[name], type=tuple[msgspec.Raw])
    return msgspec.msgpack.decode(inner, type=type_)


def unwrapped(content: bytes) -> bytes:
    """A checkpoint of either release, in today's layout."""
    sections = sections_in(content)
    if msgspec.msgpack.decode(sections["format"]) == _FORMAT:
        return content
    inner = {name: its[len(next(iter(as_array([])))) :] for name, its in sections.items()}
    return whole(inner | {"format": memoryview(msgspec.msgpack.encode(_FORMAT))})


def _upgrade(state: upgrades.Plain) -> None:
    upgrades.drop_working_state(state)
    state.update({name: [its] for name, its in state.items() if name not in ("format", "noted")})


_CHANGES: list[tuple[object, str, object]] = [
    (records, "RULES", records.RULES + 1),
    (DecisionSequence, "close", _close_in_other_words),
    (Cases, "take_due", _take_due_backwards),
    (checkpoint, "FORMAT", _FORMAT + 1),
    (checkpoint, "read", _read_wrapped),
    (checkpoint, "section", _wrapped_section),
    (upgrades, "STEPS", upgrades.STEPS | {_FORMAT: _upgrade}),
]
_TODAY = [(owner, name, getattr(owner, name)) for owner, name, _ in _CHANGES]


def is_installed() -> bool:
    return checkpoint.FORMAT != _FORMAT


def install(is_later: bool) -> None:
    """Makes this whole interpreter the later release, or today's again."""
    if is_later != is_installed():
        for owner, name, value in _CHANGES if is_later else _TODAY:
            setattr(owner, name, value)


@contextlib.contextmanager
def installed(is_later: bool = True) -> Iterator[None]:
    before = is_installed()
    install(is_later)
    try:
        yield
    finally:
        install(before)
