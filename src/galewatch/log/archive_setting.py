"""Which archive the log uses. The ledger keeps it, so that every member, a wiped one too, knows the same.

A change has three steps, each an entry of kind `ARCHIVE`: somebody sets the address, the members make the
cluster's place there, and the leader finishes copying what the earlier archives hold. While it copies, it
repeats the second step to say how far it has got. A recovered cluster repeats it too, to say that it has
found the archive in place.
"""

from typing import Literal

import msgspec

from galewatch.wire.frames import unpack

_FORMER_MAX = 64


class ArchiveChange(msgspec.Struct, frozen=True, array_like=True):
    step: Literal["set", "created", "gathered"]
    address: str | None
    position: int
    """Where in the log the setting was read. An older reading never replaces a newer one."""
    gathered_index: int = 0
    generation: int = 0
    """The one that has found the archive in place, if the change is there to say so."""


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
    """The newest first. After a move back to one of them, it is among them still."""
    gathered_index: int = 0
    """The segments up to this entry have been read back from the present archive."""
    drained: list[str] = []
    """The former archives that an earlier move has finished with, so that they may be gone."""
    used_by: dict[str, int] = {}
    """By address, the newest generation to have used it, unless that is the first. It may have put back
    segments that an earlier one had deleted."""

    def after(self, change: ArchiveChange) -> "Archives":
        if change.position < self.position:
            return self
        if change.address == self.current:
            user = {change.address: change.generation} if change.address and change.generation else {}
            return msgspec.structs.replace(
                self,
                position=change.position,
                created=self.created or change.step != "set",
                gathered=self.gathered or change.step == "gathered",
                gathered_index=max(self.gathered_index, change.gathered_index),
                drained=self.former if change.step == "gathered" else self.drained,
                used_by=self.used_by | user,
            )
        if change.step != "set":
            return self
        used = [self.current, *self.former] if self.current and self.created else self.former
        former = list(dict.fromkeys(used))[:_FORMER_MAX]
        # Even an address that was used before may have been emptied since, so its place is made anew.
        gathered = not (former or self.current)
        finished_with = self.former if self.gathered else self.drained  # 0.6.0's snapshots list none.
        drained = [address for address in finished_with if address != self.current]
        used_by = {address: user for address, user in self.used_by.items() if address in former}
        return Archives(change.address, change.position, False, gathered, former, 0, drained, used_by)
