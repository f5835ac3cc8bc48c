# Bug 152: a version's samples counted for nothing once its instances had left

**Found by** the model-run audit of 0.6.0.

**How it showed.** v2's bad samples were logged a few seconds after the patch that removed its pods. The rollback of v3 went to
v2.

**Cause.** The fold ignored an absent series, and a gateway gave no series at all to an event that named a departed instance
without its host.

**The fix.** The ledger keeps a copy of a leaver's rows for two minutes, and the same C files late samples in it. A gateway finds
a departed instance by its id. Until the samples have come, the version is unknown.

**Tests.** In `tests/gate/deploys/test_versions.py`: `test_samples_count_for_their_version_after_its_instances_have_left`.

**Cost.** The fold returns to Python for each such sample. Samples that name a leaver only by an alias are still unmatched, and
then a person is paged. Not timed.
