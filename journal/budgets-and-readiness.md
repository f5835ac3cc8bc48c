# What budgets count

## A window's end is stored

0.5.0 rebuilt its counts at a restore by asking the clock which rollbacks were still in their window. Events move the clock and are no step.
So a gate that loaded a seal just after a window had ended never saw the count fall, woke nobody, and disagreed with its own marks for ever.

Storing the counts would have let them drift from the actions. Storing the time of the last step would have fixed this one reader of the
clock and no other. Now a target's windows are part of its state, only its review changes them, and `Holdings` is given no clock.

## Readings that were open

| question | answer | why |
|---|---|---|
| Does a drained host that has left count in the fleet's size? | No, only in what is used | With it, replacing 15 drained hosts of 100 would allow two more drains |
| May a host go if its only instance of a service is not ready? | Yes | The service loses nothing, and the faulty host may be why |
| Does `keep` count instances or hosts? | Hosts that have a ready instance | Two pods on one host fail together |
| Does `protected` stop an undo? | Yes, and pages | It is the reading that does not act |
| Who says that the source is unreadable? | Nobody: the follower says when it has read it | A follower that hangs cannot report a failure |
| How does a person free a departed host's budget? | By resolving its drain | The host can no longer be named, and the action can |

## Caps that a policy does not declare

A policy that began as a copy of 0.4.0's has no cap on rollbacks or throttles. Adding the rules at the upgrade would have helped only until
the user's file was applied again. So the default's two caps hold for any policy that has those kinds and no budget of its own for the fleet.
They go by the kinds' names: a share that suits throttles says nothing of somebody else's action on tenants.

## `no_fights` stays off

It blocks a second rollback of one version. But a controller that puts a version back looks just like a person who tries it again, and with
the rule on, the retry is left failing. Without it a fight costs three rollbacks, and then pages. Leaving a service failing is the worse mistake.
