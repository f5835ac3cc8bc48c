"""Made the `0.7.0-*.tar.xz` fixtures: folders of 0.7.0, with what it had told clients in `expected.json`.

Run it with that release's Python, in a checkout of its source:

    PYTHONPATH=. python -P PATH/TO/freeze_0_7_0.py NAME OUT.tar.xz

Every fixture has lived through 0.6.0's story, and then through facts and faults of labelled series.
"""

from galewatch.cluster.config import load_cluster
from tests.cluster import samples
from tests.formats import freeze_0_5_0
from tests.formats import freeze_0_6_0 as before
from tests.formats.freeze_0_6_0 import archive, early, killed, stopped
from tests.programs import eventually
from tests.system.repairs import succeeds

FIRST_PORT = 61_100
WORKERS = "n6", "n7"


def burn_in(host, test, value):
    return samples("burn_in", value, 1, host=host, labels={"test": test})


def disk_errors(host, device, value):
    return samples("hw_errors", value, host=host, labels={"device": device})


def story(cluster, told):
    """Two tests run on h27, whose errors they explain. Two disks of h97 have failed, and it is drained."""
    before.story(cluster, told)
    cluster.send(burn_in("h27", "memory", 1) + burn_in("h27", "disks", 1))
    cluster.send(disk_errors("h97", "sda", 50) + disk_errors("h97", "sdb", 50))
    cluster.ended(cluster.decided("drain_host", "h97"))


def backup(cluster, told):
    """No data folders, but `backup/`, which `galewatch backup` made in mid-action between seals."""
    killed(cluster, told)
    succeeds("backup", cluster.folder / "data/n2", cluster.folder / "backup")
    return "backup"


def workers(cluster, told, host="127.0.0.1", offset=100):
    """Killed in mid-action. Two machines were added to zone 0, and reason in place of its member."""
    for number, name in enumerate(WORKERS):
        port = load_cluster(cluster.folder).machines[0].port + offset + 20 * number
        succeeds("machine", "add", f"{name}={host}:{port}", "--zone", 0, "-c", cluster.folder)
        cluster.start(name)

    def voting():
        listed = cluster.json("GET", "/v1/machines")
        return {one["machine"]["name"] for one in listed if one["voting"] and one["groups"]}

    eventually(lambda: voting() >= set(WORKERS), "the workers to take their share")
    freeze_0_5_0.next_seal(cluster)
    before.begin_a_rollback(cluster)
    freeze_0_5_0.last_moments(cluster, told)
    freeze_0_5_0.begin_two_drains(cluster)
    freeze_0_5_0.note_answers(cluster, told)


FIXTURES = stopped, early, killed, backup, archive, workers
"""`workers` comes last, since it also takes the next hundred ports."""

if __name__ == "__main__":
    freeze_0_5_0.main(FIXTURES, FIRST_PORT, story)
