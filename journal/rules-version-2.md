# Changing what the gate decides

## The problem

Decisions are a function of the log, and a released log must replay to the same decisions for ever. A model-run
[audit](tests/audit.md) that gave orders and edited the inventory under faults then found eight ways to a wrong action.
Fixing any of them changes that function.

| what happened under version 1 | under version 2 |
|---|---|
| A person undrained a faulty host. After 120 s of silence, or a new threshold, the same symptom fired anew, and the agent drained it again. | A veto ends only when samples refute a premise, or at a new deploy. |
| A shadow rollback was remembered as if it had run. After going live, the next rollback went to a version two deploys back. | Going live forgets it, as it already forgot shadow drains. |
| A deploy did not reset an instance that was out of the inventory. It came back firing, and counted against the new version. | It resets those too. |
| Three backfilled healthy samples left a host firing, and it was drained. | An old sample that disagrees makes the series unknown. |
| A `resume` waited in a frozen gateway, and lifted a stop that was given 20 s later. | It is dropped, or refused as stale. |
| An approval that came within a second after its expiry, or just after an outage, was accepted. | It is refused. |
| An attempt came to nothing after its kind was put in shadow or approve mode, and the next claim ignored the mode. | The claim is cancelled, or waits for approval and pages. |
| A person cancelled an undo, and later asked for it in shadow mode. On going live the agent took it. | A shadow lifts no veto. |
| A condition was renamed. It started clear, and every action under it was undone. This ninth was [found later](changing-a-threshold.md#the-inventory-and-names). | What an undo newly rests on is unknown. |

Each is an interaction of two features that had been tested apart.

## Options

| option | why not |
|---|---|
| Fix them for all logs | A gate that rebuilds from the log would disagree with its peers about history. |
| Keep a copy of the old gate | 2,000 lines, to differ in about 20. |
| **One flag, `first_rules`, set by the last `Configure`** | Chosen. Each difference is a condition at the place where it arises, and one test runs under both versions. |

The new state, such as which rollbacks were shadows, is recorded only under version 2. Recording it always would have
protected more of an upgraded cluster's past. But a member that started from an old checkpoint would lack what a
member that replayed the log had, and the two would part at the switch.

## Backfill

"Samples count in log order" and "unknown if the newest sample is old" leave two readings for an old sample on a live
series: it counts, or it makes the series unknown. Version 1 did neither. Making every such series unknown is safe
under both, but a backfill of healthy data would then blind the fleet while it ran, at Python's speed. Letting them count
would drain a healthy host for yesterday's incident. So only a sample that disagrees suspends its series. Every action
that this allows is admissible if old samples count.

## The late order

A `prefix` on the order is the complete fix, but it would have protected only clients that send one. So the gateway
also reads the head, and *then* checks that the sender is still connected. If it is, anything that this sender
orders after giving up comes after that head, and the gate refuses the late copy. What is left is a proxy that hides
a hang-up from a client that sends no prefix.

## Version 3

Three things in the manual were faults, and mending any changes what the gate decides.

| fault | options | chosen |
|---|---|---|
| A policy could drop a kind of action, or its undo, while hosts were drained under it. They then stayed drained, and a renamed kind had a whole new budget | Guess that a new kind is the old one renamed; refuse in the gateway, which races with the gate and needs no version; refuse in the gate | Refuse in the gate. Targets that have left the inventory do not count, or one decommissioned host would forbid the edit for ever |
| A renamed condition started clear | [Inherit its state](changing-a-threshold.md#the-world-of-its-time) | Only for an identical definition |
| A kind in `approve` mode went live when it was renamed, and drained a host unasked | Start every new kind in shadow, which would silence a user's first policy; hand the mode down to new kinds on that type of target; refuse the edit | Refuse. I built the handing down first, thinking that a refusal left no way to rename, and had forgotten `stop`. An audit broke it in ten minutes: a rename onto an existing name ran unasked, and a live undo went into shadow |

The switch needed no new code: comparisons with 3, and the record and gateway logic of version 2.
