# Testing the fixes of fences, evictions, scales and versions

A model-run tester, who wrote none of them, had half an hour on real processes. It found bugs 2390 to 2394. There was no run of random faults under load.

## Promises

- **K30 is weaker.** A correct 0.8.0 webhook that gives its own reason, such as "token too low", now gets its target held. The cluster goes on under a lost stop. That remains after the fix of 2391.
  That fix also takes "try again later" and a service called `orders` for a fence, so bug 632 remains for them. Both were seen only in `_conflict_in`.
- **A drill no longer always leaves its original alone** (bug 2392).

## What held

- A stricter label just before, with, just after or long after a harmless deploy, and a change of group, caused no rollback.
- Untimed repeats of the current version did not lose its rollback. A good hotfix was spared, also with a counter's reset or a trickle of errors.
- A StatefulSet's successor that failed too was evicted after a hold.
- The earlier cases of drills, recoveries, snapshots and late resumes passed once 2394 was fixed, but for bug 2096's: a stopped drill still resolves its original's incident.

## Changed checks

| Check | Verdict |
|---|---|
| `once.py` | Looser. A fence may rise between attempts if a namesake acts at any time in the run, and not only in between |
| The rule for bare lifts, and its tests | Stricter |
| `tests/cluster.py` adds a prefix | Sound, since bare lifts have their own tests |
| The mock target says `fenced` | Looser. A target that settles as plain `failed` still has bug 1113, whose expected failure is gone |
| The test of aliases | Narrower, and rightly. Its old scene has a new test |
| Pools, and the tests of 2061, 2357 and 2361 | As strict, or more. No scale in them goes down, which hid 2390 |

## Not tried on real processes

Bugs 134 (a paused executor), 821, 1113, 2016, 2065, 2323, 2324, 2340, 2350 to 2352, 2354 to 2357 and 2361 were only read.

By reading, a pod that never passes its readiness probe counts as starting for ever, so a `delete_pod` that a budget refuses would still hold up its rollback.
A drill's executor that restarts sends the original its page again.
