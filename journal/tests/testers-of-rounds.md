# Testing rounds

A model-run tester who wrote none of it spent half an hour on rounds. It had four cores, which it shared with the full test suite. The load average was 27 to 110.

## Found and fixed

| bug | what happened | how it was found |
|---|---|---|
| [698](../bug-698-new-policy-drops-a-rounds-results.md) | A new policy dropped the output of the round that it ended, so a finished action was lost | A recording of clients got 404 |
| [695](../bug-695-half-a-round-cancels-an-action-that-ran.md) | After a recovery, half a round cancelled an action that ran | By reading |
| [697](../bug-697-returned-target-keeps-its-dismissal.md) | A target that left and returned in one round kept its dismissal | By fuzzing rounds against single steps |
| [696](../bug-696-second-deadly-entry-is-never-blamed.md) | A second entry that crashed the gates was never set aside | A fault planted in real gates |

Bug 698 needs an edit to share a round with a result. One recording and one `chaos --orders` run had passed with it there, since all the gates agree on the loss.
The check that finds it in seconds is that the actions which a gate has put out equal those that it holds, after rounds that end in random orders.

## What held

| run | result |
|---|---|
| Two recordings of clients: 150 s with 10 faults, and 120 s with a storm and 7 faults, most aimed at the leader. Only the second had the fixes | 667 needs, none later than 15 s. One complaint in each, below |
| `chaos --orders --churn 20`, scale 0.05, 150 s | 65 required, none missed. One broken promise, below |
| `chaos` with two full clusters, full disks, kills, pauses, cuts and a restore, scale 0.03 | No promise broken. The stops were taken |
| A rolling upgrade from 0.7.0 under load, with the third member killed in mid-action | No promise broken, and 107 required with none missed. Reads were back in 4.8 s |
| A claim that raises in every gate, among other claims, patches and events | That claim was set aside, and the stop showed 1 s after the samples. After the resume the other eight hosts were drained once each |
| Over 400 random rounds of patches, events, votes, claims and results that end in an order | No error, and a restored gate saved the same bytes |
| Over 500 random rounds of patches, against a round for each patch | Since the fix, one difference: a rollback's veto on a service that leaves and returns ends sooner. In four cases tried, the same decisions followed |

## Do rounds cause escalations?

Not in these runs. `bench hard-storm --scale 0.15 --duration 45`, with the usual reasoner, alternating with 0.7.0:

| seed | build | required | escalated or missed | median | slowest | load average |
|---|---|---|---|---|---|---|
| 6961 | Rounds | 351 | 0 | 0.93 s | 3.21 s | 67 |
| 6961 | 0.7.0 | 371 | 0 | 1.61 s | 3.98 s | 46 |
| 6962 | Rounds | 345 | 0 | 0.86 s | 3.71 s | 55 |
| 6962 | 0.7.0 | 368 | 0 | 2.57 s | 6.85 s | 44 |

At the replays' 1%, about 7 of the 696 would have escalated. No other run had an escalation either. The one unexplained case in the replays was not looked at.

## Complaints that were judged by hand

- Both recordings' checker says that a repeated stop got another answer. Only `open_attempts` differed, which lists what is open when the answer is made. It had no complaint about where claims are ruled.
- `chaos --orders` broke `WRITES_RESUME`: 19.9 s after all five restarted. Two clusters and three fuzzers were on the four cores around then. It has no control, so it shows nothing either way.
- `python -m tests.formats.upgrade --release e8d01a3` failed `STATE_IS_TRUE` and `ACTION_ENDS`. That release's mock target answered 409 to the first call on a target, as it refuses some calls.
  After an upgrade a 409 begins a generation and stops all actions, as the changelog says. So that script can fail by chance with an old release's mock. It is not fixed.

## Left as it is

- A routine record that *crashes* the gates costs six deaths, where an order costs three: first the tick is blamed. Restarts back off to 8 s, so each further such record took about 40 s.
  An executor sends a lost result again, so a fault in one result's handling comes back.
- An `overruled` result casts no veto if its target leaves later in the same round, since results count at the round's end.
- With several partitions, a host that returns in another rack within a round is read once by its old partition too. The decisions were the same in two cases tried. A gate's process runs one partition.

## Not reached

No real fault was timed to fall in mid-round: kills, full disks and the restore fell where they fell. A backup that ends in mid-round was tried only on a gate that a test drives.
Nor were a poisoned frame among waiting records, a spinning gate in mid-round, or storms above scale 0.15.
