# The history at 20,000 decisions a second

## The problem

With many deciders, the history is the one thread of a zone that every decision must still pass. It copies the rows into its view, stores the decisions, packs the marks,
and tells the replicas and the executors. At 20,000 decisions a second it has 50 µs for each, and it needs some of that for readers.

`benchmarks/scale/history_alone.py` replays the outcomes of a hard storm, tiled to four times: 10,992 decisions with their claims and results, about 40 in each step.
Times are CPU time, on a crowded host: a gauge of 58 ms, at load averages of 20 to 60. They leave out sockets, and the index, which takes about 2 µs more on another thread.

## The limit

A decision brings 3,200 bytes of rows: 1,100 of JSON, 2.5 states of its target, and 0.8 actions that ended. Decoding those takes 7.6 µs, compressing them 3, and encoding the actions for executors 2.8.
So about 14 µs are the floor for a history that keeps typed rows.

## What each change gained

| µs a decision | Decoding | View | Rows | Feed | Executors | Marks | All | Decisions a second |
|---|---|---|---|---|---|---|---|---|
| At first | 3.0 | 21.0 | 1.7 | 10.1 | 7.7 | 4.5 | 48.0 | 20,800 |
| Only a step's first decision is opened, and an executor's share is picked a pass at a time | 3.1 | 17.6 | 1.7 | 10.0 | 7.1 | 4.5 | 44.0 | 22,700 |
| Deciders work out standings and questions; one compressor for all marks | 3.8 | 17.8 | 1.8 | 2.5 | 7.5 | 3.8 | 37.2 | 26,900 |
| A claim sets no second timer for the reserves | 3.5 | 16.5 | 1.7 | 2.4 | 5.7 | 3.6 | 33.4 | 29,900 |

The compressor's gain is in the column of marks. In the last row only the executors' 1.8 µs are the change's, and the rest is noise.
Moving standings saves no CPU overall, but it moves the work to processes that can be added. The commons now passes those bytes on unopened, too.

The dispatcher kept the last 20,000 changes, which is 0.4 s of such a storm. An executor that was further behind got all its actions afresh, which would have made it later still.
It now also keeps the last three seconds, however many they are.

## What failed

- **Leaving targets' rows encoded until somebody reads them.** I expected this to be the main gain. Skipping MessagePack costs nearly as much as decoding it: finding each row took 1.3 µs and
  picking out its action 2.8, against 5.3 for decoding all of it. I measured that, and did not build it.
- **Leaving an action's defaults out of its rows.** The rows shrank by 22%, but the marks only by 3%. The view was no faster, and writing the history's JSON took 1.1 µs longer. I took it out again.
- **Another level of zstd.** Level -3 saves 0.5 µs and makes marks 39% larger. Level 3 costs 0.6 µs and saves 1%.

## Marks

A mark carries the rows of the steps that no mark in the log has yet. But the two gates that confirm a step mark it at the same moment, so both carried it.

One member is now spared from each step: the author of the last mark before it in the log. Every gate finds the same member, or knows none after a start and carries the rows.
So any two marks that match include one that was not spared, and the ledger needs no new rule. That matters, since the ledger may be 0.9.0's in mid-upgrade.

On `galewatch bench hard-storm --scale 0.3 --duration 30`, one run each:

| | Load average | Bytes of marks a decision | Copies of each row | By different members | Repeated by one member | Share of the log |
|---|---|---|---|---|---|---|
| Before | 17 | 2,542 | 2.85 | 2.08 | 0.76 | 15% |
| **One member is spared** | 94 | 1,713 | 1.88 | 1.41 | 0.47 | 10% |

The loads differ, so take the gain as rough. What is left above one member is probably reserves that step in. Small marks compress only about four times. The tiled storm's compress 17 times, but its tiles are copies, so that flatters them.

I rejected sparing one of the pair that confirmed last. Gates learn of a new pair at different times, so two could each have believed themselves spared, and have confirmed a step whose rows are nowhere.

## What stands in the way

- At 20,000 decisions a second the history would take two thirds of a core, by this replay. That does not call for views in processes of their own, but nothing has run live at that rate.
- **The overview lists every action that is in force.** It takes 21 ms and 1 MB after this storm, so half a second at a hundred times, and the history does nothing else meanwhile.
  Executors, discovery and metrics all ask for the whole of it. Each needs a question of its own, with a limit or only counts.
- A worker's feed opens with every target's standing, in one step of about 4 µs a target.
- A gate that marks again while its last mark is on its way repeats that mark's rows, in case it is lost.
- An action's whole target is a row at its commit, its claim and its end. A table of its own for unfinished actions might save a third of the rows, by a guess.
