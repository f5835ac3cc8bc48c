# Bug 507: after `recover`, an action that ran is called `cancelled`

**Found by** a model-run tester, in three of ten recoveries from recorded runs.

**Cause.** The recovered log settled the one attempt that it knew of, and took `void` for "never ran". But the lost history may have voided that attempt
and run a later one. The same held for an action that the backup showed as pending. The budget came back too.

| option | verdict |
|---|---|
| Make it `unknown` and page | Safe, but the target holds the answer, and every action that awaited approval would page |
| Settle the next attempt until one is void twice, or for a fixed few | `void` reads the same for an attempt that was voided and one that was never sent, so no count short of a bound proves anything |
| Ask about an id with no attempt | It changes every webhook |
| **Bound the attempts, and settle them all** | Chosen. It needs nothing new of a target, and also voids whatever a surviving original could send |

**Fix.** An action has at most 100 attempts. After a generation, the executor settles each in turn until one is not void, and the gate says `cancelled` only on the void of the last.
The default deadline of 600 s allows about 75, at a backoff of 8 s, so 100 changes nothing by default and covers histories of earlier releases. One of those with a much longer `timeout_s` may have had more.

**Test.** `test_a_restored_cluster_finds_the_attempt_that_ran_in_the_lost_history` in `tests/executor/test_core.py`, and the simulator's `backup_misses_an_attempt`, which catches the old rule when it is planted.

**Cost.** Up to 100 questions from each zone's executor for an unfinished action that never ran, once after a recovery. On Kubernetes, each void that is new writes the object's label.
