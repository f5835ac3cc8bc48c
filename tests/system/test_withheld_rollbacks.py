"""On real processes, a rollback is withheld and paged only if the log cannot show that it is right."""

import time

from tests.cluster import running_cluster, small_inventory
from tests.gate.deploys.test_replaced_in_turn import deleting_pods
from tests.ingest.decoding import attributes
from tests.operations.stage import running_target
from tests.programs import eventually
from tests.system.repairs import succeeds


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


def test_pods_that_are_replaced_get_a_rollback_or_a_true_page(tmp_path):
    """Three services have two pods each. Those of s10 fire and are replaced in turn. The first of s1 leaves
    an heir that is never heard. Those of s20 fell silent before the deploy, and their errors come late."""

    def pod(name):
        return {"id": name, "host": f"h{name[-1]}", "version": name[:2]}

    def scrape(service, value, *names, ts=None):
        events = [{"signal": "error_rate", "service": service, "instance": name} for name in names]
        cluster.send([event | {"ts": ts or time.time(), "value": value} for event in events])

    def replace_pods(service, old, new):
        update = {"service": service, "version": "v2", "instances": list(map(pod, new)), "remove": old}
        cluster.json("PATCH", "/v1/inventory", {"updates": [update]})

    def deploy(service):
        cluster.send([{"ts": time.time(), "signal": "deploy", "service": service, "text": "v2"}])
        replace_pods(service, old_pods, new_pods)

    def paged_while_failing():
        scrape("s20", 0.4, *new_pods)
        pages = cluster.json("GET", "/v1/overview")["pages"]
        return [page["key"] for page in pages if "to s20 " in page["summary"] and not page["resolved"]]

    def is_cut_short():
        return any(page["key"] == "deploy cut short" for page in cluster.json("GET", "/v1/overview")["pages"])

    def rolled_back():
        decisions = (decision for decision in cluster.decisions() if decision["kind"] == "rollback_deploy")
        return [decision["subject"] for decision in decisions if decision["outcome"] == "act"]

    old_pods, new_pods, inventory = ["v1-1", "v1-2"], ["v2-1", "v2-2"], small_inventory()
    for service in (inventory["services"][number] for number in (1, 10, 20)):
        del service["hosts"]
        service["instances"] = list(map(pod, old_pods))
    (tmp_path / "policy.yaml").write_bytes(deleting_pods())
    with (
        running_target() as target,
        running_cluster(tmp_path, inventory=inventory, actuator=target.url) as cluster,
    ):
        eventually(lambda: cluster.json("GET", "/v1/controls")["actuator"], "an executor to connect")
        deploy("s10")
        for failing, other, successor in ("v2-1", "v2-2", "v2-3"), ("v2-2", "v2-3", "v2-4"):
            for _ in range(3):
                scrape("s10", 0, other)
            for _ in range(3):
                scrape("s10", 0.4, failing)
            replace_pods("s10", [failing], [successor])
        for _ in range(3):
            scrape("s10", 0, "v2-3", "v2-4")

        for _ in range(3):
            scrape("s1", 0, *old_pods)
        deploy("s1")
        for _ in range(3):
            scrape("s1", 0.4, "v2-1")
        replace_pods("s1", ["v2-1"], ["v2-3"])
        succeeds("policy", "apply", tmp_path / "policy.yaml", "--yes", "-c", cluster.folder)
        eventually(lambda: scrape("s1", 0.4, "v2-2") or rolled_back(), "the rollback")

        silent_from = time.time() - 20
        for age_s in 3, 2, 1:
            scrape("s20", 0, *old_pods, ts=silent_from - age_s)
        deploy("s20")
        eventually(lambda: paged_while_failing() == ["deploy cannot tell"], "the page")
        for second in range(20):
            scrape("s20", 0.4, *old_pods, ts=silent_from + second)
        cluster.decided("rollback_deploy", "s20", "no_action")
        eventually(lambda: paged_while_failing() == ["deploy look-alike"], "the page to change")
        eventually(is_cut_short, "the page of s10")
        assert rolled_back() == ["s1"]
        evictions = [decision for decision in cluster.decisions() if decision["kind"] == "delete_pod"]
        assert evictions and "v2-3" not in str(evictions)
