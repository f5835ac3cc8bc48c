# Bug 199: departed hosts' vetoes were kept for ever

**Found by** the model-run tester of stress: 1,200 hosts that had left still had holds.

**Cause.** No edit ends a veto, and a host that has left sends no recovery.

**Fix.** An expired approval is nobody's wish, so its veto ends when the target leaves. Any other must outlast a host that is removed and added again,
so it is forgotten after 30 days away, as a departure is.

**Tests.** Two in `tests/gate/test_end_of_a_veto.py`. `vetoes_outlive_their_hosts` passes.

**Cost.** One pass over the holds each hour. Not timed.
