# Bug 2032: a guard ends a veto

**Found by** a model-run tester, on real processes.

**How it showed.** A person undrained a host. A backup began and ended, and the host was drained again.

**Cause.** That of [2041](bug-2041-a-guard-refunds-the-budget.md). No veto was even cast while the guard fired.

**Fix.** The same. An undo had the same fault, and all its premises are `clear`, so its symptom is the premises on its action's symptom.

**Test.** The last two of `tests/gate/actions/test_guards.py`.

**Cost.** None known. Not timed beside 0.8.0.
