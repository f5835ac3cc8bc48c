# A release shares a log only with the one before it

Bugs 2290, 2084, 2206 and 2410. The last section has the missed actions 235, 2260 and 458.

## The problem

[Sharing a log](two-releases-one-log.md) lets a cluster upgrade with a machine down. But each release that may write to the log brings its own habits, and each needed a guard: 0.8.0's workers joined without a gate,
only its leader sent queries, and it went on doing so after the hand-over. One scrape could still count twice (2290). Releases before it did not share the log at all, so one death in mid-upgrade stopped decisions (2084).

## The rule

0.10.0 shares a log with 0.9.0, and with nothing older. An upgrade from 0.8.0 or earlier stops every machine first. Every released folder still opens.

0.8.0 and 0.9.0 greet alike at the log's ports, byte for byte, which is what made this hard.

| option | verdict |
|---|---|
| Raise the log's wire version | It shuts out 0.9.0 too |
| Refuse the hand-over while an old gate answers | The two releases would still share the log until then, and a machine that returns later is not covered |
| Only refuse to start beside an old machine | One forgotten machine could then keep an upgraded member from restarting. And one that returns later still joins the log, so no guard could go |
| Shut out a machine once one of its ports shows an old version | A starting machine's log process connects before its other ports listen |
| **Admit a machine only once one of its other ports has shown the last release's version, and refuse to start beside an old majority** | Chosen |

The check is in `Link._dial` alone. A server dials back any instance that it does not know, so that covers calls in both directions. From this release on, the greeting's answer carries the release's version, so the next one needs no second port.
The refusal at the start (`wire/releases.py`) is only for clarity: without it the cluster would split in two, which is safe.

That deleted the recognition of 0.8.0's workers by their sessions' names, the fold's test for answers of its leader, the rule that a waiting member gives up the lead, and the choice of a leader's heir by who waits.

Four things that look like such guards stay. The way in which a failure on a set-aside entry is logged, and the complement in a frame's catalog version, are stored formats that 0.9.0 reads too.
The folder in place of the lock file keeps 0.5.0 out of upgraded data. And `cluster.json` still omits three unset fields, since 0.9.0 refuses `null` for them.

## What 0.8.0 did not record

The plan for 2410 was to page in place of any rollback whose notice is dated before the upgrade. That would withhold right rollbacks, and the log holds the answer.

- **A rollback's version (2410).** The history of actions has each finished rollback with its parameters. The upgrade reads back as far as the longest `reverts_deploy_within_s`, names the versions, and restores the rollbacks of services that had left.
- **A receipt for an order that was set aside (2206).** The ledger lists those entries, so the upgrade reads each and leaves the refusal that 0.9.0 would have. An entry that has expired, or is in an archive that is down, is passed over, since it must not bar the upgrade.

Both run for a log of 0.9.0 too, which may have inherited the gap. Their tests use a gate in one process, with 0.8.0's behaviour patched in. A model-run tester also ran both with the real 0.8.0: see below.

## Tests and cost

`tests/wire/test_releases.py`, and in `tests/formats/test_beside_a_release.py` the real 0.9.0, 0.8.0 and 0.5.0.

`python -m benchmarks.faults.upgrade` from 0.9.0, one run each, with every machine on the same four cores and a second cluster beside them in part. Each kept every promise, and missed no action.

| way | machines | events a second | load average | slowest decision | longest time with no decision | longest gap in acknowledgements |
|---|---|---|---|---|---|---|
| `straight` | 10 | 1,800 | 102 | 11.6 s | 22.4 s | 4.4 s |
| `straight` | 10 | 6,000 | 86 | 15.0 s | 17.7 s | 8.4 s |
| `one-down` | 5 | 6,000 | 64 | 5.1 s | 6.1 s | 0.08 s |

The first two missed the benchmark's limit of 15 s with no decision. In the second one's logs a machine took 4 to 5 s to start, while the script stops the next after 1 to 3 s, so a majority of members was down at once.
No machine was turned away for not showing its release. There was no control without that check, and neither run was repeated on a quiet host.

Each process dials three more ports, once, for each instance of a 0.9.0 machine. A machine of 0.9.0 whose gate, replicas and executor are all down when it is first met stays out of the log until one of them is up.
A start waits for three members' gates to answer or refuse, and for 2 s at most.

## What a tester found

A model-run tester, who had written none of this, upgraded real clusters from 0.9.0 one machine at a time, with one machine killed before the hand-over. Each had remote write with counters and `up`, alerts, a query to a real Prometheus,
discovery from a file, a veto, two people's holds, a running action, a ladder in mid-step, dated and undated notices, and a standing page at PagerDuty and Alertmanager.

| tried | result |
|---|---|
| The same with a stop, and with divided gates | Held. No decision changed, no action ran twice, and each undo came after its recovery and none before |
| The same with no `scrape_interval_s` | **Bug 3223.** A faulty host was undrained, and one that had recovered was drained again |
| All at once, on a real Kubernetes, with a node drained | Held. The node was undrained once well, and a later bad deploy went back to the version from before the upgrade |
| Orders and a new setting through old and new machines, before and after the hand-over | Held. A machine of the release that does not decide takes only stops and, if it is old, plain events. An order to an old one after the hand-over gets 503, and may take effect |
| Orders resent under their keys after the upgrade, and each release's commands against the other's cluster | Held. 0.9.0 refuses `resume --all` |
| A stored parameter `1.10`, and a stored rack with a space at its end | Both load. A file that discovery follows is refused whole until the rack is put right, and `discovery_stalled` pages |
| 2206 and 2410 with the real 0.8.0 | Held. The copy got 400, the resent notice repeated no rollback, and two new deploys were rolled back |
| OTLP from 0.8.0, with points that have different numbers of labels | **Bug 3220.** The host was never drained again, and `two_clusters` paged though no series named a cluster |
| Going back to 0.9.0 after `gate_down` had paged | **Bug 3222.** 0.9.0 resolved the bare key, and the incident stayed open |

**3223.** The upgrade converts a seal, and folds the evidence since then by today's rules. The conversion kept each state that 0.9.0 had reached under an inferred interval, but that fold waited a minute for each sample.
So a change of state from the last 30 s was taken back, while the action that it had led to stood. The first sign was small: a `protected` page was missing just after the hand-over.

| option | verdict |
|---|---|
| Keep 0.9.0's inference for that fold | Not built. It is the code that this release deleted |
| Make each such row unknown | Not built. It would withhold right actions for two minutes, and needs both folds to tell which rows differ |
| **Count each scrape of that stretch as a reading, and a recording rule's as 15 s, as 0.9.0 did by default** | Chosen. The rows forget those intervals at the hand-over |

Two bugs remain, both only for the last 30 s before the upgrade. Each was reproduced on a real 0.9.0 cluster, killed and restarted on this release, and has an expected failure in `tests/known_bugs/test_last_samples_of_0_9_0.py`.

| bug | under 0.9.0 | after the upgrade | why it is open |
|---|---|---|---|
| **3280.** An HA pair has no replica label and no interval | Two bad scrapes left the host pending | Their four samples fired, and the host was drained a scrape early | Only the deleted inference tells that pair from one faster scraper, and a longer wait brings 3223 back |
| **3281.** An exporter has moved, and sends no `up` | The host was clear, and undrained | The host is unknown. In one process it stayed so for ten minutes, and `lost` paged | Following every move in that fold is a few lines. But 0.9.0 followed none in a fleet with second exporters, where that could undrain a faulty host |

We had guessed from the code that 3281 drains the host again. It does not: 0.9.0 followed a move only once the old series had ended or fallen silent, and such a series does not fire. A later fault at the new address still fires.
A first run showed neither bug. Its undrains waited out their hold-down, which probably let a seal come between the samples and the kill.
Declaring `scrape_interval_s` and sending `up` before the upgrade avoids both.

**3280 was then fixed by the option that we had turned down.** Four bad samples in 30 s are two scrapes by a pair, which 0.9.0 left pending, or four by one server, on which it acted.
A row whose state has changed since the seal, on scrapes with no interval and no replica label, now reads unknown until its run is whole by today's rule, unless 0.9.0's actions bear it out: it fires under an action in force, or is clear under none.
A first version doubted those too, and failed the test in which a host that the real 0.9.0 drained must still fire. It needed no second fold, since a row knows where its state last changed.
Unknown supports neither a drain nor an undrain, so 3223 does not come back. The cost is that an action or an undo which 0.9.0 had not yet begun waits up to two minutes, as each later one does for such a sender.
A version's past, which a rollback reads of instances that have left, still counts each of those scrapes.

**3281 stays, since it is that rule's own answer.** A series that ends at one address and a healthy one that begins at another are a moved exporter, or a second one beside a dead one on a faulty host. Only `up` tells which, so the drain stays and `lost` pages.

**3220.** A placed row now keeps its cluster's mark in bits that 0.9.0 had freed. But 0.8.0 kept facts about the OTLP point there, and so does any row that a gateway cannot place, which an edit may yet place.
So it needed no upgrade: declaring a signal while its batches were on their way did the same. `Frame._kinships_to_fold` now clears those bits in both kinds of row. Moving the mark was not possible, since no bit is free.
The fixtures of 0.8.0 did not show it. The cost is three passes over the column of a frame that has flags, which was not timed.

**3222.** The saved trace of a trouble now has the episode in its key too, which is the key that 0.9.0 then resolves. Bare keys until the hand-over were the other option, but a machine with no quorum cannot tell whether that has happened.

One wrong guess: a restarted container seemed to stay firing only across an upgrade. The control with no upgrade did the same, since its old series must first fall silent.

## Missed actions that remain

| bug | who is told |
|---|---|
| 235: log time stays ahead after three fast clocks, and a stop waits behind writes that three full disks cannot take | `blind` and `disk_full` already paged. [The attempts at a fix](bug-235-clocks-full-disks-and-gates-down.md) stand |
| 458: a few OTLP series of 0.6.0 start afresh | `lost` already paged |
| 2260: a sender whose fast clock is put back goes unheard | Nobody was. Its events then have the same dates as late copies of what it sent before, so no rule can hear one and not the other. A gateway now pages `fast_clock` while a series is dated over 15 s ahead, which is before the harm |

That check takes the greatest date of each batch: 1.1 µs for 10 events, 1.3 µs for 1,000 and 35 µs for 100,000, timed alone at a load average of 108.
