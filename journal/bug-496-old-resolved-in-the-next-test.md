# 496. A slow Alertmanager's old resolved ended a look-alike in the middle of the next test

Found by the model-run tester of [486](bug-486-pair-of-alertmanagers.md)'s fix, which caused it, with two real peers and no fault.

A test began 8 to 14 s after the last had ended. The second peer's late firing made the first hold back the new one as a duplicate. Its late resolved then ended the look-alike for a second, and four hosts under test were acted on.

**Cause.** A fact followed its last notification at once. A condition is safe from this, since an undo waits for `resolved_for_s`.

**Fix.** After a resolved that ends no later than an earlier one, the fact is in doubt for a minute, which holds an action back. Its end is a change like any other, so needs are read again.

**Tests.** `test_a_slow_peers_resolved_opens_no_gap_in_the_next_test`, and `test_a_look_alike_ends_a_minute_after_a_slow_peer_has_resolved_it_too`, also across a restart.

**Cost.** Behind several Alertmanagers a look-alike lasts about 80 s longer than its alert. One number for each fact in a checkpoint.
