"""Holds back one gate's output until the marks in the log confirm it. It does no IO.

The driver passes in each entry as it is read, and each output as it is folded. It appends what `mark`
returns, and shows nobody the gate's state at an index until `released` has reached that index.
"""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterable
from operator import itemgetter

from galewatch_compat.release_0_5_0.log.attestations import Attested, Digests, Mark, digest_at
from galewatch_compat.release_0_5_0.log.entries import Entry

DIGESTS_PER_MARK_MAX = 256


class Restart(Exception):
    """This gate's state is of no more use. Load the newest seal again."""


class Diverged(Restart):
    """Other members agree on something that this gate did not compute."""


class Confirmer:
    def __init__(self, member: str, attested: Attested, index: int, digest: str) -> None:
        """The gate stands at a seal, or before the first entry. `attested` may be from any later point."""
        self.attested, self.member, self.epoch = attested, member, attested.epoch
        self._index = self.confirmed = index
        """`confirmed` is the newest index at which this gate was found to agree with two members."""
        self._digests: Digests = [(index, digest)]
        self._held: deque[int] = deque()
        """The indexes at which there is output that waits for confirmation."""
        self._asked = 0
        self._unchecked: deque[tuple[int, str]] = deque()
        """Confirmations that the fold has yet to reach."""
        self._note_confirmation()

    @property
    def released(self) -> int:
        return self._held[0] - 1 if self._held else self._index

    @property
    def is_reserve(self) -> bool:
        """Two marks are enough. The two that matched last go first, and the rest only if those are late."""
        return bool(self.attested.confirmed_by) and self.member not in self.attested.confirmed_by

    @property
    def wanted(self) -> int:
        """The last index that this gate has folded and for which some member waits, or 0."""
        by_others = self.attested.wanted if self.attested.wanted <= self._index else 0
        wanted = max(by_others, self._asked, self._held[-1] if self._held else 0)
        return wanted if wanted > self.attested.confirmed else 0

    def read(self, entries: Iterable[Entry]) -> None:
        for entry in entries:
            if entry.index > self.attested.index:
                self.attested.apply(entry)
                self._note_confirmation()
        self._check()

    def learn(self, attested: Attested) -> None:
        """Takes the ledger's copy. Marks are at the head, which a gate with a backlog has yet to read."""
        if attested.index > self.attested.index:
            self.attested = attested
            self._note_confirmation()
            self._check()

    def folded(self, index: int, digests: Digests) -> None:
        self._index = index
        self._digests += digests
        self._held.extend(changed for changed, _ in digests)
        self._check()

    def hold(self) -> None:
        """Makes the present state wait for confirmation, for a change that the digest does not cover."""
        if self._index > (self._held[-1] if self._held else self.confirmed):
            self._held.append(self._index)

    def ask_for(self, index: int) -> None:
        """Gets an entry that has been folded confirmed, for one answer's sake. It holds back no other."""
        self._asked = max(self._asked, index)

    def mark(self) -> Mark | None:
        """None unless some member waits for output that this gate has folded and not yet marked."""
        attested, wanted = self.attested, self.wanted
        if not wanted:
            return None
        digests, beyond = self._digests[:DIGESTS_PER_MARK_MAX], self._digests[DIGESTS_PER_MARK_MAX:][:1]
        through = beyond[0][0] - 1 if beyond else self._index
        standing, needed = attested.marks.get(self.member), min(wanted, through)
        if (
            standing
            and standing.digest_at(needed) == digest_at(digests, needed)
            and attested.wanted >= wanted
        ):
            return None
        return Mark(self.member, self.epoch, wanted, through, digests)

    def _note_confirmation(self) -> None:
        if self.attested.epoch != self.epoch:
            raise Restart(f"epoch {self.attested.epoch} has begun")
        if self.attested.confirmed > (self._unchecked[-1][0] if self._unchecked else self.confirmed):
            self._unchecked.append((self.attested.confirmed, self.attested.digest))

    def _check(self) -> None:
        while self._unchecked and self._unchecked[0][0] <= self._index:
            index, theirs = self._unchecked.popleft()
            if (ours := digest_at(self._digests, index)) != theirs:
                raise Diverged(f"at entry {index} two members have the digest {theirs}, and this one {ours}")
            self.confirmed = index
            del self._digests[: bisect_right(self._digests, index, key=itemgetter(0)) - 1]
            while self._held and self._held[0] <= index:
                self._held.popleft()
