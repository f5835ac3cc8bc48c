# Checking instances, with no allowances

## Versions, by another method

The gate keeps counts by version as they change. The checker keeps every instance that a service has ever had, each with the whole history of its series,
and answers "was it failing when it was replaced?" and "did it ever serve?" by looking back. Answers are sets, with both values where the rules can
be read either way.

"No sample speaks of it" clashes with the sieve, which drops healthy samples. Keeping every sample's date would cost 8 bytes for each of tens of millions.
Instead a deploy's notice makes the sieve keep that service's samples for the whole page that it is on. Only a notice that is dated before its page can have
lost some, and then the answer is left open.

## The three allowances

A model-run audit of 0.5.0 found three places where the checker could excuse a violation.

| it was | it is |
|---|---|
| With over five workers, a no counted only if the decision itself listed it | A replica is known by its zone, which the log's `enlist` records give. A no stands until its zone answers again |
| An unfinished action did not bind a subject that was removed and added again | It binds: the outside system sees one name |
| One target whose symptom *may* have gone made every budget and `keep` rule optional | Each rule is worked out with and without the doubtful targets, and binds if it fails both ways |

The first was there because moving a group ends a session with no entry in the log, so a logged no may never have been heard. A time limit for such votes
would have been one more guess. The reports settle it: a worker that has read the log past its own vote, in the same session, was heard.
Only the tail of a session that was later replaced is in doubt, and only in a zone with several workers.

A fourth crept in within the hour. The checker took a decision's word that a deploy was put down to another cause, and then accepted its rollback at any later time. A
model-run review caught it. Those votes are now recounted too, the pause ends at the logged recovery, and the page is owed.

## What the random comparison found

On the first 120 seeds with listed instances, after the gate had versions, 11 had a disagreement. Those that were traced were the checker's or the harness's:

- It took a version as never ready when its deploy came before the service joined the inventory.
- It kept the old version for a pod's errors, but let the same pod's latency speak for the new one.
- It dated an inherited failure exactly, where it had guessed which successor inherited it.
- The harness built its index of series without their presence, which no gateway does. That looked like lost samples, in four seeds.
- It counted two places in the budget for a drained host that left, came back and was drained again.

## Left out

Pods that only telemetry names count while they have missed fewer than three scrapes, which needs a guess at their interval. The checker refuses such a record,
and does not misjudge it. Stale markers cannot be sent to `/v1/events`. Both are covered only by the gate's own tests.
