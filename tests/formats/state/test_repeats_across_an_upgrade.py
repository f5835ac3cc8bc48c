"""What a client got from 0.5.0 means the same afterwards, also on a cluster that had been recovered."""

import json
import struct
import time

from tests.formats.fixtures import at_its_ports, expected, later_target, started, target_port
from tests.formats.freeze_source import COMMIT
from tests.programs import released
from tests.system.repairs import succeeds

RESENT = [
    ("/v1/release", {"target": "s5", "key": "service"}),
    ("/v1/release", {"target": "t1", "key": "tenant"}),
    (
        "/v1/settings",
        {"name": "reasoner", "value": '{"median_s": 0.1, "p99_s": 0.3, "error": 0}', "key": "r"},
    ),
]


def hold_both(cluster):
    for target in "s5", "t1":
        cluster.json("POST", "/v1/hold", {"target": target})


def test_resent_orders_take_no_effect_and_series_numbers_still_count(tmp_path):
    with (
        at_its_ports("0.5.0-backup", tmp_path) as folder,
        later_target(expected(folder), target_port(folder)),
    ):
        with released(COMMIT):
            succeeds("recover", folder, "--data", folder / "backup", "--yes")
        with released(COMMIT), started(folder) as cluster:
            hold_both(cluster)
            for path, order in RESENT:
                cluster.json("POST", path, order)
            hold_both(cluster)
            later = cluster.json("POST", "/v1/settings", {"name": "reasoner", "value": '{"median_s": 0.2}'})
            asked = json.dumps([{"signal": "hw_errors", "host": "h7"}]).encode()
            (number,) = cluster.json("POST", "/v1/series?bits=64", asked)

        with started(folder) as cluster:
            for path, order in RESENT:
                cluster.json("POST", path, order)
            assert {"s5", "t1"} <= {hold["target"] for hold in cluster.json("GET", "/v1/controls")["holds"]}
            assert cluster.json("GET", "/v1/settings")["reasoner"]["value"] == later["value"]
            headers = {"Content-Type": "application/vnd.galewatch.columns.v2"}
            stored = cluster.json(
                "POST", "/v1/events", struct.pack("<ddQ", time.time(), 0, number), headers=headers
            )
            assert cluster.lines(f"/v1/log?from={stored['first']}&limit=1")[0]["event"]["host"] == "h7"
