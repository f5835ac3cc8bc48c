"""Claims that come in one round are all judged before any is cancelled."""

from galewatch.gate import records
from tests.gate.commons.test_pools import ONE_A_POOL, Pools, host
from tests.gate.rig import ACTUATOR
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("two pending actions that block each other are both cancelled")
def test_of_two_actions_that_have_come_to_block_each_other_one_goes_ahead():
    rig = Pools(ONE_A_POOL)
    rig.read(0, "a0", "b0")
    actions = [(rig.vote("drain", name), rig.last_act())[1] for name in ("a0", "b0")]
    rig.patch(hosts=[host("a0", "x"), host("b0", "x")])
    claims = [records.Claim(action.id, action.attempt, "e", 0, actuator=ACTUATOR) for action in actions]
    rig.record(records.Steps(claims))
    assert sorted(action.state for action in actions) == ["cancelled", "claimed"]
