"""Which archive the log uses. The ledger keeps it, so that every member, a wiped one too, knows the same.

A change has three steps, each an entry of kind `ARCHIVE`: somebody sets the address, the leader creates the
cluster's place there, and the leader finishes copying what the earlier archives hold.
"""

from typing import Literal

import msgspec

from galewatch_compat.release_0_5_0.wire.frames import unpack

_FORMER_MAX = 64


class ArchiveChange(msgspec.Struct, frozen=True, array_like=True):
    step: Literal["set", "created", "gathered"]
    address: str | None
    position: int
    """Where in the log the setting was read. An older reading never replaces a newer one."""


_CHANGE = msgspec.msgpack.Decoder(ArchiveChange)


def change_in(payload: bytes) -> ArchiveChange:
    return unpack(_CHANGE, payload)


class Archives(msgspec.Struct, frozen=True):
    current: str | None = None
    position: int = -1
    """Of the setting, or -1 if there has been none."""
    created: bool = False
    """The cluster's place is there. If it goes missing, that is a fault, and it is not made anew."""
    gathered: bool = True
    """No segment is left only in a former archive."""
    former: list[str] = []
    """The newest first."""

    def after(self, change: ArchiveChange) -> "Archives":
        if change.position < self.position:
            return self
        if change.address == self.current:
            return msgspec.structs.replace(
                self,
                position=change.position,
                created=self.created or change.step == "created",
                gathered=self.gathered or change.step == "gathered",
            )
        if change.step != "set":
            return self
        used = [self.current, *self.former] if self.current and self.created else self.former
        former = [address for address in used if address != change.address][:_FORMER_MAX]
        return Archives(
            change.address, change.position, change.address in used, not (former or self.current), former
        )
