"""What lets a new process take a dead shard's place, while the other parts keep their state. It does no IO.

A shard is a function of its seal and of the dealer's messages since. So the dealer keeps those messages, and
a successor follows them again. It then says again what its predecessor said, and each receiver skips as many
messages as it has had already.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping

from galewatch.errors import Unavailable
from galewatch.gate.transport import Address

BYTES_PER_SERIES, BYTES_MIN, BYTES_MAX = 200, 256 << 20, 4 << 30
"""That is room for the patches and votes of a hard storm between two seals. Beyond it the dealer forgets its
oldest messages, and a shard's death may restart the whole gate."""


def _room_for(fleet_series: int) -> int:
    return max(BYTES_MIN, min(BYTES_PER_SERIES * fleet_series, BYTES_MAX))


class _Stretch:
    """The messages from one seal to the next."""

    def __init__(self, preambles: Mapping[Address, bytes]) -> None:
        self.preambles, self.messages, self.size = preambles, defaultdict[Address, list[bytes]](list), 0


class SentMessages:
    """The dealer's encoded messages to its shards."""

    def __init__(self, fleet_series: int = 0) -> None:
        self._stretches: dict[int | None, _Stretch] = {None: _Stretch({})}
        """By the index of the seal that each follows, the oldest first. None stands for the gate's start."""
        self._size, self._room = 0, _room_for(fleet_series)

    def add(self, shard: Address, message: bytes) -> None:
        if newest := next(reversed(self._stretches.values()), None):
            newest.messages[shard].append(message)
            newest.size += len(message)
            self._size += len(message)
        while self._size > self._room:
            self._forget_oldest()

    def mark_seal(self, log_index: int, preambles: Mapping[Address, bytes], fleet_series: int) -> None:
        """Each shard's preamble tells a successor what still holds here, and is in no seal."""
        self._stretches[log_index] = _Stretch(preambles)
        self._room = _room_for(fleet_series)

    def forget_before(self, log_index: int) -> None:
        while self._stretches and (next(iter(self._stretches)) or 0) < log_index:
            self._forget_oldest()

    def _forget_oldest(self) -> None:
        self._size -= self._stretches.pop(next(iter(self._stretches))).size

    def since(self, sealed_at: int | None, shard: Address) -> list[bytes]:
        """Returns all that a shard must be sent, if it starts from that seal."""
        if sealed_at not in self._stretches:
            raise Unavailable(f"too much of the log has passed since the last seal to replace {shard} alone")
        first, *later = list(self._stretches.values())[list(self._stretches).index(sealed_at) :]
        preamble: list[bytes] = [first.preambles[shard]] if shard in first.preambles else []
        return preamble + [message for stretch in (first, *later) for message in stretch.messages[shard]]


class RepeatFilter:
    """Lets each of a part's messages through once, however many processes send it in turn."""

    def __init__(self) -> None:
        self._passed, self._next_number = Counter[Address](), Counter[Address]()

    def resume(self, sender: Address, messages_before: int) -> None:
        """A successor takes over, and leaves out so many of the part's first messages."""
        self._next_number[sender] = messages_before

    def is_new(self, sender: Address) -> bool:
        """Counts the sender's next message."""
        number = self._next_number[sender]
        if number > self._passed[sender]:
            raise AssertionError(f"{sender} has left out messages that never came")
        self._next_number[sender] = number + 1
        if is_new := number == self._passed[sender]:
            self._passed[sender] += 1
        return is_new
