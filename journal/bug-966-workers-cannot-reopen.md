# Bug 966: under load at ten times, a zone's workers never open again

Found in a run on 15 machines, where one zone cast no vote for 50 s. It never was in a release.

**Cause.** An opening took 27 requests in turn, and its evidence about 40, each of which queued behind the gate's backlog. Meanwhile the worker took nothing from its share, which holds
about 5 s of a storm. Besides, a worker gave up a join that its gate had not reached in a second, and the next join was just as far ahead.

**Fix.** A parcel comes in bundles of 4 MB, and from all shards at once. A worker reads its share ahead while it waits for anything else. It waits 10 s for a gate that is behind.

**Tests.** `test_a_worker_that_waits_for_something_else_keeps_its_share_and_loses_no_event` and `test_it_keeps_its_new_session_while_its_gate_is_behind_and_says_that_it_is_alive`.
In the next run on 15 machines, two zones opened again within about 6 s, one of them in the storm. At today's size the fault does not show: killed workers voted again after 1.7 s before, and 2.2 s after, in one run each.

**Cost.** A loading worker may hold 256 MB of events.
