# Bug 188: a flood of facts or deploy notices delayed every decision by 44 s

**Found by** the model-run tester of growth and overload, and an earlier model-run trial of stalls.

**How it showed.** No unrelated host was drained until the flood ended.

**Cause.** A large body takes seconds in the gates and then in the replicas. The ration let the next one in before any vote
was fresh, and each of five gateways had its own ration.

**The fix.** Once such requests have kept the gates behind for a second, the next wait until the gates have been idle for as
long again (3 s at least), and 3 s more for votes. A body of 10,000 or more also waits for idle gates, with a random delay,
so that five do not arrive at once. Modest senders, and samples with the odd fact among them, never wait.

| Attempt | Slowest drain | Why |
|---|---|---|
| Each gateway pauses after its own body | 37 to 60 s for facts | Five bodies went in at once, and the replicas needed longer than the pause |
| A look at the gates before each large body | 21 s, 21 s and 9 s | A gateway that slept missed another's body, so there was no common quiet |
| Watching throughout the pause, for bodies of 500 or more | 50 s for bodies of 400 | They passed under the threshold |
| The same for any request that is mostly facts, from a sender of many (kept) | 4 s for those | |

**Tests.** Two tests in `tests/gateway/test_shares.py`. In the cases the slowest drain took 11 s (notices) and 14 s (facts),
at a load of 46. That is close to the 15 s: one body is still folded whole, and a slower host can miss it. Bodies of 400
notices at all five gateways gave 4 s, at a load of 16.

**Cost.** A flood is taken at 1,000 to 5,000 a second by the whole cluster. Medians of two runs each beside 0.6.0, over HTTP
with 10,000 hosts and 40,000 services, at a load of 14 to 17: 100 facts 6 to 7 ms on both, and 10,000 take 0.85 to 1.05 s
against 0.07 to 0.09.

**Still open on a busy host.** At a load of about 60, one drain in ten took 16 s under notices and 19 s under facts.
