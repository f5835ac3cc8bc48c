# 127. Recovery revives a revoked token, or gives one a second name

Found by model-run testers of the operator's tools and of suspected losses.

**How it showed.** After `recover`, a token in `client.json` that had been revoked got 200. One that had not gained a second name
with every role, so revoking it did nothing.

**Cause.** `recover` granted that token anew whatever the log said, unless it was the cluster's first. For 0.5.0's disks,
whose ledger has no tokens, unknown passed for not revoked.

**Fix.** `client.json` keeps its token only if the recovered table shows that it may operate, and then under its own name and roles.
Otherwise it gets a new one, and the command says so.

**Test.** `tests/recovery/test_tokens.py`. The three scripts pass.

**Cost.** A token that was made after the backup, and any on disks of 0.5.0 or 0.4.0, is replaced in `client.json`. A second name that 0.6.0
gave stays until someone revokes it, since the ledger must replay old entries as before. For the time, see [216](bug-216-recovery-drops-added-machines.md).
