"""A guard that is written with `is: firing` passes for a symptom."""

from tests.gate.rig import Rig
from tests.known_bugs.staging import given, with_control

POLICY = b"""format: 1
signals: {hw_errors: {of: host}, up: {of: host}}
conditions:
  faulty: {signal: hw_errors, fires: {above: 10}, clears: {below: 1}}
  node_up: {signal: up, fires: {above: 0.5}, clears: {below: 0.5}}
  node_down: {signal: up, fires: {below: 0.5}, clears: {above: 0.5}}
actions:
  reboot: {target: host, when: [{condition: faulty, is: firing}, {condition: %s}]}
rules: {one: {type: budget, action: reboot, per: fleet, share: 0, at_least: 1}}
"""


@with_control("guard", b"node_down, is: clear", b"node_up, is: firing", "2306: the guard refunds the budget")
def test_2306_a_reboot_keeps_its_place_while_its_node_is_down(guard):
    rig = Rig(POLICY % guard)
    for host in "h1", "h11":
        rig.send("up", 1, 1, 1, host=host)
    rig.fail("h1")
    given(rig.vote("reboot", "h1") == ["act"])
    rig.finish()
    rig.send("up", 0, 0, 0, host="h1")
    rig.wait(2)
    rig.fail("h11")
    assert rig.vote("reboot", "h11") == ["one"]
