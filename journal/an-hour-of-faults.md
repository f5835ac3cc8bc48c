# An hour of random faults

`galewatch chaos --seed 7401 --duration 3600` ran once, at `39ed4a00`. **It failed at minute 46: a wiped member was ready after about 65 s, and 60 are allowed.**
No more faults were injected after that, and the load ran to its end. There were 161 faults, 272 million entries and 116,374 decisions, and no traceback. [Memory was not level](memory-over-hours.md).

Five machines and the harness had six cores, which other jobs shared, some of them mine. The host's load average was mostly 30 to 140. The run took about 3.9 cores when it failed. No gauge was taken.

**The other promises have no verdict.** With retractions in the log the checker replays in one process, and it had not finished after 13 minutes.

## Bug 1120: a member takes longer to rejoin as the cluster ages

| seconds until ready | the first | later ones, in order |
|---|---|---|
| A wiped member | 5 | 12, 12, 16, 26, 34, 34, and at minute 46, 65 |
| A leader killed in a storm | 9 | 18, 15, 21, 29, 27, 34, 14, 34, 24, 25 |
| Three members killed | 10 | 35, 45 |

The lists stop at minute 38. The failed rejoin copied about 2 GB of log in 33 s, waited 12 s more for the gate's earlier decisions, and took 18 s more for its worker to load and catch up.
The gate was current after 21 s, but the worker used almost no CPU for another 20 s or so. Why it waited was not traced, and that is the first thing to try.
The copy grows with the log, so no fixed time can hold for a cluster with no archive. Nothing was fixed, and the run was not repeated.

## Bug 1122: an hour's record is too large to load

After each fault of a disk, the harness reads all decisions again from all five members. So the record held 6.8 million copies of 116,374 decisions, in about 4 GB, and late rereads took most of a minute, which thinned the faults.
`Record.load` kept every copy. I ended the command once its record was complete, and called the unchanged checker with a loader that shares byte-identical decisions. That loaded in 18 s.

**Fix.** `Record.load` reads a line at a time, and keeps one object for equal decisions. A copy that differs is kept. A made-up record of 6.8 million copies (2.7 GB) loads in 21 s and 300 MB. The test is `tests/check/test_long_records.py`. The record on disk is as large as before, and the rereads as slow.

## The checker read every past rollback at each review

Once a run has had as many rollbacks as their budget allows in 15 minutes, each question about that budget read all of them twice. A full-size run gets there after about 11 minutes, and asks whenever any action commits or ends.
This was found by reading, and not by a profile of the hour's record, so it may not be all that is slow.

**Fix.** The ledger keeps each window's actions until one commits, ends or ages out. With 18,000 past rollbacks, 600 questions among 60 commits took 0.14 CPU-seconds in place of 1.62. The test is in `tests/check/test_cost.py`.

The replay still takes one process. Dividing it is not a small change: a retraction or a silent host bears on other subjects' needs, and every process would have repeated this work anyway.

## Also seen

- Six warnings that a `Welcome is out of place`, from gates. By the code, a dial was cancelled just before its answer was read, which is harmless. It was not reproduced.
- Workers repaired one series' beliefs from their peers five times, in minutes 53 to 58, with no fault in force. The cause was not traced.
- `nice` did not protect the run from my other work at first, since the kernel shared the cores between sessions before it looked at priorities.

## With 0.9.0's fixes

The same command ran at `f035a633`, on a shared host of 32 cores whose load average was mostly 30 to 90. Faults went on to the end of the hour, so no rejoin passed its 60 s.
**The other promises again have no verdict.** The checker was still replaying in one process after 70 minutes, with 23 GB. A run with seed 9401 had ended in the same way.
