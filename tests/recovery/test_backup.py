"""A backup is whole, whatever the member seals or archives while it is taken."""

import random

import pytest

from galewatch.errors import InvalidInput
from galewatch.log.segment import Segment
from galewatch.recovery import backup
from galewatch.recovery.remains import Remains
from galewatch.recovery.salvage import salvage
from tests.log.stage import MemoryDisk, Stage


class Mirror:
    """Keeps a real folder like a member's disk: a file that is renamed or replaced there is so here too."""

    def __init__(self, disk, data):
        self._disk, self._folder, self._known = disk, data / "log", {}
        self._folder.mkdir(parents=True)
        self.follow()

    def follow(self):
        now = self._disk.files
        for name, file in self._known.items():
            if now.get(name) is not file:
                if renamed := [new for new, other in now.items() if other is file]:
                    (self._folder / name).write_bytes(file.data)
                    (self._folder / name).rename(self._folder / renamed[0])
                else:
                    (self._folder / name).unlink()
        for name, file in now.items():
            (self._folder / name).write_bytes(file.data)
        self._known = dict(now)


def before_each_open(monkeypatch, happen):
    real = backup._open

    def late(*arguments):
        happen()
        return real(*arguments)

    monkeypatch.setattr(backup, "_open", late)


@pytest.mark.parametrize("seed", range(8))
def test_backups_of_running_members_leave_no_hole(tmp_path, monkeypatch, seed):
    stage, rng = Stage.running(), random.Random(seed)
    for _ in range(60):
        stage.write()
    stage.converge()
    acknowledged = stage.members["a"].store.commit_index
    mirrors = {name: Mirror(disk, tmp_path / name) for name, disk in stage.disks.items()}

    def go_on():
        for _ in range(rng.choice([0, 0, 5, 60])):
            stage.write()
        stage.converge()
        for mirror in mirrors.values():
            mirror.follow()

    before_each_open(monkeypatch, go_on)
    for name in stage.names:
        backup.back_up(tmp_path / name, tmp_path / f"{name}-backup")
    stage.kill(*stage.names)
    for name in stage.names:
        found = salvage([Remains.read(tmp_path / f"{name}-backup")])
        assert found.holes == [] and found.last.index >= acknowledged
        stage.disks[name], stage.witnesses[name] = MemoryDisk(), MemoryDisk()
        for path in (tmp_path / f"{name}-backup" / "log").iterdir():
            stage.disks[name].write(path.name, 0, path.read_bytes())
    stage.start(*stage.names)
    stage.run(20)
    assert [member.census.lost for member in stage.members.values()] == [[]] * 5
    assert stage.leader


def test_a_segment_that_is_archived_after_it_was_listed_leaves_its_marker(tmp_path, monkeypatch):
    stage, log = Stage.running(), tmp_path / "a" / "log"
    for _ in range(110):
        stage.write()
    stage.converge()
    Mirror(stage.disks["a"], tmp_path / "a")
    first, second = sorted(log.glob("*.segment"))
    marker = Segment.named(second.name)._replace(archived=True).name

    def archive():
        if (tmp_path / "backup.partial" / "log" / first.name).exists():
            (log / marker).touch()
            second.unlink(missing_ok=True)

    before_each_open(monkeypatch, archive)
    backup.back_up(tmp_path / "a", tmp_path / "backup")
    assert [one.name for one in Remains.read(tmp_path / "backup").sealed] == [first.name, marker]


def test_a_backup_that_fails_leaves_nothing_and_none_is_overwritten(tmp_path):
    with pytest.raises(InvalidInput, match="no log member's"):
        backup.back_up(tmp_path, tmp_path / "backup")
    Mirror(Stage.running().disks["a"], tmp_path / "a")
    with pytest.raises(InvalidInput, match="exists"):
        backup.back_up(tmp_path / "a", tmp_path)
    (tmp_path / "a" / "log" / "snapshot").write_bytes(b"rot")
    with pytest.raises(InvalidInput, match="damaged"):
        backup.back_up(tmp_path / "a", tmp_path / "backup")
    assert [path.name for path in tmp_path.iterdir()] == ["a"]
