# Bug 323: `policy test` folded an entry that was set aside

**Found by** the model-run tester of the record. Under the policy in force, it reported no action for a host that the cluster had drained.

**Cause.** The route that gives it entries did not know of those that no gate folds.

**Fix.** Such an entry is sent without its events. **Test:** `tests/gateway/test_replay_entries.py`.

**Cost.** One more request to the log for each page of entries. Not timed.
