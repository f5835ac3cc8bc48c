"""A machine that cannot do its work pages for itself, with no help from the log."""

import os
import shutil
from pathlib import Path

import pytest

from tests.cluster import running_cluster, samples
from tests.executor.receiver import running_receiver
from tests.programs import eventually


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("troubles")
    shutil.copy(Path(__file__).with_name("planted.py"), folder / "sitecustomize.py")
    with pytest.MonkeyPatch.context() as patch, running_receiver() as pager:
        patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)
        with running_cluster(folder, extra=["--pager", pager.url]) as running:
            running.pager, running.plants = pager, folder
            yield running


def paged(cluster, key, machine):
    """Waits for a page about that trouble which names the machine."""

    def found():
        pages = (page for page in cluster.pager.taken if page["key"].startswith(f"trouble {key} "))
        return next((page for page in pages if machine in page["details"]["machines"]), None)

    return eventually(found, f"a page for {key} on {machine}")


def troubles(cluster, *names):
    return {trouble["key"] for name in names for trouble in cluster.status(name)["troubles"]}


@pytest.mark.parametrize(("process", "name"), [("log", "n2"), ("gate", "n3")])
def test_a_process_that_hangs_pages(cluster, process, name):
    with cluster.paused(process, name):
        page = paged(cluster, f"{process}_silent", name)
        assert page["summary"] == f"Galewatch on {name}: Its {process} process does not answer."
        assert f"{process}_silent" in troubles(cluster, name)
    eventually(lambda: not troubles(cluster, name), "the trouble to go")


def test_machines_that_have_lost_the_quorum_page(cluster):
    with cluster.paused("log", "n3", "n4", "n5"):
        for name in "n1", "n2":
            assert "no majority" in paged(cluster, "no_quorum", name)["summary"]
    eventually(lambda: not troubles(cluster, *cluster.names), "the troubles to go")


def test_a_failing_reasoner_pages_and_casts_no_vote(cluster):
    (down := cluster.plants / "reasoner-down").touch()
    cluster.send(samples("hw_errors", 50, host="h0"))
    failing = eventually(
        lambda: [name for name in cluster.names if "reasoner_failing" in troubles(cluster, name)], "a failure"
    )
    assert "the model is down" in paged(cluster, "reasoner_failing", failing[0])["summary"]
    assert "act" not in [decision["outcome"] for decision in cluster.decisions()]
    down.unlink()
    cluster.decided("drain_host", "h0")
    hosts = (f"h{number}" for number in range(1, 40))

    def has_gone():
        """Only a call that succeeds shows that, so each machine must be asked something."""
        cluster.send(samples("hw_errors", 50, host=next(hosts, "h0")))
        return not troubles(cluster, *cluster.names)

    eventually(has_gone, "the trouble to go")
