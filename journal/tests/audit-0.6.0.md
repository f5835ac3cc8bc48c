# The audit of 0.6.0

A model-run audit of `ca81acd`, by a model that wrote none of the product. Part was [repeated](#after-the-last-fixes) at `181242e`.
[`experiments/audit`](../../experiments/audit/README.md) has its recorder and checker, which share no code with the product.
That checker now also judges P5's 15 s, a minority's refusal and a machine's return. It caught all of 24 planted faults.

**P1 to P6 were kept in every run. One rollback was wrong,** and neither checker saw it.

## Separate machines

Five virtual machines of 4 cores (gauge 46 to 89 ms) and one of 8 for the load, over TLS, at the Today row with the default noise
and churn. Each run had four faults: power loss of the leader, power loss of all five, two machines cut off from three,
and a pause of the leader. Power loss dropped unsynced writes.

| | A: `bench storm --storms 2`, 200 s, seed 7001 | B: `chaos`, 220 s, seed 7002 |
|---|---|---|
| Events | 24.0 M | 18.0 M |
| Required actions; missed; escalated | 5,681; 0; 4 | 5,818; 0; 16 |
| Look-alikes acted on | 0 of 482 | 0 of 555 |
| Longest gap in acknowledgements, with all five down for 5 s of it | 13.4 s | 9.6 s |
| Ready again, after all five were started | 13 to 18 s | 9 to 11 s |

In A the time to decision was 1.2 s at the median, and 14.1 s at p99 with the outage counted. 0.74% came later than 15 s.

| promise | result | cases, by `galewatch check` | by the audit's checker |
|---|---|---|---|
| P1 Saved | Kept | 95,923 batches, 48,750 patches | 12,353 batches |
| P2 Once | Kept | 12,241 actions at the target | 12,285 calls |
| P3 Fresh | Kept | 29,137 prefixes | 16,861 decisions |
| P4 One history | Kept | 103,010 decisions read | 9,579 reads of the head and the log |
| P5 Live | Kept | 16,873 slots, 227 requests to a minority | The longest slot took 13.0 s. A minority refused all of 36 batches with 503 |
| P6 Caught up | Kept | 2,309 answers of machines that were hurt or just back | Each answered again within 60 s |

## The manual's procedures

Seventeen ran on one busy host, over TLS, with two incidents a second. All passed, over 52,303 batches and 1,848 calls to the target.

| what the manual promises | what was done |
|---|---|
| A restart loses nothing | All five, twice cleanly and twice killed, and then in turn, with a budget's window of 5 s |
| 0.5.0's folders and backups open whole | Killed in mid-action; two machines upgraded and put back, then all in turn; recovered from its backup |
| Orders last, and take effect once | After each of those, a hold stood, a token stayed revoked, and a lifted stop that was sent again did not stop it |
| The repairs work as written | All of [the last audit's](audit-0.5.0.md), but full disks and expired certificates |

## After the last fixes

At `181242e`, the restarts, both upgrades and both recoveries from a backup passed again. So did A, with seed 7003 and both power losses
inside storms: 24.0 M events, P1 to P6 kept by both checkers, none of 489 look-alikes acted on, and no action against the script.

Losing all five in a storm costs much more. Of 5,733 required actions, 77 were escalated and 5 missed, so p99 was infinite, and 3.9% came
later than 15 s. Acknowledgements stopped for 12.6 s, and a slot escalates after 13 s even if the cluster was down meanwhile. All 77 slots
opened between 2.6 s before the loss and 6.5 s after it, and each action followed its escalation within 9.4 s. The audit did not trace the five misses.
A later look at its record, by an author of the product, found that each became right at most 2.3 s before the loss and was escalated, so a person was paged.

## The wrong rollback

It came in a rehearsal at `89a6a14` (as A, but 110 s and seed 7000), just after all five had lost power. Only the fleet's script noticed.

| position | entry |
|---|---|
| 16,794,555 | A patch replaces a service's two instances on v54 by two on v55. It has overtaken the senders' backlog |
| 17,079,613 to 17,374,881 | Nine firing samples of the two old instances, all dated before the deploy |
| 17,376,562 | The notice of v55, whose instances then fire too |
| 17,901,298 | A rollback to v54 |

The log showed that v54 was failing when it was replaced, which [forbids the rollback](../../docs/rollbacks.md#when-a-rollback-is-admissible).
A sample is matched against the inventory at its position, so those nine presumably counted for nothing. Any telemetry that lags
discovery could do the same. It did not recur in A or the repeat, and `chaos` does not compare with the script. It is still open.

## Checks that their own authors changed

| change | as strict as it can be? | outcome |
|---|---|---|
| `090b47a`: the simulator excuses a patch that was set aside | No. It excused any position in that patch's answer | `fa3f018` demands a logged copy's. Only ten violations of a check are kept, so ten excused ones would still hide the next |
| `5008c12`, `972eca8`: the guard may keep lost instances, and a person accepts the loss | No. A planted guard that doubts every loss passed all of 8 seeds | With `fa3f018` it fails 6 of the same 8 |
| `3df590d`: founders' zones come from the first record | Yes, by reading. The test's scene now logs them as the product does | |
| `1d06e2e`: a dismissal ends when the symptom may have gone | Yes for the votes, by reading. But the need then counts as required though the dismissal may stand, which could be a false alarm. It came with no test | Reported |

## Where the audit was wrong

- In the rehearsal its checker said that n3 never came back. The faults had begun late, and the recorder ended 8 s after the restart.
  The other record has n3 ready after 12.9 s. The check was left as it was.
- `--doctor` failed twice, because it planted a fault in a row that no check judges: a call after the decisions were read back, and a
  full page of decisions. It now picks a row that is judged.
- Both power losses in A were meant for storms, and came just after them. In B all five lost power as a storm ended, and the pause came in one.

## Not checked

Repairs and upgrades at full scale or across machines. Upgrades from 0.4.0. Full or slow disks, expired certificates, wrong clocks, one-way
partitions, and an empty disk at full scale. Kubernetes, discovery, Prometheus, OTLP, S3, real models, outages with a shared cause, pages under
faults, and more than five machines. The rules, the votes and the 3 s limit rest on the product's checker alone.
