# Outcomes and ladders

**Problem.** A symptom such as `increase(errors[5m])` outlasts its cure, so a cured host was restarted again. Nor could a policy say "reboot if the restart did not help".

## How the arbiter learns of a late sample

`did_not_help` needs a sample from after the settling time. The arbiter reads no samples, a shard knows of no action, and the fold announces no sample that changes no state.

| option | verdict |
|---|---|
| The arbiter asks the shard | A barrier for every action. Nothing may flow that way |
| A worker relays the question through the log | Prompt, but a new record, and outcomes would stop with the workers |
| The fold stops at each sample of a firing series | Python for each event, just when a storm is on |
| The shard looks again at every firing need, now and then | **Chosen.** Only it was built |

Kinds with `settles_s`, ladders or items are looked at every 1 to 5 s. Others are first looked at after 70 s, so most of a storm's needs never are.
The price: a symptom that clears between two looks is `helped`, though a bad sample came just after the settling time.

A wrong guess: that a cleared need could be forgotten as before. A host that recovers and then falls silent would have been `helped`, because a need
with no watch hears of no silence. So a need keeps its watch for `timeout_s` + `settles_s`. At first only kinds with `settles_s` did, for fear of the cost. That was [bug 823](bug-823-helped-though-silent.md), and the cost could not be measured.

## Where they are kept

A ladder has no state of its own. It is the trials that a target still keeps, and an episode ends by dropping them. So marks, seals and upgrades needed nothing new.
An action's row may be in an immutable chunk long before it is judged. Writing the row again would mean keeping the whole action until then, so outcomes are a
sequence of small rows, joined by number when one is read.

## Cost

A gate's CPU time for each decision under the default policy, on a recorded hard storm of 2,710 decisions (`python -m benchmarks.replay race LOG gate`).
Each change raced the commit before it on one core, at load averages of 31 to 68.

| change | ratio | runs |
|---|---|---|
| None: a copy of the same source | 0.99 to 1.01 | 3 |
| Outcomes and ladders | 1.02 to 1.03 | 2 |
| [Items](items.md) | 0.98 to 1.00, and 1.04 in an earlier single run | 3 + 1 |
| Keeping every kind's watch, with a short cut for the symptom's state | 0.99 to 1.00 | 2 |

That storm ends before its actions settle, so those figures leave out the judging. Two gates were then run for 70 s past the log's end, one with its trials removed:
944 outcomes took 0.09 s, or about 100 µs each (one run). A storm's decision takes about 2,400 µs. So an action costs some 4% more again, a minute later, and the aim of 3% in all is missed.

## Where the contract was silent or wrong

| | what was built, and why |
|---|---|
| A person's action | It has no outcome, but settles. Otherwise the agent restarts a host that a person has just cured |
| A next step in shadow mode | It does not count as needed, so `no better` pages. Otherwise nobody acts and nobody hears |
| An abort by a stop, a hold or a look-alike | `unknown`, though the action failed. By the letter, a look-alike's abort would admit a harsher step |
| A kind with no `firing` premise | All its premises are its symptom. An empty one is neither clear nor firing |
| A step that awaits approval when the episode ends | It is cancelled |
| Mixed targets | An instance and its service are not mixed: "replace the pod, then restart the service" is a real runbook |
