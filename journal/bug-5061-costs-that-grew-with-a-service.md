# Bugs 5061 and 188: costs that grew with the square of a service's width

**Found by** a model-run tester of 0.10.0 at its limits. The rest of the table came from the test below.

**How it showed.** A patch switched a service to 25,000 new pods, and one last scrape of the old ones arrived just after. An unrelated drain came after 61 s. And 4 MiB of one service's notices took a gate 10 CPU-seconds.

**How the others were found.** `tests/scale/inputs.py` has 36 kinds of input of any size, for a gate and a replica. `test_linear_costs.py` counts the lines of Python that each runs at 70 and at 700. Counting calls would have missed this very bug, whose loop made none. The ratio should be 10 or less.

| Input | Cause | Before | After |
|---|---|---|---|
| Old pods' last samples | Each searched the departed from the end, and copied them all | 14 | 7.5 |
| The same among failing new pods | Each bad sample also read and wrote the ledger | 27 | 8.3 |
| A rollout whose patches lag its samples | Between any two patches, `Unlisted.hear` walked every entry of the pass | 22 | 9.3 |
| A repeated notice from each host or pod | Each asked every series, and every departed pod, whether it had fired | 37 and 41 | 5 |
| Notices of new versions, for as many hosts | Each reset every instance | 15 | 9.1 |
| Pods that pass on their addresses | Each patch rebuilt the departed | 27 | 9.4 |
| Unready pods whose hosts go down | Each patch looked up every unready host of the fleet | 39 | 9.5 |

`tests/gate/deploys/test_wide_ledgers.py` requires the same seals with no ledger open and across restarts, and the same deploys with no notice passed over. A wrong guess in the scenes themselves: at first they numbered events by the founding inventory, so services that joined later took a cheaper path. The table is from those, and the test passes on both.

Reading found one that no count of lines shows: a calm move searched a tuple for each pod that left.

**The fix for samples.** An [open ledger](bug-5060-scale-in-stalled-decisions.md) keeps changed periods beside its tuple, and puts them in together when it is next read in full. The first idea was to do that at every read. But each bad sample of a new pod reads the ledger to bring its review forward, so samples of old and new pods in turn would still have copied it each time. Those callers now read an `outline`, which leaves the periods alone.

**The fix for notices.** Nothing is decided within an entry, and a timeline keeps only 16 stints. So if one entry has 32 or more notices of a service, the fold takes only those of its last 17 stints, and of those only the first and the last in each second. They all stay in the log. It goes by the entry and not by the pass, so every gate passes over the same ones.
Dropping close repeats without looking ahead would have been simpler, but does nothing for new versions. Remembering each service's last answer would have had to be exact, since a restored gate has no such memory.

**Timings,** in CPU-seconds for a gate and five replicas, at a load average of about 65:

| Input | Before | After |
|---|---|---|
| 2,000 notices of new versions | 1.11 | 0.09 |
| The same, for a service on 2,000 hosts | 17.6 | 2.6 |
| 2,000 repeats, for a service on 2,000 hosts | 4.3 | 0.03 |
| 2,000 patches that lag their samples | 17.1 | 6.4 |

On a real cluster, the drain after 25,000 last samples came in 1.1 s.

**Cost.** In a flood, a repeat's position may be missing from a timeline. An entry with 32 or more rows and a statement is scanned once for deploys.

**What remains.**

- Bug 188: a body of notices for thousands of different services, or of facts, is still folded whole. Its cost is linear, at up to 90 µs each.
- Bug 5380: a ledger is immutable, so each patch of a service copies what it says of recent moves. That is one line of Python, which the count does not see. 12,000 pods that moved one at a time took 18 times as long as 1,500. A notice that repeats a version likewise reads one array of the service's series.
- The lead about `is_kept_by_stand_ins`, in C, was not followed.
