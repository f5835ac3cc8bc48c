# 221. The manual's way back from an upgrade of 0.4.0 names a command that 0.4.0 lacks

Found by a model-run tester of the operator's tools, from 0.4.0's `--help`.

**Fix.** For 0.4.0, `docs/upgrading.md` now says to stop the agent, stop the machines and copy their whole folders, and to put those copies back.

**Test.** `tests/formats/test_going_back_to_0_4_0.py` follows those steps with the real 0.4.0.

**Cost.** None.

**Checked later.** That test could not fail without the fix, which is only in the manual. A second one now holds the manual to those steps.
