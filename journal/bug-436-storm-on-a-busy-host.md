# Bug 436: on a busy host, a storm at the brief's size is decided late with no fault (open)

**Found by** two model-run fixers, while they measured other things.

**How it showed.** On 32 shared cores at a load of 60, a storm with no fault had 65% of its decisions later than 15 s. At a load of 45, one with the leader killed missed or
escalated 197 of 1,367 actions. At 8d92fd6, one such run at a load of 62 missed none. Alone on such a host, three runs at f7e984f missed none of 5,060.

**Cause.** Not traced. The gate's and the replicas' busiest threads take 85 to 88% of a core in a storm, where 0.6.0's take 71%, and a vote counts only while it is fresh. So a host
that takes a fifth of those cores away may be enough. Whether the fixes after 8d92fd6 made it worse is not known, since each figure is of one run.

**Test.** None. `galewatch bench storm --duration 60` beside other work shows it.
