"""Which snapshot a member offers for a hand-over."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from galewatch.errors import Unavailable
from galewatch.gate.gate import Gate
from galewatch.gate.history import snapshot
from galewatch.gate.history.files import Files
from galewatch.gate.history.rows import History
from galewatch.gate.records import RULES
from galewatch.gate.server.handover import HandOver
from galewatch.log.attestations import Attested, Seal, Waiting


@pytest.fixture
def member(tmp_path):
    async def content(name):
        if found := files.content(name):
            return found
        raise Unavailable("n1 may have it")

    async def fetch_all(_):
        return True

    def seal_of(cluster, parts=None):
        (gate := Gate()).memory.cluster = cluster
        return Seal(0, 0, 0, "", snapshot.write(files, 0, History(), parts or gate.capture()), RULES, True)

    def choice(offered, confirmed=0):
        attested = Attested(confirmed=confirmed, waiting={"n1": Waiting("n1", 0, RULES, offered)})
        return asyncio.run(hand_over._choice(attested))

    files, site = Files(tmp_path), SimpleNamespace(machine=SimpleNamespace(name="n2"))
    repair = SimpleNamespace(content=content, fetch_all=fetch_all)
    hand_over = HandOver(site, None, files, repair, lambda _: None)
    hand_over._own = seal_of("own")
    return SimpleNamespace(own=hand_over._own, seal_of=seal_of, choice=choice)


def test_the_first_offer_serves_all_only_for_a_log_without_marks(member):
    first = member.seal_of("first")
    assert member.choice(first) == first
    assert member.choice(first, confirmed=9) == member.own


def test_a_member_offers_its_own_if_the_first_to_offer_has_died(member):
    assert member.choice(replace(member.own, snapshot="another")) == member.own


def test_a_member_never_offers_what_it_cannot_load_or_what_is_not_the_seals(member):
    assert member.choice(member.seal_of("", [b"\xc1"])) == member.own
    assert member.choice(replace(member.seal_of("first"), index=7)) == member.own
