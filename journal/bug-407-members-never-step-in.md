# Bug 407: members never stepped in for workers that could not use the actuator

**Found by** a model-run tester of the core, on real processes.

**How it showed.** On ten machines, the five added ones had a wrong secrets file. A drain was still pending after 47 s, though the five members could call the target.

**Cause.** An action or a page went only to the holders of a group, and a member holds none once its zone has a worker.

**Fix.** Such a member is in reserve. It hears of each action that is 5 s old, and of every page, which it sends 25 s later than its zone's worker would.

**Test.** `test_a_member_carries_out_an_action_that_no_worker_has_claimed` and `test_a_member_stands_in_reserve_for_the_pages_of_its_workers`. The tester's script passes, in 21 s with the cluster's start, at a load average of 58. The pages were tried only in process.

**Cost.** Members follow long actions and all pages, as they do on five machines. So Alertmanager gets up to twice the repeats and resolves. `Pages` has one more field. CPU was not measured.
