# Bug 707: a restarted gate starts over at each new seal

**Found by** a model-run chaos test on four busy cores, and again at ten times, where a gate was twice overtaken.

**Cause.** A gate that was still behind a seal after 3 s loaded it, however long that took. After a load of 11 s it could be behind the next.

**Fix.** It times its last load and its present pace, and skips only if that is quicker.

**Test.** `test_a_gate_skips_to_a_seal_only_if_that_is_quicker` tests the rule. No restart at ten times was run.

**The first report was also starvation.** Seed 710 with two shards, at full size on four shared cores, still breaks `REJOINS`.
But there a gate that no fault touched, and that never started over, was behind from its first seconds. At a tenth of the size, the same seed on the same cores keeps every promise through eight faults.

**Cost.** A gate that makes no progress waits for half as long as a load takes, if that is over 3 s.

## On pinned cores

One run each, with two shards, on cores that other work shared. The chaos runs' senders were on those cores too.

| cores for five machines | run | result |
|---|---|---|
| 4 | `chaos --scale 0.3 --seed 710`, three times `restart all` | Every promise kept |
| 2 | The same at `--scale 0.6`, once | No acknowledgement for 31 s, actions late, and one machine not ready after 60 s |
| 1 | A first start with 50,000 hosts and no load, and then a restart of all | Ready after 62 s, and after 48 s |

In the second, the log had a leader 13 s after the stop began, and the gates were current after 29 to 33 s. None started over or was killed. Acknowledgements came back with the gates, since a gateway that has just started needs one for its names.
So no loop was found, but the gap stays open. The first start of [bug 903](bug-903-slow-first-start.md) that never became ready did not recur.

## No acknowledgement until a gate is current

**Open.** A gateway keeps nothing on disk, and only a current gate can tell it the policy. It cannot store events without that, even by name: the policy says which other signals get a copy of an event, and which events are facts, and the frame records both.
To acknowledge them anyway would store evidence that those signals never count.

**Test.** `tests/known_bugs/test_new_gateways.py` pauses all five gates. A gateway that was running acknowledges, and the drain follows once they resume. One that was restarted answers 503, which is the expected failure.

**The attempt.** In `experiments/saved-names.patch` a gateway saves each whole catalog with the settings, and starts from that file. The leader declines its frames if the policy has changed since, as for a gateway that was paused. It passes that test, but is not in the product. By reading:

- The file is renewed only with a whole catalog, so after most edits of the policy it no longer helps.
- Nothing ties the file to its cluster, and queries and the roster would run on settings of any age.
- While no gate answers, a gateway soon refuses all but modest senders. So it would not close the gap under the load that showed it.
- If the inventory has changed, events carry their names, which gives starved gates more to do.

It was not run on starved cores.
