"""Members that start before the recovered log has been copied to them, as pods do."""

import shutil

from tests.cluster import running_cluster
from tests.operations.stage import faulty, ok
from tests.programs import eventually


def test_they_found_no_log_and_revive_no_token_and_take_the_log_later(tmp_path):
    with running_cluster(tmp_path) as cluster:
        names, folder, first_token = list(cluster.running), cluster.folder, cluster.access["token"]

        def kill_all():
            for name in names:
                cluster.kill(name)

        def start_all():
            for name in names:
                cluster.start(name)

        def all_wait():
            return all("the recovered log" in str(cluster.status(name)["waiting_for"]) for name in names)

        cluster.send(faulty("h1"))
        drain = cluster.decided("drain_host", "h1")
        kill_all()
        sources = [f"--data={folder / 'data' / name}" for name in names]
        ok(None, "recover", folder, *sources, "--yes", "--revoke-tokens")
        (folder / "recovered").rename(late := tmp_path / "late")
        for _ in range(2):  # The second time, they have files of the new generation.
            start_all()
            eventually(all_wait, "the members to say what they lack")
            assert cluster.http("GET", "/v1/tokens", token=first_token)[0] == 503
            assert all_wait()
            kill_all()
        for name in names:
            shutil.copytree(late, folder / "data" / name / "recovered")
        start_all()
        cluster.wait_ready()
        assert cluster.decisions()[0]["position"] == drain["position"]
        assert cluster.ask("GET", "/v1/tokens", token=first_token)[0] == 401
