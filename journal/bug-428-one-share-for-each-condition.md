# Bug 428: a shadow kind's `on_more_than` decided the real kind's verdicts

**Found by** a model-run tester of rollbacks. 0.6.0 has it too.

**How it showed.** A second rollback kind rested on the same condition with another `on_more_than`. With 0.9, the real rollback went to a version
that failed on 3 of 4 hosts. With 0.1, it skipped one that failed on 2 of 8. Nobody was paged.

**Cause.** `rollback_symptoms` kept one share for each condition: that of the last kind in the policy, whatever its mode.

**Fix.** Versions are judged by every share, and each `Failure` names its own. On its own conditions a kind heeds only its own share. Through an
edit a kind keeps its failures, and a new kind takes those of the nearest share. Failures from 0.6.0 name no share, and count for every kind.

**The same mistake elsewhere.** `Verdict.calm_to` pooled the conditions. So healthy latencies, which only a shadow read, vouched for a version
whose error samples were all bad. It is now kept by condition.

**Tests.** `tests/gate/deploys/test_several_rollback_kinds.py`.

**Cost.** A verdict holds one small table more, and `Standing.unheeded` holds pairs.
