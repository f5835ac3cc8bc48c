"""A drill writes nothing to its original's archive, by whatever address it gets there."""

import random

import pytest

from galewatch.cluster.config import Cluster, LocalMachine
from galewatch.errors import Unavailable
from galewatch.log.archive.archive import Archive, signs_of
from galewatch.log.archive_setting import Archives
from galewatch.log.ledger.ledger import Members
from tests.log.stage import machine
from tests.system.test_drills_archive import files_in

MEMBERS = Members([machine(name) for name in "abc"], generation=7, forebears=[0])


def drills(address, name, tmp_path):
    known = {"originals_archives": [str(tmp_path / "archive")], "originals_signs": signs_of(MEMBERS)}
    cluster = Cluster(1, "c", [], "token", "secret", False, generation=9, drill=True, **known)
    return Archive.of(LocalMachine(tmp_path, cluster, machine(name), tmp_path), Archives(str(address)))


@pytest.mark.parametrize("seed", range(20))
def test_it_knows_the_originals_by_what_it_holds_and_may_use_any_other(tmp_path, seed):
    dice = random.Random(seed)
    for name in "archive", "own":
        (tmp_path / name).mkdir()
    (link := tmp_path / "link").symlink_to(tmp_path / "archive")
    # The original may have got new members, or begun a generation, since the backup.
    name, generation = dice.choice([("a", 7), ("z", 7), ("z", 0), ("b", 8), ("c", None)])
    (original := Archive(Archives(str(tmp_path / "archive")), "c", name)).create()
    original.check([name])
    if generation is not None:
        original.keep_sighting(generation, b"seen")
    before, names = files_in(tmp_path / "archive"), dice.choice(["abc", "xyz"])

    for address in link, tmp_path / "own" / ".." / "archive", f"{tmp_path}//archive/":
        (drill := drills(address, names[1], tmp_path)).create()
        with pytest.raises(Unavailable, match="only reads"):
            drill.keep("segment", b"the drill's")

    link.unlink()
    link.symlink_to(tmp_path / "own")
    for name in names:
        (drill := drills(link, name, tmp_path)).create()
        drill.check([name])
        drill.keep_sighting(9, name.encode())

    link.unlink()
    link.symlink_to(tmp_path / "archive")  # As when a disk is mounted there later.
    with pytest.raises(Unavailable, match="only reads"):
        drill.keep("segment", b"the drill's")
    assert files_in(tmp_path / "archive") == before
