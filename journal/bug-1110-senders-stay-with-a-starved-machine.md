# Bug 1110: senders stay with a starved machine through a storm

**Found** by a model-run [storm with a starved leader](slow-parts.md): acknowledgements took 19 s at p99, and 2.9% of decisions over 15 s.

**Cause.** While that machine led, every answer was slow, so its senders grew patient and no longer tried others. The rule of [bug 452](bug-452-senders-stay-with-a-slow-machine.md) times only
the arrival of events' bodies, and refused nobody. Patches had no rule.

**Fix.** After a slow answer, a gateway times a short sleep and a question to its own log. Five in a row that are 0.1 s late show that this machine is at fault. Each producer that it
kept waiting then gets one 503, for events or patches. Refusing after slow answers alone was not built: slow disks or large batches would cause refusals that help nobody.

**Test:** `tests/gateway/intake/test_crowding.py`. **Cost:** a local call a second while answers are slow. A producer that knows only a starved machine has every other request refused.
