# 481. A request that timed out swallowed its cancellation

Found when a run of CI never ended. `test_frozen_source.py` hung in 6 of 156 runs on two busy cores.

Discovery cancels its watches when its source changes, and waits for them. A watch that was cancelled in the same turn of the event loop as its timeout went on for ever, and so did the wait.
A URL source, a webhook's call, a pager's and a model's could survive a cancellation in the same way.

**Cause.** aiohttp enters its timer twice for one request, and each exit takes one cancellation back. So it takes back the caller's too, and raises a timeout, which the loops retry.

**Fix.** The Kubernetes calls, `Caller` and the gateways' calls to each other are limited by `asyncio.timeout`. The Python client already was. The lab's senders still use aiohttp's limit.

**Test.** `tests/actuators/test_cancelling.py` makes both fall due in one turn. Every test now has 20 minutes, so that a hang fails by name.

**Cost.** None in speed: one timer replaces another. A limit is no longer rounded up to a whole second.

The same run had one failure, in `test_bad_sectors.py`. The test killed a follower just after it had sealed a segment, and then looked for the next file, which it had not begun. It now waits for that file.
