"""0.4.0's gate is converted to the same state from any member, whatever has become of its files."""

import asyncio
import json
import shutil
import sqlite3

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from galewatch.cluster.config import Site
from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.gate import Gate
from galewatch.gate.history.files import Files
from galewatch.gate.records import Approve, Claim, Stop, pack_record
from galewatch.gate.server.handover import next_statement, write_first_seal
from galewatch.log import records as log_records
from galewatch.log.attestations import Attested
from galewatch.log.disk import PARTIAL
from galewatch.log.entries import Entry, Head, Kind
from galewatch.migrate import history, start, state
from galewatch.migrate.evidence import Recovered
from galewatch.migrate.facts import find_facts
from galewatch.migrate.failing import find_failing
from galewatch.migrate.old_gate.gate import EarlierRules
from galewatch.migrate.old_gate.slots import Slots
from galewatch.migrate.replay import replay
from galewatch.migrate.runs import find_runs
from galewatch.migrate.settings import Settings
from tests.formats.fixtures import unpack

ACTUATOR = Settings(
    {"actuator": "http://target"}, {}, frozenset(f"n{n}" for n in range(1, 6)), "http://target"
)


class Log:
    """A fixture's longest log, and then what the first leader of this release appends."""

    def __init__(self, folder, opening=(Kind.TICK, b"\x01\x02\x03\x04")):
        data = max((path.read_bytes() for path in folder.glob("data/*/log/*.open")), key=len)
        self.all, offset, decoder = [], 0, msgspec.msgpack.Decoder(Entry)
        while offset < len(data):
            entry, offset = log_records.decode(decoder, data, offset)
            self.all.append(entry)
        self.last_old = self.all[-1]
        self.append(*opening)

    def append(self, kind, payload):
        last = self.all[-1]
        term = self.last_old.term + 1
        self.all.append(
            Entry(last.index + 1, term, last.last + 1, 1, last.time, last.steady, kind, [], [], payload)
        )

    def edit_record(self, number, **fields):
        """Changes one of the records that configure the cluster."""
        entry = [e for e in self.all if e.holds_record and _fields(e)["type"] == "configure"][number]
        self.all[entry.index - 1] = replace(
            entry, payload=b"\x01" + msgspec.msgpack.encode(_fields(entry) | fields)
        )

    async def barrier(self):
        return Head(self.all[-1].index, self.all[-1].last)

    async def entries(self, index, _wait_s):
        return self.all[index - 1 : index + 499]

    async def entries_at(self, position, count):
        return [e for e in self.all if e.last >= position and e.first < position + count][:500]


def _fields(entry):
    return msgspec.msgpack.decode(entry.payload[1:])


@pytest.fixture
def folder(tmp_path):
    return unpack("0.4.0-killed", tmp_path)


def replayed(folder, name, log=None):
    return asyncio.run(replay(folder / "data" / name, log or Log(folder)))


def converted(folder, name, log=None):
    done, log = replayed(folder, name, log), log or Log(folder)
    failing = asyncio.run(find_failing(done.gate, log))
    recovered = Recovered(
        failing, find_facts(folder / "data" / name, done.gate), asyncio.run(find_runs(done.gate, log))
    )
    gate = state.convert(done, recovered)
    state.take_settings(gate, ACTUATOR)
    return Gate(gate.checkpoint())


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
    ("name", "damage", "from_checkpoint"),
    [
        pytest.param("n1", None, True, id="recent checkpoint"),
        pytest.param("n5", None, True, id="old checkpoint"),
        pytest.param("n4", None, False, id="checkpoint ahead of the log"),
        pytest.param("n1", shutil.rmtree, False, id="no folder"),
        pytest.param("n1", truncate, False, id="checkpoint cut short"),
        pytest.param("n1", lose("history*"), False, id="no history"),
        pytest.param("n1", execute("DELETE FROM decisions WHERE number = 3"), False, id="a decision lost"),
        pytest.param("n1", execute("DELETE FROM actions WHERE number < 9"), False, id="actions lost"),
        pytest.param("n1", execute("UPDATE actions SET json = x'00'"), False, id="actions damaged"),
    ],
)
def test_every_member_has_every_decision_and_action(folder, name, damage, from_checkpoint):
    told, data = json.loads((folder / "expected.json").read_text()), folder / "data" / name
    if damage:
        damage(data / "gate")
    done = replayed(folder, name)
    assert (bool(done.began_at), done.gate.failed_at) == (from_checkpoint, [])
    assert done.gate.decisions, "some decisions are in no checkpoint"
    rows = [*history.decisions(data, done.stored_decisions), *done.gate.decisions]
    assert b"".join(row.json + b"\n" for row in rows).startswith(told["decisions"].encode())
    states = {act.id: act.state for act in (done.ended | done.gate.actions.live).values()}
    assert {act["id"]: act["state"] for act in told["actions"]} == states


def test_a_checkpoint_and_the_whole_log_lead_to_the_same_state(folder):
    def parts(gate):
        seen = gate.partition.seen
        failing = [seen.notices(service)[-1].failing for service in ("s24", "s25")]
        assert failing == [("service_errors",), ()]
        tracks = msgspec.msgpack.encode(sorted(seen.tracks.by_series.items()))  # They hold NaNs.
        return gate.memory, gate.arbiter.state, tracks, seen.save().rows.tobytes()

    assert parts(converted(folder, "n1")) == parts(converted(folder, "n4")) == parts(converted(folder, "n5"))


def test_every_condition_keeps_its_state_and_its_run(folder):
    old, gate = replayed(folder, "n1").gate, converted(folder, "n1")
    seen, time = gate.partition.seen, gate.clock.time
    cells = [cell for cell in old.seen.cells.values() if gate.world.present[cell.series]]
    for cell in cells:
        assert seen.reading(cell.series, cell.condition, time).state == cell.state
        turning = seen.tracks.track(cell.series, cell.series).cells[cell.condition].now.toward
        assert turning == (cell.toward if cell.runs else None)
    (h70,) = gate.world.series_about("hw_errors", "host", "h70")
    assert time - 60 < seen.run_dated(h70, "host_faulty") < time
    assert any(cell.runs for cell in cells)


def test_a_checkpoint_of_another_history_is_not_used(folder):
    log = Log(folder)
    for _ in range(5000):  # Now the log is longer than the checkpoint from after the backup.
        log.append(Kind.TICK, b"")
    done = replayed(folder, "n4", log)
    assert (done.began_at, done.gate.clock.index) == (0, log.last_old.index)


def test_a_stop_before_the_opening_tick_is_left_to_the_new_gate(folder):
    log = Log(folder, (Kind.STOP, pack_record(Stop(True, author="ana"))))
    gate = converted(folder, "n1", log)
    assert (gate.clock.index, gate.memory.controls.stop) == (log.last_old.index, None)
    gate.apply(log.all[-1:])
    assert gate.memory.controls.stop.author == "ana"


def test_an_action_still_waits_for_its_approval_and_can_then_be_claimed(folder):
    log = Log(folder)
    gate = converted(folder, "n1", log)
    (waiting,) = [act for act in gate.arbiter.targets.live.values() if act.approve_by]
    claim = Claim(waiting.id, 1, "executor", 0, actuator="http://target")
    for record in claim, Approve(waiting.id, True), claim:
        log.append(Kind.RECORD, pack_record(record))
    states = []
    for entry in log.all[log.last_old.index :]:
        gate.apply([entry])
        states.append(gate.arbiter.targets.live[waiting.id].state)
    assert (waiting.target, states) == ("s44", ["pending", "pending", "pending", "claimed"])


def test_a_retracted_fact_is_in_doubt_without_the_replicas_checkpoint(folder):
    def burn_in(gate):
        (series,) = gate.world.series_about("burn_in", "host", "h50")
        return gate.partition.seen.fact(series), gate.partition.seen.fact_in_doubt(series)

    assert burn_in(converted(folder, "n1")) == (0, False)
    shutil.rmtree(folder / "data/n1/replicas")
    assert burn_in(converted(folder, "n1")) == (None, True)


def test_an_entry_that_killed_the_old_gate_starts_the_cluster_stopped(folder, monkeypatch):
    log, sweep = Log(folder), Slots.sweep
    monkeypatch.setattr(Slots, "sweep", lambda slots: (sweep(slots), 1 / 0))
    stop = converted(folder, "n4", log).memory.controls.stop
    assert "0.4.0's gate fails on the entry at position" in stop.reason


def test_a_log_that_began_under_earlier_rules_opens_only_from_a_checkpoint(folder):
    log = Log(folder)
    log.edit_record(0, rules=3)
    assert replayed(folder, "n1", log).began_at
    with pytest.raises(EarlierRules):
        replayed(folder, "n4", log)


def test_a_folder_under_earlier_rules_is_refused_with_the_step_to_take(folder):
    site, path = Site.load(folder, "n1"), folder / "data/n1/gate/checkpoint"
    start.check(site)
    saved = msgspec.msgpack.decode(zstandard.ZstdDecompressor().decompressobj().decompress(path.read_bytes()))
    saved["memory"]["rules"] = 3
    path.write_bytes(zstandard.compress(msgspec.msgpack.encode(saved)))
    with pytest.raises(InvalidInput, match=r"version 3 .* on 0\.4\.0, run `galewatch policy apply`"):
        start.check(site)


def test_a_member_proposes_its_own_seal_if_the_first_proposer_has_died(tmp_path):
    class Repair:
        async def content(self, name):
            if found := Files(tmp_path).content(name):
                return found
            raise Unavailable("n1 may have it")

        async def fetch_all(self, _names):
            return True

    gates_draft = tmp_path / "seals" / f"next{PARTIAL}"
    gates_draft.parent.mkdir()
    gates_draft.write_bytes(b"being copied in")
    own = write_first_seal(tmp_path, Gate(), [], [])
    assert gates_draft.read_bytes() == b"being copied in"
    attested = Attested(votes={"n1": replace(own, snapshot="another")})
    assert asyncio.run(next_statement("n2", attested, tmp_path, Files(tmp_path), Repair())).seal == own


def test_a_claim_by_a_machine_that_was_not_asked_is_settled_nowhere(folder, monkeypatch):
    def states():
        return {act.state for act in converted(folder, "n1").arbiter.targets.live.values() if act.claimant}

    assert "claimed" in states()
    monkeypatch.setattr(ACTUATOR, "compared", frozenset())
    assert states() == {"unknown"}
