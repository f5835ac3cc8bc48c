# Testing the fixes to succession and discovery

By a model-run tester, on five real machines' processes. It found bugs [2380](../bug-2380-one-address-for-many-hosts-stalls-the-gates.md), [2381](../bug-2381-anothers-exporter-holds-an-undo.md),
[2382](../bug-2382-a-departed-target-withholds-a-new-label.md) and [2383](../bug-2383-a-departed-target-keeps-a-dead-host-ready.md).

## What held

- Prometheus 3.5 was the inventory's source and wrote to three machines, through a rolling upgrade from 0.8.0. `up` was a signal, and members had 0 to 3 shards.
  An exporter's move to a new pod and address was followed with two, three and five members upgraded. Two second exporters undrained nothing, and paged.
  In an earlier run, one whose predecessor stopped right at the hand-over did undrain its host. That fits the stated limit for a series that ended under 0.8.0.
- The first scrape of 30,000 unlisted pods, with two signals each, was stored in 7 to 8 s, and later ones in about 1 s.
- In one process, 49 random stories of exporters, alerts and `up` left the same state with and without a restart at each step. A rolling deploy was seen after its job was renamed.

Bugs 2240, 2330, 700, 494, 654, 2261, 2213, 2214, 2236, 2237, 375 and 368 were only read.

## The changed checks

| Check | Verdict |
|---|---|
| `_drain_may_hide`, `test_guard.py`, `test_following_files.py` | Stricter |
| `test_rows.py`, `test_disputes.py` | As strict, for the new behaviour |
| The expected failures of 458 and 2261 | As strict, for what is still open |
| Bug 2302's test | Narrower: stopped instances with no sample between the restart and the drain now keep a host drained. That is intended. |
| `test_partial_targets.py` | Weaker: the seeded tests no longer cover a follower without notes, which every upgrade has |
| `presumed_census`, and `up` | The checker judges neither `unconfirmed` nor `up` |

## Leads

- After a scale-in from four targets to two, a rolling deploy left the version at v1, where 0.8.0 and the control had v2. The delay is documented.
  Whether it costs a rollback was not shown, since the control was not rolled back either.
- With `up` as a signal, `lost up` paged during those runs. Which host it was for was not checked.
- From reading: a job that shrank just before a change of follower may withhold, on every host, a label that was added during that change.
