# Bug 145: renaming a kind forgot its half-done action

**Found by** the model-run tester of the rules. After the rename, a service's last host was drained.

**Cause.** An edit was refused only for forces that have an undo. The others were deleted.

**Fix.** It is refused for any real force of a kind that it drops, and the error names the action to resolve.

**Test.** `test_a_kind_with_no_undo_cannot_be_renamed_while_it_counts`. The case passes.

**Cost.** More edits are refused. Not timed.
