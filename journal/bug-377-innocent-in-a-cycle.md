# Bug 377: an innocent deploy in a cycle is rolled back

**Found by** the model-run tester of causes and rules, on real processes.

**How it showed.** `web` depended on `db`, db on `auth`, and auth on web. db and its dependants failed in one sample, and auth stayed well.
web's deploy was rolled back. Without the cycle, and on 0.6.0, it is excused.

**Cause.** Since the fix of bug 175, `_may_have_broken` takes all that is downstream for the deploy's victim, with no path of failing
services between them.

**Fixed since,** for [a cycle with a well service](bug-377-cycle-with-a-well-service.md), and for [a whole cycle that fails after the deploy had served](bug-231-deploys-that-served.md).
