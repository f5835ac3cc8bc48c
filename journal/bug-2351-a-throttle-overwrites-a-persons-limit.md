# Bug 2351: a throttle raises a limit that a person has put back

Found by a model-run tester. It came from [bug 2064's fix](bug-2064-throttle-records-old-size.md), and was in no release.

A person raised the quota from 3 to 10 to let some pods in, and set 3 again. Galewatch made it 10, with no page, and another workload later grew into that room.

Until the first loan, `Throttle._was_outrun` takes any pods over the first limit for ones that got in before it was enforced.

On real processes it failed twice. 0.8.0 passes, and so does setting 4. Test: `tests/actuators/kubernetes/test_throttle_sizes.py`.

**Fix.** The throttle now looks for such pods only until it first sees its quota enforced. That costs one more write for each throttle.
