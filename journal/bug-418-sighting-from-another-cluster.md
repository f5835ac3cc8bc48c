# 418. A worker that came from another cluster stopped all actions

Found by a model-run tester. A regression from the fix of 109, never released. **Fixed.**

**How it showed.** A worker was removed from one cluster and added to another, and kept its data folder. The second cluster began a new
generation, and paged that its log had lost entries.

**Cause.** A sighting named no cluster, so the worker held one cluster's log to what it had seen of another's.

**Fix.** A sighting has the cluster's id. One from another cluster proves nothing, and the first look replaces it.

**Test.** `tests/log/archive/test_sightings.py`.

**Cost.** A few bytes in a file that no release has written. Not timed.
