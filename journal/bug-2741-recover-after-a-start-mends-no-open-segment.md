# Bug 2741: once the members have started, `recover` mends no open segment (open)

**Found by** a model-run tester of the fix of 2590, on real processes. The code before that fix loses the same events.

**How it shows.** Each of five members has its open segment damaged in another place, which is more than the log promises to survive. The members are started, and wait. `recover` then keeps 2,050 of 3,000 acknowledged events, loses a hold, and says that the disks lack nothing. With no start before it, it keeps all.

**Cause.** A member cuts its open segment at the damage. It keeps the whole as `.open.damaged`, which `recover` does not read. If the damage is zeros, it keeps no copy.

**Attempt.** None was made, and it has no test.
