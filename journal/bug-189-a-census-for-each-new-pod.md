# Bug 189: one batch of healthy samples stopped every decision for 21 s

**Found by** the model-run tester of stress. A service on 16 hosts restarted its 1,760 unlisted pods while one was failing.

**Cause.** Each new pod made the partition ask whether the symptom had gone, and a target with at most 16 series is counted anew for every question.

**Fix.** It first reads each series with its pods taken together, which the table does in C. One that fires or is unknown settles the question.

**Test.** `test_new_pods_beside_a_failing_one_cost_no_census_each`: under 10 censuses for 200 pods, where there were 302.

**Not changed.** A tenant, and a premise that is `clear` while only some pods on every host fire, still take a census for each pod that changes.
The default policy has neither on instances.

**Measured.** In the case, the unrelated host was drained in 0.4 s (load 35), and by 0.6.0 in 31.6 s (load 45). One run each.
