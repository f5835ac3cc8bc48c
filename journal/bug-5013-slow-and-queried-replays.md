# Bug 5013: a replayed backlog still drained recovered hosts

**Found by** two model-run testers. A replay at 1.05 times real time, and one that stalled after its first batch, drained hosts 45 s after they had recovered. So did a replay at three times real time into a Prometheus that Galewatch queried.

## Slow replays

**Cause.** `follow_lag` told a replay from a late sender only by whether it gained, and a slow one gains too little. No speed can settle it, since a replay at real time is a late sender. What the log does show is that the series used to be prompter.

**Fix.** A series that falls over 30 s behind its usual lag stays behind until it is back within 15 s of it, and `behind` pages, also for a held undo. An outage may outlast the row, so the series' record keeps that lag, in two bytes that a counter did not need.

The first try held a series at any lag over 15 s. Three seeds of `test_exporters.py` then lost a true recovery, because an exporter's lag had gone from about 10 s to 20 s for good. So smaller falls keep the earlier rule, and evidence that is acted on can be 30 s later than usual.

The seeded test of `test_absence.py` then found another way in. A backlog's healthy run paid a disk's debt, the replay stopped, the clear row was forgotten, and the host's other disk undrained it. A debt now stands for as long as its sender is known to be replaying.

## Through a store

**Cause.** `Backdated` took any old dates that move on for an exporter that dates its samples back, and gave them the present time. The fold saw no lag.

**Fix.** The asker keeps each series' least lag, through other members' turns and through its absence from the answers. An element is redated only near that lag, and only once it has not gained for 15 s and one query. Otherwise it keeps its date, and the fold judges it.

**Tests.** `tests/evidence/test_catching_up.py`, `tests/runbooks/test_held_values_and_late_series.py` and `tests/check/test_backlogs.py`. Two older tests had a prompt sender turn 10 to 100 s late for good, and expected it to be believed. They now let it catch up first.

**Cost.** A sender that becomes over 30 s later for good gets no action, only pages, until that is mended. A backdating exporter's first reading comes about 30 s later. The asker keeps three numbers for up to twice as many series as its largest answer. Nothing was added to the path of a sample that is in time.

**Left.** A series that nobody saw before the outage has no usual lag, so a slow replay of it passes for a late sender. The same goes for a member that first asks the query during the outage, although there the log could tell (bug 5340).

**Stored logs.** One rehearsal with backlogs gains a blocked decision, probably because a late sender that is back at its usual lag no longer waits 15 s more. That was not traced. Others differ in the words of `behind`, `lost` and `unsettled`.
