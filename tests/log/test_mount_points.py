"""Members on one host share any folder, so only the host can say that a mount is missing."""

import pytest

from galewatch.errors import Unavailable
from galewatch.log import object_store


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
