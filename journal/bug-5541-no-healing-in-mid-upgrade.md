# Bug 5541: in a rolling upgrade, nothing is healed while an unready member leads

**Found by** a model-run tester of healing, on real processes. It is open.

**How it showed.** One member of a cluster of 0.10.0 was upgraded, and led the log. Another died, with `heal_after_s` at 10, and was not replaced in 60 s. Under a leader of 0.10.0 it was replaced in 12 s.
In a run with two upgraded members it was not replaced in 50 s, and then was 18 s after the third member's upgrade. An earlier tester [saw the reverse once](tests/0.11.0-operators.md#what-is-left), under an old leader after the hand-over.

**Cause, by reading.** In both releases only the leader's machine heals, and it reads the list of machines and the delay from a gate of its own release. Before the hand-over there is none.

A leader with no gate could hand over to a member that has one. That changes who leads in every upgrade, and there was no time to test it.

**Until it is fixed,** go on with the upgrade, or restart the leader.

**Test.** `test_5541_a_lost_member_is_replaced_though_the_leaders_gate_awaits_the_hand_over`, which is expected to fail. It stubs the healer's step, so it pins only the choice of the machine that heals.
