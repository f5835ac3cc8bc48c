"""At each stage of an upgrade from a real 0.10.0, one machine dies, and the other four go on deciding."""

import asyncio
from contextlib import ExitStack, contextmanager

from tests.cluster import running_cluster, webhook
from tests.formats.full_disk import start_with_no_room_for_seals
from tests.formats.test_beside_a_release import COMMITS, PREVIOUS, said
from tests.programs import eventually, released
from tests.system.repairs import drain

COMMIT = COMMITS[PREVIOUS]


@contextmanager
def two_upgraded_and_n5_dead(commit, folder):
    with webhook() as target, ExitStack() as stack:
        with released(commit):
            cluster = stack.enter_context(running_cluster(folder, actuator=target.url))
        drain(cluster, "h0")
        for name in "n1", "n2":
            asyncio.run(cluster.stop(name))
            cluster.start(name)
        cluster.kill("n5")
        cluster.usual = "n4"
        yield cluster, target


def test_four_machines_decide_before_during_and_after_the_hand_over(tmp_path):
    with two_upgraded_and_n5_dead(COMMIT, tmp_path) as (cluster, target):
        said(cluster, ["n1", "n2"], "the replicas are waiting for")
        drains = [drain(cluster, "h10")]
        log = cluster.lines(f"/v1/log?from={drains[0]['position']}&limit=100000")
        assert not [one for one in log if one["type"] == "join" and one["worker"] in ("n1", "n2")]

        with released(COMMIT):
            cluster.start("n5")
        cluster.kill("n3")
        start_with_no_room_for_seals(cluster, "n3")  # So it completes the fence, and never the hand-over.
        said(cluster, ["n3"], "No space left")
        cluster.kill("n3")
        drains.append(drain(cluster, "h20"))

        cluster.start("n3")
        cluster.usual = "n1"
        eventually(lambda: all(cluster.status(name)["ready"] for name in ("n1", "n2")), "the hand-over")
        cluster.kill("n3")
        drains.append(drain(cluster, "h30"))
        assert all(one in cluster.decisions() for one in drains)
        assert [call["target"] for call in target.executed] == ["h0", "h10", "h20", "h30"]
