# 380. Resolving a failed second drain forgets the first

Found by a model-run tester of the gate's rules. The host was still drained, but counted as in service, and a service's last other host was drained.

**Cause.** A half-done action took the place of the one in force, and resolving it as `failed` emptied that place.

**Fix.** A half-done action keeps the one that it was laid over, which stands again if it is resolved as `failed`.

**Test.** `tests/gate/actions/test_second_action.py`.

**Cost.** One optional field in the snapshot. Not timed. No tester has tried this fix.
