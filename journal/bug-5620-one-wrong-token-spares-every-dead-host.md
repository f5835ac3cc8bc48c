# Bug 5620: one sender with a wrong token keeps every dead host of its old token from being acted on

**Found by** a model-run tester of the fix of [bug 5381](bug-5381-a-sender-under-another-token.md), on real processes. It came with that fix, and it is open.

**How it shows.** Three senders at three addresses shared one token, and each sent 20 hosts' heartbeats to a machine of its own, under a `silent_for_s` of 20 s. One was given a mistyped token, and got 401. A host behind another sender then died. It had not been power-cycled 70 s later, and `held_up` paged. When the third sender had had a token of its own, the host was power-cycled after 20 s.
In one process it lasts for as long as the sender keeps trying. So where each host sends its own heartbeat under a common token, one misconfigured host would end all action on silences.

**The promise.** [The manual](../docs/evidence.md#heartbeats-that-galewatch-keeps-out) holds a subject up if a gateway that took *its* heartbeats turns away *that sender's* address. No request with the shared token was refused, though the page says so.

**Cause.** `Origins.kept_out` returns the channels that came from the address. A channel is a token and a route, and the gates hold up every target that has it, at any gateway. The checker believes the gateway's record, so it cannot see this.

**A fix** would have the gateway name the targets that came from that address. Holding the channel up only at that gateway would narrow it, and not end it.

**Until it is fixed,** act by hand on what `held_up` lists, and mend or stop the sender that gets 401.

**Test.** `test_5620_a_dead_host_is_acted_on_while_another_sender_has_a_wrong_token`, which is expected to fail.
