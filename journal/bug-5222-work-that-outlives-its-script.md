# Bug 5222: the next runner cannot abort work that has outlived its script

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A script began its work in the background, and printed progress. The runner was killed and started again, so the script died of SIGPIPE. Its work still ran 25 s after `galewatch stop`, and the `unknown` action's note did not say so. With a silent script the stop ended the work.

**Cause,** by reading. `Attempts.settle` names and aborts an orphan only while its session's leader lives.

**State.** Open. `test_5222_*` in `tests/known_bugs/test_connectors.py` is expected to fail.
