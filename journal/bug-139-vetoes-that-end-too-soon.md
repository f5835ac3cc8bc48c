# Bugs 139 and 304: a veto ended with no recovery

**Found by** the model-run testers of wrong actions and of the operator's tools. An action that a person had cancelled ran after healthy
samples from before the cancel came late, after its service was empty for 3 s, and after an upgrade while its host had yet to report.
The case of a second notice is in the entry on versions.

**Cause.** The veto compared log positions and not dates. "No instance shows the symptom" was true of no instances. And an upgrade lifted
every veto whose symptom was not to be seen.

**Fix.** A veto has a time (`Controls.vetoed_at`), and a level says when a late recovery is dated (`went_ts`). A late recovery that is too old is followed
until a whole run of newer samples confirms it. An empty target confirms nothing. An upgrade lifts no veto, and asks for the same run.

Letting the partitions read the vetoes would be shorter, but they may run ahead of the arbiter. Following every recovery for one
more run would need no dates, but would delay the end of every veto by that run.

**Tests.** `tests/gate/orders/test_end_of_a_veto.py`. `old_samples_end_a_veto` and `empty_service_ends_a_veto` pass.

**Cost.** A recovery whose samples are over a second late is read again until its next whole run, at gaps that grow from 1 s to 10 s. Not timed.
