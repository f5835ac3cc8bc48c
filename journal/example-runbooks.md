# Twenty runbooks, a starter policy, and how to test them

A model-run trial of 0.7.0 could write 2 of 20 runbooks from other tools, and needed 7 commands and 13 hand-written lines to reach a first decision.
Now 18 are written, and two in part: a canary (no weights, promotion or Rollout objects), and approval from chat (a link, and no button).

## Testing an example

| Option | Result |
|---|---|
| Hand the gate each query's answer | Rejected unbuilt. Most of an example's logic is its PromQL, which would go untested |
| A real cluster for each | Rejected unbuilt. One `for_s` is an hour, so the file under test would not be the one shipped |
| Backfill one Prometheus with `promtool`, and play its range queries to a gate on a simulated clock | Chosen. 49 stories of up to 140 minutes take 28 s in all, at a load average of 17 |

Seven also run on one real cluster in about 40 s, so that node_exporter's own names and labels are checked.

## The first decision

A healthy fleet needs no action, so five commands that only start things would show nothing. A runbook that always fires would be a sham, and a person's `act` skips
the evidence. So two of the five mount and fill a tmpfs of 1 MB. It is under `/srv`, because Debian's node_exporter ignores `/mnt` and `/media`.
The starter policy takes a disk for full below 3% on two answers, with no `for`, so the wait is under a minute.

An unset actuator already means shadow mode, but setting one would then make all its kinds live at once. So the founding record sets each kind's mode.
The starter has no crash loop: Prometheus's targets list only the pods that it scrapes, and every other pod would page as unmatched.

## What the writing found

| Guess | Truth |
|---|---|
| kured is a ladder: drain, then reboot | A failed drain also "did not help", so the reboot would follow it. It is one command |
| kured's lock is a budget of one | It is, but the queue pages after a minute. That is a promise, so the example routes the page away and no option silences it |
| "Restart, drain, page" can have an undrain | A step with an undo never pages `no better` |
| A rollback needs no `settles_s` | With a measurement a minute, a cured service whose pods had yet to be replaced was paged |
| Refusals are clear | They named the place, but not the cure, for `for: 5m`, `expr`, `where` as a mapping, a bare parameter and unquoted braces. They now do |

## Fifty runbooks under load

The simulated fleet sends none of the examples' metrics, so `benchmarks/runbooks.py` rewires them. From one run each of
`galewatch bench ordinary --scale 0.1 --duration 30` on four cores, at a load average near 50:

| Policy | Cores | MB a machine |
|---|---|---|
| The default | 1.27 | 487 |
| With 50 runbooks whose metrics never come | 1.64 | 630 |
| With 50 whose conditions judge every sample of the fleet's own signals (the script's default) | 2.14 | 904 |
| With 50 that each have their own signal on those metrics | 2.46 | 849 |

The last stores a copy of each event for each signal, and both the gateway and the checker run Python for each copy. It no longer has the workload's rate of events, so it is not the default.
Its answers were not checked: the checker was stopped after about a minute.

At `--scale 0.3`, the default policy took 1.94 cores and 673 MB a machine, with a p99 of 2.7 s. The script's default took 3.70 cores and 1,755 MB.
That filled the four cores, and its p99 was 12.9 s. The growth is in the gates and the replicas, and has not been profiled.
