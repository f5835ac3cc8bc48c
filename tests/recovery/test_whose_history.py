"""Only the real cluster's history counts in a recovery, whatever other folders are brought with it."""

import random
import shutil

import msgspec
import pytest

from galewatch.client.access import Access
from galewatch.cluster.config import Cluster, load_cluster
from galewatch.cluster.folder import parse_machines, write_cluster
from galewatch.errors import InvalidInput
from galewatch.gate.records import NewGeneration, pack_record
from galewatch.log.entries import Entry, Kind
from galewatch.log.ledger.ledger import Members
from galewatch.log.ledger.tokens import Tokens
from tests.operations.stage import ok
from tests.recovery.test_salvage import LOG, entry, folder, salvaged

NODES = [f"n{n}=127.0.0.1:{7100 + 20 * n}" for n in range(1, 6)]


def branch(log, generation, purpose, length):
    """The log's own generation has no purpose, and its next term is one that the original may have too."""
    log, term = list(log), generation if purpose else log[-1].term
    for kind, payload in (
        (Kind.STOP, pack_record(NewGeneration(generation, "test", purpose=purpose, author="test"))),
        (Kind.MEMBERS, msgspec.msgpack.encode(Members(parse_machines(NODES), generation=generation))),
    ):
        index = len(log) + 1
        log.append(Entry(index, term, index, 1, index, index, kind, [], [], payload))
    return log + [entry(len(log) + 1 + n, term) for n in range(length)]


@pytest.mark.parametrize("seed", range(60))
def test_a_recovery_ends_where_the_real_cluster_did_or_names_the_two_histories(tmp_path, seed):
    dice, real, lineage, paths, drills = random.Random(seed), LOG, "c", [], []
    for generation in range(1000, 1000 + dice.randint(1, 4)):
        backup = real[: dice.randint(len(real) - 2, len(real))]
        paths.append(folder(tmp_path / f"backup-{generation}", backup, lineage=lineage))
        if dice.random() < 0.3:
            paths.append(folder(tmp_path / f"lost-{generation}", real, lineage=lineage))
            real, lineage = branch(backup, generation, "take_over", dice.randint(3, 25)), f"c-{generation}"
            continue
        drill = branch(backup, generation, "drill", dice.randrange(40))
        if dice.random() < 0.3:  # It was then restored by hand.
            drill = branch(drill, generation + 500, None, 3)
        drills.append(folder(tmp_path / f"drill-{generation}", drill, lineage=f"c-{generation}"))
    paths += [disk := folder(tmp_path / "disk", real, lineage=lineage), *drills]
    dice.shuffle(paths)
    found = salvaged(*paths)
    assert (found.last.index, found.last.term, found.is_drill) == (real[-1].index, real[-1].term, False)
    assert {one.data for one in found.drills} == set(drills)
    assert all(salvaged(drill).is_drill for drill in drills)

    copied = real[: len(real) - (lacking := dice.randrange(3))]
    copy = folder(tmp_path / "copy", log := branch(copied, 2000, None, dice.randrange(30)), lineage=lineage)
    if lacking:
        with pytest.raises(InvalidInput, match=f"two histories.* {copy}, and has parted .*{disk}"):
            salvaged(*paths, copy)
    else:
        assert salvaged(*paths, copy).last.index == log[-1].index


@pytest.mark.parametrize("originals", [LOG, LOG[:8]], ids=["later", "earlier"])
def test_a_drill_whose_first_record_is_archived_outranks_nothing(tmp_path, originals):
    drill = folder(tmp_path / "drill", branch(LOG[:15], 1000, "drill", 40), lineage="c-1000")
    next(drill.glob(f"log/{11:016}-*")).unlink()
    with pytest.raises(InvalidInput, match="two histories"):
        salvaged(drill, folder(tmp_path / "disk", originals))


def test_a_drill_gets_a_token_of_its_own_and_its_data_is_named_as_a_drills(tmp_path):
    original, disk = tmp_path / "dir", folder(tmp_path / "disk", LOG, tokens=Tokens())
    write_cluster(original, Cluster(1, "c", parse_machines(NODES), "token", "secret", tls=False))
    copy, other = (shutil.copytree(original, tmp_path / name) for name in ("copy", "other"))
    ok(
        None,
        "recover",
        copy,
        "--drill",
        "--yes",
        "--data",
        folder(tmp_path / "backup", LOG[:22], tokens=Tokens()),
    )
    access, drills_data = Access.load(copy / "client.json"), load_cluster(copy).recovered_in(copy) / "data"
    assert access.token != "token" and access.drill == load_cluster(copy).generation

    said = ok(None, "recover", original, "--take-over", "--yes", "--data", disk, "--data", drills_data)
    assert f"Ignoring {drills_data}, which is a drill's" in said and "ends at position 45" in said
    assert Access.load(original / "client.json") == Access(access.urls, "token")

    assert "This is a drill" in ok(None, "recover", other, "--yes", "--data", drills_data)
