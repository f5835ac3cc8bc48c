# Bug 2350: a throttle keeps a StatefulSet's restarting pod from coming back

Found by a model-run tester. It came from [bug 2064's fix](bug-2064-throttle-records-old-size.md), and was in no release.

A tenant was throttled while a database's only pod was in its grace period. 40 s after that pod had gone it had no successor, and nothing paged.

`demands_in` leaves out pods that are ending, which a status counted. A StatefulSet makes the successor only afterwards, and `replacing` covers only an update. So its size is recorded too low, and nothing is lent.

On real processes it failed with one pod and with three. 0.8.0 passes, and so does a deletion after the throttle. Test: `tests/actuators/kubernetes/test_throttle_sizes.py`.

**Fix.** A StatefulSet's or a DaemonSet's size now includes the pods that are ending, up to the number that it wants. That takes no further request.
