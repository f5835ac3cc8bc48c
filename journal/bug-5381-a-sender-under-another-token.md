# Bug 5381: hosts were power-cycled when their sender was refused under a token that no heartbeat had used

**Found by** the model that fixed [bug 5010](bug-5010-refused-heartbeats-read-as-death.md), by reading. A model-run tester then staged it. It is partly fixed.

**How it showed.** A sender changed to a new token, and got 400. Another's token was revoked, and its gateway then restarted. Each time nine healthy hosts were power-cycled.

**Cause.** A refusal held up only the channel of the request's own token. No heartbeat had come by the new one, and a gateway forgot revoked tokens' names when it restarted. A connection that is cut before it is read has no token at all.

**The fix.**

- The log's table of tokens keeps the names of the last 10,000 revoked tokens that could send. No fold rests on them, and 0.10.0 drops them. That replaces each gateway's own memory.
- A gateway notes the addresses and routes from which heartbeats come (`gateway/intake/origins.py`). If it turns one away, under any token or unread, and has stored nothing from it for half a `silent_for_s`, it holds back the channels that came from there. Gates need no new rule.

| Option | Why not |
|---|---|
| Any refusal under an unknown token holds everyone up | Anybody who can reach the port could switch off the detection of dead hosts. |
| Only under a good token that has never been stored | One broken script would do the same. |
| Tie a new token to a sender that vanished at about that time | Where pods come and go, some sender always has. |
| Go by the address alone | Refused logs would hold up heartbeats that had moved to another gateway. |

**Tests.** `test_a_sender_that_is_turned_away_under_any_token_is_known_by_its_address`, `tests/gateway/test_refused_evidence.py`, and `test_the_address_of_a_connection_that_is_displaced_unread_is_told`.

**Cost.** Two look-ups for each request, and a walk over the senders of heartbeats each second. Neither was timed.

**What remains.** Nothing ties a new token to the old one if the sender's address or gateway changes too, if the gateway restarts, or if other requests from that address and route are still stored. Nor is a token named that 0.10.0 revoked. `test_5381_a_sender_that_is_refused_under_a_new_token_and_address_has_no_host_power_cycled` is expected to fail.
