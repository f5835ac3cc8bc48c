# Bug 903: at ten times the size, a first start takes 85 to 109 s

Found by the first runs on 15 machines (`ten-times-live.md`).

**Causes.**

1. A gate learned the fleet's size by folding the inventory in one process, for 33 s. It then started shards and folded it again.
2. Each fold added services one by one, and put 1,660,000 slots' names into the marks.
3. A gate took "my machine holds no groups" to mean that it had cores to spare. That is also so while its workers start, and it then started over once more.
4. Gateways took turns of 1.5 s to found the cluster, which is less than it takes to read such an inventory.

**Fix.** The first record says how many series it makes, and a gate that reads it starts its shards first. A catalog's first patch goes by columns
(`a-cheaper-world.md`). A member counts as reasoning if its zone has no other machine. A turn grows with the inventory's file.

On 15 machines of 8 cores the first start then took 25 s, in one run. The start that never became ready has not recurred, but its cause was never proved.

**Tests.** `tests/gate/server/test_layout.py` and `tests/policy/test_first_patch.py`. Cause 4 has none.

**Cost.** A second way of adding services, and one field. Folding the inventory through a dealer, six shards and an arbiter in one process fell from about 80 CPU-seconds to 20, both under a profiler.
