# Bug 2692: a receiver that was added under a standing page got its target's former labels

**Found by** a model-run tester, on real processes.

**How it showed.** Only Slack had a page, and its host moved to another team. An Alertmanager was then added, and routed the page to the old team for as long as it stood.

**Cause.** A page's labels are renewed only for a receiver that may route by them. A new receiver had them checked only if the page had no other.

**Fix.** Any receiver that joins has them checked. Alertmanager may get the old labels once, before the page is raised again with the new. The tester's script passes.

**Test.** `test_a_receiver_that_joins_a_page_gets_its_targets_present_labels` in `tests/gate/test_receivers.py`, which failed without the fix.

**Cost.** One more look at each matching page when a receiver is edited. It was not timed.
