# Bug 2350: a throttle keeps a StatefulSet's restarting pod from coming back

Found by a model-run tester. It came from [bug 2064's fix](bug-2064-throttle-records-old-size.md), and was in no release.

A tenant was throttled while a database's only pod was in its grace period. 40 s after that pod had gone it had no successor, and nothing paged.

`demands_in` leaves out pods that are ending, which a status counted. A StatefulSet makes the successor only afterwards, and `replacing` covers only an update. So its size is recorded too low, and nothing is lent.

On real processes it failed with one pod and with three. 0.8.0 passes, and so does a deletion after the throttle. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.

Commit `41b8f0a6` fixed it, and the script then passed once on real processes.
