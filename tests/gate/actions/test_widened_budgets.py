"""A budget's share counts the hosts that actions have taken out, so one action can make room for another."""

import pytest

from tests.gate.rig import Rig

POLICY = """
format: 1
signals: {hung: {of: host}, busy: {of: host}}
conditions:
  is_hung: {signal: hung, fires: {above: 0.5}, clears: {below: 0.5}}
  is_busy: {signal: busy, fires: {above: 0.5}, clears: {below: 0.5}}
actions:
  reboot: {target: host, when: [{condition: is_hung, is: firing}]}
  restart: {target: host, when: [{condition: is_busy, is: firing}], stays_in_service: true}
rules:
  few: {type: budget, action: restart, per: %s, share: 0.5}
"""


@pytest.mark.parametrize("per", ["rack", "fleet"])
def test_a_need_is_woken_when_another_kind_takes_out_an_unready_host(per):
    hosts = [{"id": "well", "rack": "r0"}, {"id": "down", "rack": "r0", "ready": False}]
    rig = Rig((POLICY % per).encode(), {"hosts": hosts, "tenants": [], "services": []})
    rig.send("busy", 1, 1, 1, host="well")
    assert rig.vote("restart", "well") == ["few"]
    rig.send("hung", 1, 1, 1, host="down")
    rig.do("reboot", "down")
    rig.vote("restart", "well")
    assert rig.outcomes("restart", "well") == ["few", "act"]
