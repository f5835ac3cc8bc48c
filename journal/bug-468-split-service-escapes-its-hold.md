# Bug 468: the upgrade splits a held service, and it is rolled back

**Found by** a model-run tester, on real processes.

**How it showed.** Under Prometheus discovery, 0.6.0 had one `web` for two namespaces, and it was on hold. After the upgrade `prod/web` was rolled back, while the hold on `web` was still listed.

**Cause.** With two namespaces in the inventory, neither keeps the plain id, and holds go by id. The new ids cannot be held before the upgrade.

**Fix.** Where the inventory is followed from a URL, the hand-over notes the holds on services (`note_merged_holds` in `galewatch_compat/steps.py`). While such a hold on `NAME` stands, a new service `NAMESPACE/NAME`
gets a copy of it, once, in the step that lists it (`Vetoes._hold_parts`). A veto of one deploy is not copied, since a part has no deploys yet.

**Tests.** `tests/formats/state/test_merged_holds.py`. It replaces the expected failure, which asked that one part keep the plain id: the other would still have escaped. The tester's script passes with the real 0.6.0.

**Cost.** One more table in the controls, which is empty unless there was such an upgrade. Not timed.

**Left as it is.** The old `NAME` stays for ten minutes, as whatever a list of targets lacks does, and `keep` may hold back drains of its hosts meanwhile. That pages. A hold that is put on `NAME` after the upgrade is not copied.
