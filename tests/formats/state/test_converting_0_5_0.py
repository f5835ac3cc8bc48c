"""The frozen release arrives at the confirmed marks from any member, whatever has become of its seals."""

import json
import shutil

import pytest

from galewatch.errors import InvalidInput, Unavailable
from galewatch.gate.history.files import Files
from tests.formats.fixtures import expected, unpack
from tests.formats.offline import Converted, Log


def check(done, folder):
    told, attested = expected(folder), Log(folder).attested()
    assert (done.gate.clock.index, done.gate.digest) == (attested.confirmed, attested.digest)
    assert done.decisions.startswith(told["decisions"])
    states = {act["id"]: act["state"] for act in map(json.loads, done.actions.splitlines())}
    states |= {act.id: act.state for act in done.gate.arbiter.targets.live.values()}
    assert {act["id"]: act["state"] for act in told["actions"]}.items() <= states.items()


@pytest.mark.parametrize("name", ["early", "killed", "stopped"])
def test_it_has_all_that_clients_were_told(tmp_path, name):
    folder = unpack(f"0.5.0-{name}", tmp_path)
    check(Converted(folder, "n1"), folder)


def test_every_start_gives_the_same_snapshot(tmp_path):
    folder = unpack("0.5.0-killed", tmp_path)
    shutil.rmtree(folder / "data/n2/seals")
    from_newest, from_first_entry, from_older = (Converted(folder, name) for name in ("n1", "n2", "n5"))
    assert from_newest.snapshot == from_older.snapshot == from_first_entry.snapshot


def test_a_seal_that_leads_away_from_the_marks_is_passed_over(tmp_path, caplog):
    folder = unpack("0.5.0-window", tmp_path)
    check(Converted(folder, "n1"), folder)
    assert f"from {Log(folder).attested().seals[-1].snapshot}: " in caplog.text and "Diverged" in caplog.text


def test_a_log_whose_marks_cannot_be_reached_is_refused(tmp_path, monkeypatch):
    folder = unpack("0.5.0-killed", tmp_path)
    log = Log(folder)
    attested = log.attested()
    attested.digest = "another"
    monkeypatch.setattr(log, "attested", lambda: attested)
    with pytest.raises(InvalidInput, match="two members have the digest another"):
        Converted(folder, "n1", log)


def test_a_disk_that_takes_no_chunk_is_a_reason_to_try_again(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(28, "No space left on device")

    folder = unpack("0.5.0-early", tmp_path)  # Its closed catalogs are chunks.
    monkeypatch.setattr(Files, "create", full)
    with pytest.raises(Unavailable, match="No space left"):
        Converted(folder, "n1")
