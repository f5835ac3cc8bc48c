# Bug 5222: the next runner cannot abort work that has outlived its script

**Found by** a model-run tester, on real processes, just after 0.10.0.

**How it showed.** A script began its work in the background, and printed progress. The runner was killed and started again, so the script died of SIGPIPE. Its work still ran 25 s after `galewatch stop`, and the `unknown` action's note did not say so. With a silent script the stop ended the work.

**Cause,** by reading. `Attempts.settle` names and aborts an orphan only while its session's leader lives.

**Options.** Signalling whatever is in the session of the recorded number is wrong. Linux keeps a number only while its session has a process, and then a stranger's daemon may get it and lose its own leader. Dates of birth do not tell those apart. A background job loses its standard input and may redirect its output, so neither marks it. A cgroup would, but the runner may have no right to make one.

**Fix.** Each command gets `GALEWATCH_ATTEMPT` in its environment. `survivor_of` takes a session for the attempt's if its leader lives, as before, or if a process in the session of that number has the attempt's mark. The note names that process, and an abort ends the session as usual.

**Tests.** `test_the_next_runner_aborts_work_that_outlived_its_script` and `test_a_session_with_no_leader_is_an_attempts_only_by_its_mark`, in `tests/runner/test_kills.py`.

**Cost.** Settling an `unknown` attempt whose leader has gone lists the host's processes, in a thread. That took 6.5 ms of CPU for 1,106 processes, at a load average of 123.

**State.** Fixed where the work can be proved to be the attempt's. A session with no leader is neither named nor signalled if none of its processes shows the mark: all cleared their environment, run as another user, or were started by 0.10.0. `test_5222_*` in `tests/known_bugs/test_connectors.py` shows that, and is expected to fail.
