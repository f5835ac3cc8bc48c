# Bug 1113: a log that was put back goes on, if nobody reads the refusal

**Found by** the aimed storm `snapshots_are_put_back`. Its seed 0 passed at `39ed4a00`, and later changes of timing led it here.

**Cause.** The target refuses the repeated drain with 409, and the caller dies before it reads that. Its successor settles the attempt, and is told only `failed`.
An earlier attempt's 409 is read, but a void attempt gets 409 in any case. So nothing shows the loss. The drain is not repeated, but the agent does not stop.

**Wrong guess.** We first took the test to be impatient, and tried three versions that waited longer. No stop came in 75 s, and a further order ran, since its fence had passed the lost one. So the storm is unchanged.

**Fix.** None. `/settle` would have to say why an attempt failed, which changes what every target must answer.

**Test.** `tests/known_bugs/test_unread_refusal.py` gives a gate those records, and is expected to fail. The seed shows it only with [the tuning that was left out](tuning-left-out.md).
