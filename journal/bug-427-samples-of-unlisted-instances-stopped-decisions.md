# Bug 427: many samples of unlisted instances stopped every decision

**Found by** a model-run tester of rollbacks. It was a regression of the fix that keeps such samples (bug 157).

**How it showed.** With 60,000 `error_rate` samples a second for ids that the inventory lacks, unrelated drains took 38 to over 60 s.

**Cause.** Each sample was kept in Python, with no ration. Finding the oldest also walked over a dictionary's deleted entries.

**The fix.** `evidence/deploys/unlisted.py` has rations by log time, which checkpoints keep. 2,000 samples a second are kept. Of 1,000 more, only
the service is noted. Past that, the rest of the log entry is not looked at, and the gap is of every service. An instance that joins within five
minutes of a gap gets a trace that is unclear, and that its later samples do not clear. Being pushed out by 20,000 others leaves a gap too.
Only strays with names are counted, since those reach every replica.

**Failed attempt.** Noting the service of every sample that was not kept left drains at up to 28 s (load average 151). Two rations of
5,000 a second left them at up to 24 s (load average 192).

**Tests.** In `tests/gate/deploys/test_unlisted_instances.py`: `test_a_flood_is_kept_only_as_far_as_its_ration` and
`test_what_is_left_out_leaves_the_version_unknown`.

**Cost.** During such a flood, and for five minutes after it, a version whose instances join is unknown, even if they were listed in time.
A rollback to it becomes a page.

**Timed.** The tester's case, once, beside its control, at a load average of about 180: drains took 1.3 to 4.5 s (control 0.8 to 2.5 s), and the
gates used 6.3 s of CPU (control 6.1 s; 58 s in the tester's run before the fix).
