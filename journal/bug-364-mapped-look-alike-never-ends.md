# Bug 364, for facts: a look-alike that was renamed by `labels.signals` never ended

**Found by** the model-run tester of runs and recoveries. The exporter said 0 under unchanged labels, and the faulty host was never drained. The fix of bug 144 brought it.

**Cause.** A mapped metric's name is hashed with its labels, so the doubt waited for a hash that no longer came.

**Fix.** If the edit maps one name to the other, each old variant may be taken over by a new one. The hashes do not say which is which, so variants that held nothing back leave
blanks, which go first. The doubts are thus over only when as many variants have spoken as there were, and an idle test's 0 cannot end a running one.

**Tests.** The two on mappings in `tests/evidence/facts/test_fact_successors.py`. `mapped_rename_never_undrains` passes with `FACT=1`.

**Cost.** If one of the old variants never speaks again and had no stale marker, the look-alike holds, and pages `outlived`. A fact has one more field. Not timed.
