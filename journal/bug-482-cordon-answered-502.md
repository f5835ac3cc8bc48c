# 482. A cordon that was answered 502, and then aborted, counts as never made

Found by a model-run tester, on real processes.

A load balancer passed a drain's cordon on, and answered 502. The host recovered, or a person stopped the cluster, before the first settle. The drain failed with no effect: it took no budget, and the healthy node stayed cordoned.

**Cause.** The Kubernetes actuator reports a 5xx as `DEFERRED`, even after a write. The executor takes that to mean that the attempt did not run, and turns a later `FAILED` into `REFUSED`.

**Fix.** Once a write has been sent, an error that is not permanent is `LOST`, so the mark on the object decides.

**Test.** `test_an_aborted_drain_whose_cordon_was_made_but_answered_502_is_in_force`, on a real control plane.

**Cost.** None: both outcomes lead to one settle. A 403 is still believed, though it could answer the library's resend of a write that was made just before the rights were taken away.
