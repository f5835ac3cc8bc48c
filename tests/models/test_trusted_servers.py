"""`OPENAI_API_KEY` goes to the servers that were given to `init`, for as long as the cluster lasts."""

from galewatch.cli.machine.grow import _rewrite
from galewatch.cluster.config import Cluster, Machine, ModelSettings, ReasonerSettings, load_cluster
from galewatch.cluster.folder import write_cluster
from galewatch.replica.models.setting import url_with_key


def test_5085_a_folder_that_is_rewritten_still_trusts_its_models_server(tmp_path, monkeypatch):
    monkeypatch.setenv("OPENAI_API_KEY", "key")
    reasoner = ReasonerSettings(models=(ModelSettings("http://model.example/v1"),))
    machines = {f"n{zone}": Machine(f"n{zone}", f"10.0.0.{zone}", 7000, zone, True) for zone in range(5)}
    write_cluster(tmp_path, Cluster(1, "id", list(machines.values()), "token", "secret", False, reasoner))
    _rewrite(tmp_path, machines)
    assert url_with_key(tmp_path, reasoner, 0, load_cluster(tmp_path).reasoner).password == "key"
