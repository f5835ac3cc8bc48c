# Bug 980: a replica's yes still counts after it has said no

**Found by** a model-run reading of the gate against the checker's P3 `SUPPORTED`, after one run had broken that and its record was lost. It is not shown to be that run's cause.

**Cause.** A no that reuses another need's finding counts only with its cause, and the dealer takes out a cause that the inventory no longer has. The shard then ignored the answer
altogether, so the replica's earlier yes stood, and one more yes could carry the rollback.

**Fix.** Such an answer withdraws the replica's vote. It costs nothing.

**Test.** `test_a_finding_whose_culprit_has_left_still_ends_its_replicas_earlier_yes` in `tests/gate/deploys/test_causes.py`.
