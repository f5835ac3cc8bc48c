# Bug 522: after a restore of Kubernetes's etcd, the inventory froze in silence

Found by a model-run tester, from a public report.

**Cause.** Discovery listed again only after an error. A watch from a version that the server has yet to reach is silent, and ends well.

**Fix.** After each watch, discovery reads the one object of that kind that changed last. If the server's version has gone
back, or that object is not as the watches told, every kind is listed again. Each kind is also listed hourly.

| Option | Why not alone |
|---|---|
| Compare versions | A busy cluster overtakes its old version within one watch |
| Tell servers apart by their identity leases | It needs a new right, and every ordinary restart would list everything |
| List every few minutes | A list of 100,000 pods takes 17 s |

A wrong guess: the first version waited for a bookmark to pass the version at which the witness was missed. In the test
no bookmark ever did, so it now waits for one whole watch. A false alarm costs only a list.

**Test.** `tests/discovery/test_resuming_watches.py::test_a_restore_that_fails_no_call_is_noticed`, on a real etcd.

**Cost.** One read of one object for each kind, every 20 s, and the hourly list.
