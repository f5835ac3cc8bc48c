# 109. Snapshots of five whole machines that are put back lose a stop and repeat a rollback

Found by a model-run tester of suspected losses, after the manual had admitted it. **Narrowed where a worker or an archive outlives the snapshots. Otherwise open.**

**Why no member can tell.** Take two histories. In one, the machines lose power at T1 and start at T2. In the other they are snapshotted at T1, run on, and are put back at T2.
Every bit that a member can read at T2 is the same in both, and the first must go on with no person. So only something outside can tell.

**Fix.** A worker and the archive each keep a *sighting*: the generation, index and time of a committed entry (`log/sightings.py`). If the log lacks that entry, or has another there,
the leader begins a generation, which stops all actions and pages. A worker then restarts its processes, which may have read what is gone.
With neither, a gap of five minutes in the log pages `away`, and says what to check. It stops nothing.

| not used | why |
|---|---|
| A client's `prefix`, or a producer's number, that is ahead | A mistake in any client looks the same, and a `send` token could then stop the agent |
| Asking the target | It answers only about an id, and the lost ids held a random value that went with them. Ids that could be foreseen would be used twice, and a restart must call nothing |
| The target's answer to a reused key | No key is reused, so it sees nothing amiss |

**What is left.** Five members with no worker and no archive cannot tell, by the argument above, so the tester's case still fails. The check also runs beside the gates and not ahead of
them, so that a dead archive or worker holds nothing up: an action can start before it ends. The archive's sighting can be a minute old, unless there has been a stop or an election.

Kubernetes's labels outlive the snapshots too, and hold a fence that is ahead of the log's. Using them has not been tried.

**Tests.** `tests/system/test_snapshots.py`, which also checks that a power cut begins no generation, and `test_a_log_that_was_long_away_pages_and_stops_nothing`.
The rest is in `tests/known_bugs/test_operations.py`.

**Cost.** Each worker, and the leader if there is an archive, makes two barriers and four small reads a second. The archive gets one small write a minute. A power cut of five minutes pages once.
No request's path changed, so none was timed.
