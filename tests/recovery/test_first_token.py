"""`recover --yes` keeps the token in client.json, under its name."""

from tests.cluster import running_cluster
from tests.operations.stage import galewatch, ok


def test_the_first_token_alone_is_kept_and_can_be_revoked_once(tmp_path):
    with running_cluster(tmp_path) as cluster:
        bob = ok(cluster, "token", "create", "bob", "--role", "admin").strip()
        for name in (names := list(cluster.running)):
            cluster.kill(name)
        sources = [f"--data={cluster.folder}/data/n{number}" for number in range(1, 6)]
        ok(None, "recover", cluster.folder, *sources, "--yes")
        for name in names:
            cluster.start(name)
        cluster.wait_ready()
        assert "admin" not in galewatch(cluster, "token", "list", f"--token={bob}").out
        ada = ok(cluster, "token", "create", "ada", "--role", "admin").strip()
        assert "admin-" not in ok(cluster, "token", "list")
        assert "is revoked" in ok(cluster, "token", "revoke", "admin", f"--token={ada}")
        assert "ada" not in galewatch(cluster, "token", "list").out
        assert "is revoked" not in galewatch(cluster, "token", "revoke", "admin", f"--token={ada}").out
