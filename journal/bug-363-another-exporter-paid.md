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

## An exporter that starts long after

A read bad and fell silent, with no stale marker. Any later B of its family paid its debt, however late it began.

**Fix.** `hands_over`: a row that owes passes its debt to one of its family only if it has a stale marker, or that one began within its silence limit. Both ways of succession ask it.
Otherwise the subject stays unknown and `lost` stands, until a person retracts A's samples.

**Test.** `test_a_silent_exporters_debt_passes_only_to_one_that_began_within_the_silence_limit`, seeded.

**Cost.** A sender with no stale markers, such as an OTLP exporter, that returns under a new address or id after over `unknown_after_s` is left to a person. None in formats.

## An exporter whose `up` is 0

**Found by** a model-run tester, on real processes. A went down and stayed a target. B, of the same job, was added on another port, and its host was undrained.

**Cause.** The samples are those of a move, and no fold read `up`.

**Fix.** [One table for succession](one-table-for-succession.md), which follows no move while the old address is a target. That entry has the cost.

**Test.** `tests/evidence/test_exporters.py`.

**What is left.** With no `up`, the log is that of a restart, after which an undrain is promised. [Second exporters](second-exporters.md) narrows this by what the rest of the fleet shows.
