# Bug 5506: a host that was always late stayed fenced after an upgrade, and nothing paged

**Found by** a model-run tester, on real processes, in the fix of [bug 5011](bug-5011-stale-heartbeats.md). A host's heartbeats were always 13 s late, under `silent_for_s: 10`. It died and was fenced on 0.10.0, and returned after the upgrade. A prompt host beside it was unfenced, and it was not. The first try missed this, probably because the old cluster had made no seal yet.

**Cause.** A row learns its usual lag only while it is clear, and 0.10.0 kept none. So each heartbeat counted as a whole silence late. No page covered a silence that stale heartbeats left standing, whatever made them stale.

**Fix, in part.** `behind SIGNAL` now pages while a silence stands and its last four heartbeats were stale. Believing any heartbeat while no lag is known was not built, since that is bug 5011 again for every host that is fenced at the upgrade.

**Test.** `test_a_person_is_told_while_a_silence_stands_only_because_heartbeats_are_stale`. **Cost.** A relay's backlog of a dead host pages until it has been silent again. Each survey reads the flags of such a table's rows in place of another field, which was not timed.

**Left.** The undo is a person's until the heartbeats come within `silent_for_s`. The same goes for a late host that had sent only one heartbeat. It has an expected failure.
