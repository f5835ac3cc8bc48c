"""What a recovery, a change of archive or the upgrade from 0.8.0 fails to carry over."""

import asyncio
from contextlib import suppress

import msgspec

from galewatch.gate import records
from galewatch.gate.upgrade import steps
from galewatch.log.archive.archive import Archive
from galewatch.log.archive_setting import ArchiveChange, Archives
from galewatch.log.entries import Kind
from tests.cluster import running_cluster
from tests.gate.rig import WORKERS
from tests.gate.upgrade.test_labels_after_an_upgrade import reopened
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.log.archive.test_archive_moves import play as play
from tests.log.archive.test_expiry import expire, on_disks
from tests.operations.stage import galewatch, ok
from tests.runbooks.test_episodes import climb, ladder, running
from tests.runbooks.test_outcomes import rig_with


@bug("2430: a recovery renames the first token, and its old name can still be revoked")
def test_2430_the_first_token_is_revoked_when_that_is_said_after_a_recovery(tmp_path):
    with running_cluster(tmp_path) as cluster:
        for name in (names := list(cluster.running)):
            cluster.kill(name)
        ok(None, "recover", cluster.folder, "--data", cluster.folder / "data/n1", "--yes")
        for name in names:
            cluster.start(name)
        cluster.wait_ready()
        ok(cluster, "token", "create", "ada", "--role", "operate")
        said = galewatch(cluster, "token", "revoke", "admin").out
        assert "is revoked" not in said or "ada" not in galewatch(cluster, "token", "list").out


@with_control("moves_first", True, False, "2432: retention deletes from an archive that was unset")
def test_2432_nothing_is_deleted_from_a_former_archive(play, moves_first):
    async def story(scene):
        if moves_first:
            scene.set("new")
            await scene.until(lambda: scene.archives.gathered)
        unset = ArchiveChange("set", None, scene.stage.write().verdicts[0].first)
        scene.stage.write(msgspec.msgpack.encode(unset), kind=Kind.ARCHIVE)
        former, index = scene.objects("old"), expire(scene)
        await scene.until(lambda: not on_disks(scene, index))
        assert scene.objects("old") == former

    play(story)


@with_control("is_away", False, True, "2433: a move takes a segment in an unreachable archive for deleted")
def test_2433_a_move_does_not_end_without_a_segment_that_a_backup_brought_back(play, is_away):
    async def story(scene):
        oldest, old = min(scene.markers()), scene.folder / "old"
        (scene.folder / "new/test").mkdir(parents=True)
        for place in old, scene.folder / "new":  # As a move leaves them, once it has copied the note.
            Archive(Archives(str(place), 0, True), "test", "a").announce_deletion(0, 10**6)
        scene.restore()
        scene.assert_all_is_in = lambda _: None
        if is_away:
            old.rename(scene.folder / "away")
        scene.set("new")
        with suppress(TimeoutError):
            await asyncio.wait_for(scene.until(lambda: scene.archives.gathered), 10)
        assert not scene.archives.gathered or oldest.object_name in [one.name for one in scene.objects("new")]

    play(story)


@with_control("order", ("move", "expiry"), ("expiry", "move"), "2434: a move drops its own note of expiry")
def test_2434_a_new_archive_can_tell_an_earlier_backup_what_has_expired(play, order):
    async def story(scene):
        for step in order:
            if step == "move":
                scene.set("new")
                await scene.until(lambda: scene.archives.gathered)
            else:
                index = expire(scene)
                await scene.until(lambda index=index: not on_disks(scene, index))
        assert Archive(Archives(str(scene.folder / "new")), "test", "a").deleted_by([0])

    play(story)


def upgrade(rig, monkeypatch):
    def as_0_8_0_stored_it(state):
        target = state["arbiter"]["targets"]["host:h1"]
        for trial in target.get("trials", ()):
            del trial[9:]
        for past in target["past"]:
            del past[7:]
        steps.drop_working_state(state)

    monkeypatch.setattr(steps, "upgrade", as_0_8_0_stored_it)
    reopened(rig)
    for name in WORKERS:
        rig.record(records.Join(name, "s"))


@with_control("upgrades", False, True, "2435: the upgrade forgets that a person cancelled a step")
def test_2435_a_step_that_was_cancelled_before_the_upgrade_ends_its_ladder(monkeypatch, upgrades):
    act = running(rig := rig_with(*ladder("drain", "reboot")), "drain")
    rig.record(records.Approve(act.id, False, author="ann"))
    rig.result(act, "failed")
    if upgrades:
        upgrade(rig, monkeypatch)
    given(not rig.record(records.Resolve(act.id, "done")).error)
    assert climb(rig) == ["drain"]


@with_control("upgrades", False, True, "2435: the upgrade drops a merged step from its episode")
def test_2435_a_step_that_a_person_asked_for_before_the_upgrade_is_not_repeated(monkeypatch, upgrades):
    act = running(rig := rig_with(*ladder("kick", "reboot")), "kick")
    given(rig.request("kick", "h1").outcome == "merged")
    if upgrades:
        upgrade(rig, monkeypatch)
    rig.result(act, "done")
    assert climb(rig) == ["kick"]
