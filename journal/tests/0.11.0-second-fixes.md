# Testing the second fixes of held-up heartbeats and orders for 0.11.0

A model-run tester that wrote none of them read the fixes of bugs 5244, 5381, 5460, 5461 and 5480 to 5483, and tried them for about a quarter of an hour. Five or six real machines ran on four cores of one host, at a load average of about 90. Each find showed in two runs of two, and passed with its trigger left out. No product code was changed.

## Found

| bug | what happened | came with the fix? |
|---|---|---|
| [5621](../bug-5621-a-gateway-dies-again-before-a-heartbeat.md) | Nine healthy hosts were power-cycled when their gateway restarted, and died again before a heartbeat came | No |
| [5620](../bug-5620-one-wrong-token-spares-every-dead-host.md) | One sender's mistyped token kept another sender's dead host from being acted on. It paged. | Yes, of 5381 |
| [5622](../bug-5622-a-removed-machine-stays-away.md) | A host that died in an upgrade was not acted on, though the missing machine had been removed. It paged. | Yes, of 5244 |
| [5623](../bug-5623-a-release-waits-for-the-controls.md) | A plain release of one's own hold was not logged while the gates were paused, and a repeat under its key raised | Yes, of 5481 |

## Held

Each of these was run once, but for the client's orders, which were run twice.

- **The earlier reproductions** of refused heartbeats, of heartbeats in an overload, and of a resume that lifts an unseen stop. The second races, so one pass proves little. In the first, no heartbeat was refused any more.
- **A sender with a wrong token** had none of its own hosts power-cycled. Nor had a sender whose only machine stayed down.
- **An upgrade from 0.10.0 with every machine back.** A host that died in it was power-cycled 35 s after they were ready.
- **A claimed retry** ended at `resolve done`, and left no veto. The host was undrained when it recovered, and drained at its next fault.
- **The command's `release`** lifted its sender's hold on a rack, and a team's own hold. It refused another person's timed hold, selector and team's hold, and lifted the first with `--placed-by`.
- **The Python client** lifted only its own of two holds on a host, and its own stop. It refused another person's.

## Review of the checks that changed

These verdicts come from reading.

| check or test | as strict as the manual? |
|---|---|
| The allowance for a returned gateway's back-off | Yes. It is no longer than the gateway was late, or a minute, and its controls require the action afterwards. |
| An instance whose host has lost all its gateways | Yes. A refusal still goes by the service alone. The checker has no test of this allowance. |
| `put_off`, which no longer makes a host healthy to a brake | Yes, and it has a planted test. |
| A channel that a gateway says it holds back | **No.** The checker excuses every target of that channel, also where the manual spares only one address's. So it cannot see bug 5620. It also shares the mistake of bug 5621. |
| The successor of the test of a restarted gateway | Yes. It forbids the action within the allowance, and requires it 20 s later. The old test required what the manual now forbids. |
| The successor of 5244's expected failure | Yes, for the gate. It still clears the ways by hand before `take_over`, and no stored log of 0.10.0 takes part. |
| `was_finished` | **No.** It allows `unknown` to any retry that was unfinished at the resolve, also one whose target had said that it started. And it still allows a pending retry to run. Only the gate's tests hold those two rules. |
| `_may_have_left_unwell` | Not read again. [Its first review](0.11.0-orders.md) found it looser, and it has not changed. |
| `release --placed-by` in `test_orders.py` | Yes. The refusal has its own test. |
| Another host in `test_teams.py` | Yes. It is still outside the token's scope, and the 403 is still required. |

## Leads

These come from reading, and none was tried.

- A host that dies shortly before its only gateway's machine is removed or replaced seems to stay held up for good, with no upgrade.
- If another person has a hold of one kind on a target, `release --kind` ends no veto there, though the manual says that it lifts everybody's vetoes.
- A token that may approve everywhere but operate only within a scope shows no scope, so the client refuses its resume while another person's stop stands.
- If an edit drops one signal's `silent_for_s` and another restores it within two minutes, gateways may not name its targets again until those have passed.
- Not run: the scenes of 5460, of 5461 itself and of 5483, a rolling upgrade, connections that are cut unread, and random faults under load.
