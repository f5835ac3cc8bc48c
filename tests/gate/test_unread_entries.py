"""An entry that gates fail on even when it is set aside is passed unread, unless that is too late."""

import contextlib
import random

import msgspec
import pytest

from galewatch.evidence.frames.frame import Frame
from galewatch.evidence.statements import Statements
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.history.rows import History
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.attestations import Attested, Failure, Mark
from galewatch.log.ledger.rounds import ends_round
from tests.gate.fold import GateFold
from tests.gate.rig import Rig
from tests.gate.test_facts_set_aside import burn_in, frame_of, is_drained, resume


class Death(BaseException):
    """The end of the process, which no handler in the gate can catch."""


def state(attested, statement):
    payload = msgspec.msgpack.encode(statement)
    attested.apply(Entry(attested.index + 1, 0, 1, 0, 0.0, 0.0, Kind.MARK, [], [], payload))


def two_fail(attested, index):
    for member in "ab":
        state(attested, attested.to_log(Failure(member, attested.epoch, index, "it died")))


@pytest.mark.parametrize("shards", [0, 2])
@pytest.mark.parametrize(
    "deadly", [[(Statements, "hear")], [(Frame, "columns_of"), (Frame, "opened")]], ids=["fact", "decoder"]
)
def test_gates_pass_a_batch_that_ends_their_processes(rig, monkeypatch, shards, deadly):
    def die(*_):
        raise Death

    before, attested = rig.gate.checkpoint(), Attested(index=100)
    entry = rig.entry(Kind.EVENTS, *frame_of(rig, burn_in(rig, 1)))
    with monkeypatch.context() as patch:
        for step in deadly:
            patch.setattr(*step, die)
        for _ in range(3):
            rig.gate = Gate(before, shards=shards)
            fold = GateFold("n1", attested, rig.gate, History(), 0, range(0))
            with contextlib.suppress(Death):
                rig.take(fold.apply(*fold.cut([entry])))
                break
            two_fail(attested, entry.index)
    assert rig.gate.clock.index == entry.index
    assert "could not be read: send them again" in rig.gate.memory.controls.stop.reason
    rig.gate = Gate(rig.gate.checkpoint())
    resume(rig)
    assert is_drained(rig, "h6")


def test_an_unread_entry_ends_no_rounds_and_stays_unread_in_a_log_that_is_cut_after_it(rig):
    attested = Attested(index=100)
    two_fail(attested, 50)
    assert not attested.is_unread(50)
    for _ in range(2):
        two_fail(attested, 50)
        assert attested.is_unread(50) and attested.epoch == 2
    assert not ends_round(
        rig.entry(Kind.RECORD, records.pack_record(records.Join("w", "s"))), attested.stepwise
    )
    assert Attested(stepwise=attested.stepwise_through(50)).is_unread(50)
    assert attested.stepwise_through(49) == []


def test_however_statements_race_what_was_confirmed_of_an_entry_never_changes():
    fates = set()
    for seed in range(300):
        rng, attested, on_their_way, confirmed_as = random.Random(seed), Attested(index=100), [], None
        for _ in range(60):
            member, epoch = rng.choice("abcde"), attested.epoch
            failure = attested.to_log(Failure(member, epoch, 50, "it died"))
            on_their_way.append(rng.choice([failure, Mark(member, epoch, 60, 60, [(0, "digest")])]))
            while on_their_way and rng.random() < 0.6:
                state(attested, on_their_way.pop(rng.randrange(len(on_their_way))))
                if attested.confirmed >= 50:
                    fate = 50 in attested.set_aside, attested.is_unread(50)
                    assert (confirmed_as := confirmed_as or fate) == fate, seed
                    fates.add(fate)
    assert fates == {(False, False), (True, False), (True, True)}


@pytest.mark.parametrize("later_entries", [0, 1])
def test_the_page_about_lost_facts_stands_until_a_person_resumes(later_entries):
    rig = Rig()
    entry = rig.entry(Kind.EVENTS, *frame_of(rig, burn_in(rig, 1)))
    rig.take(rig.gate.set_aside(msgspec.structs.replace(entry, payload=b"")))
    for _ in range(later_entries):
        rig.take(rig.gate.set_aside(rig.entry(Kind.EVENTS, *frame_of(rig, burn_in(rig, 0)))))
    assert any("send them again" in page.summary and not page.resolved for page in rig.pages.values())
