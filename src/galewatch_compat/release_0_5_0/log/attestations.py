"""What the gates have sworn to in the log, and what follows from it.

Five gates fold the same log, but one may be faulty, and an entry may be one that only some of them can fold.
So gates write small entries of kind `MARK`, which hold no position, and the order of the log settles every
race between them:

    Mark      "my output up to here has this digest"    two that match confirm it
    Failure   "I cannot fold this entry"                two set it aside, unless it is confirmed
    Vote      "this snapshot is on my disk"             three that match make a seal
    Release   "I run this version of the rules"         three of a later version end the present one

The log's ledger keeps the result, so that a wiped member knows it before it folds anything. A gate starts
from the ledger's copy, and applies later entries to it as it reads them.

Invariants:
- `confirmed` only moves forward, along one history: a mark counts only if it agrees with what is confirmed.
- An entry is set aside, and the rules change, only after `confirmed`. Either begins a new epoch, in which
  nothing that was said before counts.
"""

from bisect import bisect_right
from operator import itemgetter

import msgspec

from galewatch_compat.release_0_5_0.log.entries import Entry, Kind

VOTES_TO_SEAL = 3
SEALS_KEPT_EVERY = 1, 16, 256, 4096
"""Two seals are kept at each of these spacings. A backup's snapshots may be hours newer than its log, and
still have one in common with it."""

Digests = list[tuple[int, str]]
"""Pairs of an entry's index and the digest of the gate's output, which holds until the next pair."""


def digest_at(digests: Digests, index: int) -> str | None:
    after = bisect_right(digests, index, key=itemgetter(0))
    return digests[after - 1][1] if after else None


class Seal(msgspec.Struct, frozen=True):
    number: int
    """Of the period of log time in which it falls."""
    index: int
    position: int
    digest: str
    snapshot: str
    """The name of a file, which includes the hash of its content."""
    rules: int
    """The version under which the entries after it are folded."""
    hands_over: bool = False
    """The entries before it were folded under other rules."""


class _Statement(msgspec.Struct, frozen=True, array_like=True, tag=str.lower):
    member: str
    epoch: int


class Mark(_Statement, frozen=True):
    wanted: int
    """The member waits for this index to be confirmed, so the others should mark it too."""
    through: int = 0
    digests: Digests = []

    def digest_at(self, index: int) -> str | None:
        return digest_at(self.digests, index) if index <= self.through else None


class Failure(_Statement, frozen=True):
    index: int
    reason: str


class Vote(_Statement, frozen=True):
    seal: Seal


class Release(_Statement, frozen=True):
    rules: int


Attestation = Mark | Failure | Vote | Release
_decoder: msgspec.msgpack.Decoder[Attestation] = msgspec.msgpack.Decoder(Attestation)


class Attested(msgspec.Struct):
    index: int = 0
    """Of the last entry applied."""
    epoch: int = 0
    confirmed: int = 0
    """Output up to this index may leave a gate whose digest there is `digest`."""
    digest: str = ""
    confirmed_by: tuple[str, ...] = ()
    """The two whose marks last matched."""
    wanted: int = 0
    set_aside: list[int] = []
    """The indexes of the entries that no gate or replica may fold."""
    seals: list[Seal] = []
    """Oldest first, and all under the present rules."""
    ends_at: int | None = None
    """The last entry under the present rules, once three members are waiting with later ones."""
    # The newest statement of each member, for as long as it can still count.
    marks: dict[str, Mark] = {}
    failures: dict[str, int] = {}
    votes: dict[str, Seal] = {}
    releases: dict[str, int] = {}

    @property
    def sealed(self) -> int:
        """The index of the newest seal."""
        return self.seals[-1].index if self.seals else 0

    @property
    def rules(self) -> int | None:
        return self.seals[-1].rules if self.seals else None

    @property
    def next_rules(self) -> int | None:
        waiting = list(self.releases.values())
        return next((rules for rules in waiting if waiting.count(rules) >= VOTES_TO_SEAL), None)

    def apply(self, entry: Entry) -> None:
        self.index = entry.index
        if entry.kind is not Kind.MARK:
            return
        try:
            statement = _decoder.decode(entry.payload)
        except msgspec.DecodeError:
            return  # Nothing that a gate writes may stop the log.
        match statement:
            case _ if statement.epoch != self.epoch:
                pass
            case Mark():
                self._on_mark(statement)
            case Failure():
                self._on_failure(statement)
            case Vote():
                self._on_vote(statement)
            case Release():
                self._on_release(statement)

    def _on_mark(self, mark: Mark) -> None:
        self.wanted = max(self.wanted, mark.wanted)
        if not self._extends_confirmed(mark):
            return
        self.marks[mark.member] = mark
        for other in list(self.marks.values()):
            index = min(mark.through, other.through, self.ends_at or self.index)
            digest = mark.digest_at(index)
            agree = other.member != mark.member and digest == other.digest_at(index)
            if agree and digest is not None and index > self.confirmed:
                self.confirmed_by = mark.member, other.member
                self._confirm(index, digest)

    def _extends_confirmed(self, mark: Mark) -> bool:
        agrees = not self.confirmed or mark.digest_at(self.confirmed) == self.digest
        return agrees and mark.through > self.confirmed

    def _confirm(self, index: int, digest: str) -> None:
        self.confirmed, self.digest = index, digest
        self.marks = {member: mark for member, mark in self.marks.items() if self._extends_confirmed(mark)}
        self.failures = {member: failed for member, failed in self.failures.items() if failed > index}

    def _on_failure(self, failure: Failure) -> None:
        if failure.index <= self.confirmed or failure.index in self.set_aside:
            return
        self.failures[failure.member] = failure.index
        if list(self.failures.values()).count(failure.index) > 1:
            self.set_aside.append(failure.index)
            self._begin_epoch()

    def _on_vote(self, vote: Vote) -> None:
        seal = vote.seal
        if not self._may_seal(seal):
            return
        self.votes[vote.member] = seal
        if list(self.votes.values()).count(seal) < VOTES_TO_SEAL:
            return
        if seal.index > self.confirmed:
            self._confirm(seal.index, seal.digest)
        if seal.hands_over:
            self.seals, self.ends_at, self.releases = [seal], None, {}
            self._begin_epoch()
        else:
            self.seals = _thinned([*self.seals, seal])
            self.votes = {member: later for member, later in self.votes.items() if later.index > seal.index}

    def _may_seal(self, seal: Seal) -> bool:
        if not self.confirmed:
            return True  # The first seal of a new cluster, or of one whose log began before there were marks.
        if seal.index <= self.sealed or (seal.index >= self.confirmed and seal.digest != self.digest):
            return False
        if seal.hands_over:
            return (seal.index, seal.rules) == (self.ends_at, self.next_rules)
        return self.ends_at is None

    def _on_release(self, release: Release) -> None:
        self.releases.pop(release.member, None)
        if self.rules is not None and release.rules > self.rules:
            self.releases[release.member] = release.rules
        if self.next_rules is not None:
            self.ends_at = self.ends_at or self.index
        elif self.ends_at is not None:  # A member went back to its old release before the hand-over.
            self.ends_at = None
            self._begin_epoch()

    def _begin_epoch(self) -> None:
        self.epoch += 1
        self.wanted, self.marks, self.failures, self.votes = 0, {}, {}, {}


def _thinned(seals: list[Seal]) -> list[Seal]:
    kept = {seal for seal in seals if seal.hands_over}
    for spacing in SEALS_KEPT_EVERY:
        first_of_period = {seal.number // spacing: seal for seal in reversed(seals)}
        kept.update(list(first_of_period.values())[:2])
    return [seal for seal in seals if seal in kept]
