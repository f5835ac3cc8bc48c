# Bug 2018: half a drain read as done

**Found by** a model-run tester. A cancelled script exited with 0 on SIGTERM, and its action was `done`.

**Cause.** The runner looked only at the exit status.

**Fix.** A command that was still running when its abort came has `failed`, whatever its status.

**Test.** The `exec` case of `tests/runner/test_aborts.py`. It also caught the first version of this fix, which took status 0 for a signal and never ended the attempt.

**Cost.** A command that ignores SIGTERM and finishes its work now fails and pages. The runner cannot tell it from one that gave up.
