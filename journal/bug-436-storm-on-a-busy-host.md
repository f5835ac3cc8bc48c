# Bug 436: on a busy host, a storm at the brief's size is decided late with no fault (open)

**Found by** two model-run fixers, while they measured other things.

**How it showed.** On 32 shared cores at a load of 60, a storm with no fault had 65% of its decisions later than 15 s. At a load of 45, one with the leader killed missed or
escalated 197 of 1,367 actions. At 8d92fd6, one such run at a load of 62 missed none. Alone on such a host, three runs at f7e984f missed none of 5,060.

**Cause.** Not traced. The gate's and the replicas' busiest threads take 85 to 88% of a core in a storm, where 0.6.0's take 71%, and a vote counts only while it is fresh. So a host
that takes a fifth of those cores away may be enough. Whether the fixes after 8d92fd6 made it worse is not known, since each figure is of one run.

**Test.** `galewatch bench storm --duration 60` beside other work showed it. `tests/known_bugs/test_overload.py` has one sufficient cause, with real windows and a model of the gates.
If they fold 150,000 of a storm's 600,000 events a second, they are over 2 s behind for 7 of its 20 s, and at 100,000 for 16. Each of five windows starts 300,000 wide, and lets a whole frame
of 65,536 through however narrow it is. Nobody has shown that this was the cause of the runs above.

**Since then** a lasting overload is [refused by the gates' lag](refusing-by-lag.md). That entry says what is left.
