"""Made the `0.6.0-*.tar.xz` fixtures: folders of 0.6.0, with what it had told clients in `expected.json`.

Run it with that release's Python, in a checkout of its source into which today's `freeze_0_5_0.py` is copied:

    PYTHONPATH=. python -P PATH/TO/freeze_0_6_0.py NAME OUT.tar.xz

Every fixture has lived through 0.5.0's story, and then through rollouts of services that list instances.
"""

import time

from tests.cluster import samples
from tests.formats import freeze_0_5_0 as before
from tests.formats.freeze_0_5_0 import Target, deploy, errors, note_answers
from tests.programs import eventually

FIRST_PORT = 1100


def pods(service, version):
    return [f"{service}-{version}-{n}" for n in range(3)]


def pod_errors(service, version, value):
    each = (samples("error_rate", value, service=service, instance=pod) for pod in pods(service, version))
    return [event for events in each for event in events]


def roll_out(cluster, service, version, value):
    """Every instance is replaced, and the new ones report this error rate."""
    instances = [
        {"id": pod, "host": f"h{90 + n}", "version": version} for n, pod in enumerate(pods(service, version))
    ]
    listed = {"id": service, "group": "g0", "tenant": "t0", "version": version, "instances": instances}
    if version != "v1":
        cluster.send(deploy(service, version))
    cluster.json("PATCH", "/v1/inventory", {"services": [listed]})
    cluster.send(pod_errors(service, version, value))
    time.sleep(0.3)


def story(cluster, told):
    """`hotfixed` failed on v2 and `steady` did not. Both run v3, and are well so far."""
    before.story(cluster, told)
    for service in "hotfixed", "steady":
        roll_out(cluster, service, "v1", 0)
    cluster.json("POST", "/v1/hold", {"target": "hotfixed"})
    for service, on_v2 in ("hotfixed", 1), ("steady", 0):
        roll_out(cluster, service, "v2", on_v2)
        roll_out(cluster, service, "v3", 0)
    told["release"] = {"target": "hotfixed", "key": "the hotfix is out"}
    cluster.json("POST", "/v1/release", told["release"])


def begin_a_rollback(cluster):
    cluster.send(deploy("s75", "v2") + errors("s75", 1))
    eventually(lambda: any(call["target"] == "s75" for call in Target.executed), "the rollback's call")


def stopped(cluster, told):
    before.stopped(cluster, told)


def early(cluster, told):
    begin_a_rollback(cluster)
    before.early(cluster, told)


def killed(cluster, told):
    begin_a_rollback(cluster)
    before.killed(cluster, told)


def backup(cluster, told):
    begin_a_rollback(cluster)
    return before.backup(cluster, told)


def archive(cluster, told):
    before.archive(cluster, told)


def crashing(cluster, told):
    """An edit made a waiting undrain of h63 stricter. Since its hold-down ended, every gate raises on every
    record, and the log sets one entry aside after another."""

    def edit(*changes):
        policy = cluster.json("GET", "/v1/policy")
        text = policy["text"]
        for old, new in changes:
            assert old in text, old
            text = text.replace(old, new)
        cluster.json("PUT", f"/v1/policy?replaces={policy['version']}", text.encode())

    before.last_moments(cluster, told)
    before.next_seal(cluster)
    edit(("seconds: 0.1", "seconds: 20"))
    before.drain(cluster, "h63")
    cluster.send(samples("hw_errors", 0, host="h63"))
    cluster.decided("undrain_host", "h63", "blocked")
    clear = "{condition: host_faulty, is: clear}"
    passes = "passes: {signal: self_test, fires: {above: 0.5}, clears: {below: 0.5}}"
    edit(
        (f"when: [{clear}]", f"when: [{clear}, {{condition: passes, is: firing}}]"),
        ("\nsignals:\n", "\nsignals:\n  self_test: {of: host}\n"),
        ("\nconditions:\n", f"\nconditions:\n  {passes}\n"),
    )
    note_answers(cluster, told)
    output = cluster.folder.with_name("n1.log")
    eventually(lambda: output.read_text().count("has begun") + output.read_text().count("failed on") > 12, "")


FIXTURES = stopped, early, killed, backup, archive, crashing

if __name__ == "__main__":
    before.main(FIXTURES, FIRST_PORT, story)
