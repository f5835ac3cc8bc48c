# Bug 2293: this release's `galewatch release` fails until the hand-over

**Found by** a model-run tester.

**How it showed.** With up to two members upgraded from 0.8.0, the new command placed a hold but could not lift it: "Object contains unknown field `placed_by`".
Failed 2 of 2. It passed with all five upgraded.

**Cause.** `cli/orders.py` sends `placed_by` even when it is null, and 0.8.0 refuses unknown fields.

**Fix.** The field is sent only with `--placed-by`.

**Test.** `tests/formats/test_sharing_a_log.py`, beside a real 0.8.0.

**Cost.** None expected. Not timed.
