# Bug 5010: healthy hosts were power-cycled, because Galewatch refused their heartbeats

**Found by** a model-run tester of 0.10.0 at its limits.

**How it showed.** Three Collectors sent heartbeats, and one also shipped 2 MB of logs a second. Its requests with only heartbeats got 503 for 37 s at a time, and nine healthy hosts were power-cycled. A plain overload that held one sender 49 s behind did the same. No page named the refusals.

**Causes.** There were two.

1. `Admission.refusal_unread` refused every request of a sender that owed for text, on any route.
2. The clock of a `silent_for_s` runs while any sender of the site gets in, and the gates never heard of refusals.

**The first fix.** Only `/v1/logs` is refused unread for text. Any other body is parsed, and is refused only if it holds text itself.

**The second is the hard one,** because a gateway cannot say which heartbeats it keeps out. It refuses most bodies unread, and in the overload the heartbeats had not even been sent: they waited in the sender's own queue, behind samples of another signal.

| Option | Why not |
|---|---|
| Stop every clock while any gateway refuses anyone | One log shipper past its share would switch off all detection of dead hosts, for good. |
| Log the subjects of each refused body | It sees neither unread bodies nor the sender's queue. |
| Each gateway remembers what each sender has carried | A sender that fails over is refused by a gateway that has never seen it. A restart forgets it too. |
| Put the sender in each frame, and in each row | It changes the frames and the C, for every sample of every policy. |
| Tell senders apart by address and producer, as admission does | A Prometheus that restarts in an overload has a new address, so its hosts would lose their protection just when they need it. |
| Pause the clock in place of restarting it | A Collector that backs off over five gateways is refused at each only now and then. The gaps add up to over a minute. |
| Go by how old a sender's samples are, whatever the cause | A slow clock or a long batch timeout would hold its hosts up for ever. |

**What was built.** A *channel* is a token and a route. Under a policy with a `silent_for_s`, each gateway logs a `heartbeats` record with the targets whose heartbeats have newly come by each channel, and the channels that it holds back. The dealer keeps the first, and adds the targets that are held up to each survey. `FleetSurveyor.silent_since` is the one place that reads them: such a target cannot fire until a whole `silent_for_s` after it was last held up.

- Every refusal is noted where errors become answers, so no route and no cause is left out. The first version noted only 503s, but an expired or revoked token, or one bad line in each batch, silences hosts just as well. A 400 whose sound records were stored does not count. The hold lasts until that sender is stored again, or for as long again as it has been refused, up to a minute, since it may be backing off.
- A sender whose requests only wait is held back once it has fallen a quarter of the `silent_for_s` behind its own best. A scrape's burst that waits for 50 ms must not restart the count.
- A gateway that is cut off, hung or dead can log nothing. So while it takes heartbeats, each record promises the next. A target is held up while every gateway that has lately taken its heartbeats is overdue. With "any" in place of "every", one dead machine behind a balancer would have held up the whole fleet.
- The first version took a gateway's health from its machine's workers. That missed a gateway that hangs alone, and held targets up for a worker that only crashed.
- The gateway pages `sender_held_back` after 30 s of overload, under any policy. The gate pages `held_up` for each subject that would have fired.

**Tests.** `tests/runbooks/test_held_up_heartbeats.py` runs the real gateways' part against a gate and five replicas, with a seeded property: only dead hosts are acted on, and all of them are in the end. `test_a_sender_that_has_had_its_share_of_text_may_still_send_all_else` is in `tests/gateway/intake/test_admission.py`.
On real clusters, no heartbeat was refused beside the logs, and no host was power-cycled with a sender 118 s behind (load average 121).
In another run one sender's gateway was frozen, a second sender's logs were refused, and a third's token was revoked. A dead host of the second was power-cycled during the freeze, one of the first after it, and no other.

**The checker** no longer requires a silence to fire while it is held up (`check/evidence/holdups.py`). Only a log with `heartbeats` records is judged otherwise than before. It does not yet forbid such a silence to fire.

**Cost.**

- A dead host is acted on only a `silent_for_s` after its channel gets in again. Senders that share a token and a route share that wait.
- Under such a policy, a gateway that takes heartbeats logs a record every quarter of the shortest `silent_for_s`, and names each target again every two minutes. Each record ends a round. Other policies log nothing.
- Text that is past its share in `/v1/events` is now parsed before it is refused.
- A worker that holds the whole fleet takes its own surveys, so it may reason about a silence that the gate does not count.

**What this left** were bugs [5244](bug-5244-an-upgrade-knows-no-heartbeats-way.md), [5381](bug-5381-a-sender-under-another-token.md), [5460](bug-5460-other-heartbeats-ended-a-holdup.md) and [5461](bug-5461-a-sender-was-still-backing-off.md).

A later release that rebuilds the state from marks must give `heartbeats` records to `Holdups.hear`, as the dealer does.
