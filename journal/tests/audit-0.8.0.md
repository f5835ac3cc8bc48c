# The audit of 0.8.0

A model-run audit, by a model that wrote none of the product. It ran at `9329fa51`, and again after the last fix (`bb9cd16d`), at `71cb2081` and `3814217d`.

**Within the faults that the guarantees allow, nothing was lost, repeated or read out of order.** Two faults of the product and one of the checker were found, and all three are open.

## The runs

All ran as real processes, on ten cores of a shared host. *Divided* means `GALEWATCH_PROCESSES=shards=2,workers=2,gateways=2`.
`chaos` had `--scale 0.03 --orders --runbook`, for 150 s, or 180 s with `--repairs`.

| Seed | Commit | Run | Layout | Load average | Result |
|---|---|---|---|---|---|
| 7501 | `9329fa51` | `chaos` | Divided | 27 | Passed |
| 7502 | `9329fa51` | `chaos --repairs` | One | 24 to 27 | Passed |
| 7503 | `9329fa51` | `chaos --changes` | Divided | 26 to 28 | **Failed:** bug 1161 |
| 7504 | `71cb2081` | `chaos --changes` | Divided | 116 to 164 | Passed |
| 7505 | `71cb2081` | `chaos --changes` | One | 141 to 164 | Passed |
| 7506 | `3814217d` | `chaos --repairs` | Divided | 4 to 14 | **Failed** in its last disaster: bug 1162 |
| 7511 | `71cb2081` | `ladder.py`, 135 s | Divided | About 116 | **Failed:** bug 1160 |
| 7512 | `3814217d` | `ladder.py`, 135 s | One | About 14 | **Failed:** bug 1160 |

The six `chaos` runs stored 2.3 million events. Of 461 required actions one was missed, which the checker put down to the reasoner's error. None of 60 look-alikes was acted on.

[`ladder.py`](../../experiments/audit/ladder.py) is the audit's own recorder and checker, and imports nothing of Galewatch. It fails units on 300 hosts, and has `galewatch runner` restart and then reboot them.
Meanwhile it kills the runner, single processes and up to all five machines, pauses machines, wipes disks, places holds that expire, and stops the cluster.
Its first P1 check looked for events in the wrong field of a log line, and objected to every batch. Once mended, it judged the same record again, and caught all of seven planted faults.

## The promises

| Promise | Result | Cases in 7501 to 7503 | In 7504 to 7506 | By `ladder.py` |
|---|---|---|---|---|
| P1 Saved | Kept | 46,428 batches | 44,754 | 2,065 batches, and 409 sent again |
| P2 Once | Kept | 616 effects | 590 | 973 commands |
| P2: stops and holds | Kept | 1,310 | 1,281 | 6 stops, and 120 holds that expired |
| P3 Fresh | Kept | 1,991 prefixes | 2,067 | Not judged |
| P4 One history | Kept | 48,754 decisions read | 46,966 | 67,760 entries and 39,826 decisions read |
| P5 Live | Kept: the one objection is bug 1161 | 1,300 slots, 1,164 refusals | 1,379 and 384 | Not judged. 17 slots escalated when all five were killed |
| P6 Caught up | Kept | 9,523 answers | 7,128 | No read went backwards after 4 wipes |
| A ladder's steps run once, in order | Kept | 429 | 443 | 600 hosts, and 7 kills of the runner |
| After `resume`, each need is decided again | **Broken:** bug 1160 | | | 8 ladders stopped short |
| `recover` says what may be lost | **Broken:** bug 1162 | Kept in 2 recoveries | Broken in 1 of 2 | |

**Not exercised:** full size, separate machines, power loss, wrong clocks, TLS, upgrades, archives, retention, discovery, Kubernetes, Prometheus and OTLP input, receivers other than a webhook, brakes, windows, the console and real models.
Those six `chaos` runs sent no patches. The audit did not count how often reads went to another zone's gate, or starved machines sent producers on. Its runs may be too short to pack old deploys and actions.

## The finds

**Bug 1160: a ladder halts with no page.** A stop aborts a running step, but its command ends well first. The action is `done`, and its outcome `unknown`, as the manual says.
After `resume` no step follows, and `Trials._page` skips a trial that was cut short. A step that the abort does kill pages `failed`.
So 15 of 600 hosts were left failing: 8 after the first step, and 7 after the last. `test_1160_…` in `tests/known_bugs/test_withheld_actions.py` shows that no page comes in ten minutes.

**Bug 1161: the checker misses a veto.** An approval ran out while all machines were down. The next entry, 65 ms later by log time, was a stop.
The gate rightly expired the approval first, cast the veto and paged. The checker's `_went_unapproved` applied the stop first, and so required a decision after `resume`. Its test is in the same file.

**Bug 1162: `recover` understates what may be lost.** The leader n5 and n2 were cut off. The other three elected n1, acknowledged a batch at position 633,821, and were then lost for good, which is past what P1 allows.
`recover` used n2 and n5, where that position held a tick of n5's old term that had never committed. It gave the end of that log, and said that only what was acknowledged after it may be lost.
No recovery could keep the batch, but the report should give the last position known to be committed. This was traced from the terms in the machines' logs, and was not reproduced. It has no test of its own.

## Promises that changed

The audit compared `guarantees.md` with 0.7.0's word by word. It read the README and the pages on the API, actuators, the runner, ladders and orders against the list for 0.6.0. It did not read the other pages through.

| Change | Promise |
|---|---|
| New | Outcomes and ladders. A runner that never runs an attempt twice. Holds by selector, and holds that expire. Brakes, windows and receivers |
| Stronger | About two million more producers are remembered. A batch that is set aside keeps its deploy notices. A stop names its open attempts, and has them voided. `archive_moving` is linearizable |
| Stronger | An order with no `prefix` can lift only the first stop, hold or mode. That is still less than 0.6.0's "never lifts a newer" one |
| **Weaker** | A machine for 40,000 services is sized at 4 GB. It was 1.5 to 2.1 GB in 0.7.0, and 1.2 to 1.4 GB in 0.6.0 |
| **Weaker** | A starved machine may answer a producer 503 once, although it has a quorum, to send it elsewhere |
| Weaker only if chosen | `retention_s` deletes acknowledged evidence |
| Weaker by design | A cluster that was put back from snapshots sends a lower fence, so that the target refuses it |
| Known to fall short | Decisions go on in an overload (bugs 1061 and 1112). An upgrade costs "some seconds" (bug 1130: 13 to 28 s) |

## Checks that their own authors changed

These were judged from their diffs, unless the row says otherwise. Their authors' counts were not repeated.

| Change | Verdict |
|---|---|
| Gates' hashes are compared only under the same `newest_rules` | Rightly looser, and as strict within one release. It compared 4,875 hashes here |
| `benchmarks/faults/upgrade.py` does not judge `OUTCOME` | **Looser than needed.** Only actions that ended under 0.7.0 lack an outcome, but later ones go unjudged too |
| System seed 3003937 is an expected failure if it fails with `ONLY_LOOK_ALIKES` | **Looser.** It is not strict, and that objection can hide another, so the seed no longer surely guards its first bug. Bug 1090 lacked a row in the known issues, and now has one |
| The overload model's limits are 1.8 and 1.1 s, and the first ones, 1.25 and 0.75 s, are a strict expected failure | Honest now, but the passing test is looser than it first was |
| `_explain_lag`: a late notice explains the inventory's next version | Rightly changed. It needs the same version, within 15 minutes |
| `World.cancel` leaves a veto open after a silence | Rightly looser. It needs the same log time, and premises that are lacking |
| `_was_well_on_undated` allows too few bad samples to fire | Rightly looser, since a version fails only if its condition fired. A sample between the thresholds now also speaks for it |
| The note on an empty rack moved from the arbiter's test to one of the command line | Stricter: five selectors in place of one |
| Bug 856's test edits `where`, and no longer renames the signal | Stricter on pages, but that test no longer covers a rename, which was the bug's own case |
| Bug 858's test waits for the second resolve | As strict. The two resolves are separate requests, and it now also forbids an early one |
| `guarantees.md` says that notices count in a batch that is set aside | A stronger promise, and its test exists |
| `grow_cluster` loads for 160 s, not 120. Rigs and fakes take new arguments. The tests of 417, 452, 836, 1070 and seed 7103 lost their expected failures | No looser, going by their authors' notes alone |
