# Bug 358: a version that shrank its service to one instance, and failed, was gone back to

**Found by** the model-run reviewer of the checks, in seed 9053 of `python -m tests.check.rehearsed 9053 9053 instances`. It was shown
on the real gate in process, and not on a cluster. No release had it.

**How it showed.** v2 replaces three pods with one, which fails. v3 follows and fails too. The rollback went to v2, and 0.6.0's to v1.

**Cause.** One failing instance condemns a version only if it is more than half of all. "All" counted the former version's pods,
which had left, so the only pod passed for a canary.

**Fix.** Instances of other versions that have left make up no more than the service's size when the version was replaced.

**Test.** `tests/gate/deploys/test_shrunk_services.py`. Both cases fail without the fix. Seeds 200 to 999 of `tests/evidence/histories.py` give
the same outcomes before and after: 786 right, and 14 paged.

**Cost.** Not measured.
