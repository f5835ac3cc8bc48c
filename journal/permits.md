# A permit before each effect

## The problem

An executor checked for a stop once, before a call began. The call could then wait for a connection, make fifty writes to
Kubernetes, or be paused. Holds, cancels and resolves were seen only if the machine's own gate was well, and tending
checked nothing. That was bugs 133, 134 and 135.

## What it does

An actuator awaits a `Permit` when nothing else is left to wait for: with the webhook's connection open, and before each
request to Kubernetes that is not a read. `executor/view.py` gives it in three steps.

1. Ask the log for its head, and wait until the gate's view includes that.
2. Look for an objection in that view.
3. Ask the log for its newest stop, which is acknowledged without any gate.

A step that takes 3 s withholds the permit, so a pause of the process counts as a hung gate does. Steps 2 and 3 are
repeated if they took a second. An abort needs no permit.

## Options

Only the last was built, so the others have no numbers.

| | why not |
|---|---|
| Claim no more actions than there are connections | Does nothing for pauses, holds or later writes |
| A lease of a few seconds on the view | Writes go on for those seconds after a hold |
| Have the log track its newest order of any kind, as it does stops | Spares the wait for the gate, but changes the log's state, and misses a symptom that has gone |
| Wait for the head, with a fixed limit | A gate that lags by more than the limit would starve every action |
| Wait for the head while the gate advances (**kept**) | |

## Cost

Two requests to the log and one to the gate for each effect. Effects that wait together share them. Each effect is late
by as much as its gate lags. Five machines on one busy host, a webhook that answers at once, and the releases run alternately:

| | 0.6.0 | with permits |
|---|---|---|
| A person's drain, from the request to the call, median of 15 | 136, 182, 148 ms | 132, 216, 140 ms |
| 1,000 drains, from the first sample to the last call | 5.7, 4.2, 9.5 s | 3.9, 4.8, 6.0 s |
| Load average | 95, 77, 97 | 83, 71, 93 |

The difference is within that host's noise. A storm at the Today row was not measured.

## Wrong guesses

- The simulator wraps `Webhook.execute`, and its wrapper took no permit. Every simulated call failed until it did. Its
  ambush before a call now strikes after the permit, so that it still makes late calls.
- Any hold on an action's kind withheld tending's permit at first. But a person's undo casts a veto, which is such a hold.
