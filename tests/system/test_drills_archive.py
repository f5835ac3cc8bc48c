"""A drill reads old evidence from its original's archive, and changes nothing there."""

import os

from galewatch.log.client import LogClient
from tests.cluster import running_cluster, webhook
from tests.programs import eventually
from tests.system.repairs import kill_all, succeeds
from tests.system.test_former_members import recovered_elsewhere
from tests.system.test_retention import Clocks, ask_the_log, drain, end_segments


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_drill_neither_adds_to_its_originals_archive_nor_deletes_from_it(tmp_path, monkeypatch):
    (archive := tmp_path / "archive").mkdir()
    (own := tmp_path / "own").mkdir()
    clocks = Clocks(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    first_marker = f"data/n1/log/{1:016}-*.archived"

    with (
        webhook() as target,
        running_cluster(tmp_path / "old", actuator=target.url, extra=["--archive", archive]) as old,
    ):
        decision = drain(old, clocks, "h1")
        end_segments(old, clocks, 7)
        eventually(lambda: list(old.folder.glob(first_marker)), "the first segment to be archived")
        eventually(lambda: not list(old.folder.glob(f"data/n1/log/{1:016}-*.segment")), "and removed")
        succeeds("backup", old.folder / "data" / "n1", tmp_path / "backup")
        kill_all(old)
        before = files_in(archive)

        with recovered_elsewhere(old, tmp_path / "backup", tmp_path) as drill:
            here = "-c", drill.folder
            succeeds("resume", *here)
            end_segments(drill, clocks, 7)
            why = drill.json("GET", f"/v1/decisions/{decision['number']}/why")
            assert why["evidence"][0]["series"][0]["samples"]
            assert files_in(archive) == before

            succeeds("settings", "set", "retention_s", "3600", *here)
            clocks.leap(7200)
            end_segments(drill, clocks, 1)
            eventually(lambda: not list(drill.folder.glob(first_marker)), "the first segment to expire")

            succeeds("settings", "set", "archive", archive, *here)
            eventually(lambda: "only reads" in str(drill.status("n1")["troubles"]), "the refusal")
            succeeds("settings", "set", "archive", own, *here)

            def has_moved():
                archives = ask_the_log(drill, LogClient.status).archives
                return archives.current == str(own) and archives.gathered

            eventually(has_moved, "the move to the drill's own archive")
        assert files_in(archive) == before
