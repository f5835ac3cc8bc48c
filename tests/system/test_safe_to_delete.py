"""What `/v1/status` says just after a change, when a script would delete data on its word."""

from tests.cluster import running_cluster
from tests.programs import eventually


def test_no_machine_lets_a_former_archive_go_or_counts_a_lost_disk(tmp_path):
    (old := tmp_path / "old").mkdir()
    with running_cluster(tmp_path) as cluster:

        def said(field, names=cluster.names):
            return {cluster.status(on=name)[field] for name in names}

        cluster.json("POST", "/v1/settings", {"name": "archive", "value": str(old)})
        eventually(lambda: any(old.glob("*/sighting-*")), "the archive's first use")
        eventually(lambda: said("archive_moving") == {False}, "the end of the move")
        # This folder does not exist, so the move cannot end.
        cluster.json("POST", "/v1/settings", {"name": "archive", "value": str(tmp_path / "new")})
        assert said("archive_moving") == {True}

        eventually(lambda: said("fewest_copies") == {5}, "five copies")
        cluster.kill("n5")
        assert 5 not in said("fewest_copies", cluster.names[:4])
