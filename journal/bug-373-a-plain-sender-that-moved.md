# Bug 373: a JSON Lines sender whose pod label changed never undrained its host

**Found by** a model-run tester of runs and recoveries. The fix of bug 161 caused it.

**Cause.** All of a plain event's labels went into its family, so a sender at a new address was no kin of its old self.

**Fix.** Every route leaves the same labels out of the family (`policy/label_names.py`). The variant's identity is as before.

**Test.** `test_a_sender_of_plain_events_may_move`. The tester's script passes.

**Cost.** A pass over the names of each labelled event's labels. Not timed. A replica label on a plain event still counts as any other label.
