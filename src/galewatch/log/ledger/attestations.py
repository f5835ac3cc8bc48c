"""What the gates have sworn to in the log, and what follows from it.

Five gates fold the same log, but one may be faulty, and an entry may be one that only some of them can fold.
So gates write small entries of kind `MARK`, which hold no position, and the order of the log settles every
race between them:

    Mark      "my output up to here has this digest"    two that match confirm it
    Failure   "I cannot fold this entry"                two set it aside, unless it is confirmed
    Vote      "this snapshot is on my disk"             three that match make a seal
    Waiting   "I run later rules, and hold this state"  three fence the present rules, and then replace them

A record is partly handled at its round's end, so a later entry may fail in its place. Two failures while
records wait therefore set nothing aside. They make every unconfirmed record a round by itself, and the entry
that fails next is the one to blame.

Gates still read a little of an entry that is set aside, such as a batch's facts. If two fail on that too, the
entry is left *unread*: it is passed as if it had no payload.

The log's ledger keeps the result, so that a wiped member knows it before it folds anything. A gate starts
from the ledger's copy, and applies the entries that it reads to that.

Invariants:
- `confirmed` only moves forward, along one history: a mark counts only if it agrees with what is confirmed.
- An entry is set aside only after `confirmed`, and the rules change exactly there. Either begins a new epoch,
  in which nothing that was said before counts.
- Until the rules change, `Waiting` alters nothing but `waiting`, which lasts for one leader's term. So an
  upgrade that is abandoned leaves no trace, even for a release that cannot read that statement.
"""

from bisect import bisect_right
from operator import itemgetter

import msgspec

from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.rounds import UNREAD, Span

VOTES_TO_SEAL = 3
RULES_OF_0_5_0 = 5
"""Its marks and its ledger did not name their rules."""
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
    rules: int = RULES_OF_0_5_0

    def digest_at(self, index: int) -> str | None:
        return digest_at(self.digests, index) if index <= self.through else None


class MarkWithRows(Mark, frozen=True, tag="mark"):
    """A mark as the gates write it. The ledger reads only the fields above."""

    rows: bytes = b""
    """What the steps in `digests` changed, unless an earlier mark has that: see `gate/state_diff.py`."""


class Failure(_Statement, frozen=True):
    index: int
    reason: str
    has_waiting: bool = False
    """Earlier records were waiting for their round's end."""


class SealVote(_Statement, frozen=True, tag="vote"):
    seal: Seal


class Waiting(_Statement, frozen=True):
    """With the present rules, it takes back the member's last such statement."""

    rules: int
    seal: Seal | None = None
    """Its offer, once three match and it has shut 0.5.0 out of its folder. Three replace the rules."""
    offer: Seal | None = None
    """The state at `confirmed` in that release's layout, once the member holds it and has loaded it."""


Attestation = Mark | Failure | SealVote | Waiting
_decoder: msgspec.msgpack.Decoder[Attestation] = msgspec.msgpack.Decoder(Attestation)


class Attested(msgspec.Struct):
    index: int = 0
    """Of the last entry applied."""
    term: int = 0
    epoch: int = 0
    confirmed: int = 0
    """Output up to this index may leave a gate whose digest there is `digest`."""
    digest: str = ""
    confirmed_by: tuple[str, ...] = ()
    """The two whose marks last matched."""
    wanted: int = 0
    set_aside: list[int] = []
    """The indexes of the entries that no gate or replica may fold."""
    stepwise: list[Span] = []
    """Where gates have failed in mid-round, so that each record ends a round. See also `to_log`."""
    seals: list[Seal] = []
    """Oldest first, and all under the present rules."""
    marked_under: int = RULES_OF_0_5_0
    """The rules of the marks that last matched."""
    taken_over_at: int = 0
    """The entry that put the present rules in place of others. They decide nothing up to there."""
    expired: int = 0
    """The entries up to this index are deleted. Only the ledger's copy keeps up with it."""

    # The newest statement of each member, for as long as it can still count.
    marks: dict[str, Mark] = {}
    failures: dict[str, int] = {}
    votes: dict[str, Seal] = {}
    waiting: dict[str, Waiting] = {}
    """In the order in which they were made."""

    @property
    def sealed(self) -> int:
        """The index of the newest seal."""
        return self.seals[-1].index if self.seals else 0

    @property
    def needed_after(self) -> int:
        """A gate starts from the newest seal, or from the one before if it cannot get that."""
        return self.seals[-2].index if len(self.seals) > 1 else 0

    @property
    def needs_a_seal(self) -> bool:
        """Whether a gate can no longer fold the log from its first entry."""
        return self.expired > 0 or any(seal.hands_over for seal in self.seals)

    @property
    def rules(self) -> int:
        """Under which the output so far was made. It means nothing until some has been confirmed."""
        return self.seals[-1].rules if self.seals else self.marked_under

    @property
    def is_fenced(self) -> bool:
        """Whether three members wait with the same later rules. Meanwhile nothing more is confirmed."""
        rules = [one.rules for one in self.waiting.values()]
        return any(rules.count(one) >= VOTES_TO_SEAL for one in rules)

    def to_log(self, failure: Failure) -> Failure:
        """What a gate should log. A failure on an entry that is set aside is restated, to leave it unread.

        A ledger ignores such a failure. But two in mid-round, at `UNREAD` plus the index, make it begin an
        epoch and note that number in `stepwise`, together with what was confirmed by then.
        """
        index = failure.index
        if index <= self.confirmed or index not in self.set_aside or self.is_unread(index):
            return failure
        return msgspec.structs.replace(failure, index=UNREAD + index, has_waiting=True)

    def is_unread(self, index: int) -> bool:
        """Not if two other gates had first confirmed what they read of it."""
        return any(last == UNREAD + index and confirmed < index for confirmed, last in self.stepwise)

    def remains_of(self, entry: Entry) -> Entry:
        """As much as gates may read of an entry that is set aside."""
        return msgspec.structs.replace(entry, payload=b"") if self.is_unread(entry.index) else entry

    def stepwise_through(self, index: int) -> list[Span]:
        """What `stepwise` says of the entries up to this one."""
        return [
            (after, last if last > UNREAD else min(last, index))
            for after, last in self.stepwise
            if after < index and last <= UNREAD + index
        ]

    def apply(self, entry: Entry) -> None:
        self.index = entry.index
        if entry.term != self.term:
            self.term, self.waiting = entry.term, {}
        if entry.kind is not Kind.MARK:
            return
        try:
            statement = _decoder.decode(entry.payload)
        except msgspec.DecodeError:
            return  # Nothing that a gate writes may stop the log.
        match statement:
            case _ if statement.epoch != self.epoch:
                pass
            case Waiting():
                self._on_waiting(statement)
            case _ if self.is_fenced:
                pass
            case Mark():
                self._on_mark(statement)
            case Failure():
                self._on_failure(statement)
            case SealVote():
                self._on_vote(statement)

    def expire(self, index: int) -> None:
        self.expired, self.seals = index, [seal for seal in self.seals if seal.index >= index]

    def _on_mark(self, mark: Mark) -> None:
        self.wanted = max(self.wanted, mark.wanted)
        if not self._extends_confirmed(mark):
            return
        self.marks[mark.member] = mark
        for other in list(self.marks.values()):
            index = min(mark.through, other.through, self.index)
            digest = mark.digest_at(index)
            agree = other.member != mark.member and (digest, mark.rules) == (
                other.digest_at(index),
                other.rules,
            )
            if agree and digest is not None and index > self.confirmed:
                self.confirmed_by, self.marked_under = (mark.member, other.member), mark.rules
                self._confirm(index, digest)

    def _extends_confirmed(self, mark: Mark) -> bool:
        agrees = (mark.digest_at(self.confirmed), mark.rules) == (self.digest, self.rules)
        return (agrees or not self.confirmed) and mark.through > self.confirmed

    def _confirm(self, index: int, digest: str) -> None:
        self.confirmed, self.digest = index, digest
        self.marks = {member: mark for member, mark in self.marks.items() if self._extends_confirmed(mark)}
        self.failures = {member: failed for member, failed in self.failures.items() if failed > index}

    def _on_failure(self, failure: Failure) -> None:
        if failure.index <= self.confirmed or failure.index in self.set_aside:
            return
        self.failures[failure.member] = failure.index
        if list(self.failures.values()).count(failure.index) > 1:
            if failure.has_waiting:
                self.stepwise.append((self.confirmed, failure.index))
            else:
                self.set_aside.append(failure.index)
            self._begin_epoch()

    def _on_vote(self, vote: SealVote) -> None:
        seal = vote.seal
        if not self._may_seal(seal):
            return
        self.votes[vote.member] = seal
        if list(self.votes.values()).count(seal) < VOTES_TO_SEAL:
            return
        if seal.index > self.confirmed:
            self._confirm(seal.index, seal.digest)
        if seal.hands_over:  # Only 0.5.0 voted so, when it had converted a log of 0.4.0.
            self.seals = [seal]
            self._begin_epoch()
        else:
            self.seals = _thinned([*self.seals, seal])
            self.votes = {member: later for member, later in self.votes.items() if later.index > seal.index}

    def _may_seal(self, seal: Seal) -> bool:
        if not self.confirmed:
            return True
        agrees = seal.index < self.confirmed or seal.digest == self.digest
        return agrees and seal.index > self.sealed and seal.rules == self.rules and not seal.hands_over

    def _on_waiting(self, statement: Waiting) -> None:
        self.waiting.pop(statement.member, None)
        if self.confirmed and statement.rules <= self.rules:
            return
        self.waiting[statement.member], seal = statement, statement.seal
        # 0.4.0 had no marks, so there the seal itself says where that release ended.
        if seal is None or (self.confirmed and seal.index != self.confirmed):
            return
        if [one.seal for one in self.waiting.values()].count(seal) >= VOTES_TO_SEAL:
            self.confirmed, self.digest, self.taken_over_at = seal.index, seal.digest, self.index
            self.seals, self.waiting = [seal], {}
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
