# Partial lists of Prometheus's targets

Bugs 169, 305, 307, 315 and 316 had one cause. Each list was made into an inventory by itself, though a list is partial after every
restart, while a job's service discovery is slow, and after a drain or a Recreate.

## Options

The first two were only reasoned about.

| | Why not, or why |
|---|---|
| Remember vanished targets for a while | An outage of 15 s changes the follower, so that memory is lost in the very restart that needs it |
| Hold back any list that lacks a job | One job may be partial, and a Recreate empties a job for good reason |
| **Let the list change only what it says, and take the rest from the inventory** | The inventory outlives followers. They keep only timers, and which target had a label. Losing those makes a wait longer, never shorter |

Labels, names and health are filled in by `discovery/prometheus.py`. Whole subjects are kept by the guard, which must still see a large loss and page for it.

## The test

`test_gaps_restarts_and_failovers_add_no_risk_and_leave_no_trace` reads 30 lists for each of 40 seeds, with jobs late, targets lost, health
unknown and followers replaced. No id, rack, group or protection may change, no dead instance may become ready, no service may lose its last ready
one, and a whole list must restore everything. 0.6.0 fails all 40 seeds.

Two guesses were wrong. I first counted kept services as lost at every reading, so a CronJob's pods added up to a large loss, and a page.
The guard now notes in the log which losses have passed. And, as this test showed, I first kept a service's last ready instances only if their hosts were still listed. The guard then kept the hosts, with nothing ready on them.

## Cost

CPU seconds of `galewatch init --from`, three times each in turn, at a load of 50 to 80:

| Targets | 0.6.0 | Now |
|---|---|---|
| 120 | 0.99, 1.03, 1.14 | 1.01, 1.15, 1.17 |
| 55,000 | 2.64, 2.62, 2.14 | 2.68, 2.84, 3.09 |

That is a first reading, with no inventory to compare. Later ones were not timed. A deleted service, and a deleted host that is protected or has an alias,
stay for ten minutes, and such a host counts towards budgets meanwhile. The follower's notes in the log have one more part.
