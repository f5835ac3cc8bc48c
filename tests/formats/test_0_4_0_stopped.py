"""Data that a release wrote, and closed in good order, opens whole in every later one."""

import json
import shutil

from msgspec.structs import replace

from galewatch.cluster.config import PORTS_PER_MACHINE, load_cluster
from galewatch_lab.bench.ports import free_ports
from tests.cluster import samples, webhook
from tests.formats.checks import check_filters
from tests.formats.fixtures import rewrite, started, unpack
from tests.formats.freeze_0_4_0 import BATCH, digest


def test_the_machines_start_and_remember_everything(tmp_path):
    folder = unpack("0.4.0", tmp_path)
    expected = json.loads((folder / "expected.json").read_text())
    shutil.rmtree(folder / "data/n2/gate")
    port = free_ports(5 * PORTS_PER_MACHINE)
    moved = [replace(m, port=port + m.zone * PORTS_PER_MACHINE) for m in load_cluster(folder).machines]
    with webhook() as target:
        rewrite(folder, machines=moved, actuator=target.url)
        with started(folder) as cluster:
            assert digest(cluster.lines(f"/v1/log?limit={expected['entries']}")) == expected["log"]
            for name in "n1", "n2":
                assert cluster.decisions(on=name)[: len(expected["decisions"])] == expected["decisions"]
            check_filters(cluster, expected["decisions"])
            assert cluster.json("POST", "/v1/events?producer=frozen&seq=1", BATCH) == expected["stored"]
            assert cluster.json("POST", "/v1/actions", expected["request"]) in expected["decisions"]
            cluster.json("POST", "/v1/resume")  # At other addresses, it takes itself for a copy.

            cluster.send(samples("hw_errors", 0, host="h15") + samples("hw_errors", 50, host="h15"))
            cluster.send(samples("hw_errors", 50, host="h35"))
            assert cluster.ended(cluster.decided("drain_host", "h35")) == "done"
            assert [call["target"] for call in target.executed] == ["h35"]
