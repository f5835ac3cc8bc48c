# Bug 368: departed pods outvoted their failing successors

**Found by** a model-run tester of the fixes to versions and discovery. The fix of [316](bug-316-recreate-forgets-deploy.md) caused it.

**How it showed.** Under Prometheus discovery, v2's three pods sent errors and failed their readiness probe. There was no rollback and no page.

**Cause.** A service's last ready instances stayed for ten minutes whenever no listed one was ready. They have no version, so they
counted as healthy instances of v2.

**Fix.** They stay only while the list may be partial. Once another instance has been scraped, they go at once if Kubernetes service
discovery gave it, and after 30 s if their own job did. The listed ones then count as ready, but see [375](bug-375-pods-that-never-start-count-as-ready.md).

**Tests.** Those on pods and instances in `tests/discovery/test_successors_and_namesakes.py`. The script ends in a rollback, and so does 316's on a real Prometheus.

**Cost.** A job that lists a dead instance, and lacks the only live one for over 30 s, no longer keeps that one's host from a drain.
Not timed: it adds one pass over a service's targets.

**Across a change of follower.** Only the follower knows an instance's job. A new one now takes instances that come just as the last ready
ones go to be of their job, so those give way after 30 s. `test_replaced_instances_give_way_across_a_change_of_follower` holds it.

**Successors in another job, or across a failover.** If those answer no scrape, the old instances still stay for ten minutes. But the service is then `unconfirmed`
([438](bug-438-probed-last-instance.md)), so its deploy pages after a minute. The seeded test of bad deploys in `tests/discovery/test_unheard_services.py` holds that.

**A new follower now knows which jobs have shrunk** ([the design](absent-targets.md)), so across a failover the old instances go after 30 s too.
Dead successors in another job give the very lists that a late job beside a dead one does, and `test_the_last_ready_instance_outlasts_its_late_job_beside_another_jobs_dead_one` requires the wait.
