# Bug 2405: the test of a paused shard failed once

**Found by** CI, at a load average of 85 on 32 cores.

**How it showed.** In `test_a_paused_shard_is_named_and_then_replaced`, the status named the shard, and the next `/metrics` lacked its gauge of 0.

**Cause.** Each order was forced on the old code. The status named the shard after 2.7 to 3.7 s. After 4 to 5 s the gate started over because it was far behind a seal, in seven runs of seven, so the watcher never ended the shard.
A scrape that came 1 s or more later had no gauge, or the new shard's. So had one whose gate took over a second to answer. Which of the two CI met is not known.

The first is also a fault of the product: a part that hung could be replaced by that skip, and never be paged for.

**Fix.** A gate does not skip to a seal while one of its parts is not running.

**Test.** The same one. It lifts the shard's limit, lets several seals pass, and requires that the shard is still there and shown. Then it restores the limit, and requires the replacement and the trouble. It repeats a scrape only if that lacks the gate.

**Cost.** A gate with a paused part is down for the whole 15 s, where a seal could end that sooner.
