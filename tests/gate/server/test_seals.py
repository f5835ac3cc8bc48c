"""Seals and the decision history on real machines, whose disks are wiped, filled, damaged and restored."""

import contextlib
import shutil

import pytest

from tests.cluster import samples
from tests.gate.server.conftest import ALL, await_seal, decide, gate_of, order, stopped
from tests.gate.server.test_names import on_gate
from tests.programs import eventually


def files(cluster, name, kind):
    return sorted((cluster.folder / "data" / name / "seals").glob(f"{kind}-*.zst"))


def first_folded(cluster, name, upgraded=False):
    return cluster.plants / f"first-folded-{name}-{upgraded}"


def flip_a_bit(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 4
    path.write_bytes(data)


@contextlib.contextmanager
def archive_down(cluster):
    away = (cluster.plants / "archive").rename(cluster.plants / "away")
    try:
        yield
    finally:
        away.rename(cluster.plants / "archive")


@pytest.fixture(scope="module")
def made(cluster):
    """Decisions that fill several chunks and part of another."""
    for number in range(5):
        for kind in "drain_host", "undrain_host", "undrain_host":
            decision = decide(cluster, f"h{number}", kind=kind)
            if decision["outcome"] == "act":
                cluster.ended(decision)
    await_seal(cluster)
    assert len(files(cluster, "n1", "decisions")) >= 3
    assert files(cluster, "n1", "actions")
    return cluster.decisions()


def assert_whole(cluster, made, on=None):
    assert cluster.decisions(on=on)[: len(made)] == made
    for decision in made:
        if decision["outcome"] == "act":
            assert cluster.json("GET", f"/v1/actions/{decision['action']['id']}", on=on)["state"] == "done"


def test_pages_and_filters_read_across_chunks(cluster, made):
    def read(query):
        return cluster.lines(f"/v1/decisions?{query}")

    assert read("after=2&limit=9") == made[2:11]
    assert read("target=h3") == [one for one in made if one["subject"] == "h3"]
    blocked = [one for one in made if (one["kind"], one["outcome"]) == ("undrain_host", "blocked")]
    assert read("kind=undrain_host&outcome=blocked&limit=4") == blocked[:4] != []
    assert read(f"since={made[9]['time']}&until={made[12]['time']}") == made[9:13]
    assert read("target=nobody&wait=0.5") == []
    assert read("before=13&limit=9") == made[3:12] and read("after=9&before=13") == made[9:12]
    assert read(f"kind=undrain_host&outcome=blocked&before={len(made) + 1}&limit=4") == blocked[-4:]
    assert read("target=h3&before=1000000") == read("target=h3") and read("before=1") == []
    for query in "outcome=acted", "since=yesterday":
        status, text = cluster.ask("GET", f"/v1/decisions?{query}")
        assert (status, query.split("=")[0].encode() in text) == (400, True)


def test_an_action_is_found_only_by_its_whole_id(cluster, made):
    assert cluster.ask("GET", f"/v1/actions/x{made[0]['action']['id']}")[0] == 404


def test_a_wiped_member_starts_from_a_seal_and_copies_the_history_while_the_archive_is_down(cluster, made):
    sealed_by = gate_of(cluster, "n1")["index"]
    await_seal(cluster)
    with archive_down(cluster), stopped(cluster, "n2"):
        shutil.rmtree(cluster.folder / "data/n2")
        first_folded(cluster, "n2").unlink()
    assert int(first_folded(cluster, "n2").read_text()) > sealed_by
    for kind in "decisions", "actions":
        assert [path.name for path in files(cluster, "n2", kind)] == [
            p.name for p in files(cluster, "n1", kind)
        ]
    assert_whole(cluster, made, on="n2")


def test_a_gate_whose_next_entries_cannot_be_read_goes_on_from_a_later_seal(cluster, made):
    with cluster.paused("gate", "n3"):
        decision = decide(cluster, "h8", kind="undrain_host")
        (cluster.plants / "archived-n3").write_text(str(gate_of(cluster, "n1")["index"] + 5))
    eventually(lambda: gate_of(cluster, "n3").get("decisions", 0) >= decision["number"], "the gate to go on")
    await_seal(cluster)
    assert decision in cluster.decisions(on="n3")


def test_files_are_fetched_past_peers_that_are_frozen(cluster, made):
    with cluster.paused("gate", "n1", "n2", "n3"):
        cluster.kill("n4")
        shutil.rmtree(cluster.folder / "data/n4/seals")
        cluster.start("n4")
        eventually(lambda: gate_of(cluster, "n4").get("history_complete"), "the files of n5")
    cluster.wait_ready()
    assert_whole(cluster, made, on="n4")


@pytest.mark.parametrize(
    "excess",
    [
        {"reason": "x" * 1001},
        {"target": "x" * 1025},
        {"params": {"version": "x" * 1025}},
        {"params": {str(number): 1 for number in range(33)}},
    ],
)
def test_an_operators_action_with_too_much_text_is_refused(cluster, made, excess):
    before = cluster.decisions()
    assert cluster.ask("POST", "/v1/actions", order(cluster, "h7") | excess)[0] == 400
    assert cluster.decisions() == before


def test_a_gate_that_loaded_a_snapshot_goes_on_to_make_the_same_ones_as_the_rest(cluster, made):
    cluster.send(samples("hw_errors", 50, host="h25") + samples("hw_errors", 50, count=1, host="h15"))
    cluster.ended(cluster.decided("drain_host", "h25"))
    with stopped(cluster, "n4"):
        pass
    for _ in range(3):
        await_seal(cluster)
    assert not [name for name in ALL if "disagrees" in (cluster.plants / f"{name}.log").read_text()]


def test_old_snapshots_are_dropped_and_the_member_never_seems_to_lack_one(cluster, made):
    seen = set()

    def several_have_gone():
        assert gate_of(cluster, "n1")["history_complete"]
        present = set(files(cluster, "n1", "snapshot"))
        seen.update(present)
        return len(seen - present) >= 4

    eventually(several_have_gone, "snapshots to be dropped")


def test_damage_that_nobody_reads_is_found_and_repaired(cluster, made):
    path = files(cluster, "n3", "actions")[0]
    sound = path.read_bytes()
    flip_a_bit(path)
    eventually(lambda: path.read_bytes() == sound, "the scrub")


def test_a_chunk_that_is_damaged_on_all_five_is_a_trouble_until_the_archive_supplies_it(cluster, made):
    first, sound = (
        files(cluster, "n1", "decisions")[0].name,
        files(cluster, "n1", "decisions")[0].read_bytes(),
    )
    eventually(lambda: list((cluster.plants / "archive").rglob(first)), "the chunk to be archived")
    with archive_down(cluster):
        with stopped(cluster, *ALL):
            for name in ALL:
                flip_a_bit(files(cluster, name, "decisions")[0])
        assert cluster.http("GET", "/v1/decisions")[0] == 503
        assert cluster.lines("/v1/decisions?after=4&limit=5") == made[4:9]
        troubles = eventually(lambda: gate_of(cluster, "n1")["troubles"], "a trouble")
        assert [trouble["key"] for trouble in troubles] == ["history_lost"]
        cluster.wait_ready()
    assert_whole(cluster, made)
    eventually(lambda: not gate_of(cluster, "n1")["troubles"], "the trouble to end")
    for name in ALL:
        eventually(lambda on=name: files(cluster, on, "decisions")[0].read_bytes() == sound, "a sound copy")


def test_a_restart_with_no_room_for_seals_deletes_nothing_and_goes_on_deciding(cluster, made):
    before = files(cluster, "n1", "decisions")
    with stopped(cluster, *ALL):
        (cluster.plants / "full").touch()
    later = [decide(cluster, "h9", kind="undrain_host") for _ in range(6)]
    eventually((cluster.plants / "refused-n1").exists, "a write to be refused")
    assert cluster.decisions()[-6:] == later
    assert_whole(cluster, made)
    assert files(cluster, "n1", "decisions") == before
    (cluster.plants / "full").unlink()
    await_seal(cluster)
    assert len(files(cluster, "n1", "decisions")) > len(before)


def test_seals_that_are_newer_than_a_restored_log_are_not_used(cluster, made):
    with stopped(cluster, *ALL):
        for name in ALL:
            shutil.copytree(cluster.folder / "data" / name / "log", cluster.plants / "backup" / name)
    before = cluster.decisions()
    for _ in range(6):
        decide(cluster, "h38", kind="undrain_host")
    await_seal(cluster)
    with stopped(cluster, *ALL):
        shutil.rmtree(cluster.folder / "witness")
        for name in ALL:
            shutil.rmtree(cluster.folder / "data" / name / "log")
            (cluster.plants / "backup" / name).rename(cluster.folder / "data" / name / "log")
    assert cluster.decisions() == before
    assert decide(cluster, "h39", kind="undrain_host")["number"] == len(before) + 1


def test_a_later_release_takes_over_without_folding_any_entry_of_the_old_rules(cluster, made):
    def upgrade(name):
        cluster.kill(name)
        (cluster.plants / f"upgraded-{name}").touch()
        cluster.start(name)

    async def confirmed(_gates, log):
        return (await log.attested((await log.barrier()).index)).confirmed

    old_rules = gate_of(cluster, "n1")["newest_rules"]
    upgrade("n1")
    upgrade("n2")
    under_old = decide(cluster, "h37", kind="undrain_host", on="n5")
    folded_under_old = on_gate(cluster, "n5", confirmed)  # What no marks cover yet is rightly folded anew.
    upgrade("n3")
    for name in ALL[:3]:
        eventually(lambda on=name: cluster.status(on)["ready"], "the new gates to take over")
        assert gate_of(cluster, name)["newest_rules"] == old_rules + 1
        assert int(first_folded(cluster, name, upgraded=True).read_text()) > folded_under_old
    eventually(lambda: "upgrade this machine" in (cluster.plants / "n5.log").read_text(), "the old to stop")
    under_new = decide(cluster, "h36", kind="undrain_host", on="n1")
    upgrade("n4")
    upgrade("n5")
    cluster.wait_ready()
    assert cluster.decisions(on="n5")[-2:] == [under_old, under_new]
    assert_whole(cluster, made, on="n5")
