# Bug 363: after a reboot, a healthy exporter paid another's debt

**Found by** a model-run tester of runs and recoveries. A host that still read 50 was undrained, and drained again.

**Cause.** The healthy exporter's row was forgotten in the silence, so it came back looking like the bad one at a new address. The bad one then got a new row, which started clear.

**Fix.** A silent row is kept, with its age, while one of its family owes for a fault that began beside it. If both come back at new addresses, the debt goes to the
last. A new row starts unknown while its twin or one of its family owes.

**Test.** `test_after_a_reboot_a_healthy_exporter_does_not_pay_for_another`, in 16 orders. The tester's script passes.

**Cost.** If the bad exporter moves and the healthy one never returns, the debt stays and a person is paged. An exporter that first reported after the fault
began is still taken for a successor. None in formats. Not timed.
