"""A made-up later release, with other rules and another layout of the snapshot, to try upgrades on.

It decides in another order and words its decisions otherwise. So if it folded any entry that this release had
decided on, clients would see two histories.
"""

import contextlib
import zlib
from collections.abc import Iterator
from typing import Any

import msgspec

from galewatch.gate import checkpoint, records
from galewatch.gate.arbiter.cases import Cases
from galewatch.gate.checkpoint import Checkpoint
from galewatch.gate.state.sequence import DecisionSequence
from galewatch.gate.upgrade import steps as upgrades
from galewatch.policy.world import Need

WORDING = " (says the later release)"
_FORMAT = checkpoint.FORMAT
_close, _take_due = DecisionSequence.close, Cases.take_due
_capture, _decode = Checkpoint.capture, checkpoint.decode


def _close_in_other_words(sequence: DecisionSequence, *arguments: Any, **options: Any) -> Any:
    slot, need, outcome, reason = arguments
    return _close(sequence, slot, need, outcome, reason + WORDING, **options)


def _take_due_backwards(cases: Cases) -> list[Need]:
    due = _take_due(cases)
    queued = [need for need in due if (waiting := cases[need].waiting) and waiting.queue]
    return queued + [need for need in due[::-1] if need not in queued]


def _wrapped(content: bytes) -> dict[str, Any]:
    return {"format": _FORMAT + 1, "body": zlib.compress(content, 1)}


def _capture_wrapped(saved: Checkpoint) -> list[bytes]:
    plain = b"".join(_capture(msgspec.structs.replace(saved, format=_FORMAT)))
    return [msgspec.msgpack.encode(_wrapped(plain))]


def unwrapped(content: bytes) -> bytes:
    """A checkpoint of either release, in today's layout."""
    body = msgspec.msgpack.decode(content, type=dict[str, msgspec.Raw]).get("body")
    return zlib.decompress(msgspec.msgpack.decode(body)) if body else content


def _decode_wrapped(content: bytes) -> Checkpoint:
    return _decode(zlib.decompress(msgspec.msgpack.decode(content)["body"]))


def _upgrade(state: upgrades.Plain) -> None:
    upgrades.drop_working_state(state)
    noted, content = state.pop("noted", {}), msgspec.msgpack.encode(state)
    state.clear()
    state.update(_wrapped(content), noted=noted)


_CHANGES: list[tuple[object, str, object]] = [
    (records, "RULES", records.RULES + 1),
    (DecisionSequence, "close", _close_in_other_words),
    (Cases, "take_due", _take_due_backwards),
    (checkpoint, "FORMAT", _FORMAT + 1),
    (checkpoint, "decode", _decode_wrapped),
    (Checkpoint, "capture", _capture_wrapped),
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
