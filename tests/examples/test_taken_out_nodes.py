"""No shipped policy restarts or fences a node that someone else has taken out of service."""

import pytest

from galewatch.gate import records
from galewatch.policy.inventory import Host, Patch
from galewatch.policy.source_labels import TAKEN_OUT
from tests.examples.playback import Story, prometheus_with
from tests.examples.stories import DOWN, kube, node, ready, without_honor_labels


def cordon(site):
    host = Host("h1", "r1", labels={"role": "worker", TAKEN_OUT: "cordoned"})
    site.order(records.Change(records.pack_patch(Patch([host]))))


def both_fail(runbook, kind, **symptoms):
    """Both h1 and h2 have the symptom, and someone has taken h1 out."""
    return Story(runbook, kind, 12, **symptoms)


DEAD = {f"{host} Ready": DOWN for host in ("h1", "h2")}
DEAD_BY_METRICS = ready(h1={0: 1, 3: 0}, h2={0: 1, 3: 0})
SIGNS = [
    {kube("node_spec_unschedulable", node="h1"): {0: 0, 2: 1}, kube("node_spec_unschedulable", node="h2"): 0},
    {kube("node_spec_taint", node="h1", key="ToBeDeletedByClusterAutoscaler"): 1},
    {kube("node_deletion_timestamp", node="h1"): 1_700_000_000},
]
WANTS_REBOOT = {node("reboot_required", host): {0: 0, 2: 1, 5: 0} for host in ("h1", "h2")}
STORIES = [
    both_fail("fence-node", "fence", nodes=DEAD, steps={1: cordon}),
    both_fail("restart-then-drain", "restart_kubelet", nodes=DEAD, steps={1: cordon}),
    both_fail("reboot-window", "reboot", metrics=WANTS_REBOOT, steps={1: cordon}, starts="2027-01-09T02:00Z"),
    *(both_fail("starter", "restart_kubelet", metrics=DEAD_BY_METRICS | sign) for sign in SIGNS),
    both_fail(
        "starter",
        "restart_kubelet",
        metrics={without_honor_labels(name): values for name, values in (DEAD_BY_METRICS | SIGNS[0]).items()},
    ),
]
DEADLOCK = Story(
    "drain-and-power-cycle", "", 12, nodes={"h1 KernelDeadlock": {0: False, 2: True}}, steps={1: cordon}
)


@pytest.fixture(scope="module")
def play(tmp_path_factory):
    with prometheus_with([*STORIES, DEADLOCK], tmp_path_factory.mktemp("prometheus")) as play:
        yield play


@pytest.mark.parametrize("story", STORIES, ids=lambda story: story.runbook)
def test_3016_only_the_node_that_failed_by_itself_is_acted_on(play, story):
    actions = play(story).actions.values()
    assert {action.target for action in actions} == {"h2"} and story.name in {
        action.kind for action in actions
    }


def test_3016_a_cordoned_node_that_deadlocks_is_drained_and_not_power_cycled(play):
    assert [action.kind for action in play(DEADLOCK).actions.values()] == ["drain_for_reset"]
