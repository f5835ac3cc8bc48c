# Bug 408: a host that failed again after half an undrain got no decision

**Found by** a model-run tester of the core, on real processes.

**How it showed.** A stop aborted an undrain, the host failed again, and a person resumed. The host was listed as wholly drained, nothing was decided, and `resolve` got 409 for both ids.

**Cause.** Only a person's own request looked at `half_undone`. The agent's plan, the overview and `resolve` did not.

**Fix.** A target's standing names what is half undone, and both that action and its undo are admissible. It is listed as half done, and is resolved under either id. The checker follows.

**Test.** The three tests of half an undrain in `tests/gate/actions/test_second_action.py`. The tester's script passes.

**Cost.** One more field in a standing. 0.6.0 did not record a failed undo, so the upgrade reads it from the history (bug 460). Not timed.
