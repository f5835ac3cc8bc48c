# Errors before a return that only the inventory shows

**The problem.** Seed 3004884 of the simulator's `system` scope, at commit 2a39743c, broke `LOOK_ALIKE`. A service listed one plain host and ran v0. The inventory named v3, the host sent three errors,
and half a second later the inventory named v0 again. No sample followed. Then a notice announced v29, which failed, and the gate rolled back to v0. The checker held that v0 was no better.
The redesign did not cause this: it only gave the seed another story. Later commits gave it yet another, which passed with the bug still there.

**Which side was wrong.** The first guess was the checker, since no bad sample was dated while the inventory said v0. But a change of the inventory has no date, and a patch may be two minutes late.
Had this one come half a second sooner, the errors would have been v0's, and nothing showed otherwise. The input fits two stories, so the version is unknown.

The gate already held back from a version that the inventory names for the first time and that sends no sample. It missed this case because a version that has served before needs no new proof.

**The rule.** If a service is failing when the inventory alone changes its version, the new version inherits the doubt. One healthy sample ends it, and so does a rollback. It passes on through further undated changes.
Failures of named pods are not inherited, since a firing pod keeps its version. `evidence/deploys/releases.py` has the rule, and `tests/gate/deploys/test_undated_returns.py` the test.

| Option | Result |
|---|---|
| Let the checker accept the rollback | Rejected unbuilt. The gate would act on one of two stories. |
| Hold back, and page `deploy cannot tell` | Chosen. Of 48 scripted histories, 8 broke `LOOK_ALIKE` before. The seed passes at its old commit with this change alone, and no stored log's decisions differ. |

**The cost.** If a person rolls back with no notice and a failing deploy follows before any healthy sample, Galewatch pages instead of rolling back. The checker is unchanged. It calls that version no better where the gate calls it unknown, and both forbid the rollback.
