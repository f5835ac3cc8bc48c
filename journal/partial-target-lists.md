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

## One rule

Bugs [405](bug-405-partial-list-forgets-a-host.md) and [410](bug-410-partial-list-makes-a-majority.md) were what the first rule left out:
it kept only some hosts, and only a service's last ready instances. Now whatever the list lacks stays for ten minutes, unless the list shows it
to be gone: a host by a new name, and an instance by a successor or by its own job's answer. These options were only reasoned about:

| For an instance that is lacking | |
|---|---|
| Keep it as ready | After a real scale-down it would stand in for the last live one, whose host could then be drained |
| Keep every one as not ready | A deploy with new names would double the service. The old half would outvote the new, and its leaving would look like a large loss |
| **Keep as many as the service is narrower, as not ready** | It counts against a majority, and never for a drain |

`test_late_jobs_take_nothing_from_the_inventory_and_probes_revive_nothing` reads 60 lists for each of 40 seeds, with jobs late and followers replaced.
No host, tenant or instance may leave, and exactly the listed live instances are ready if there are any. All 40 failed before.

## When an instance is plainly replaced

A lacking instance goes before its ten minutes if its own job has had others of the service scraped: at once under Kubernetes service discovery, and otherwise after 30 s.
Lacking instances also go after 30 s if as many have come in the last ten minutes and serve, as when a blue job is removed after a green one was added.

## What else a list may lack

A target that has not been scraped yet keeps the readiness that it had. If the target that bore a `protected`, `rack`, `group` or `tenant` label disappears, the label stands for ten minutes,
and a protection for as long as the host has no target of its own. A host that is known by its address takes the name that a target later gives it, and keeps its facts.
While it is held or under an action, that name is only an alias.
