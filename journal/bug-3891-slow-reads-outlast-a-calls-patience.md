# Bug 3891: a slow API server's drain never starts

**Found by** [a model-run tester](tests/the-outside-cases.md), with an API server that took 3.3 s for each request.

**How it shows.** Each attempt ends `unsent`, and the node is never cordoned.

**Cause.** A call that is open for 10 s is settled beside itself, which withdraws its permit. An actuator that reads for longer before its first write never gets to write.

**Open.** `test_3891_a_drain_whose_first_effect_follows_slow_reads_gets_done` shows it with real executors and a model of the actuator. With 6 s of reads the drain is done, and with 13 s it is still pending after 90.
