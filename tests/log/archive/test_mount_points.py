"""Members on one host share any folder, so only the host can say that a mount is missing."""

import pytest

from galewatch.errors import Unavailable
from galewatch.log.archive import object_store
from tests.log.archive.test_archive_moves import play  # noqa: F401


def test_no_archive_is_begun_under_a_mount_point_until_it_is_mounted(tmp_path, monkeypatch):
    (place := tmp_path / "the disk" / "evidence").mkdir(parents=True)
    (link := tmp_path / "link").symlink_to(place)
    (beside := tmp_path / "the disk 2").mkdir()
    row = f"nas:/export {tmp_path}/the\\040disk nfs defaults 0 0\n"
    (fstab := tmp_path / "fstab").write_text(f"# {tmp_path}\n\n/dev/a / ext4\n/dev/b none swap\n{row}")
    (mounts := tmp_path / "mounts").write_text("")
    monkeypatch.setattr(object_store, "FSTAB", fstab, raising=False)
    monkeypatch.setattr(object_store, "MOUNTS", mounts, raising=False)

    def create(folder):
        object_store.connect(str(folder), "cluster", "n1").create()
        return (folder / "cluster").is_dir()

    for folder in place, link:
        with pytest.raises(Unavailable, match="the disk, which is not mounted"):
            create(folder)
    assert not any(place.iterdir()) and create(beside)
    mounts.write_text(row)
    assert create(place)


def test_nothing_is_left_to_the_roots_disk_however_full_the_datas_is_until_a_person_says_so(play):  # noqa: F811
    async def script(scene):
        scene.start_archivers(root_device=scene.folder.stat().st_dev)
        scene.set("never-mounted")
        earlier = scene.markers()
        await scene.until(lambda: scene.archives.created)
        for disk in scene.stage.disks.values():
            disk.capacity //= 100
        for _ in range(200):
            scene.stage.write()
        duties = [one._moving for one in scene.archivers.values()]
        duties.append(scene.archivers[scene.stage.leader]._gathering)

        def all_refuse():
            return all("is on the root file system" in duty.failure for duty in duties)

        await scene.until(lambda: all_refuse() or scene.markers() != earlier or scene.archives.gathered)
        assert scene.markers() == earlier and not scene.archives.gathered
        assert [f"touch {scene.folder}/never-mounted/test/on-root" in one for one in scene.troubles] == [
            True
        ] * 3
        (scene.folder / "never-mounted/test/on-root").touch()
        await scene.fill(1)
        await scene.until(lambda: scene.archives.gathered and not scene.troubles)
        assert scene.markers() > earlier

    play(script)


def test_segments_leave_at_once_for_an_archive_that_is_mounted(play):  # noqa: F811
    async def script(scene):
        scene.start_archivers(root_device=scene.folder.stat().st_dev + 1)
        scene.set("mounted")
        earlier = scene.markers()
        await scene.fill(10)
        assert scene.markers() > earlier

    play(script)
