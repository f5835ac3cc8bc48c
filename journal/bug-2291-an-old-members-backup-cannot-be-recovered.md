# Bug 2291: an old member's backup from after the hand-over cannot be recovered

**Found by** a model-run tester.

**How it showed.** Three members were upgraded from 0.8.0, and `galewatch backup` was run on one of the other two. It succeeded, and so did `recover`. But no machine became ready: `it cannot start from the snapshot`. Decisions and the log read 503.
Failed 2 of 2, and once more when 0.8.0 recovered it. A backup of an upgraded member passed, and so did the same steps from 0.7.0.

**Cause.** The old member's log has the hand-over, after which only its seal will do. Its gate cannot fetch that seal from gates of the new wire version. `recovery/backup.py` and `recovery/salvage.py` insist on a seal only under retention. `gate/server/process.py` also does after a hand-over. 0.8.0's `backup` cannot be changed, so `recover` should end the log before the hand-over, or refuse. An archive may supply the seal: that was not tried.

**Test.** An expected failure in `tests/known_bugs/test_shared_log_in_mid_upgrade.py`.
