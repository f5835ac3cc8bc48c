# 304. The upgrade lifted the veto on a host that had left and returned

Found by a model-run tester of the operator's tools, in the first fix of [139](bug-139-vetoes-that-end-too-soon.md), whose entry has the cause and the fix. It was never released.

**Test.** `tests/gate/orders/test_end_of_a_veto.py::test_an_upgrade_does_not_take_a_host_that_has_yet_to_report_for_healthy`.
