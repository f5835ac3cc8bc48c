# Bug 5461: healthy hosts were power-cycled after their gateway came back

**Found by** a model-run tester of the fix of [bug 5010](bug-5010-refused-heartbeats-read-as-death.md), on real processes.

**How it showed.** A machine was down for about 40 s, under a `silent_for_s` of 20 s. Its sender backed off up to 30 s, and last tried just before the machine was back. Nine healthy hosts were power-cycled, in two runs of two. None was when the sender tried every second.

**Cause.** A gateway that refuses a sender allows for its back-off. But one that had been down ended the hold with its first record.

**The fix.** A gateway counts as overdue for as long again as it was, up to the same minute. The checker was taught the same rule.
A gateway also keeps to the time that it last promised when an edit makes the `silent_for_s` longer. Otherwise it would have seemed to be away, and then have got that allowance too. That was found by reading.

**Tests.** `test_a_gateway_that_has_restarted_holds_up_only_while_its_senders_may_back_off` replaces a test that required the action 35 s after a restart, which was this bug. It still requires the action, after the allowance. The other is `test_a_gateway_keeps_its_promise_when_the_silence_is_made_longer`.

**Cost.** After an outage of all its gateways, a dead host is acted on up to a minute later.
