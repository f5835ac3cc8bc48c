# Bug 1113: a log that was put back goes on, if nobody reads the refusal

**Found by** the aimed storm `snapshots_are_put_back`. Its seed 0 passed at `39ed4a00`, and later changes of timing led it here.

**Cause.** The target refuses the repeated drain with 409, and the caller dies before it reads that. Its successor settles the attempt, and is told only `failed`.
An earlier attempt's 409 is read, but a void attempt gets 409 in any case. So nothing shows the loss. The drain is not repeated, but the agent does not stop.

**Wrong guess.** We first took the test to be impatient, and tried three versions that waited longer. No stop came in 75 s, and a further order ran, since its fence had passed the lost one. So the storm is unchanged.

**Fix.** An answer to `settle` may add `"fenced": true`, which the gate heeds as it does the 409. The runner and the mock target remember the refusal and say so.
An unchanged webhook that follows the manual calls the attempt `void`, and its 409 to the next attempt stops the cluster. The mock had said `failed`, which means that the attempt started.

**What is left.** A webhook that says `failed` without `fenced` cannot be told from one whose action did fail. Stopping for that would stop the cluster whenever an executor dies during a failing action.

**Tests.** The storm `refusal_goes_unread` is the unchanged storm with every 409 dropped, so it needs no lucky seed. It failed until the mock said why. `tests/executor/test_conflicts.py` kills the caller, and `tests/runner/test_fenced.py` has the runner's part.

**Cost.** The runner stores a row for each attempt that it fences off. Not timed.
