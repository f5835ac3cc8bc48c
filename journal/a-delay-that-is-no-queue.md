# A delay that is no queue

[Asking the gates how busy they are](asking-the-gates-how-busy-they-are.md) has since replaced the far rule.

## The problem

At a hundred times the brief's size, on 25 machines, 6 million events and 10,000 patches were offered each second. [The controller](one-admission-controller.md) let in 1.6 million and about 500, with a third of all cores idle.
All 40 busy gateways became overloaded in the first seconds and stayed so, even while every gate was within 0.3 s of the log's head. At fifty times it recovered after 44 s, but each patch waited 1.3 s. The inventory fell 70 s behind, and samples that name what it lacks cost far more.

## Three causes

**The measurement had a queue of its own.** A member asked each zone about one beat of 0.1 s at a time, with two calls in turn. If those take longer than a beat, the answers fall ever further behind gates that are current, until the window is so narrow that most beats are empty.
The model's calls had been free. With 0.15 s for each, the old code takes 1.5 of 6 million events from gates that are 0.16 s behind, which is what the machines showed. Their calls were not timed, so this is the likeliest cause and not a proven one. Five beats are now asked about at once.

**A window that aims below the least delay closes.** Each probe multiplies it by the aim over the delay. The aim was meant to rise once throughput fell, but any one quick probe undid that.
Gates that fold under 0.7 of their peak now count as far. The aim is then 1.5 s, and the best rate is remembered for 6 s, which spans a stall. That ends when a probe takes under 0.4 s, or all probes have been late for 6 s. Three constants replace four.

**Patches queued with samples.** All of a source's patches share one sender, which is the largest, so it waited longest. A patch now goes in while the unfolded patches alone fit the window, up to one burst's worth a second. That is about 750 patches at each gateway at a hundred times, and needs no new constant.

## On a virtual clock

Forty gateways start cold at 6 million events a second. The gates fold 1.3 times that on average, and a third of it for 8 s. Senders try again with their whole backlog (`tests/gateway/intake/test_uneven_delay.py`).

| delay, s | stall in each 5 s | largest batch | seconds of load taken, of 70: before | now | worst backlog at the end, s: before | now |
|---|---|---|---|---|---|---|
| 0.5 to 1.5 | 1 to 3 s | 500,000 | 62 to 67 | 70 | 13 to 32 | 0.3 |
| 0.5 to 1.5 | 1 to 3 s | 40,000 | 66 | 70 | 34 | 0.3 |
| 0.8 to 1.2 | Up to 0.5 s | 40,000 | 23 | 70 | 52 | 0.3 |
| 1.0 to 1.4 | None | 40,000 | 19 | 63 | 55 | 28 |
| 1.2 | None | 40,000 | 19 | 26 | 54 | 54 |

Calls are free in those scenes, so the gain is the far rule's. Asking five beats at once, by itself, takes the scene of slow calls from 1.5 to 6.0 million. The rule for patches has only a test of the core, and no figure.

## What failed

| guess | what happened |
|---|---|
| Always aim at 1.5 s, just under stale votes | It is the simplest rule, and took the whole load. It failed 15 tests, most because a real overload then stands at 1.5 s and over |
| Far gates keep the best rate of 2 s | Every stall shrank the window, and one seed in three never worked off its backlog |
| Gates stay far for 10 s | The window closed again each time that ran out |
| Far below 0.8 of the peak | It cured the last row above. But a small cluster's noise passed for a fall, and its overload stood at 2.2 to 2.5 s |
| Only a quick probe makes gates near again | After one pause, an overload of small senders stood at 2.0 to 2.3 s for good |
| The first late fold counts as ground regained | Overloads began too late, and five tests failed |

## Refusing

A sender whose request has waited in vain now has one more in the queue, and the rest are refused before parsing. A sender with one request at a time still has each try parsed and held, since only a parsed request has a cost and a place.
An upload that was cut off had its stream poisoned. The server reads the rest of a body after the answer, met the exception there, and logged it as unhandled. The upload's deadline now ends it instead.

## Promises whose tests had been removed

| promise | now |
|---|---|
| Pauses cost a storm no throughput | It is tested again, with the old limits. The old six shards are a fleet of 3 million series. At 1.8 million, requests wait 0.6 to 0.8 s against a limit of 0.5 |
| Six seconds of grace for ordinary load, if gates falter while they catch up | It had been lost. Ground that late gates regain now counts against what they then lose. That does not cover a falter in the first moment, or ordinary load at a storm's own gateway |
| Overruns put off later statements | The payments are gone, and the window does their work. With gates four times slower than the estimate, the lag stays within 2 s and two bodies. It reaches 2.7 and 4.1 s, so votes do go stale |
| A request that is made anew books once | A producer's does, by its key. One with no producer books twice after a change of policy, and that has no test |

## What is left

- Bug 3660: the last two rows. The window closed before the gates had shown their capacity, so no fall is seen.
- Bug 3661: one pause in a real overload makes the gates seem far, and the lag stands at 2.1 to 2.4 s for about 9 s more.
- Bug 3662: the falter in the first moment.
- The first two come from inferring whether the gates are busy. If gates and feeders reported their idle time, the far rule and its constants could go.

## Overload, in full

The manual leaves these details out. They describe 0.10.0.

Past its capacity a cluster holds evidence and patches back, and then answers 503, so that what it has stored is decided in time. Each gateway times how long its own entries take to pass the gates and workers of three zones, and asks how busy those were.

| Request | What a gateway does |
|---|---|
| An order, such as a stop | It is never held back. |
| From a small sender | It goes in at once. The senders that want least share 50,000 events a second at each gateway. In an overload they share half of what the gates get through, and at least 1,000. |
| A patch | It goes ahead of samples that wait, while the unfolded patches alone fit the gateway's room. That holds for about 70 patches a second at each of five gateways, and grows with the fleet. Further ones count as any other request. |
| Any other | It goes in while the gateway has under 0.8 s of the gates' work unfolded. Otherwise senders take turns, by the work that they bring. A request that has waited for 1.5 s gets 503. |

Senders are told apart by token, address and producer name, and those of patches by the first two. A patch counts as 1,000 events and its bytes, a fact or a deploy notice as 100, and an unlisted pod's first sample as 200. In an overload, open slots take up to half of the room.
Before anything has been timed, all gateways together let in 450,000 events at once, or 1.5 for each series of a larger fleet.
While the third zone's busiest process is idle for 15% of the time, a delay is no queue, and the room grows. Lines and columns wait before they are parsed. Once one of a sender's requests has waited in vain, only one more may wait.
Gates that pause or hang are no overload: gateways go on taking small senders, and one and a half times the usual load.

Each sender may store 0.5 MB of text a second at each gateway, and may save that up for a minute. The share grows with the fleet, from 300,000 series on. Labels, and 128 bytes of names for each event, do not count.
