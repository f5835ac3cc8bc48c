"""On real processes, a deploy notice with no time gets a page in place of a rollback, and `doctor` warns."""

import time

from tests.cluster import running_cluster, small_inventory
from tests.ingest.decoding import attributes
from tests.operations.stage import running_target
from tests.programs import eventually


def test_only_the_deploy_with_a_dated_notice_is_rolled_back(tmp_path):
    def scrape(value):
        events = [
            {"ts": time.time(), "signal": "error_rate", "service": service["id"], "host": host}
            | {"value": value * (service["id"] in ("s1", "s20"))}
            for service in inventory["services"]
            for host in service["hosts"]
        ]
        cluster.send(events)

    def notice(service, **fields):
        record = {"eventName": "deploy", "body": {"stringValue": "v2"}, **fields}
        logs = [{"logRecords": [record | {"attributes": attributes(service=service)}]}]
        body, headers = {"resourceLogs": [{"scopeLogs": logs}]}, {"Content-Type": "application/json"}
        cluster.json("POST", "/v1/logs", body, headers=headers)

    def paged_while_failing():
        scrape(0.4)
        pages = cluster.json("GET", "/v1/overview")["pages"]
        return [page["summary"] for page in pages if page["key"] == "deploy cannot tell"]

    def rolled_back():
        return [decision["subject"] for decision in cluster.decisions() if decision["outcome"] == "act"]

    inventory = small_inventory()
    with (
        running_target() as target,
        running_cluster(tmp_path, inventory=inventory, actuator=target.url) as cluster,
    ):
        eventually(lambda: cluster.json("GET", "/v1/controls")["actuator"], "an executor to connect")
        for _ in range(3):
            scrape(0)
        notice("s1")
        notice("s20", timeUnixNano=str(time.time_ns()))
        checks = {check["name"]: check["detail"] for check in cluster.json("GET", "/v1/doctor")["checks"]}
        assert "s1 had such a notice" in checks["signals"] and "s20" not in checks["signals"]
        (summary,) = eventually(paged_while_failing, "the page")
        assert "to s1 " in summary and "`timeUnixNano`" in summary
        assert eventually(lambda: paged_while_failing() and rolled_back(), "the rollback") == ["s20"]
