"""Lets a writer append only if what it knows of the log is still good enough.

A gateway checks tokens and numbers events from copies that are a moment old. Asking the log before each
request whether they are current would cost a round. Instead a write carries its *basis*, how far those copies
go, and the leader declines it if the log has since had something that they must not miss.

See journal/current-names.md for what the alternatives cost.
"""

import enum
import math

import msgspec

from galewatch.errors import Unavailable
from galewatch.log.entries import Entry, Kind, Latest
from galewatch.log.ledger import joined, restraints
from galewatch.log.ledger.orders import FORMAT, type_of
from galewatch.log.ledger.rounds import ROUTINE_TYPES
from galewatch.log.ledger.tokens import bears_on_tokens

NAMES_AGE_S_MAX = 5.0
"""Of log time. Numbers may miss patches for this long, since the gate reads them by name for twice that."""


class Lack(enum.StrEnum):
    """What a basis has missed. A leader's reason begins with these words, so they must stay as they are."""

    GENERATION = "the log has begun a new generation"
    TOKENS = "the tokens have changed"
    POLICY = "the policy has changed"
    INVENTORY = "the inventory changed too long ago"


class Outdated(Unavailable):
    """The leader declined a write for its basis. Catch up, and make it anew."""

    @property
    def lack(self) -> Lack | None:
        return next((one for one in Lack if str(self).startswith(one)), None)


class OutdatedCopy(Outdated):
    """The same for a write that was sent again. An earlier copy may have been appended."""


class Basis(msgspec.Struct, frozen=True, array_like=True):
    generation: int
    tokens_index: int
    """The writer knows the tokens as they were at this entry."""
    names_index: int | None = None
    """The same for the policy and the series' numbers, if the write depends on them."""
    names_time: float = 0.0
    """No patch that those numbers miss has an earlier log time. Infinite if its events carry their names."""

    @property
    def is_ageless(self) -> bool:
        return self.names_time == math.inf

    def lacks(self, latest: Latest, time: float) -> Lack | None:
        """What keeps an entry that rests on this from being appended at that log time."""
        if self.generation != latest.generation:
            return Lack.GENERATION
        if self.tokens_index < latest.tokens:
            return Lack.TOKENS
        if self.names_index is not None and self.names_index < latest.policy:
            return Lack.POLICY
        if self.names_index is not None and self.names_index < latest.edit:
            return Lack.INVENTORY if time - self.names_time > NAMES_AGE_S_MAX else None
        return None


def can_join(record_type: bytes | None, basis: Basis | None) -> bool:
    """Whether such a record may share an entry. A patch in that entry must not be able to outdate it."""
    return record_type in ROUTINE_TYPES and (basis is None or basis.names_index is None)


class _Configure(msgspec.Struct):
    policy: msgspec.Raw = msgspec.Raw()


class _Setting(msgspec.Struct):
    name: str


def latest_after(latest: Latest, entry: Entry) -> Latest:
    if entry.kind is Kind.RECORDS:
        edit = joined.last_patch_index(entry)
        return latest if edit is None else msgspec.structs.replace(latest, edit=edit)
    if (record := type_of(entry)) in (b"change", b"configure"):
        policy = entry.index if record == b"configure" and _holds_policy(entry) else latest.policy
        return msgspec.structs.replace(latest, edit=entry.index, policy=policy)
    if record == b"setting" and _sets_a_site(entry):  # Like a policy, it changes what telemetry is about.
        latest = msgspec.structs.replace(latest, edit=entry.index, policy=entry.index)
    if bears_on_tokens(entry):
        return msgspec.structs.replace(latest, tokens=entry.index)
    if record in restraints.TYPES:
        return msgspec.structs.replace(latest, restraints=restraints.after(latest.restraints, entry))
    return latest


def _sets_a_site(entry: Entry) -> bool:
    try:
        setting = msgspec.msgpack.decode(memoryview(entry.payload)[len(FORMAT) :], type=_Setting)
    except msgspec.DecodeError:
        return False
    return setting.name.startswith("site.")


def _holds_policy(entry: Entry) -> bool:
    try:
        return bool(msgspec.msgpack.decode(memoryview(entry.payload)[len(FORMAT) :], type=_Configure).policy)
    except msgspec.DecodeError:
        return False
