# Bug 5087: the manual's steps left a lost member pending under the chart

**Found by** a model-run tester, with a real scheduler.

**How it showed.** A member's node was lost with its local volumes. After its `data-*` claim and its pod were deleted, as the manual said, the new pod stayed pending.

**Cause.** Its `witness-*` claim was still bound to the lost node.

**Fix.** The manual says to delete both claims. An empty member catches up before it votes, with or without its witness, as long as the other four are ready.

**Test.** The project has none, since only the manual changed. The tester's control deletes both claims.

**Cost.** None.
