"""One of the operator's repairs follows or crosses another."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from galewatch.client.access import Access
from galewatch.cluster.config import Cluster, Machine, load_cluster
from galewatch.cluster.folder import parse_machines, write_cluster, write_json
from galewatch.gate.records import NewGeneration, unpack_record
from galewatch.gateway.backend import healing
from galewatch.log.entries import Kind
from galewatch.log.ledger.ledger import Members
from galewatch.recovery.remains import Remains
from tests.known_bugs.staging import given
from tests.log.stage import MemoryDisk, Stage, machine, records
from tests.operations.stage import ok
from tests.recovery.test_salvage import LOG, folder

MEMBERS = [Machine(f"n{zone + 1}", "127.0.0.1", 7100 + 20 * zone, zone, True) for zone in range(5)]
SPARE = Machine("n6", "127.0.0.1", 7200, 0, False)


def replace(stage, old, new):
    stage.until(lambda: stage.leader and stage.members[stage.leader].replace(old, machine(new)) is True, 30)


def restored_from_before_a_replacement(stage, lost_writes, later_terms):
    """`f` replaces `a`, and is then left out of a restore by hand from older copies."""
    stage.write(b"copied")
    stage.run(1)
    copies = {name: stage.disks[name].copy() for name in stage.names}
    stage.kill("a")
    stage.start("f")
    replace(stage, "a", "f")
    for _ in range(lost_writes):
        stage.write(b"given up")
    for _ in range(later_terms):
        stage.kill(leader := stage.leader)
        stage.write()
        stage.start(leader)
        stage.converge()
    stage.run(1)
    stage.lose_power(*stage.members)
    for name in stage.names:
        stage.disks[name], stage.witnesses[name] = copies[name], MemoryDisk()
    stage.start(*stage.names)
    stage.converge()
    given(stage.members[stage.leader].members.generation)


@pytest.mark.parametrize("is_wiped", [False, True])
def test_5240_what_a_restored_cluster_acknowledges_outlives_a_later_members_return(is_wiped):
    stage = Stage.running(segment_entries=10_000)
    restored_from_before_a_replacement(stage, lost_writes=200, later_terms=3)
    stage.write(b"acknowledged")
    stage.run(1)
    stage.lose_power(*stage.names)
    if is_wiped:
        stage.disks["f"] = MemoryDisk()
    stage.start("f", *"bcde")
    for name in "" if is_wiped else "bcde":
        stage.members[name]._election.excuse(5)  # `f` is the first to stand.
    stage.write()
    assert b"acknowledged" in records(stage.log(stage.leader))


@pytest.mark.parametrize("is_backup_older", [False, True])
def test_5242_a_take_over_shuts_out_the_members_that_dir_names(tmp_path, is_backup_older):
    present = parse_machines([f"m{n}=127.0.0.2:{7100 + 20 * n}" for n in range(5)])
    write_cluster(directory := tmp_path / "dir", Cluster(1, "c", present, "token", "secret", tls=False))
    logged = msgspec.msgpack.encode(Members(MEMBERS if is_backup_older else present))
    last = msgspec.structs.replace(LOG[-1], kind=Kind.MEMBERS, batches=[], payload=logged)
    backup = folder(tmp_path / "backup", [*LOG[:-1], last])
    nodes = [f"--node=r{n}=127.0.0.3:{7100 + 20 * n}" for n in range(5)]
    ok(None, "recover", directory, "--data", backup, "--yes", "--take-over", *nodes)
    entries = Remains.read(load_cluster(directory).recovered_in(directory) / "data").unsealed.values()
    (began,) = (unpack_record(entry.payload) for entry in entries if entry.kind == Kind.STOP)
    given(isinstance(began, NewGeneration))
    assert set(present) <= set(began.former_members)


@pytest.mark.parametrize("is_removed_meanwhile", [False, True])
def test_5243_healing_never_chooses_a_worker_that_has_been_removed(monkeypatch, is_removed_meanwhile):
    settings, chosen = SimpleNamespace(machines=[*MEMBERS, SPARE], controls=None), []

    def answering(answer):
        return lambda *_: asyncio.sleep(0, answer)

    async def can_hold_log(*_):
        if is_removed_meanwhile:  # A silent worker keeps this question open for a second.
            settings.machines = MEMBERS
        return {"n6": True}

    async def begin_replacement(_, new, *__):
        chosen.append(new.as_worker())

    log = SimpleNamespace(
        membership=answering(Members(MEMBERS)),
        fewest_copies=answering(4),
        begin_replacement=begin_replacement,
    )
    backend = SimpleNamespace(
        local_machine=None,
        settings=settings,
        log=log,
        head_index=answering(1),
        names=SimpleNamespace(reach_settings=answering(None)),
    )
    monkeypatch.setattr(healing, "heal_after_s", lambda _: 300)
    healer = healing.Healer(backend)
    healer._logs = SimpleNamespace(ask=answering({voter.name: {"n1": 300} for voter in MEMBERS[1:]}))
    healer._supervisors = SimpleNamespace(ask=can_hold_log)
    healer._zones.note({"n1": True}, time.monotonic() - 300)
    asyncio.run(healer._step())
    assert chosen == [SPARE] * (not is_removed_meanwhile)


@pytest.mark.parametrize("is_of_0_10_0", [False, True])
def test_5245_a_drills_own_client_names_that_drill(tmp_path, is_of_0_10_0):
    drill = Cluster(1, "c", MEMBERS, "token", "secret", tls=False, generation=1_800_000_000, drill=True)
    drill = drill if is_of_0_10_0 else msgspec.structs.replace(drill, originals_signs=["sighting-0"])
    write_cluster(tmp_path, drill)
    if is_of_0_10_0:
        written = msgspec.json.decode((tmp_path / "client.json").read_bytes())
        write_json(tmp_path / "client.json", {name: written[name] for name in ("urls", "token", "ca")})
    assert Access.load(tmp_path / "client.json").drill == drill.drill_number
