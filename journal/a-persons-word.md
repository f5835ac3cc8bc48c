# A restraint ends only by a later release, its full time, or a recovery with no departure

## The problem

A stop, a hold and a veto are a person telling the agent to keep off. In 0.9.0 each could end without that person, in several ways. Model-run testers found them all.

| bug | what ended the restraint, or got past it |
|---|---|
| 2750 | A failing instance left and returned, and then another failing instance left |
| 2701 | A healthy series spoke for a failing one, under a veto from before 0.9.0 |
| 2733, 2734 | One undo did another's work, so a veto stranded a later drain, or a live undo passed one in shadow |
| 138 | A `release` with no `prefix` was delayed until after its sender's first hold |
| 2035 | Most clocks stepped forwards while there was no leader |
| 2631 | `act` named an instance on the wrong host, and so passed the hold on the right one |
| 3002 | A second stop replaced the first, so one `resume` lifted both, and the first was never shown |
| 3003 | The console let a short hold replace a long one with no warning. It also asked whether a half-done drain "did not run", and an approver who was too late got a bare 403 |

The first two are the end of a long line. The evidence forgets whatever leaves the inventory, and a veto does not. So 0.9.0 kept a list of *debtors* beside each need: the series that were failing when their subject left.
It then had to guess whether a series that came later was one of them, whether an instance was replaced or only away, and whether an ended veto should stand again. That was 231 lines, and each fix to it had its own bug.

## The rule

Each of these inputs fits two stories, and the gate now takes the one in which the person's word stands.

| input | the two stories | now |
|---|---|---|
| Healthy samples after a departure | A repair, or series that never failed | Only a person ends the veto. `old_veto KIND` pages if it blocks an action for a minute |
| A lift with no `prefix` | Meant for this order, or sent before it | 409, with the `prefix` to send |
| Log time jumps between two leaders | An outage, or stepped clocks | A hold counts only time that a leader saw pass |
| A `resume`, with two stops standing | Its sender saw both, or only one | It lifts its sender's own, and says which stay |

`Controls.check_prefix` judges every lift, and `for_a_person` is the one change that a departure makes to a veto.

## What was tried

**Where to remember a departure.** The first patch put the time of the last departure on the need's watch, and sent it with each level.
That fails when the departure comes *before* the veto, which is the usual order: a drain evicts the failing pods, and then a person undrains.
If a neighbour's healthy run came in between, the watch was forgotten, the symptom read as gone, and no veto was cast at all. A halted shard keeps no watches, so it missed departures too.

| option | result |
|---|---|
| Keep the watch until the action ends | Not built. A shard knows of no actions |
| Keep a table of departures in the shard for 30 days | Not built. It is the debtors' list again, and an upgrade drops it, which is bug 2701 |
| **Send each departure once as news, and let the arbiter note it on the actions in force** | Kept. The note is lasting state, and goes when its action is taken again |

That also made the shard's table of absent targets dead, with the code that awaited their recoveries.

**Which departures count.** Counting every failing instance for every item would make one pod's veto permanent as soon as the agent replaced another pod. The log does tell those apart, so a veto on one instance heeds only that instance.
Departures from before the vetoed action do not count either: the person vetoed an action that was not about them.

**A mistake in the first patch.** It gave such a veto a page key, and `is_held_back` took any block with a page key for an expired approval. So ladders would have treated it as nobody's wish. I found that by reading.

**A hold is a lift too.** The property test needed a model of "the same person holds again", and writing that showed bug 138 in another form: a delayed `hold --expires 1m` cuts a later, lasting hold short.
So a hold that would end its author's standing one sooner needs a `prefix`. Any other hold is still never refused.

**A resume that sees only some stops.** Refusing it whole would keep the old answer, but then a person could never lift only what they had seen. A 409 that has lifted something would be a refusal with an effect.
So it gets 200 with `"stopped": true`. A script that reads only the status believes that actions have resumed while they have not, which is the safe error.

**The upgrade.** Marks never held the debtors, so nothing that lasts says which inherited veto had a departure. All become a person's to end, with one page. An inherited action counts as having lost an instance if its kind reads instances.

## Found on the way

The checker and the gate disagreed on a seed in which a healthy instance left just after a reboot. The gate took the last sample before that departure as the last word from the host, so the reboot stayed in force and the undrain never came.
Later samples from the instances that stayed prove that the host is back, and now count.

## What a second tester found

A model-run tester, who wrote none of the above, tried the rule on five real machines.

| bug | what happened | now |
|---|---|---|
| 3143 | Ada stopped for a migration. Bob stopped, deployed and resumed. That lifted Ada's stop, and told him of it only afterwards | A resume lifts its sender's own stop, as a release does. `--all` lifts the others |
| 3142 | False samples ended a veto, the pod left, and the samples were retracted. The veto did not come back, and the action was taken again | An ended veto notes departures too, and comes back as a person's to end |
| 3144 | `hold --expires 30m` replaced a hold that had no end, and the command said nothing | The answer has `cut_short`, and the command prints it |
| 3145 | For a service that lists no pods, `act` passed a hold by naming another of its hosts, though the pod's samples named the held one | A hold on either host counts |

**A prefix does not prove that a person saw anything.** The command line reads the head just before it sends, so its prefix covers every stop. That was bug 3002 again.
The command could have refused when it found another's stop. But a script that uses the API would still have lifted it, and nobody could have lifted only their own. So the gate decides.
It also remembers who has resumed while others' stops stayed, or a script that repeats a failed `resume` would lift them at its second try. Someone who gave no stop still lifts all, as at a change of shift.

**Any instance counts for an ended veto,** since one that left in good health may have had only false samples. The retraction itself names the departed series, but not when they left, nor those that have returned.
So each patch tells the arbiter which hosts and services lost an instance. The price is that, after a retraction, a veto may wait for a person though a later recovery was true.

The checker found the opposite fault (bug 3240). A retraction from *before* a recovery counted as taking it away, so any later retraction brought the veto back. Only retractions since the veto's end count now.

Two gaps stayed, until bugs [5022](bug-5022-a-veto-is-passed.md) and [5025](bug-5025-act-names-another-host.md). While a veto *stands*, a pod that leaves on false healthy samples is no departure, even once they are retracted. And nothing places an unlisted pod that has no symptom, so only the actuator can check its host, as Kubernetes's does.

These held: 17 scripts of earlier releases on vetoes, holds, late lifts and budgets, and a repeated timed hold under one key. With the fixes taken out, the tests of the upgrade, the real cluster and the console failed.

## The tests

`tests/gate/orders/test_departures.py` has the property: 30 seeds of stops, holds, vetoes, lifts that arrive late with and without a prefix, departures, returns, clock steps under one leader or two, and restarts. After each step, exactly what a plain model expects must stand.
`tests/operations/test_restraints.py` and `test_console_truth.py` have the stops and dialogs on real processes and in Chromium.

## The cost

- A healthy replacement no longer ends a veto. Where pods churn, most vetoes on their symptoms will need a `release`. A veto on a pod that never returns stays listed until then.
- A plain HTTP script needs one more request before a release.
- An outage prolongs a timed hold, and so does a failover of two seconds or more.
- Nothing was added to the path of a sample. A patch looks at the same instances as before.

## Finer rules

The manual leaves these details out. They describe 0.10.0.

If its target has left since, or any of the instances that its symptom reads, a restored veto lasts until you release it.

No hold replaces a veto, and no guard ends one. A hold by `--kind` on an undo also covers any other undo that would do its work. A hold by selector says how many targets it covers now, even if that is none, and `hold` says if it ends its author's earlier hold sooner.
