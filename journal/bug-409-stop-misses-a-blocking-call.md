# Bug 409: a stop sent no abort in a blocking call's first 10 s

**Found by** a model-run tester of the core, on real processes.

**How it showed.** The target worked for 5 s inside `/execute`. A stop was acknowledged after 0.1 s, no abort was sent, and the action was `done`.

**Cause.** The claimant waited for the call's answer before any question, an abort included.

**Fix.** An abort does not wait. If the target cannot settle, the call keeps its 10 s to answer, so the abort does not make the action `unknown`.

**Test.** `test_an_abort_does_not_wait_for_a_call_that_blocks` and the test after it. In the tester's script one abort is now sent, and the action fails.

**Cost.** One more record for an abort in those seconds. Not timed.
