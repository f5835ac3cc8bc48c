# Bug 219: the archive could not move back, or past one lost segment

**Found by** the model-run tester of suspected losses.

**How it showed.** A move to an emptied folder failed as unmounted. One lost segment kept the later ones from being
copied.

**Cause.** A former address counted as created for ever. Gathering began again at its first failure.

**Fix.** Every change of address makes the cluster's place anew. Gathering goes on past a failure, names it in
`archive_failing`, and keeps the move open.

**Tests.** `tests/log/archive/test_archive_moves.py`. Both cases pass.

**Cost.** A move back to a mount that is missing makes a folder under the mount point, as a first setting does. No
segment goes there unless a majority shares it.
