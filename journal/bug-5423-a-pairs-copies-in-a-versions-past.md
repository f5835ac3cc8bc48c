# Bug 5423: after an upgrade from 0.9.0, a version's past counted an HA pair's copies

It is a part of bug 5016, and the rest of 3280.

**Found by** a model-run reading of the journal, which admitted it.

**How it showed.** It was staged on a gate in one process. A pair with no replica label and no interval scrapes v2's pods twice, they are replaced by v3's, and the upgrade folds those scrapes again as four samples.
Two good scrapes cleared a failing v2, and the rollback of v3 went to it. Two bad scrapes condemned a healthy v2, and the rollback skipped it.

**Cause.** The fix of 3280 doubted the rows in the tables. An instance that has left has only a copy of its rows, in its service's ledger.

**Fix.** `galewatch_compat/from_0_9/versions.py` applies the same test to those copies. The past of an instance that fired or recovered since the seal becomes unknown, and the verdicts that could have read it are taken again. `deploy cannot tell` then pages.

A first version used the whole of what a policy's edit does, and doubted every verdict of the service. That kept the stored failure of v2, and lost the sound verdict on v1.
The test's control first failed with and without the fix, since it looked for the proposal after its slot had lapsed. The other two cases had passed that assertion for the same reason.

**Test.** `tests/gate/upgrade/test_versions_since_the_last_seal.py`. No real 0.9.0 was run, and a version that is replaced in place, with no instance leaving, was not staged.

**Cost.** The upgrade opens each departed instance's past once. It was not timed. A version whose pods really did change state and leave in those last seconds goes to a person.
