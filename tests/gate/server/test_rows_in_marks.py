"""Marks carry each step's rows about once, and a step is never confirmed without them."""

from collections import Counter
from random import Random

import msgspec
import pytest

from galewatch.gate import state_diff
from galewatch.gate.output import StateStep
from galewatch.gate.server.confirmer import Confirmer
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import MarkWithRows
from tests.gate.server.test_marks import Log


class Member:
    """A gate whose every tick is a step. It starts as if from a seal at the last confirmed entry."""

    def __init__(self, name, log):
        self._log, self._folded = log, log.attested.confirmed
        self.confirmer = Confirmer(name, log.copy_of_ledger(), self._folded, log.attested.digest)

    def fold(self, count):
        entries = self._log.entries[self._folded :][:count]
        self.confirmer.read(entries)
        self._folded += len(entries)
        ticks = (entry.index for entry in entries if entry.kind is Kind.TICK)
        self.confirmer.folded(self._folded, [StateStep(index, str(index), b"rows", True) for index in ticks])


def copies_of_confirmed_steps(log):
    marks = (entry.payload for entry in log.entries if entry.kind is Kind.MARK)
    rows = (msgspec.msgpack.decode(mark, type=MarkWithRows).rows for mark in marks)
    copies = Counter(index for packed in rows for index in state_diff.unpack_steps(packed))
    confirmed = log.entries[: log.attested.confirmed]
    return [copies[entry.index] for entry in confirmed if entry.kind is Kind.TICK]


def test_two_gates_that_mark_at_the_same_moment_log_the_rows_once():
    log = Log()
    members = [Member(name, log) for name in "ab"]
    for _ in range(5):
        log.tick(1)
        for member in members:
            member.fold(100)
        log.say(*[member.confirmer.mark() for member in members])
    assert copies_of_confirmed_steps(log) == [2, 1, 1, 1, 1]


def random_history(seed):
    """Gates lag, restart and ask the ledger, and their marks are delayed, reordered and lost."""
    rng, log, on_their_way = Random(seed), Log(), []
    members = {name: Member(name, log) for name in "abcd"}
    for _ in range(400):
        member = members[name := rng.choice("abcd")]
        match rng.choices(["tick", "fold", "mark", "arrive", "learn", "restart"], [3, 8, 5, 5, 1, 0.5])[0]:
            case "tick":
                log.tick(1)
            case "fold":
                member.fold(rng.choice([1, 3, 100]))
            case "mark" if mark := member.confirmer.mark():
                on_their_way.append(mark)
            case "arrive" if on_their_way:
                mark = on_their_way.pop(rng.randrange(len(on_their_way)))
                log.say(*[mark] * (rng.random() < 0.8))
            case "learn":
                member.confirmer.learn(log.copy_of_ledger())
            case "restart":
                members[name] = Member(name, log)
    return copies_of_confirmed_steps(log)


@pytest.mark.parametrize("seeds", [range(100), range(100, 200)])
def test_every_confirmed_step_has_its_rows_in_the_log(seeds):
    copies = [count for seed in seeds for count in random_history(seed)]
    assert len(copies) > 1000 and min(copies) >= 1


def test_rows_are_lost_if_a_spared_members_mark_is_taken_to_have_them(monkeypatch):
    def trusting(confirmer, index, digest):
        is_marked = any(mark.digest_at(index) == digest for mark in confirmer.attested.marks.values())
        return not is_marked and must_carry(confirmer, index, digest)

    must_carry = Confirmer._must_carry
    monkeypatch.setattr(Confirmer, "_must_carry", trusting)
    assert any(0 in random_history(seed) for seed in range(20))
