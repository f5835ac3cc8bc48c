"""0.4.0's gate is converted to the same state from any member, whatever has become of its files."""

import json
import shutil
import sqlite3

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from galewatch.cluster.config import LocalMachine
from galewatch.errors import InvalidInput
from galewatch.log.entries import Kind
from galewatch_compat import old_folder
from galewatch_compat.from_0_4 import old_settings
from galewatch_compat.release_0_5_0.gate.records import Approve, Claim, Stop, pack_record
from tests.formats.fixtures import unpack
from tests.formats.offline import Converted, Log

WRITTEN = {"actuator": "http://target", "pager": None, "reasoner": {}, "archive": None}


@pytest.fixture
def answers(monkeypatch):
    """What the machines say was in their `cluster.json`."""
    given = {f"n{n}": msgspec.convert(WRITTEN, old_settings.Written) for n in range(1, 6)}

    async def ask_everyone(_local_machine):
        return given

    monkeypatch.setattr(old_settings, "ask_everyone", ask_everyone)
    return given


@pytest.fixture
def folder(tmp_path, answers):
    return unpack("0.4.0-killed", tmp_path)


def lose(part):
    return lambda gate: [path.unlink() for path in gate.glob(part)]


def truncate(gate):
    (gate / "checkpoint").write_bytes((gate / "checkpoint").read_bytes()[:-3])


def execute(statement):
    def damage(gate):
        with sqlite3.connect(gate / "history.sqlite") as database:
            assert database.execute(statement).rowcount

    return damage


@pytest.mark.parametrize(
    ("name", "damage"),
    [
        pytest.param("n1", None, id="recent checkpoint"),
        pytest.param("n5", None, id="old checkpoint"),
        pytest.param("n4", None, id="checkpoint ahead of the log"),
        pytest.param("n1", shutil.rmtree, id="no folder"),
        pytest.param("n1", truncate, id="checkpoint cut short"),
        pytest.param("n1", lose("history*"), id="no history"),
        pytest.param("n1", execute("DELETE FROM decisions WHERE number = 3"), id="a decision lost"),
        pytest.param("n1", execute("DELETE FROM actions WHERE number < 9"), id="actions lost"),
        pytest.param("n1", execute("UPDATE actions SET json = x'00'"), id="actions damaged"),
    ],
)
def test_every_member_has_every_decision_and_action(folder, name, damage):
    told = json.loads((folder / "expected.json").read_text())
    if damage:
        damage(folder / "data" / name / "gate")
    done = Converted(folder, name)
    assert done.decisions.startswith(told["decisions"])
    states = {act["id"]: act["state"] for act in map(json.loads, done.actions.splitlines())}
    states |= {act.id: act.state for act in done.gate.arbiter.targets.live.values()}
    assert {act["id"]: act["state"] for act in told["actions"]} == states
    assert done.gate.memory.controls.stop is None


def test_a_checkpoint_and_the_whole_log_lead_to_the_same_state(folder):
    def parts(name):
        gate = Converted(folder, name).gate
        observations = gate.partition.seen
        failing = [observations.notices(service)[-1].failing for service in ("s24", "s25")]
        assert failing == [("service_errors",), ()]
        tracks = msgspec.msgpack.encode(sorted(observations.tracks.by_series.items()))  # They hold NaNs.
        return gate.memory, gate.arbiter.state, tracks, observations.save().rows.tobytes()

    assert parts("n1") == parts("n4") == parts("n5")


def test_a_checkpoint_of_another_history_is_not_used(folder):
    log = Log(folder)
    for _ in range(5000):  # Now the log is longer than the checkpoint from after the backup.
        log.append(Kind.TICK, b"")
    assert Converted(folder, "n4", log).gate.clock.index == log.last_old.index


def test_a_stop_before_the_opening_tick_is_left_to_the_new_gate(folder):
    log = Log(folder, (Kind.STOP, pack_record(Stop(True, author="ana"))))
    gate = Converted(folder, "n1", log).reopened()
    assert (gate.clock.index, gate.memory.controls.stop) == (log.last_old.index, None)
    gate.apply(log.all[-1:])
    assert gate.memory.controls.stop.author == "ana"


def test_every_condition_keeps_its_state_and_its_run(folder):
    done = Converted(folder, "n1")
    old, gate = done.gate.partition.seen, done.reopened()
    time, turning = gate.clock.time, 0
    for series, tracks in old.tracks.by_series.items():
        for name, cell in tracks[0].cells.items() if gate.world.present[series] else ():
            reading = gate.observations.reading(series, name, time)
            assert (reading.state, reading.toward) == (old.reading(series, name, time).state, cell.now.toward)
            turning += reading.toward is not None
    (h70,) = gate.world.series_about("hw_errors", "host", "h70")
    assert time - 60 < gate.observations.run_dated(h70, "host_faulty") < time
    assert turning


def test_an_action_still_waits_for_its_approval_and_can_then_be_claimed(folder):
    log = Log(folder)
    gate = Converted(folder, "n1", log).reopened()
    (waiting,) = [act for act in gate.decider.targets.live.values() if act.approve_by]
    claim = Claim(waiting.id, 1, "executor", 0, actuator="http://target")
    for record in claim, Approve(waiting.id, True), claim:
        log.append(Kind.RECORD, pack_record(record))
    log.append(Kind.TICK, b"")
    states = []
    for entry in log.all[log.last_old.index :]:
        gate.apply([entry])
        states.append(gate.decider.targets.live[waiting.id].state)
    assert (waiting.target, states) == ("s44", ["pending"] * 4 + ["claimed"])


def test_an_entry_that_killed_the_old_gate_starts_the_cluster_stopped(folder, tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "from galewatch_compat.release_0_5_0.migrate.old_gate.slots import Slots\n"
        "sweep = Slots.sweep\n"
        "Slots.sweep = lambda slots: (sweep(slots), 1 / 0)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    stop = Converted(folder, "n4").reopened().memory.controls.stop
    assert "0.4.0's gate fails on the entry at position" in stop.reason


def test_a_retracted_fact_is_in_doubt_without_the_replicas_checkpoint(folder):
    def burn_in():
        gate = Converted(folder, "n1").gate
        (series,) = gate.world.series_about("burn_in", "host", "h50")
        return gate.partition.seen.fact(series), gate.partition.seen.fact_in_doubt(series)

    assert burn_in() == (0, False)
    shutil.rmtree(folder / "data/n1/replicas")
    assert burn_in() == (None, True)


def test_a_claim_by_a_machine_that_was_not_asked_is_settled_nowhere(folder, answers):
    def states():
        live = Converted(folder, "n1").gate.arbiter.targets.live.values()
        return {act.state for act in live if act.claimant}

    assert "claimed" in states()
    answers["another"] = answers["n1"]
    for n in range(1, 6):
        del answers[f"n{n}"]
    assert states() == {"unknown"}


def test_a_log_that_began_under_earlier_rules_opens_only_from_a_checkpoint(folder):
    log = Log(folder)
    records = ((entry, msgspec.msgpack.decode(entry.payload[1:])) for entry in log.all if entry.holds_record)
    entry, fields = next(one for one in records if one[1]["type"] == "configure")
    log.all[entry.index - 1] = replace(entry, payload=b"\x01" + msgspec.msgpack.encode(fields | {"rules": 3}))
    assert Converted(folder, "n1", log).decisions
    with pytest.raises(InvalidInput, match="only a member with a sound checkpoint"):
        Converted(folder, "n4", log)


def test_a_folder_under_earlier_rules_is_refused_with_the_step_to_take(folder):
    local_machine, path = LocalMachine.load(folder, "n1"), folder / "data/n1/gate/checkpoint"
    old_folder.check(local_machine)
    saved = msgspec.msgpack.decode(zstandard.ZstdDecompressor().decompressobj().decompress(path.read_bytes()))
    saved["memory"]["rules"] = 3
    path.write_bytes(zstandard.compress(msgspec.msgpack.encode(saved)))
    with pytest.raises(InvalidInput, match=r"version 3 .* on 0\.4\.0, run `galewatch policy apply`"):
        old_folder.check(local_machine)
