# Judging a long run

**Problem.** The release asks for an hour of faults at the brief's size, with the gate divided, and a verdict within 15 minutes. An hour at 0.3 of that size had had no verdict after 2.5 CPU-hours, and one slice of a storm at ten times ran for over nine minutes.
**That hour has still not been run.** All runs here had 12 cores of a host with a load average of 90 to 220, on which each machine got about 0.65 of a core.

## The runs

All were `GALEWATCH_PROCESSES=shards=2,deciders=2 galewatch chaos DIR --duration 3600 --orders`, at commit 7efb93b6.

| Scale | What happened |
|---|---|
| 1 | The replicas fell behind from the fourth minute. After 6.5 minutes a `PUT` of the whole inventory had had no answer for 120 s, and the run ended with no record. The two before it took 20 and 27 s, in tries of 6 s |
| 0.3 | After 21 minutes and 91 faults, one gate could not catch up from a seal, since keeping up took all the CPU that its machine got. So no more faults were injected. After 41 minutes the same `PUT` ended this run too |

A run now says at once when it leaves something out, and keeps its record if an order gets no answer. It still fails.
The second run's log and actions were read back from its machines' disks. The senders' batches were lost, so the checks of acknowledgements could not be made.

## The verdict on those 41 minutes

They have 56 million entries, 11,592 actions and 7,327 required actions. No action was inadmissible, broke a rule, went against an order or ran twice, and none of 1,277 look-alikes was acted on.

| Broken | Cases | Cause |
|---|---|---|
| `NEED_MET`, `NEED_DECIDED` | 125, 76 | Most lie in five minutes, with needs of many targets late together by up to 35 s. That fits the starved host, but there was no control. Two lone misses were traced to bug 3844: a silent newcomer makes a restored version unknown, which pages. The other lone ones were not traced |
| `APPROVAL_PAGES` | 1 | The action waited 3.3 s, while the leader was dead in a storm, and was cancelled before any page went out (3845) |
| `NOTHING_EXTRA` | 34,772 | The lost batches |
| `ACTION_ENDS`, `DECISION_ORDER`, `FRESH`, `ORDER_KEPT`, `SAME_LOG`, `CONTROLS_CURRENT` | 132 | Those that were read are all of the last seconds, where the log was cut and the run had died |

## What was not linear

| Cause | Change | Gain by itself |
|---|---|---|
| A leaver's whole history was folded again for each late sample | Each late sample is folded in once | In a test with 600 samples of history, a late sample cost 2.1 times the calls that it did with 60. Now under 1.2 times |
| Each reading went through all of a service's releases | It begins at the last rollback, before which nothing counts | After 40 rollbacks a review cost 4.1 times what it did after 4. Now under 1.2 times |
| A reading was dropped for each sample dated before the service's last patch, and never kept if a new pod spoke only by later samples | It rests on the date of the last release, and on those pods staying well | 1,212 readings in a test, and now under 20. They were 72% of the slow slice at ten times |
| Each action counted every budget of the fleet, and a timed one read all commits | A budget is counted only if it may be full | Not measured apart. It was 9% of the long record's replay |
| Each sample of a series that may fall silent planned a look of its own | One look stands for all before it | Not measured apart |
| A departed host's later samples each dropped its service's readings | Only those from its own time do | Not measured apart |

The first two changed no need and no count of cases on ten minutes at 0.05. The last three changed none on the 41 minutes: all 11,720 needs and 1,414,137 cases are the same.

With the first three, and half of the fourth, the 41 minutes took 2,466 CPU-s, and 21 minutes on the three cores that the checker got. The slowest of ten shares took 502 s, and most took 140 to 250.
With all six they took 1,902 CPU-s, and 12.4 minutes. The slowest of twelve shares took 168 s, and the quickest 116 s. That is 34 µs an entry, against 21 on ten minutes at 0.05 in one process, where no work is repeated for each share.

The processes held 14 GB together. By extrapolation, an hour at the brief's size has five times the events, and needs about 70 GB and 2.6 CPU-hours. That is about 13 minutes on sixteen idle cores, with the three minutes that one process spends in reading.

## Wrong guesses

- That the sieve keeps a third of the samples because some have no value. Letting those through changed nothing. By the counts for each signal, it is the signal whose threshold is edited, and the targets of people's requests.
- That the busiest service alone made the slow slice. A made-up record of the four busiest at ten times replayed in 5 s, with and without lag. It had no rollout in doubt. A profile of the real slice showed that at once.
- Why loading 428 MB of observations once took four minutes on a virtual machine is not known. 570 MB load in 7 CPU-s here.
