# Bug 157: a good version was skipped if its samples came late, or its errors were retracted

**Found by** the model-run testers of the evidence and of the record.

**How it showed.** v2's healthy samples came after v3's notice, or its errors were retracted after its pods had gone. The rollback
went to v1.

**Cause.** Whether a version had been heard was asked once, at the next notice. A retraction named only the series that were
present.

**The fix.** A verdict is taken again while samples are awaited. A retraction also names the series of instances that have left,
and the ledger keeps it.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_healthy_samples_count_for_their_version_after_the_next_notice` and
`test_a_retraction_reaches_instances_that_have_been_replaced`.

**Cost.** A retraction looks through the catalog's retired slots. Not timed.

**Behind an inventory that lags.** A sample that came before its instance was listed counted for nothing, so a version could leave no
trace and be passed over. Such samples are now kept for the verdict: see [the ledger](a-ledger-of-versions.md#samples-before-their-instance).
`tests/gate/deploys/test_unlisted_instances.py` holds it, and so do seeds 3517 and 11459 in `tests/evidence/test_any_order.py`.

## The last four of 54,000 histories

| seed | cause | fix |
|---|---|---|
| 304436, 326297 | A series has room for two deploys. Scraped notices that come out of order give it more, and the row then took the oldest ahead of buffered samples from before it. That broke their run, so the trace never showed it firing | In that case the oldest is dropped (`part_with_oldest_reset`). The two newer ones clear the row |
| 320501 | An edit of the threshold made a failing verdict final, and the alert's end came after it | A verdict that rests only on alerts stays open, if the condition keeps its signal |
| 333215 | The oracle took a version for healed although spikes never left it three healthy samples in a row. It was firing when it was replaced | The oracle reads the story's samples, and requires that such a version is passed over |

All four are in `tests/evidence/test_any_order.py`. [The ledger's entry](a-ledger-of-versions.md#results) has the long run.

## Two more in the next 41,500

In 430092 and 432042, scraped notices out of order had cut a bad run, so the trace did not show it firing. Its samples were later merged with
healthy ones, and the verdict that had been in doubt became *well*.

- A verdict that is not well now keeps the series that were not (`Verdict.unwell`), and a merged stretch does not clear one.
- A doubt that only awaited samples was dropped whenever the next verdict knew less. Now it is dropped only if silence is the whole reason.

Both are now paged.

## A retraction, and then a version that died

In 515623 and 537622 a retraction left a row unknown, and the next version made it fire again. The verdict still cited the retracted run, and so
took that failure for retracted too. A run that follows a retraction now has its own proof.

## Behind an inventory that lags by a whole version

- In 550584 a verdict was retaken once the version's pods were listed, and found it failing. But it also had a doubt of the version before, so it
  was thrown away as blurred. A new failure is now always kept.
- In 551690 an edit made a verdict final because the pods of the version *before* were failing. Only its own failure does that now.

## Two more, where merged samples passed for a recovery

The generator found both, in a long run from seed 800000.

| seed | cause | fix |
|---|---|---|
| 818322 | The instance fired before it was listed. Its own row began clear, and never had a healthy run. Once its first stretches were merged, `_joined` stopped putting their states right, so *clear* read as a recovery | From there its state is forgotten, until a whole run |
| 846750 | Repeats of a notice came out of order and cleared the rows, so bad samples were merged with the healthy ones of the version before. The verdicts at the repeats knew better, but the next version's notice came later and asked only its own | `_known_bad` also reads the verdicts at the stint's repeats |

Both are now paged, and are in `tests/evidence/test_any_order.py`. `test_one_that_fired_before_it_was_listed_is_well_only_after_a_healthy_run`
holds the first on 20 seeded series, all of which fail without the fix. Neither was run on real processes.

**Cost.** An instance that fired before it was listed and did heal is in doubt, if its healthy run has been merged and no later one shows.
No stored state changes.

| histories, at lags up to 120 s | before | after |
|---|---|---|
| Seeds 900000 to 902999 | 2,986 right, 10 late, 4 paged. 455 s of CPU | The same seeds in each. 467 s, at a load of 20 to 30 |
| The 904 of seeds 910000 to 919999 with a listed version that heals, or with repeats and a version that fails for a time | 900 right, 1 late, 3 paged | The same seeds in each |

On the final code, seeds 1000000 to 1099999 gave 99,569 right, 223 late, 208 paged, and none wrong or silent.

## A bad run that the listing cut in two

The instance's only bad run began before it was listed and ended after. It then flapped with no healthy run, its first stretches were merged, and it passed for well.

**Fix.** If its early samples end in a bad run that merged samples may have completed, it is unknown until a whole healthy run shows. So it is if its oldest early
samples gave way to the bound of 128. Keeping the date of the healthy run in each row was proposed. That changes the stored rows, and the trace already shows such a run
unless it has been merged, so it was not built.

**Tests.** The last two of `tests/gate/deploys/test_unlisted_instances.py`.

**Cost.** A healthy instance with a spike just as it was listed is in doubt while all its healthy runs are merged. [The counts](holes-in-a-history.md#counts) have what that costs.

## Two pages that are now rollbacks

| story | cause | fix |
|---|---|---|
| A version came and went between two bad samples | A stretch keeps only its ends, so a sample might have fallen within the version | Its count and its longest gap say how many samples must lie before the period, and how many after. If that is all of them, none lies within (`Stretch.skips`) |
| Seed 846750 | Repeated notices reset the machines in mid-run, so six bad samples in a row never fired. They were then merged with healthy ones | An unbroken stretch with a whole run of bad samples in the period is a failure, whatever the machine said. A series that a verdict found failing stays so once its trace has blurred, unless it has later samples |

`tests/gate/deploys/test_merged_samples.py` has both. Nothing more is stored. Neither was timed, or run on real processes. With uneven scrapes a long stretch proves less, and the version stays unknown.

**Still open.** Seed 818322 pages where the log allows a rollback (`tests/known_bugs/test_paged_in_place_of_acting.py`). Its instance fired before it was listed, and five of its next samples were merged before any verdict was due.
That stretch is the same whether or not three of them were healthy in a row, so no reading of the trace can tell. The row would have to keep the date of its last healthy run, which was not built.
