# Bug 1111: a machine keeps going back to its gate while that is behind

**Found** by a model-run [storm with a slow shard](slow-parts.md): that machine showed decisions 1.5 s after the others, at p99. With the shard dead it was 0.1 s.

**Cause.** A gate that is behind holds a read for a second and refuses it. The gateway passed that on as 503, avoided the gate for 2 s, and then tried it with the next client's request.

**Fix.** Such a gate is treated like a silent one: the read goes on to another, and only a probe asks it until it reaches the head within 0.4 s. A read gives up at the second gate that is behind.

**Test:** `tests/scale/test_lagging_gates.py`. **Cost:** when all gates are behind, a read is refused after 2 s, and not 1. A gate that stays under a second behind keeps its readers.
