"""The tokens in the ledger, and the leader's check of what a writer knows."""

import asyncio
from types import SimpleNamespace
from typing import get_args

import msgspec
import pytest

from galewatch.gate import records
from galewatch.gateway.backend.tokens import TokenCopy
from galewatch.log import records as disk_records
from galewatch.log.entries import Appended, Entry, FrameBatch, Kind
from galewatch.log.ledger import tokens
from galewatch.log.ledger.basis import NAMES_AGE_S_MAX, Basis, Outdated
from galewatch.log.ledger.ledger import Ledger
from galewatch.log.ledger.orders import content_hash, pack_record, type_of
from galewatch.log.ledger.tokens import LOGINS_EACH_MAX, Grant, Revoke, Tokens, pack_restatement
from galewatch.log.messages import AppendAccepted
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch_compat.from_0_5.memory import carry_tokens
from tests.log.stage import Stage

ADA = Grant("ada", "digest of ada", ["operate"], key="1")
PATCH = pack_record(records.Change(b""))


def entry(index, payload, kind=Kind.RECORD):
    return Entry(index, 1, index, int(kind.takes_positions), 0.0, 0.0, kind, [], [], payload)


def ledger_of(*orders):
    ledger = Ledger(10)
    ledger.apply(entry(1, pack_restatement(Tokens()), Kind.MARK))
    for index, order in enumerate(orders, 2):
        ledger.apply(entry(index, pack_record(order)))
    return ledger


@pytest.mark.parametrize("shape", get_args(records.Record))
def test_the_log_reads_the_type_of_every_record_even_with_all_its_fields(shape):
    full = shape(**dict.fromkeys(shape.__struct_fields__, "given"))
    assert type_of(entry(1, pack_record(full))) == shape.__struct_config__.tag.encode()


def test_a_late_copy_of_a_grant_does_not_bring_back_a_revoked_token():
    restored = Ledger.restore(ledger_of(ADA, Revoke("ada", key="2")).snapshot(), 10)
    restored.apply(entry(4, pack_record(ADA)))
    assert restored.tokens.granted == {}


def test_the_last_token_that_can_operate_stays_and_a_refusal_stands():
    first = Revoke("admin", key="2")
    table = ledger_of(first, ADA, first).tokens
    assert "last token" in table.receipts[content_hash(first)]
    assert not table.is_first_revoked


def test_a_recovery_may_revoke_every_token():
    generation = records.NewGeneration(7, "a test", revoke_tokens=True)
    table = ledger_of(ADA, generation, Grant("new", "d", ["operate"])).tokens
    assert (list(table.granted), table.is_first_revoked) == (["new"], True)


def test_a_cluster_gets_its_first_token_although_a_generation_began_before():
    ledger = Ledger(10)
    ledger.apply(entry(1, pack_record(records.NewGeneration(7, "a test")), Kind.STOP))

    async def restate_tokens(table, basis):
        ledger.apply(entry(2, pack_restatement(table), Kind.MARK))

    async def known(index):
        assert ledger.tokens is not None, "nobody has restated the tokens"
        return ledger.last.index, ledger.tokens

    log = SimpleNamespace(
        barrier=lambda: asyncio.sleep(0, ledger.head), restate_tokens=restate_tokens, tokens=known
    )
    copy = TokenCopy(SimpleNamespace(cluster=SimpleNamespace(first_token_digest="d")), log)
    asyncio.run(copy.reach(ledger.head))
    assert [grant.name for grant in copy.listed()] == ["admin"]


def test_a_generation_that_revokes_the_tokens_outdates_every_copy_of_them():
    assert ledger_of(records.NewGeneration(7, "a test", revoke_tokens=True)).latest.tokens == 2


def test_nothing_that_looks_like_an_order_stops_the_ledger():
    ledger = ledger_of(ADA)
    for index, payload in enumerate([pack_record(ADA)[:-3], pack_record(ADA)[:7], b"", b"\x01"], 3):
        ledger.apply(entry(index, payload))
    ledger.apply(entry(7, pack_restatement(Tokens())[:-1], Kind.MARK))
    assert list(ledger.tokens.granted) == ["ada"]


def as_0_5_0_wrote_it(ledger):
    fields, _ = disk_records.decode(msgspec.msgpack.Decoder(), ledger.snapshot())
    return disk_records.encode({name: fields[name] for name in fields.keys() - {"tokens", "latest"}})


@pytest.mark.parametrize("snapshot_at", range(1, 7))
def test_every_member_has_0_5_0s_tokens_wherever_its_snapshot_was_taken(snapshot_at):
    """0.5.0's gate had folded three orders. Two more are in the log, and a sixth comes during the upgrade."""
    bob, eve = Grant("bob", "b", ["operate"], key="2"), Grant("eve", "e", ["send"], key="3")
    orders = ADA, Revoke("ada"), bob, Revoke("admin"), eve
    log = [entry(index, pack_record(order)) for index, order in enumerate(orders, 1)]
    memory = {
        "clock": {"index": 3},
        "controls": {"tokens": {"bob": bob}, "first_token_revoked": False},
        "orders": {content_hash(ADA): {"position": 1}, content_hash(bob): {"position": 3}},
    }

    async def barrier():
        return SimpleNamespace(index=len(log), latest=SimpleNamespace(generation=0))

    async def entries(start, wait_s):
        return log[start - 1 :]

    async def restate_tokens(table, basis):
        if len(log) == len(orders):
            log.append(entry(6, pack_record(Revoke("eve"))))
        if basis.tokens_index < 6:
            raise Outdated
        log.append(entry(7, pack_restatement(table), Kind.MARK))

    client = SimpleNamespace(barrier=barrier, entries=entries, restate_tokens=restate_tokens)
    asyncio.run(carry_tokens(client, msgspec.msgpack.encode({"memory": memory})))
    ledger = Ledger(10)
    for one in [*log, entry(8, pack_record(ADA))]:
        assert (ledger.tokens is None) == (one.index <= 7)
        ledger.apply(one)
        if one.index == snapshot_at:
            ledger = Ledger.restore(as_0_5_0_wrote_it(ledger), 10)
            assert ledger.latest.tokens >= snapshot_at
    assert (list(ledger.tokens.granted), ledger.tokens.is_first_revoked) == (["bob"], True)


def test_tokens_outlive_snapshots_and_restarts():
    stage = Stage.running()
    stage.write(pack_restatement(Tokens()), kind=Kind.MARK)
    index = stage.write(pack_record(ADA)).index
    for _ in range(120):
        stage.write()
    stage.lose_power(*stage.names)
    stage.start(*stage.names)
    stage.converge()
    for member in stage.members.values():
        assert (member.store.ledger.tokens.granted, member.store.ledger.latest.tokens) == (
            {"ada": ADA},
            index,
        )


def basis_now(stage):
    last = stage.members[stage.leader].store.tail.last
    return Basis(0, last.index, last.index, last.time)


def is_taken(stage, basis):
    request = stage.submit(batches=[FrameBatch(1)], basis=basis)
    stage.until(lambda: request in stage.answers)
    answer = stage.answers[request]
    assert isinstance(answer, Appended) or answer.outdated
    return isinstance(answer, Appended)


@pytest.mark.parametrize(
    "payload",
    [pack_record(Revoke("ada")), pack_record(records.Configure(1, "", parse_policy(default_policy_text())))],
    ids=["tokens", "policy"],
)
def test_the_leader_declines_a_frame_that_has_missed_a_policy_or_a_revocation(payload):
    stage = Stage.running()
    old = basis_now(stage)
    assert is_taken(stage, old)
    stage.write(payload)
    assert (is_taken(stage, old), is_taken(stage, basis_now(stage))) == (False, True)


def test_a_frame_may_miss_patches_but_not_for_long():
    stage = Stage.running()
    old = basis_now(stage)
    stage.run(2 * NAMES_AGE_S_MAX)
    assert is_taken(stage, old), "it has missed nothing"
    recent = basis_now(stage)
    stage.write(PATCH)
    assert (is_taken(stage, old), is_taken(stage, recent)) == (False, True)
    stage.run(NAMES_AGE_S_MAX + 0.5)
    assert not is_taken(stage, recent)


def test_a_frame_from_another_generation_is_declined():
    stage = Stage.running()
    assert not is_taken(stage, msgspec.structs.replace(basis_now(stage), generation=9))


def test_a_new_leader_knows_of_a_revocation_that_it_had_not_seen_commit():
    stage = Stage.running()
    old = basis_now(stage)
    stage.hold = lambda to, message: isinstance(message, AppendAccepted)
    stage.submit(pack_record(Revoke("ada")))
    stage.run(0.04)
    revocation = stage.members[stage.leader].store.tail.last
    assert tokens.bears_on_tokens(revocation)
    stage.kill(stage.leader)
    stage.until(lambda: stage.leader)
    assert not is_taken(stage, old)


def test_logins_share_a_name_and_go_when_they_expire_or_are_too_many():
    table = Tokens()

    def log_in(name, digest, time):
        table.obey(Grant(name, digest, ["read"], 100, is_login=True), time)

    log_in("old@example.com", "old", 0)
    for number in range(LOGINS_EACH_MAX + 1):
        log_in("pia@example.com", str(number), 100)
    assert list(table.logins) == [str(number + 1) for number in range(LOGINS_EACH_MAX)]
    log_in("eve@example.com", "eve", 101)
    table.obey(Revoke("pia@example.com"), 102)
    assert list(table.logins) == ["eve"] and not table.granted
