"""When a host's instances leave the inventory, what their series said of the host is forgotten."""

import pytest

from tests.gate.orders.test_each_persons_word import POLICY, SPARE, Mounts
from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control
from tests.known_bugs.test_disagreements import bug
from tests.runbooks.test_episodes import UNDRAIN
from tests.runbooks.test_outcomes import FAULTY, WHEN

FORGOTTEN = bug("2240: after an absence, a veto waits only for its host's own series")


@pytest.mark.parametrize(
    "leaving", ["nothing", pytest.param("instance", marks=FORGOTTEN), pytest.param("host", marks=FORGOTTEN)]
)
def test_2240_a_veto_waits_for_the_instances_series_that_fired(leaving):
    def fill(mount, used):
        rig.send("used", *[used] * 3, service=service, host="spare", labels={"mount": mount})

    rig = Mounts(POLICY.replace("used: {of: host}", "used: {of: instance}"))
    rig.move(service := min(rig.gate.world.targets["service"]), "spare", "h1")
    fill("a", 1)
    given(rig.offer("a"))
    rig.cancel("ada")
    if leaving != "nothing":
        rig.move(service, "h1")
    if leaving == "host":
        given(not rig.patch(remove={"hosts": ["spare"]}).error)
    rig.wait(700)
    rig.patch(hosts=[SPARE])
    rig.move(service, "spare", "h1")
    rig.wait(11)
    given(rig.standing())
    fill("b", 0)
    rig.wait(11)
    fill("a", 1)
    assert not rig.offer("a")


@with_control("instances", "stay", "leave", "2330: instances that leave are taken to have left for the drain")
def test_2330_a_host_that_never_came_back_from_its_reboot_stays_drained(instances):
    text = FAULTY.replace("busy: {of: host}", "busy: {of: instance}")
    reboot = f"reboot: {{{WHEN.replace('bad', 'busy')}, settles_s: 60}}"
    rig = Rig(f"{text}  drain: {{{WHEN}}}\n  {UNDRAIN}\n  {reboot}\n".encode())
    rig.patch(hosts=[{"id": "new", "rack": "r0"}])
    service = min(rig.gate.world.targets["service"])
    rig.move(service, "new", "h1")
    rig.fail("new")
    rig.do("drain", "new")
    rig.send("busy", 50, 50, 50, service=service, host="new")
    rig.do("reboot", "new")
    rig.wait(300)
    if instances == "leave":
        rig.move(service, "h1", "h2")
    rig.heal("new")  # A sensor outside the host reads healthy, as one of heat does once it is off.
    assert "act" not in rig.vote("undrain", "new")
