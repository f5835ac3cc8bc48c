"""Backups of a damaged member, and recoveries from before a change."""

import json
from contextlib import suppress

import msgspec
import pytest

from galewatch.cluster.config import Chart, Cluster, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.errors import InvalidInput, Unavailable
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import ArchiveChange, Archives
from galewatch.log.entries import Kind
from galewatch.log.ledger.attestations import Seal, Waiting
from galewatch.log.storage.survey import open_name
from galewatch.recovery.backup import back_up
from tests.operations.stage import galewatch, ok
from tests.recovery.test_salvage import LOG, entry, folder, rot, salvaged, segment_at


def is_backed_up_whole_or_refused(data):
    try:
        back_up(data, backup := data.with_name("backup"))
    except InvalidInput:
        return True
    return (salvaged(backup).holes, salvaged(backup).last) == ([], LOG[-1])


@pytest.mark.parametrize("rots", [False, True])
def test_a_backup_has_no_damaged_sealed_segment(tmp_path, rots):
    data = folder(tmp_path / "data", LOG)
    if rots:
        rot(data, 11)
    assert is_backed_up_whole_or_refused(data)


@pytest.mark.parametrize("payload", [b"42", b"??"])
def test_a_backup_does_not_end_at_damage(tmp_path, payload):
    file = folder(tmp_path / "data", LOG) / "log" / open_name(41)
    file.write_bytes(file.read_bytes().replace(b"\xc4\x0242", b"\xc4\x02" + payload))
    assert is_backed_up_whole_or_refused(tmp_path / "data")


@pytest.mark.parametrize("had_archive", [False, True])
def test_an_archive_that_was_unset_before_the_hand_over_supplies_no_seal(tmp_path, had_archive):
    changes = [("set", "/old", 0), ("created", "/old", 0), ("set", None, 1)] * had_archive
    seal = Seal(0, 0, 0, "", "snapshot-0-0.zst", 9, True)
    said = [(Kind.ARCHIVE, ArchiveChange(*one)) for one in changes]
    said += [(Kind.MARK, Waiting(name, 0, 9, seal)) for name in "abc"]
    log = list(LOG)
    for index, (kind, one) in enumerate(said, 2):
        payload = msgspec.msgpack.encode(one)
        log[index - 1] = msgspec.structs.replace(entry(index), kind=kind, batches=[], payload=payload)
    assert salvaged(folder(tmp_path, log)).ends_before_hand_over


@pytest.mark.parametrize("namespace", ["ops", "drill"])
def test_a_recovery_into_another_namespace_leaves_the_originals_secrets(tmp_path, namespace):
    chart, directory = Chart("ops", "gw", 7100), tmp_path / "dir"
    write_cluster(directory, Cluster(1, "c", chart.members, "token", "secret", tls=True, chart=chart))
    nodes = [f"--node={one.name}={one.host}:7100" for one in Chart(namespace, "gw", 7100).members]
    ok(None, "recover", directory, "--data", folder(tmp_path / "backup", LOG), "--yes", *nodes)
    ran = galewatch(None, "machine", "secrets", "--cluster", directory)
    assert {one["metadata"]["namespace"] for one in json.loads(ran.out)["items"]} == {namespace}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_what_expired_after_a_move_counts_as_expired_in_an_earlier_backup(tmp_path, is_deleted):
    old, new = tmp_path / "old", tmp_path / "new"
    for place in [new] if is_deleted else [old, new]:
        (place / "c").mkdir(parents=True)
        (original := Archive(Archives(str(place), 0, True), "c", "n1")).check(["n1"])
    original.announce_deletion(0, 10)
    recovered = Archive(Archives(str(new), 1, True, False, [str(old)]), "c", "n1")
    has_expired = False
    with suppress(Unavailable):
        has_expired = recovered.was_deleted(segment_at(1)._replace(archived=True), [0], ["n1"])
    assert has_expired


def test_a_recovery_onto_plain_hosts_leaves_the_chart(tmp_path):
    chart, directory = Chart("ops", "gw", 7100), tmp_path / "dir"
    write_cluster(directory, Cluster(1, "c", chart.members, "token", "secret", tls=True, chart=chart))
    nodes = [f"--node=n{number}=127.0.0.1:{7100 + 20 * number}" for number in range(5)]
    ok(None, "recover", directory, "--data", folder(tmp_path / "backup", LOG), "--yes", *nodes)
    assert not load_cluster(directory).chart
