# A ledger of versions

## The problem

0.6.0 wrote its conclusions on whichever notice was newest when the evidence came, and took a version for good unless something
showed otherwise. So the answer depended on the order of arrival (bugs 150 to 160).

## The options

A model-run review compared them on 4,480 arrivals of a simpler model, with lags of up to 70 s.

| design | wrong version | paged instead |
|---|---|---|
| 0.6.0 | 392 | 5 |
| The same, but a target must once have had a healthy run | 262 | 128 |
| One last word from each instance, with no change to the C | 44 | 1,327 |
| A dated trace in each row, deaf to instances that have left | 0 | 527 |
| **The same, hearing them for two minutes** | 0 | 16 |

## What was built

Each input is only recorded: notices, the inventory's changes (`evidence/deploys/ledger.py`), and five dated stretches in each row
(`native/trace.h`). `timeline.py` derives the order from the records. `verdicts.py` judges each version at the next step, and again
while samples are awaited. The verdict is stored, because traces blur. Rollbacks stay in the arbiter, and enter at reading.

## Results

`python -m tests.evidence.histories FIRST LAST LONGEST_LAG_S` gives one history for each seed to the real fold. It has noise, alerts, unlisted
pods, edits, retractions, repeats, and 1 to 20 instances.

| | histories | wrong | silent | paged instead | paged, then right |
|---|---|---|---|---|---|
| 0.6.0, lags to 3 s | 200 | 36 | 0 | 0 | 0 |
| 0.6.0, lags to 120 s | 200 | 37 | 7 | 1 | 0 |
| The first ledger, lags to 3 s | 4,100 | 0 | 0 | 0 | 28 |
| The first ledger, lags to 120 s | 4,100 | 2 | 2 | 85 | 1 |
| Seeds from 300,000, lags to 120 s | 54,000 | 4 | 0 | 130 | 97 |
| With those mended, from 400,000 | 41,500 | 2 | 0 | 90 | 90 |
| With those mended, from 500,000 | 100,000 | 4 | 0 | 196 | 188 |
| **Now, from 600,000** | 14,000 | 0 | 0 | 35 | 20 |
| **Now, lags to 3 s** | 2,000 | 0 | 0 | 0 | 16 |

No fix had seen a run's seeds. The 100,000 took 31 minutes on 8 cores, at a load of about 40. Every history that went wrong is now right or paged,
and is in `tests/evidence/test_any_order.py`. [Bug 157](bug-157-good-version-is-skipped.md) has their causes.

The goal was none wrong or silent in 100,000, and at most 1% paged. None was silent and the pages are 0.2%, but **the goal is not shown to be
met**: there was no time for another 100,000 after the last fixes, and each long run so far has found a new cause.

A page before the right rollback comes when listed instances fail and fall silent. Their silence is waited out as a delay.

### Samples before their instance

Nearly all of those pages needed an inventory that lagged by 40 s or more. A sample that came before its instance was listed was unmatched,
so a short-lived version left no trace. `evidence/deploys/unlisted.py` now keeps such samples by the id that they name. When the instance joins they
become the beginning of its trace. That alone took the pages from 19 to 3 on seeds 0 to 999.

To fold them into the instance's row would have been less code. But they would then fire conditions, also those of drains, and a sample would
no longer count only for what the inventory has at its position. So only verdicts read them, and `traces.continued` joins the two parts.

The histories now give the fold the names of such samples, as a frame does, and their retractions take those too. The stories, the lags and
the oracle are as they were.

The fold now reads the names of every unmatched event, if any service lists instances. For a frame of 10,000 the gate's CPU time went from
0.8 ms to 30 ms, or to 91 ms if all are kept. For a frame of 10 it stayed at 0.3 ms. The load average was 99. At most 80 MB are kept.

In the benchmark below, no required action was missed or escalated, but 69 rollbacks were required and taken, against 0.6.0's 72. Two
were traced to a version in doubt. One was the wrong guess about a single sample. In the other, one instance of two was failing and the
other had sent one sample, a bad one. The count was still 69 after the first was mended, which is not explained.

## Wrong guesses

- *Dropped rows need no memory.* Once silence had ended a row, a version that had failed read as unheard.
- *An instance that says nothing is well.* Silent instances outvoted the one that had failed.
- *An old pod's samples speak of its version whatever their date.* Errors that began after a notice made the old version no better.
- *A machine clears only by a healthy run.* A notice clears it too, even one whose date is later put right.
- *Alerts can be traced by their arrival.* The next episode then erased the one before. They are traced by their own dates.
- *One sample gives no interval, so more may be on their way.* It now counts as 15 s.

## Cost

On a shared host at a load average of 70 to 90. The first three rows are CPU time and size in one process, for 4,000 services.

| | 0.6.0 | now |
|---|---|---|
| A notice | 50 µs | 225 µs |
| A patch that replaces a service's three pods | 250 µs | 530 µs |
| What is stored just after both | 0.6 MB | 15 MB |
| A row, and the checkpoint of 240,000 | 312 bytes, 77 MB | 512 bytes, 123 MB |
| `bench storm --scale 0.1 --churn 2 --rollouts 0.5`: p99 of a decision | 2.0 s | 2.2 s |
| The same: gateway's answer to a change at p99, and memory a machine | 0.19 s, 534 MB | 0.71 s, 568 MB |

The two benchmarks ran once each, side by side, and "now" includes the release's other fixes. 160 of a row's 200 new bytes are its
trace. A step judges at most 200 services, those that fail first. Nothing was measured at full size.

## When an instance is in doubt

A version is unknown if its verdict depends on an instance in doubt. One whose last samples may still come is in doubt for two minutes or, if it has left and they could be filed under another, until they come. It is in doubt for good if:

- All its samples on that version were bad, and too few to fire.
- Its merged samples no longer show whether it had a healthy run, or whether its bad run began before a late notice's date.
- It sent nothing that is not retracted, and another instance was failing or is in doubt. Too few bad samples count for that only if no instance was well. Where errors come only as alerts, silence means well.
- It was listed so late that none of its samples found it, or they were past their ration (`evidence/rations.py`), unless all the others were well.

A version that has served once needs no new proof when it returns, unless it was failing or unknown when it was last replaced.
If a rollback's executor dies, its result does not say when it ended. A notice of the undone version between the claim and the result then counts as a new deploy.

## Finer rules and bounds

- A new instance with no whole run does not outweigh its version's past. The one that it replaced is judged instead, if all the others stood as that one did.
- A version that was failing and returns is unknown until it sends a sample that is not bad.
- Past twelve repeated notices, the closest are merged into spans. A return within a span needs that sample to be no older than the span's last notice.
- A series remembers five stretches in one state. Older ones are merged, and a version whose end they blur is unknown.
- Instances that have left are kept for five to ten minutes: 64 of a service, or twice its size.
- An instance's samples from before it was listed fire nothing, but count in its version's verdict. The last 128 of up to 20,000 such instances are kept, for five minutes. Alerts are not.
