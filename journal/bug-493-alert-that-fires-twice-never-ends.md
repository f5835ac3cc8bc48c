# 493. Behind three Alertmanagers, an alert that fired twice in a minute never ended

Found by the model-run tester of [486](bug-486-pair-of-alertmanagers.md)'s fix, with a real Prometheus, three real peers and no fault.

The last two notifications were the second peer's late firing and the third's resolved of the *first* time. No host was undrained, and a look-alike held for good with no page.

**Cause.** The fix of 486 guessed that each peer's last word is true. But the peers share what was last sent, so once any of them has said resolved the others drop theirs. And a resolved from before the latest start was ignored.

**Fix.** Any resolved ends a firing that is in doubt. If the alert really fires, the first peer says so again at once, for the same reason. A fact ignores an old resolved only if the alert began after every end that is known.

**Tests.** `test_an_alert_that_fired_twice_ends_clear_though_its_last_resolved_is_of_the_first_time`, and its like in `tests/evidence/facts/test_facts.py`. Both replay what the real peers sent.

**Cost.** None.
