# Bug 707: a restarted gate starts over at each new seal

**Found by** a model-run chaos test on four busy cores, and again at ten times, where a gate was twice overtaken.

**Cause.** A gate that was still behind a seal after 3 s loaded it, however long that took. After a load of 11 s it could be behind the next.

**Fix.** It times its last load and its present pace, and skips only if that is quicker.

**Test.** `test_a_gate_skips_to_a_seal_only_if_that_is_quicker` tests the rule. No restart at ten times was run.

**The first report was also starvation.** Seed 710 with two shards, at full size on four shared cores, still breaks `REJOINS`.
But there a gate that no fault touched, and that never started over, was behind from its first seconds. At a tenth of the size, the same seed on the same cores keeps every promise through eight faults.

**Cost.** A gate that makes no progress waits for half as long as a load takes, if that is over 3 s.
