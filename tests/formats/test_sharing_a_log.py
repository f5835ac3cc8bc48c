"""Orders, reads, backups and a full disk, while a real 0.10.0 and this release share one log."""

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
from tests.system.repairs import galewatch, succeeds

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


def test_either_release_gives_a_token_only_the_rights_that_were_asked_for(cluster):
    wanted = [("operate", None), ("operate", ["team=pay"]), ("admin", None)]

    def create_each(prefix):
        for number, (role, select) in enumerate(wanted):
            words = ["--role", role, *(["--select", *select] if select else [])]
            succeeds("token", "create", f"{prefix}{number}", *words, "-c", cluster.client)

    create_each("before")
    upgrade_three(cluster)
    create_each("during")
    listed = cluster.json("GET", "/v1/tokens")[1:]
    assert [(*token["roles"], token.get("select")) for token in listed] == 2 * wanted


def test_a_cluster_of_0_9_0_is_not_asked_for_an_operator_whom_the_upgrade_would_make_an_admin(tmp_path):
    with ExitStack() as stack:
        with released(COMMITS["0.9.0"]):
            cluster = stack.enter_context(running_cluster(tmp_path))
        assert galewatch("token", "create", "ada", "--role", "operate", "-c", cluster.client).returncode
        assert "ada" not in [token["name"] for token in cluster.json("GET", "/v1/tokens")]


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
