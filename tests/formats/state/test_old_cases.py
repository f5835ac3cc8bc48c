"""Up to 0.7.0 a need's case had the fields of every state. It must rest on, or be decided a second time."""

import msgspec
import pytest

from galewatch.gate import checkpoint
from galewatch.gate.decider.cases import Blocked, Case, Dismissed, Escalated, Idle, Interrupted, LookAlike
from galewatch.policy.world import Need
from galewatch_compat import steps
from tests.gate.rig import Rig

NEED = Need("drain_host", "h0")
QUEUED = {"rule": "few", "queue": "budget few the fleet", "ticket": 7}
OPEN = {"slot": ["g/1", 5.0], "awaits": {"n1": 3}, "wake_at": 18.0}


@pytest.mark.parametrize(
    ("old", "state"),
    [
        (
            {"rests": "blocked", "blocked_since": 5.0, "parked": True, "was_backed": True, **QUEUED},
            Blocked(since=5.0, parked=True, was_backed=True, **QUEUED),
        ),
        ({"rests": "blocked"}, Blocked()),
        ({"rests": "look_alike"}, LookAlike()),
        ({"rests": "dismissed", "dismissed_since": 5.0}, Dismissed(5.0)),
        ({"rests": "escalated", "escalations": 2, "review_at": 45.0}, Escalated(2, 45.0)),
        ({"escalations": 2, "review_at": 4.0, **OPEN}, Interrupted(Escalated(2, 4.0))),
        (OPEN | QUEUED, Idle()),
    ],
)
def test_a_case_of_0_7_0_keeps_what_lasts(old, state):
    checkpoint.gather_deciders(saved := msgspec.msgpack.decode(Rig().gate.checkpoint()))
    saved["format"], saved["arbiter"]["cases"] = 4, {NEED: old}
    steps.upgrade(saved)
    assert checkpoint.decode(msgspec.msgpack.encode(saved)).arbiter.cases == {NEED: Case(state=state)}
