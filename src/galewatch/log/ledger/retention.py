"""Which entries have expired. The order of the log decides, so no member acts on its own clock or view.

Two entries of kind `MARK` take part. Either may come late, and so each is judged where it lands:

    Keep      "the setting was this many seconds at that position"    from an executor, as its gate says
    Expire    "a segment ends with this entry"                        from a leader, which has read that entry

Only a gate can tell a new setting from a repeat of an old one. So a record that names the setting merely
suspends expiry, at its own position, until a `SetRetention` speaks for that position or a later one.

Invariants:
- The horizon only moves forward, and only under the setting that is in force at the entry that moves it.
- What expires is old enough by log time and by steady time, so a wrong clock of either sort is harmless.
- The two newest seals, and all entries after them, stay. Seals from before the horizon are forgotten.
"""

import msgspec
from msgspec.structs import replace

from galewatch.errors import InvalidInput
from galewatch.log.entries import Entry, Horizon, Kind, Retention
from galewatch.log.ledger.attestations import Attested
from galewatch.log.ledger.orders import setting_named_by

SETTING = "retention_s"
SECONDS_MIN, SECONDS_MAX = 3600, 100 * 365 * 86_400
GRACE_S = 3600.0
"""Nothing expires this soon in a new generation: a backup may have brought back a shorter setting."""


class SetRetention(msgspec.Struct, frozen=True, array_like=True, tag="keep"):
    seconds: int | None
    position: int


class Expire(msgspec.Struct, frozen=True, array_like=True, tag="expire"):
    through: Horizon


_STATEMENTS_BEGIN = b"\x93\xa4keep", b"\x92\xa6expire"
_statements: msgspec.msgpack.Decoder[SetRetention | Expire] = msgspec.msgpack.Decoder(SetRetention | Expire)


def seconds_in(setting: str) -> int:
    if not (setting.isascii() and setting.isdecimal() and SECONDS_MIN <= int(setting) <= SECONDS_MAX):
        raise InvalidInput(
            f"{SETTING} must be a whole number of seconds from {SECONDS_MIN} to {SECONDS_MAX}. "
            "Unset it to keep everything"
        )
    return int(setting)


def may_expire(retention: Retention, attested: Attested, end: Horizon, time: float, steady: float) -> bool:
    """Whether an entry with these times may move the horizon to `end`."""
    return (
        retention.seconds is not None
        and retention.horizon.index < end.index <= attested.needed_after
        and min(time - end.time, steady - end.steady) >= retention.seconds
        and steady >= retention.grace_until
    )


def after(retention: Retention, attested: Attested, entry: Entry) -> Retention:
    if entry.holds_record and setting_named_by(entry.payload) == SETTING:
        return replace(retention, seconds=None, changed_at=entry.first)
    match _said_in(entry):
        case SetRetention(seconds, position) if retention.changed_at <= position < entry.first:
            return replace(retention, seconds=seconds)
        case Expire(end) if may_expire(retention, attested, end, entry.time, entry.steady):
            return replace(retention, horizon=end)
    return retention


def in_new_generation(retention: Retention, first: Entry) -> Retention:
    return Retention(None, first.first, retention.horizon, first.index, first.steady + GRACE_S)


def _said_in(entry: Entry) -> SetRetention | Expire | None:
    try:
        if entry.kind is Kind.MARK and entry.payload.startswith(_STATEMENTS_BEGIN):
            return _statements.decode(entry.payload)
    except msgspec.DecodeError:
        pass  # Nothing that a client writes may stop the log.
    return None
