# Bug 504: pods that failed right through a rollback did not count against its version

**Found by** a model-run developer, trying to break the fix of [501](bug-501-scraped-redeploy-in-doubt.md) on a gate driven by hand. It was not run on real processes.

**How it showed.** Only telemetry named the pods. Three of four failed on v2, which was rolled back and put straight back, and they never stopped failing. When v3 failed, it was rolled back to v2.

**Cause.** A pod that began to fire before a version came is taken to run an older one. For a version that came again, the older one may be itself. The fourth pod's samples then passed for proof that it was well.

**Fix.** For such a version, a failure that began in its first deploy or since, and lasts to its end, puts it in doubt. So a person is paged.

**Test.** `test_pods_that_failed_right_through_the_rollback_count_against_its_version`, in `tests/gate/deploys/test_scraped_redeploys.py`.

**Cost.** A page in place of a rollback, if those pods did run the restored version and were still most of the service at the next deploy.
