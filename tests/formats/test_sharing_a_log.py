"""Orders, reads, backups and a full disk, while a real 0.9.0 and this release share one log."""

import asyncio
import shutil
from contextlib import ExitStack

import pytest

from galewatch.errors import InvalidInput
from galewatch.recovery.backup import back_up
from tests.cluster import running_cluster, samples
from tests.formats.full_disk import make_room, start_with_no_room_for_seals
from tests.formats.test_beside_a_release import COMMITS, PREVIOUS, said
from tests.programs import eventually, released

COMMIT = COMMITS[PREVIOUS]


@pytest.fixture
def cluster(tmp_path):
    with ExitStack() as stack:
        with released(COMMIT):
            started = stack.enter_context(running_cluster(tmp_path))
        yield started


def upgrade_three(cluster):
    for name in (names := ("n1", "n2", "n3")):
        asyncio.run(cluster.stop(name))
        cluster.start(name)
    eventually(lambda: all(cluster.status(name)["ready"] for name in names), "the hand-over")
    cluster.usual = "n1"


def test_an_old_members_backup_is_refused_or_recovers_up_to_the_hand_over(cluster, tmp_path):
    cluster.json("POST", "/v1/hold", {"target": "h4"})
    upgrade_three(cluster)
    head = cluster.status()["head"]
    eventually(lambda: cluster.status("n5")["head"] > head, "n5 to have the hand-over")
    with pytest.raises(InvalidInput, match="no seal from after the upgrade's hand-over"):
        back_up(data := cluster.folder / "data" / "n5", tmp_path / "refused")

    for name in cluster.names:
        cluster.kill(name)
    data.rename(left := tmp_path / "left")
    shutil.rmtree(data.parent)
    asyncio.run(cluster.command("recover", cluster.folder, "--data", left, "--yes"))
    for name in cluster.names:
        cluster.start(name)
    cluster.wait_ready()
    assert [one["target"] for one in cluster.json("GET", "/v1/controls")["holds"]] == ["h4"]


def test_a_token_that_the_old_release_would_misread_waits_for_the_last_member(cluster):
    upgrade_three(cluster)
    scoped = {"name": "ada", "roles": ["operate"], "select": ["team=pay"]}
    status, answer = cluster.http("POST", "/v1/tokens", scoped)[:2]
    assert status == 503 and "all five log members" in str(answer)
    cluster.json("POST", "/v1/tokens", {"name": "root", "roles": ["admin"]})
    for name in "n4", "n5":
        asyncio.run(cluster.stop(name))
        cluster.start(name)
    cluster.wait_ready()
    cluster.json("POST", "/v1/tokens", scoped)
    listed = cluster.json("GET", "/v1/tokens", on="n5")
    assert [(token["roles"], token.get("select")) for token in listed[1:]] == [
        (["admin"], None),
        (["operate"], ["team=pay"]),
    ]


def test_this_releases_command_lifts_a_hold_while_the_old_one_serves(cluster):
    cluster.json("POST", "/v1/hold", {"target": "h4"})
    asyncio.run(cluster.command("release", "h4", "--cluster", cluster.client))
    assert not cluster.json("GET", "/v1/controls")["holds"]


def test_the_old_release_goes_on_deciding_while_an_upgraded_member_has_no_room(cluster):
    for name in "n1", "n2":
        asyncio.run(cluster.stop(name))
        cluster.start(name)
    cluster.kill("n3")
    start_with_no_room_for_seals(cluster, "n3")
    said(cluster, ["n3"], "No space left")
    cluster.send(samples("hw_errors", 50, host="h0"), on="n4")
    eventually(lambda: b"drain_host" in cluster.http("GET", "/v1/decisions", on="n4")[1], "a drain")

    make_room(cluster)
    eventually(lambda: all(cluster.status(name)["ready"] for name in ("n1", "n2", "n3")), "the hand-over", 90)
    assert b"drain_host" in cluster.ask("GET", "/v1/decisions", on="n3")[1]
