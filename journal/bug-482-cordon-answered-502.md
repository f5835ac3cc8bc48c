# 482. A cordon that was answered 502, and then aborted, counts as never made

Found by a model-run tester, on real processes. **Not yet fixed.**

A load balancer passed a drain's cordon on, and answered 502. The host recovered, or a person stopped the cluster, before the first settle. The drain failed with no effect: it took no budget, and the healthy node stayed cordoned.

**Cause.** The Kubernetes actuator reports a 5xx as `DEFERRED`, even after a write. The executor takes that to mean that the attempt did not run, and turns a later `FAILED` into `REFUSED`.

**Test.** `test_482_*` in `tests/known_bugs/test_odd_answers.py`, which is expected to fail.
