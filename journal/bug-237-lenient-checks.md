# 237. The checks could not see missed actions, retractions or labelled series

The manual and the tests' history admitted it. At a load of 80 on 32 cores, a full-size run missed 1,044 of 1,328 required actions and printed `promises=kept`.

| now | planted in `tests/check/` |
|---|---|
| `NEED_MET`: a required action commits within 15 s, counted from when a majority is back. Only a reasoner's error or latency that the log shows [excuses](../docs/testing.md#missed-and-late-actions) it | Five ayes and no action; a late one; one after an outage; a starved worker; a call that began late |
| `MISS_PAGES`: an excused miss that lasts has paged | A dismissal with no page |
| `SCRIPTED`: an action against the fleet's script fails `check` and `chaos`, as it did `bench` | A drain with no cause; a rollback to another version |
| An outage excuses a deploy's page only while its own stands | A failing deploy five minutes later |
| Labelled series and facts, retractions, and entries that were set aside are modelled. The simulator ignores no check, where it had ignored 6 in a quarter of its runs and 22 after a set-aside | Eight doctored records |
| A planted bug is caught only by the failure that it names | At least three hunts had ended on another |

Late samples were modelled already. "Keep the session of a worker whose groups moved" has a storm of its own, which caught it in three of four seeds. The gate drops a
former replica's new votes anyway, so the bug shows only in a vote that was cast before the move. A first storm, which made needs after the move, caught nothing.

## What they found

- **A wrong dismissal paged nobody**, unless it was of a rollback. It now pages `dismissed KIND` after 75 s, when its first review has upheld it. The cost is one more page
  for those whose models rightly turn a declared action down. `tests/check/test_misses.py`.
- [Bug 394](bug-394-two-retractions.md), and [three faults in verdicts](bug-374-gate-and-checker-disagree.md).

## A busy host

It fails `check`, `bench` and `chaos`, as it should. The tests on real processes and the demo print `NEED_MET` and do not fail on it, and the chaos tests do the same
for `MISS_PAGES` and `SCRIPTED`. They fail on all that they did before. Runs in virtual time are held to every check.

## Restores, discovery and the rare bugs

The simulator skipped the whole checker after a restore, and in every `discovery` run. It now runs in all of them.

| change | before | after | catches |
|---|---|---|---|
| `check/restores.py` takes what was seen of the lost end out of the record. A call whose claim was lost there needs none | No restored run was judged | 16 `disasters` seeds pass | "Take what a backup shows as pending for never sent", by `STATE_IS_TRUE` |
| The checker reads a patch's `updates`, and voids a former follower's | No `discovery` run was judged | 9 seeds pass | See below |
| Four rare bugs have aimed storms, and `make test` hunts every bug | 4 left out | Each is caught within three seeds, in under a minute | |

The bug about a pending action had once survived, and been taken off the list. The stop after a restore cancels such an action, so it is never sent twice. But it is then shown as
`cancelled` though it ran, which only the checker sees. No planted bug is hunted under `discovery` for the checker alone: its checks are those that the `system` hunts test.

**Failed attempts.** Without `updates`, the checker wrongly failed 3 of 6 `discovery` seeds. A storm in which four gates merely failed on a deciding entry
missed its bug in half of its seeds. The four must come to the entry late.

On first meeting restores, the checker wrongly failed two things that the manual allows. An action that had begun may be `unknown` afterwards. And a later release that takes over
a backup decides afresh past its last marks, so decisions there count as lost.

## The trial's stories

The three loosened stories of `experiments/instances_trial` are as they first were. In one run on a real control plane, at a load of 36, `blips` and `stuck_again` passed.
`bad_on_bad` failed before it reached the restored check, which is [bug 453](bug-453-two-bad-releases.md).

## Not done

- The checker knows no stale markers, moving exporters, alerts or unlisted pods. No attempt was made. `tests/known_bugs/test_unjudged_input.py` shows the last.
  `/v1/log` shows a stale marker as an event with no value, so the log or the sender's record must first tell the two apart. No sender in the lab sends one.
- Chaos runs on real processes do not use the checker after a restore.
- A failed call leaves nothing in the log, so a real model's outage fails `NEED_MET`.
- Tests whose expectations followed a documented change, and the benchmark's scoring of outages, are as they were.
