# After an outage, only `"fenced": false` clears a refusal

Bugs 632 and 1113.

## The problem

A cluster that is put back from snapshots looks to itself like one that was restarted. It learns of its loss when a target refuses a fence. But a webhook may answer 409 for reasons of its own, and a refusal may go unread because its caller died.
0.9.0 [guessed from the words of the answer](bug-632-a-webhooks-own-409.md): "stale" stopped the cluster, and "expired" held only one target. It took [`failed` at its word](bug-1113-an-unread-refusal.md). So a restored cluster could go on without its lost stop.

Two stories give the same bytes. `409 {"error": "the token is expired"}` is a low fence, or a login that ran out. `{"state": "failed"}` is an attempt that ran, or one that was fenced off.

## The rule

While the log may have gone back, an attempt that nobody saw start stops the cluster if it gets a 409, or is settled as `failed`. Only `"fenced": false` clears it. `Fences.shows_loss` is the one place that judges this.

| option | verdict |
|---|---|
| Match more words | That is how the bug arose. Each list had been extended once already |
| Hold the one target, as 0.9.0 did for unknown words | It prevents a repeat there, but the agent goes on elsewhere against a lost stop |
| Stop only for `"fenced": true` | Every webhook that was written before that field would let a restored cluster go on |
| Spare a 409 that the agent's own abort or settle could explain | It was the rule until now. But an aborted action has no next attempt that would meet the fence, so the loss stays hidden |
| **Stop unless the target says `"fenced": false`** | Chosen. It deletes two regular expressions, the hold and a stored field |

A `void` needs no field: the next attempt gets the 409.

## What the first trial got wrong

Found by reading, and each now has a case in the tests but the last:

- A 409 with `"fenced": false` that was then settled as `failed` still stopped the cluster, although that refusal had been read and cleared.
- `"fenced": "no"` cleared a `failed`, since anything but an absent field did.
- The runner and the mock target sent the field only when it was true, and the Kubernetes actuator never did. Their own failures would have stopped the cluster.
- An executor may see a start and then the failure before the log has heard of the start. It now clears the failure itself.

## Tests and cost

`tests/executor/test_conflicts.py` takes seeded bodies through the webhook actuator, an executor and a gate.

A webhook that has 409s of its own, and does not send the field, stops the cluster once after each outage of all members. The page says what to add. Only refusals are read, so nothing was timed.

## Looking for false stops

A model-run tester killed all five machines six times, in the middle of 60 actions each, against the shipped runner. Its commands succeeded, failed, hung or were refused, and in some rounds it was paused or a person had stopped all actions.
The cluster never stopped itself, and no command ran twice. Two branches had no test, and have one now: a failure whose start only its caller saw, and Kubernetes's refusal of an attempt that its own abort had voided.
