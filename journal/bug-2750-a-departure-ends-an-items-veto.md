# Bug 2750: Another instance's departure ends an item's veto

**Open.** A model-run tester found it in a simulated history: `python -m tests.check.rehearsed 5028 5028 rivals items undos`. It has not been shown on real processes.

**How it showed.** A kind on hosts takes a parameter from a label of an instance signal. A person undid it for unit `a` on `h2`, at position 5351.
The failing instance left, and so did the host. Both returned, the instance unchanged (16939), and it sent one bad sample.
Then another failing instance left (17224). The gate ended the veto at that patch, and acted again at 19628.
The manual says that only the recovery of the series that fired ends the veto, and that series never had a healthy run. So the gate is wrong.

**Likely cause, from reading.** `Watch._read` passes debtors on to an item's level only if the items are instances. `Vetoes._has_recovered` ends an item's veto by that level alone.

**Attempt.** It was traced, and no change to the gate was tried.

**Test.** `tests/known_bugs/test_item_vetoes_after_departures.py` is a small form of it, and is expected to fail. Its control, in which the other instance stays, passes.
