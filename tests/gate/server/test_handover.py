"""Which snapshot a member offers for a hand-over."""

import asyncio
import errno
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate.gate import Gate
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History
from galewatch.gate.records import RULES
from galewatch.gate.server.handover import HandOver
from galewatch.log.ledger.attestations import Attested, Seal, Waiting
from tests.gate.server.test_marks import Log


@pytest.fixture
def member(tmp_path):
    async def sealed(name):
        return snapshot.Sealed(name, files.content)

    async def fetch_all(_):
        return True

    def seal_of(cluster, parts=None):
        (gate := Gate()).memory.cluster = cluster
        return Seal(
            0, 0, 0, "", snapshot.write(files, 0, 0, History(), parts or gate.capture().sections), RULES, True
        )

    def choice(offered, confirmed=0):
        attested = Attested(confirmed=confirmed, waiting={"n1": Waiting("n1", 0, RULES, offer=offered)})
        return asyncio.run(hand_over._choice(attested))

    def statement(*offers):
        waiting = {f"n{n}": Waiting(f"n{n}", 0, RULES, offer=one) for n, one in enumerate(offers)}
        return asyncio.run(hand_over._statement(Attested(confirmed=9, waiting=waiting)))

    files, local_machine = Files(tmp_path), SimpleNamespace(machine=SimpleNamespace(name="n2"), data=tmp_path)
    repair = SimpleNamespace(sealed=sealed, holds=files.__contains__, fetch_all=fetch_all)
    hand_over = HandOver(local_machine, None, files, repair, lambda _: None)
    hand_over._own = seal_of("own")
    return SimpleNamespace(
        own=hand_over._own, seal_of=seal_of, choice=choice, statement=statement, hand_over=hand_over
    )


def test_the_first_offer_serves_all_only_for_a_log_without_marks(member):
    first = member.seal_of("first")
    assert member.choice(first) == first
    assert member.choice(first, confirmed=9) == member.own


def test_a_member_offers_its_own_if_the_first_to_offer_has_died(member):
    assert member.choice(replace(member.own, snapshot="another")) == member.own


def test_a_member_never_offers_what_it_cannot_load_or_what_is_not_the_seals(member):
    assert member.choice(member.seal_of("", [("format", [b"\xc1"])])) == member.own
    assert member.choice(replace(member.seal_of("first"), index=7)) == member.own


def test_a_member_binds_itself_only_once_three_agree_and_0_5_0_is_shut_out(member, tmp_path):
    own, lock = member.own, tmp_path / "lock"
    lock.touch()
    assert member.statement(own, own, member.seal_of("other")) == Waiting("n2", 0, RULES, None, own)
    assert lock.is_file()
    with mock.patch("pathlib.Path.mkdir", side_effect=OSError(errno.ENOSPC, "full")):
        assert member.statement(own, own, own).seal is None
    assert member.statement(own, own, own).seal == own and lock.is_dir()


def test_an_election_does_not_end_a_members_conversion(member):
    hand_over, waiting = member.hand_over, {name: Waiting(name, 0, RULES) for name in ("n1", "n2", "n3")}
    fenced = Attested(confirmed=9, waiting=waiting)
    hand_over._log, hand_over._keep_converting = mock.AsyncMock(), mock.AsyncMock()
    hand_over._half_upgraded = mock.AsyncMock()
    hand_over._log.attested.side_effect = looks = [Unavailable("no leader"), fenced, Attested(confirmed=10)]
    asyncio.run(hand_over.take_part(fenced))
    assert (hand_over._log.attested.call_count, hand_over._keep_converting.call_count) == (len(looks), 1)


def test_offers_alone_hand_nothing_over_however_long_the_earlier_release_goes_on():
    log, seal = Log(ticks=9), Seal(0, 9, 9, "", "snapshot", RULES, True)
    log.attested.confirmed, members = 9, ["n1", "n2", "n3"]
    log.say(*(Waiting(name, 0, RULES, offer=seal) for name in members))
    log.say(*(Waiting(name, 0, RULES, seal, seal) for name in members[:2]))
    log.tick(5)
    assert not log.attested.seals and not log.attested.taken_over_at
    assert log.say(Waiting("n3", 0, RULES, seal, seal)).seals == [seal]
