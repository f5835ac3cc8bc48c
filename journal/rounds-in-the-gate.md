# The gate decides at the end of a round

**The problem.** Every record was a step of the gate: levels, timers, a search for changed rows and a hash. A storm has five steps for each decision, and their fixed
cost was 14% of the fold. More important, shards in other processes cannot meet the arbiter at every record. They need a few points a second that the log alone defines.

**The rule** is in `log/ledger/rounds.py`. Events, patches, joins and votes take effect at their own positions. Levels, claims, results and decisions wait for the entry that ends the round.

## What ends a round

| option | verdict |
|---|---|
| The first record after each 25 ms of log time, as the prototype did | No. The last round before a pause never ends, and the leader cannot lengthen rounds |
| Only a tick, which the leader also writes after each order | No. Full disks take a stop and no tick, and a person's action would be decided at another position than its request |
| **A tick, or any record that is not routine** | Taken. It reads only a record's type, so a new kind of record is an order until somebody says otherwise |

An order has no bearing on the claims before it in its round: the gate rules on those first. Ruling a claim after a later stop would be stricter, but the claim's executor is held
back by the abort in any case, and an edit of the policy would then judge a claim that was made before it. It costs one more look at the levels, for orders only.

## A record that makes a later entry fail

A bad claim now raises at the tick, and three ticks that were set aside would halt the gates with the bad record still in the log.

| option | verdict |
|---|---|
| Set the tick aside, and let that mean "step this round record by record" | No. A gate would have to read to a round's end before folding any of it, and a round that an order ends would lose the order |
| **A failure says whether records were waiting. Two such make all unconfirmed records rounds of their own** | Taken. The ledger keeps the span, nothing looks ahead, and whatever is set aside afterwards has no record waiting before it |

It costs one more epoch, and so one more load of a seal, before a bad entry is set aside. The same spans serve the hand-over: 0.7.0 ruled on each record at once, so its last entries are stepped that way.

## State between rounds

Keeping the waiting records in the checkpoint would have let marks and seals fall anywhere. But the arbiter's due sets and the rows that changed are pending too, and shards that run
ahead will have no state in mid-round at all. So `checkpoint()` raises while records wait, and the confirmer is told only of the last index with no open round. I had expected the
gate's process to hold entries back until their round had ended. It need not: an answer already waits until its index is released, and that now happens only at a round's end.

A mark that is cut short used to reach to the entry before the first step that it left out. That could be in mid-round, so it now reaches to the last step that it holds.

## Not done here

Patches are still followed one by one. Joining a round's patches is a separate change, with its own test against unjoined ones.

## What it broke

A model-run tester found three faults within twenty minutes, all where I had reasoned that nothing changed. I had read each path once, and tested none with a second record in its round.

| bug | my wrong guess |
|---|---|
| 698 | That a new policy's arbiter loses nothing, because it reviews everything. It dropped the results and claims that the old one had just ruled on, before they were collected |
| 695 | That any order may follow its round's claims. A new generation ends half a round, and ruling on that half called an action cancelled that had run |
| 697 | That a target which leaves and returns in one round is forgotten as before. Its dismissal was dropped only at a step that saw it absent |

## On a live cluster

Rounds in the gate were not timed alone. With the log still ticking 150 times a second, and with 0.8.0's fixes and the workers' first two changes, a hard storm cost 44 and 40 CPU-s
a million events, against 44 and 43 for 0.7.0 on the same seeds. So they gave nothing until the log paced its rounds. `docs/performance.md` has all the changes together.

The replays' escalations did not appear: no required action was escalated in three full-size hard storms, of 6,531.

**What is next.** Ordinary CPU is 77 to 82% of 0.7.0's, where the goal is 40%, and a hard storm's p99 is 4.2 to 4.9 s against 2.5. The gate's thread is still full in that storm,
so only taking work off it helps: shards, and a history process. Ordinarily, 100 patches a second are followed in ten processes, at about 0.6 ms in each.
