# Bug 5083: Kubernetes's `Retry-After` was ignored, a restart exceeded a rate, and an unset rate went on limiting

**Found by** model-run testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| 91 requests reached an API server within its `Retry-After` of 20 s | Each call first asks which cluster it is, and a 429 to that became "unreachable". Evictions, probes, tending and the search for stranded pods dropped the header too. | That 429 is now a throttled reply, which starts the queue. And the actuator keeps one time before which it sends nothing, in `Api._answer`, below all those callers. Only an abort passes it. |
| Over five restarts an actuator got 472 calls, where its rate allowed 325 | The others passed a dead keeper over for 10 s, while its own executor came back sooner and kept a second queue | They ask a keeper that they have passed over ten times a second, and return when it answers. That covers a pause too. |
| After `settings unset`, twenty drains took 184 s | The queue kept the old rate as if a 429 had taught it | An unset rate starts again from the first rate, and grows fast |

A 429 from a disruption budget or an admission webhook is about one pod, and pauses nothing.
Having a keeper that has just started refuse to serve for 10 s was considered. Each executor would then pass it over anew at a different time, and return at a different time.

**Tests.** `test_5083_*` in `tests/actuators/test_busy_servers.py`, `tests/executor/test_queue_service.py` and `tests/executor/test_actuator_queue.py`.

**Cost.** Those small calls to a dead keeper, for up to 10 s each time. Two queues can still overlap for about a fifth of a second. Nothing was timed.

**Not done.** A machine's probes and tending pause only after a 429 of its own. Queries, receivers, discovery and models still each handle a 429 in their own way. Bug 3304 stays open.
