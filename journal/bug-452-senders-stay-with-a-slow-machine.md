# Bug 452: senders stayed with a machine whose link was narrow

**Found by** the model-run fixer of [bug 417](bug-417-a-full-link-of-50-mbit.md).

**How it showed.** In a storm with one machine's link at 50 Mbit/s, some batches were acknowledged 11 to 23 s after they were due. It made
no difference whether that machine had ever led. With the lead handed over in 2 s, 3% of decisions were still later than 15 s.

**Cause.** A client stays with the machine that last answered, and tries another only after four times its usual wait. That wait grows with
the machine's slowness. A dead machine loses its senders at once, and a slow one kept them.

**Fix.** A gateway times each numbered batch's arrival (`gateway/intake/crowding.py`). After three slow ones in a row, and if another producer is slow
there too, the next gets 503 unread, and the client moves on. The client and the benchmark are unchanged.

**Tests.** `tests/gateway/intake/test_crowding.py` holds the rule. Bug 417 has the storms.

**Cost.** Several producers whose own links are slow each get a 503 once a minute at each machine.

**What is left.** A lone slow producer is not moved, and nor are senders with no `producer`, such as Prometheus.
Both have a test in `tests/known_bugs/test_slow_machines.py` that is expected to fail.

**Since then** a lone producer is moved too, if no body has arrived quickly since its own turned slow. At first that took 10 s, which is a whole storm. One whose own link is slow gets a 503 a minute for it.
A starved machine needed [another rule](bug-1110-senders-stay-with-a-starved-machine.md). Prometheus has one URL, so a refusal would not move it.

## Senders with no producer

They may not send again after a 503, so they are served, and told `Connection: close`. DNS or a load balancer can then give them another machine. That follows three slow bodies, or a slow answer from a starved machine, and lasts 5 s of each minute.
`tests/gateway/test_reconnecting.py` has the rule and a real gateway. It replaces an expected failure that asked for a refusal. No real Prometheus or balancer was run.

**Cost.** A few new connections a minute. **What is left.** Readers are not moved, and nothing can move a sender whose URL names one machine.
