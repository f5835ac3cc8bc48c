# Bug 5601: an ephemeral volume whose class has no StorageClass bars every rollback

**Found by** a model-run tester, on a real control plane with the controllers that make and bind claims. The fix of [5080](bug-5080-references-that-were-not-known.md) caused it. **It is open.**

**How it showed.** A Deployment's ephemeral volume had the class `manual`, whose volumes were made by hand. Kubernetes binds those with no StorageClass object, and every pod started.
A bad release changed only the image. Three rollbacks failed with "cannot start without the StorageClass manual", and paged. 0.10.0 rolls back, and so does this code once the object exists.

**Cause.** `needs.py` takes a missing StorageClass as certain to keep a pod from starting. By the code, a restart is refused too.

**Why it stays.** A class that was deleted looks the same. Only a list of the volumes that are available would tell the two apart, and the agent has no right to read those.
Until then, create the class with the provisioner `kubernetes.io/no-provisioner`.

**Test.** `test_5601_*` in `tests/known_bugs/test_actuators_blind_spots.py` is expected to fail.
