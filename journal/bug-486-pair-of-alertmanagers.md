# 486. Behind a pair of Alertmanagers, an alert's end is ignored

Found by a model-run tester, on real processes.

With two gossiping Alertmanagers, the example's route and no fault, each alert came as firing, resolved, firing and resolved: the second peer sends what it saw 15 s before. None of four healthy hosts was undrained, and each paged that it had stopped reporting. One Alertmanager was right.

An alert that is a look-alike held for good, with no page. With three peers, one of them paused for 3 s, two late copies confirmed each other, and 7 of 16 healthy hosts were rebooted a second time.

**Cause.** A resolved that ends as it did before is ignored as a late copy, even while the firing one before it is in doubt.

And a firing copy was confirmed by any other 5 s later, although peers are 15 s apart.

**Fix.** Each peer's last word is true, so a resolved ends a doubted firing. Only a repeat that comes a minute after the resolved confirms one, which is later than the fifth peer's copy. An alert that is a fact
follows its last notification, unless that is a resolved from before it last began.

With that alone the hosts were undrained, and still paged in the 15 s of doubt. A doubted alert now counts as silent only after `unknown_after_s`, like a series with a stale marker.

**Tests.** `test_a_slow_peers_copy_of_a_firing_alert_pages_only_if_no_word_follows_it`. `test_an_alert_that_has_ended_ends_clear_and_never_fires_again_however_its_peers_take_turns` is seeded over two to five peers. `test_a_look_alike_ends_a_minute_after_a_slow_peer_has_resolved_it_too` replaces a test that required the bug.
`test_a_late_copy_of_a_resolved_alert_clears_nothing` now spaces its notifications by 30 s, since at 10 s they are what three peers send.

**Cost.** An alert that Alertmanager gave up for resolved, and that fires on with its first start, supports a new action up to a minute later, where it was 5 s. It blocks an undo at once, as before.
Within that minute a slow peer's resolved clears it again, until the first peer's next firing, which `resolved_for_s` outlasts. If it is a look-alike, such a resolved ends it a minute later, unless a firing follows.
This fix left [493](bug-493-alert-that-fires-twice-never-ends.md) and caused [496](bug-496-old-resolved-in-the-next-test.md).
