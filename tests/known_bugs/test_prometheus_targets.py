"""What discovery from Prometheus's targets is known to get wrong."""

import pytest

from tests.discovery.test_partial_targets import Following, apps, instances_of, target
from tests.gate.rig import Rig


def bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@bug("bug 440: a host that is given a name is a new host, with no facts")
def test_a_host_under_test_is_not_drained_when_a_target_gives_it_a_name():
    rig = Rig()
    rig.patch(hosts=[{"id": "10.0.0.19", "rack": "r0"}])
    rig.send("burn_in", 1, host="10.0.0.19")
    # The patch that the follower makes.
    rig.patch(
        hosts=[{"id": "box19", "rack": "r0", "aliases": ["10.0.0.19"]}], remove={"hosts": ["10.0.0.19"]}
    )
    rig.fail("box19")
    assert "act" not in rig.vote("drain_host", "box19")


@bug("bug 437: a removed job's instances count against a majority for ten minutes")
def test_a_removed_blue_job_does_not_outvote_green(monkeypatch):
    following = Following(monkeypatch)
    blue = [target("blue", f"box{n}:81", service="web") for n in range(3)]
    green = [target("green", f"box{n}:81", service="web") for n in range(3, 6)]
    for listed in blue, blue + green, green:
        following.read(apps() + listed)
    assert instances_of(following.read(apps() + green, 60), "web") == {"box3", "box4", "box5"}


@bug("bug 438: a dead scraped instance stays ready, and the probed one is never ready")
def test_a_probed_instance_is_ready_when_its_scraped_peer_is_dead(monkeypatch):
    following = Following(monkeypatch)
    probe = target("blackbox", "box6:5432", host="box6", service="db")
    for health in "up", "down", "down":
        following.read([*apps(), probe, target("db", "box1:81", health, service="db")])
    assert "box6" in following.ready("db")
