# Conditions that runbooks need

| construct | how | instead of |
|---|---|---|
| `for_s`, `out_of` | In the row's machine, in C. The state changes only at a sample | A timer, which would fire on a series that has stopped reporting |
| `overrides` | Each row notes which thresholds are its subject's | A table for each override, which every reader would have had to merge |
| `any` | Read from its members' tables | A table of its own, with a second copy of their state |
| `brake` | Shards count healthy subjects, and the arbiter adds the counts up | Reading the whole fleet for each decision |
| `silent_for_s` | An ordinary table. A survey gives a quiet row a bad sample, by a clock that runs only while the fleet's values arrive | Log time, by which a dead Prometheus would silence every host at once |

A replica sees only its own groups, so it takes a silence to be long enough a little early. The gate decides by the whole fleet.

**Cost.** Old and new folds were raced on one core, twice, at a load of 20 to 70. In ns for an event, with no new construct in the policy:

| series | spikes | before | at first | with a short cut for plain rules |
|---|---|---|---|---|
| few | none | 46, 46 | 51, 55 | 52, 49 |
| few | 5% | 52, 55 | 62, 64 | 56, 60 |
| 240,000 | none | 51, 53 | 67, 70 | 59, 67 |
| 240,000 | 5% | 57, 62 | 76, 97 | 66, 74 |

The aim was no loss, and it was missed.

**Where the contract was wrong, or silent.** A rollback cannot rest on `any`, since versions are judged by one signal, nor on a silence, which says nothing
of a version. Both are refused. An override's `clears` replaces the whole of the condition's, with its run. A brake waits for `lifts_after_s` only once it has blocked something.
