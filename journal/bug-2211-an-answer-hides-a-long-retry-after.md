# 2211. An answer that follows a long `Retry-After` hides that a machine is silenced

Found by a model-run tester, on real processes.

A model's quota runs out in an incident. Later calls get 429 with `Retry-After: 3600` at once, and an earlier one is answered 3 s later. The machine makes no call for an hour, and reports no `reasoner_failing`. All five are ready, with no trouble. Needs escalate, but no trouble says why.

**Cause.** `replica/models/bounds.py:180` clears `_failure` at any answer, and leaves `_paused_until`. `troubles` reads only the first, and the `no_turn` abstentions that follow count for nothing.

**Runs.** All five machines, in 2 runs of 2 (one on 0.8.0), each watched for 40 s. When the earlier call got the 429 too, all five paged.

**Fix.** A pause of 50 s or more is a trouble of its own, until a call is answered after it. An earlier call that failed in another way hid it too, and no longer does.

**Test.** `tests/models/test_quotas.py`.

**Cost.** Not timed: one comparison.
