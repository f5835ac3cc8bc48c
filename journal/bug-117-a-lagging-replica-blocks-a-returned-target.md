# Bug 117: one lagging replica blocked every action on a target that returned

**Found by** the model-run tester of the evidence. Five faulty hosts got no drain in 91 s, only escalations.

**Cause.** A worker that lagged got a target's last standing in the same update as the patch that removed the target, and so kept it.
The blank standing that followed went to nobody, since a target that has left has no group. That replica's votes then named a later
action than the gate remembered, and a poll counted only the votes that named the latest.

**Fix.** The standing of a target that has left goes to every worker, and any patch that touches a target resends its standing.
A poll goes by the vote that was reasoned last, so one stale replica cannot silence the rest.

**Tests.** The first two in `tests/gate/test_what_replicas_are_told.py`. The case passes.

**Cost.** One more standing in an update for each patched target that has a past. Not timed.
