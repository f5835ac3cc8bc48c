# Bug 108: a whole inventory left half of an overlapping patch in force

**Found by** the model-run tester of the record of requests.

**How it showed.** A patch added a host and moved another. The `PUT` moved that one back and left the new one.

**Cause.** The gateway took the difference from a copy, and the gate applied it to whatever the inventory had become.

**The fix.** The gateway reads the patches that were logged meanwhile, and sets everything that they name as the given
inventory has it (`gateway/api/replacement.py`). The record carries a basis, so the leader takes it only if no patch has come
since. When the leader declines one, it makes patches wait for up to a second, so that a stream of them cannot starve it.

| Option | Why not |
|---|---|
| The gate refuses it if a later patch named the same subjects | New lasting state, and in a busy fleet it would always be refused |
| The gate trims the difference | The log would no longer show what was applied |
| Hold all patches for the whole `PUT` | Seconds of delay each time, and longer if its gateway dies |

**Tests.** `tests/log/test_replacing.py`, and `test_a_whole_inventory_undoes_exactly_the_patches_before_its_position`. The
case passes.

**Cost.** Patches may wait a second for each of a `PUT`'s four tries, after which the `PUT` gets 503. Medians of two runs
each beside 0.6.0, over HTTP with 10,000 hosts and 40,000 services, at a load of 14 to 17: a `PUT` takes 0.68 to 0.85 s
against 0.77 to 0.85. A small inventory was not timed.
