# Bug 2291: an old member's backup from after the hand-over cannot be recovered

**Found by** a model-run tester.

**How it showed.** Three members were upgraded from 0.8.0, and `galewatch backup` was run on one of the other two. It succeeded, and so did `recover`. But no machine became ready: `it cannot start from the snapshot`. Decisions and the log read 503.
Failed 2 of 2, and once more when 0.8.0 recovered it. A backup of an upgraded member passed, and so did the same steps from 0.7.0.

**Cause.** The old member's log has the hand-over, after which only its seal will do. Its gate cannot fetch that seal from gates of the new wire version. `recovery/backup.py` and `recovery/salvage.py` insist on a seal only under retention. `gate/server/process.py` also does after a hand-over. 0.8.0's `backup` cannot be changed, so `recover` should end the log before the hand-over, or refuse. An archive may supply the seal: that was not tried.

**Fix.** `backup` refuses a copy with no seal wherever a gate needs one. If no folder has a seal from after the hand-over, `recover` ends the log just before it, and the gates hand over anew. Its report says so before it asks, and says which folder would keep the rest. It refuses if the shorter log needs a seal too, and has none.

**Tests.** `tests/formats/test_sharing_a_log.py`, beside a real 0.8.0. `tests/recovery/test_salvage.py` puts the hand-over at each edge of a segment.

**Cost.** From such folders alone, what followed the hand-over is lost, although its entries are there. Every backup now reads its copy's open segments, and that of an upgraded cluster checks one seal. Not timed.

**Left.** `recover` does not read an archive. With one it keeps the whole log as before, since gates archive the hand-over's seal. That was only read, not run. If the seal never got there, the cluster still cannot start.
