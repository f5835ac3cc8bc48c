# Bug 955: after 262,144 patches with keys, each costs the dealer 100 µs more

**Found** by a model reading the dealer for costs that grow. At 1,000 keyed patches a second it began after four minutes, which no benchmark lasts.

**Cause.** A full table of receipts dropped its oldest for each new one. To find its first key, a Python dictionary walks over every key that it has dropped since it was last rebuilt.

**Fix.** The table may run 256 over its limit, and then drops all those at once. Over 524,288 patches, a receipt's cost had risen from 6 µs to 109. It now rises to 7.

**Test.** `test_old_patches_receipts_are_dropped_many_at_once`, in `tests/gateway/test_once.py`.

**Cost.** Up to 256 more receipts.
