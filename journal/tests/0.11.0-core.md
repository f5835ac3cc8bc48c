# Testing the core before 0.11.0

A model-run tester tried the log, gates, workers and executors on real processes, for 40 minutes on four shared cores. It tested `5f09f27e`, and repeated some scenes and made the last record on `b7db5bf5`.
No acknowledged evidence was lost, no action ran twice, no rule was broken, and no gates disagreed.

## Finds

| bug | promise | new since 0.10.0 |
|---|---|---|
| [5206](../bug-5206-throttled-workers-read-as-idle.md) | A cluster that is short of processor time holds evidence back, and decides in time | Yes |
| [5204](../bug-5204-aborts-jam-a-rate-limited-webhook.md) | A webhook may ignore an abort, and its rate limit is obeyed | No |
| [5202](../bug-5202-an-operate-token-is-the-admins.md) | Another request under a used key counts as new | Yes |
| [5201](../bug-5201-workers-behind-narrow-links-never-catch-up.md) | What is stored is decided within 15 s | No |
| [5205](../bug-5205-a-restart-calls-within-a-retry-after.md) | `Retry-After` stops every machine's calls | Not tried there |
| [5203](../bug-5203-a-read-leaves-out-a-decision.md), since fixed | Reads are linearizable | Not tried there |

## What ran

**Four records** of all that clients, target and pager saw, on five to seven machines with whole and divided gates. They have 43 faults, 970,013 positions, 11,384 batches, 27,809 reads and 6,502 decisions, of which 4,169 were actions.
The faults were kills of machines and of single parts, pauses, wipes, cuts, slow links and changes of layout. One record had overlapping faults, a slow reasoner, sites, teams, incidents and a target that cannot settle.
An earlier tester's checker judged them. The first three were also checked for unique slots, rising fences, and the order of times, claims and results.

| record | verdict |
|---|---|
| Usual faults | One alarm: a hold expired late, after all machines had been paused for 21 s. The manual says that an outage prolongs a hold |
| Overlapping faults | It led to bug 5204, which explains the alarms about that actuator's calls and actions. Two machines were unready for two minutes on starved cores, as in bug 3923. A rollback that waited behind an `unknown` one, and a trouble that still stood at the end, were not traced further |
| Faults of parts, and floods | Clean. The checkout changed for a few seconds as one machine restarted |
| On `b7db5bf5` | Clean |

**Three runs of random input** under mixed layouts, while gates and their parts were killed: silent hosts that leave and return, moves, repeated deploys, guards, ladders, edits and retractions. In about 500 decisions no gate raised or disagreed, and nothing escalated.

**Scenes that held.** Gates throttled to a tenth held senders back, and drains took under 4 s. Workers on links of 10 Mbit/s recovered from a cut of 6 s at 60,000 events a second. A webhook that obeys aborts got twelve within 10 s, at two calls a second.

## Promises

**Broken,** only as above: P5 under load, P4, the rate limits of actuators, and the rule for keys.

**Kept, as far as a record bears on them:** P1 to P4 and P6, and P5 under the faults above. So were the declared rules, stops, holds, modes, approvals, rollbacks, ladders, repeats, revocations and pages. One record covered sites, teams, incidents and `wait_for`.

**Not exercised:** healing, recovery, upgrades, TLS, full or damaged disks, loss of unsynced writes, archives, Kubernetes, models, and any fleet of over 60,000 hosts.

## Leads

- Bug 5201 may also strike shards on other machines, which read the same caches. Bug 5206 may strike a gate's parts or a feeder, which use the same clock.
- With a webhook that ignores aborts, each of five executors needs its own answer for each action, outside the queue. A stop of hundreds of long actions may keep that queue paused for minutes.
- The calls of bug 5205 should fail their actions at a webhook that cannot settle.
- `CostEstimator.guess` goes by all senders' recent bodies. After a burst of facts or new pods, a large sender's plain batch may be refused as huge while the gates are late.
- A body that waits for the leader's ration of facts keeps the room that it got before it was parsed.
- One gate alone still answers `/v1/controls` with no stop, where an entry that is later set aside puts one.
