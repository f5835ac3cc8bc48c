# Bugs 173 and 233: a replica voted on witnesses that it had not heard

**Found by** the model-run tester of wrong actions (173). The manual admitted 233.

**How it showed.** On fifteen machines, innocent deploys were rolled back in a dependency's outage: half of eight when errors
came as alerts, and 11 of 40 with three reasoning machines dead. A worker that started while no peer answered voted with
summaries made of four samples, which cannot see a dependency that fails under its threshold.

**Cause.** A series counted as fetched once the zone had been *asked*. And an offer held only series with summaries, so "has an
alert", "has never spoken" and "nobody answered" all looked the same: a witness with nothing to say.

**Fix.** An offer has every wanted series that its worker reads, the state of its condition, and its log time. A survey counts
only if each foreign series was answered for within 1.5 s of log time, so a frozen peer is as good as a dead one. What the zone
lacks is asked of all other zones. Meanwhile the replica abstains, and takes back a yes. A worker that is new to its series abstains
until it has them from an established worker, or from two other new zones (a whole restart), or has run for a minute.

**Tests.** `tests/replica/causes/test_hearing_witnesses.py`. Both cases of 173 pass. 233 was not staged on real processes: its test drives
the real `Peers` over links in memory, and on the old code fails for want of the new calls.

**Cost.** Offers have three more fields, and workers 16 more bytes a series. With no peer reachable, a restarted worker gives no
vote on a rollback for a minute. Nothing was timed.
