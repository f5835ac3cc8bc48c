# Bug 319: pages that stood when a webhook pager was set were never sent

**Found by** the model-run tester of the record.

**Cause.** With no pager, writing a page to the executor's log counts as its delivery, and a webhook gets no repeats.

**Fix.** Setting a pager where there was none raises the standing pages again, the gate's and each machine's own. Changing a pager does not,
or each new credential would page everyone.

**Tests.** `test_a_first_pager_gets_the_pages_that_stand`, and `test_a_trouble_that_stands_is_sent_to_a_pager_that_is_set_later`.

**Cost.** Not timed.
