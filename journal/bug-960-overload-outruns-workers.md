# Bug 960: an overload outruns the workers, and needs are escalated

**Found** by a model-run `galewatch bench throughput --scale 0.2 --rate 6000000 --columns --seed 31`, on four cores of a host at a load of 50 to 90.

**Cause.** Gateways waited for gates and feeders. A member's own worker reads the log without the feeder, so nothing waited for it. Gates now keep up with a flood that it cannot.

**Fix.** A member's replicas say that they have reached an entry only once that worker has too.

| one run a row | events a second | missed or escalated, of 15 |
|---|---|---|
| 0.7.0 | 2.1 million | 0 |
| Before | 2.4 million | 10 |
| Before | 2.2 million | 9 |
| After | 1.7 million | 0 |

**Test:** `tests/scale/test_pace.py`. **Cost:** the lower ceiling. Gateways still do not ask workers in other processes.
