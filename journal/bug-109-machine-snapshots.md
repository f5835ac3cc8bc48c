# Bug 109: snapshots of five whole machines that are put back lose a stop and repeat a rollback

Found by a model-run tester of suspected losses, after the manual had admitted it. **Fixed where a worker or an archive answers, and for a Kubernetes object that a lost action touched. With only a webhook, a fence now prevents the repeat, and a lost stop stays lost until then.**

**Why no member can tell.** Take two histories. In one, the machines lose power at T1 and start at T2. In the other they are snapshotted at T1, run on, and are put back at T2.
Every bit that a member can read at T2 is the same in both, and the first must go on with no person. So only something outside can tell.

**Fix.** A worker and the archive each keep a *sighting*: the generation, index and time of a committed entry (`log/archive/sightings.py`). If the log lacks that entry, or has another there,
the leader begins a generation, which stops all actions and pages. A worker then restarts its processes, which may have read what is gone.
With neither, any gap of over 5 s in the log pages `away`, and says what to check. It stops nothing. That is longer than a failover, and shorter than two boots.

| not used | why |
|---|---|
| A client's `prefix`, or a producer's number, that is ahead | A mistake in any client looks the same, and a `send` token could then stop the agent |
| Asking the target | It answers only about an id, and the lost ids held a random value that went with them. Ids that could be foreseen would be used twice, and a restart must call nothing |
| The target's answer to a reused key | No key is reused, so it sees nothing amiss |

**Ahead of any action.** The lookouts ran beside the gates, so an action could come first. Now each log process, once it has a quorum, reads the archive's sighting and asks
each listed worker for its own (`log/server/start_check.py`). Until it has compared them, and any generation has begun, it declines claims if it leads. The hold is in the leader,
and not in the executors, because a worker's executor does not restart with the members.

**Kubernetes.** An object bears the id and fence of the last action on it. Before editing over them, the executor looks that id up (`executor/forgotten.py`). If it is this cluster's,
dates from this generation and is not in the log, a generation begins and the edit is withheld. Comparing fences alone was rejected in 0.7.0, where they followed log time. It now backs this up.

**A generation in the future.** A worker that had seen one, numbered by a fast clock, took each new generation for older, and asked for another every 0.5 s.
The request now names the number to exceed.

**A webhook.** Up to 0.7.0 this entry argued that no fix exists, since `settle` answers only about an id, and the lost ids went with the log. That overlooked the
other thing that a webhook keeps: its highest fence. A model-run reviewer saw that a restored log can send a lower one on purpose. See [fences that fall](fences-that-fall.md).

**What else is left.** An archive or worker that is silent for 5 s is passed over, since three members must act without them. A worker that is newer than the snapshots is not asked, and calls by itself.
The archive's sighting, and a restarted worker's, can be a minute old, unless there has been a stop or an election. Snapshots that include memory restart no process, so only the lookouts and the labels see them.
Kubernetes objects are not searched at a start, so an action on an untouched one can run under a stop that was lost.

**Tests.** `tests/system/test_snapshots.py`, which also checks that a power cut begins no generation, `tests/log/archive/test_start_check.py`, `tests/actuators/kubernetes/test_forgotten_actions.py`
and `test_a_log_that_was_away_pages_and_stops_nothing`. The hold, the labels and the future generation each have a test on real processes that failed with that fix taken out.
The webhook's part has `tests/gate/actions/test_fences.py`, a test in `test_snapshots.py`, and the simulator's `snapshots_are_put_back`.

**Cost.** Each worker, and the leader if there is an archive, makes two barriers and four small reads a second. The archive gets one small write a minute. Every power cut pages once, and so can a majority's restart if one of them then leads, or a step of three clocks by over 5 s.
With a dead worker or archive, a leader that has just started holds actions for about 5 s, or 10 s if a sighted entry cannot be read either. An action on a Kubernetes object that bears an earlier one
costs a barrier and two questions to the gate. These are bounds from the code, and were not timed.

**A second look, for 0.9.0.** `test_no_gate_can_tell_snapshots_that_lost_a_stop_from_a_power_cut` runs the two histories, and finds the same entries and state. So these were weighed, and none was built:

| option | why not |
|---|---|
| Stop after every absence | Five machines that die at once are promised to decide again, and after a power cut nobody may be there to resume |
| Stop unless the shutdown was clean | Snapshots are usually taken after a clean shutdown, so it stops the wrong cluster |
| Leave each stop at the webhook, as a void attempt | `settle` answers `void` whether or not it knew the id. Only `execute` would tell, and it runs what it does not know |
| Keep the stop where it was typed | Nothing reads it there before the next action |

The default stays: it pages `away` and acts. An archive or one worker outside the snapshots does notice the loss.
