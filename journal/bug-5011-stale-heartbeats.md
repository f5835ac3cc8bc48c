# Bug 5011: stale heartbeats lifted a brake and a fence

**Found by** the checker's seed 129, and then shown on real processes by a model-run tester. Thirteen of twenty hosts were dead, and the brake held. A relay delivered their last heartbeats. A dead host was unfenced, and four were fenced against the brake.

**Cause.** `take_sign_of_life` dated every value at its arrival.

A first mend filed a value over `unknown_after_s` old between the thresholds, and that passed the tester's scene. It left two ways in:

- A heartbeat that was younger than that limit, and older than the whole silence, still ended the silence. With the defaults that is anything up to two minutes old, and so any heartbeat that is sent again.
- A stale value that came before the silence had fired kept its host clear and recently heard, so the brake counted it as healthy.

| Option | Result |
|---|---|
| Drop stale values | Not built. A host with a slow clock would be fenced, although it is alive. |
| A value older than `silent_for_s` is stale | Not built. A fleet whose senders are always that late would never be healthy, so its brake would never lift. |
| A value is stale if it is `silent_for_s` later than its subject's least lag | Chosen. It fits in a field that such rows did not use. |

A stale value puts a silence off, ends none, and is no health to a brake. It is ignored within half a silence of a timely one, so one late series does not spoil a subject's others. The checker has the same rule.

**Tests.** `test_heartbeats_that_were_held_up_for_a_whole_silence_end_none` and `test_stale_heartbeats_are_no_health_to_a_brake`.

**Cost.** A subject whose heartbeats become that much later for good stays fenced, and counts against the brake, until they are prompt again. The fold does three more comparisons for a heartbeat, which were not timed.
