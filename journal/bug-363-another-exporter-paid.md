# Bug 363: after a reboot, a healthy exporter paid another's debt

**Found by** a model-run tester of runs and recoveries. A host that still read 50 was undrained, and drained again.

**Cause.** The healthy exporter's row was forgotten in the silence, so it came back looking like the bad one at a new address. The bad one then got a new row, which started clear.

**Fix.** A silent row is kept, with its age, while one of its family owes for a fault that began beside it. If both come back at new addresses, the debt goes to the
last. A new row starts unknown while its twin or one of its family owes.

**Test.** `test_after_a_reboot_a_healthy_exporter_does_not_pay_for_another`, in 16 orders. The tester's script passes.

**Cost.** If the bad exporter moves and the healthy one never returns, the debt stays and a person is paged.
None in formats. Not timed.

## A younger exporter

One that first reported after the fault began still passed for a successor. Now a row that reads healthy while one of its family reads bad is marked `APART`, and pays for no other
(`test_after_a_reboot_a_younger_exporter_does_not_pay_for_another`). A move whose new exporter reads healthy while the old one still reads bad now pages.

**What no fix can reach.** Address A reads bad and stops, and only then address B begins, healthy. If the exporter moved after a repair, the undo is promised. If A died and B is
another exporter with all the same labels, it is wrong. The two logs are the same. Waiting longer changes nothing, since A may stay away for good.
Paging would end the undrain of every rebooted host whose exporter is a pod, which is promised. The second history is in `tests/known_bugs/test_what_fixes_left.py`.
