# Holes in a service's history

**The problem.** Four paths lost a deploy without a trace: a notice with no version ([474](bug-474-deploy-notice-with-no-version.md), 502), one pushed out of the waiting room
([464](bug-464-notices-push-out-a-fact.md)), and one in a frame that was set aside, readable or not ([227](bug-227-acknowledged-without-effect.md)). The next rollback then went to
a version older than the last good one. One entry now serves them all: "an unknown version ran here" (`evidence/deploys/holes.py`).

## Options

Only the last was built. The others were weighed by reading.

| option | why not, or why |
|---|---|
| A dated notice of a made-up version | It resets conditions, which cannot be undone when the version turns up. Replicas would look in the log for an event with that text, and drop the history |
| A flag on the notice before | It has no place in time of its own, so it cannot be ordered against rollbacks or judged |
| An undated entry, derived from a list in the ledger | It resets nothing, and can close and open again as notices and patches come in any order |

A hole must be able to open again. The inventory may show v3 before v3's notice, and until that comes v3 looks like what the blank notice left out.

A later notice with another `ts` does not close a hole. "Sent again" and "the next deploy" would give one log. But if no sample is dated in the hole, then
the answer is the same whatever its version was, so the hole is passed over.

## Wrong guesses

- That any version which the inventory names next to a hole fills it. It may only be showing a rollback, so only a version that is new to the timeline does.
- That this was then complete. With one blank notice in each generated history, 26 of 1,500 were silent: a blank redeploy of a version that had been rolled back was followed by the
  inventory's undated entry, which has no time in which to page. Such an entry now takes the hole's date for that. One more was silent because pods that began to fail in the hole
  did not count for that entry.

## Cost

A frame that cannot be decoded gives 40,000 services a hole in 0.05 s of CPU, or 0.13 s if each has had a deploy. Those are single runs at a load of 60. A bad deploy next to a hole is
paged, also where a second sender's blank notice only repeated a proper one.

## Counts

From `tests/evidence/histories.py` on fresh seeds, at lags of up to 120 s. "After" includes the fix of [157](bug-157-good-version-is-skipped.md).

| histories | | right | late | paged | silent | wrong |
|---|---|---|---|---|---|---|
| 2000000 to 2005999 | Before and after, the same seeds in each | 5,976 | 14 | 10 | 0 | 0 |
| 4000000 to 4001499, with `holes` | Before | 493 | 1 | 154 | 653 | 199 |
| | After | 549 | 1 | 950 | 0 | 0 |

The fixes of [229](bug-229-untraced-actions.md) cost time where hosts move during a bad deploy. The fleet's script was played to a gate and replicas in process, with only `hosts`, scale 0.02,
3 incidents and 2 changes a second. Times run from when the script's errors first fire.

| seeds | before: rollbacks, median | after |
|---|---|---|
| 9104 to 9107 | 81, 0.48 s | 80, 0.79 s. Without the wait for a silent new host: 80, 0.52 s |
| 9108 to 9111 | 84, 0.85 s | The same times |
| Both | 165, 0.53 s | 164, 0.82 s |

That is over the 0.2 s that a fix may cost. Five of the 165 changed. Just under half take 0.2 s and the rest are spread up to 20 s, so the median lies where few values are.
On real processes, `bench --seed 9202 --scale 0.15 --duration 100 --churn 15 --hosts-only` gave a median of 0.09 s (of 14) without that wait, and one wrong rollback. With it, it gave 0.12 s (of 13) and none.
Neither missed a required action. Those are single runs at a load of about 50.
