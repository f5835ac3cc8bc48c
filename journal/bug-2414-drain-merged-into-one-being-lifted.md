# Bug 2414: a person's drain is merged into one that is being lifted

**Found by** a model-run tester, on real processes.

**How it shows.** Two kinds have drained a host. While the undo of one runs, a person asks for the other, and is told that it is already in force. The host then returns to service, and nobody is paged.

**Cause.** `Requests._merges` in `gate/arbiter/requests.py` allows only for an unfinished undo of the same kind and item, and not for one that shares its effect.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger.

**Fix.** `effects.lifted_by` says which forces a running undo ends, and none of those is merged into. The request is `blocked`, as it is under the kind's own undo.

**Test.** `tests/gate/actions/test_several_drains.py`. The tester's script now passes.

**Cost.** The person must ask again once the undo has ended. Not timed.
