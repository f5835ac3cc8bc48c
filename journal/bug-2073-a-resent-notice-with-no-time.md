# Bug 2073: a resent notice with no time sent a rollback to the failing version

**Found by** a model-run tester. v2's notice was sent again after v4's. When v4 failed, the rollback went from v2 to v4.

**Cause.** An OTLP log record with no time is dated at its arrival, so its copy passed for a new deploy.

**Fix.** The fold now sees that a notice had no time. A second such notice of a version within 15 minutes may be a copy, and `evidence/deploys/copies.py` lets the inventory decide.
Where the inventory is silent, a copy and a redeploy give one log. The version is then neither rolled back nor gone back to, and a failure pages.

| rejected | why |
|---|---|
| Drop the second notice | After a real redeploy, a rollback would name the wrong version as `from` |
| Refuse notices with no time | Every deploy of such a sender would lose its rollback |
| Leave a hole | It would cost the rollback where listed instances show what runs |

**Tests.** `tests/gate/deploys/test_resent_notices.py`. Its seeded histories mix redeploys with copies: none misdirects a rollback, and with listed instances none costs one.
The tester's script passes on real processes, as does its control, and fails on 0.8.0.

**Cost.** A real redeploy within 15 minutes, with no time and no sign in the inventory, is paged and not rolled back. A copy that comes later than that still passes for a deploy.
The checker does not know which notices had no time, and its workloads send none. CPU was not timed: the work is one pass over a service's notices, for a notice with no time.

**Since 0.10.0,** [one rule for rollbacks](the-true-rollback-or-none.md) covers what was left.
