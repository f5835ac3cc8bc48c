# Bug 515: a resume from before a recovery lifts the recovery's stop

**Found by** a model-run tester who recorded a cluster under operations. A Python client was still retrying when the cluster was recovered from a backup.

**Cause.** A `prefix` is a position, and a recovered log uses positions again. The gateway also lowered a prefix that was past the head to the head.

**Fix.** An order names the generation that its sender saw, in the header `Galewatch-Generation`. The Python client, the command line and the console send it. A gateway refuses another generation's
order, and a prefix past the head, through the gate ([bug 523](bug-523-refused-setting-applies-later.md)). The log's leader declines the record if a generation begins on its way.
The gate refuses a prefix from before the generation began. A stop, a hold, a cancel and `shadow` are obeyed from any generation.

**Options.**

- Refusing only a prefix past the head passes the tester's script, but a recovered log soon grows past any prefix.
- Requiring the generation would close the gap wholly, and break every script that resumes after a recovery. So a prefix with no generation must be under 2 s old, or the switch's own, while the recovery's stop stands.
  The usual test of freshness was no use there: on a quiet cluster its 500 entries last for about a minute.
- Having the gate compare generations would leave nobody able to resume if the gate ever missed a generation's record.

**Tests.** `tests/gate/orders/test_late_lifts.py` and `tests/operations/test_late_orders.py`. The simulator's operator names the generation after each disaster.

**Cost.** The client reads the head before an approval, a resolution, a setting and a retraction too.

**What is left.** A request that names no generation may be the same, byte for byte, as a new one. The manual says when.
