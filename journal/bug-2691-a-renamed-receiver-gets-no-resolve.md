# Bug 2691: a renamed receiver got no resolve while another team's host was faulty

**Found by** a model-run tester, on real processes.

**How it showed.** Two teams' hosts shared a page. One team's PagerDuty receiver was set under a new name and unset under the old. Its host recovered, and the incident stayed open.

**Cause.** What an unset receiver has open was held for as long as the page stood for anybody. That also kept back the new name's resolve, since both lead to one incident.

**Fix.** A leftover keeps its receiver's `where`, and is held only while the page has a source that matches. That mends a receiver that is only unset too.
Handing the leftover to a receiver at the same place was not built: the log names a file of credentials, and does not show that two routing keys are the same.

**Test.** `tests/executor/test_unset_receivers.py`. The tester's script failed before and passes after, in one run each.

**Cost.** The incident gets its resolve twice, once for each name. If a receiver is renamed and narrowed at once, the old `where` holds the incident until those targets have recovered. An overflow page holds it as before, and so does a leftover from an earlier release. Not timed.
