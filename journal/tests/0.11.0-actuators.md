# Testing the actuators' fixes for 0.11.0

A model-run tester read the fixes of bugs 5063, 5080 to 5085, 5204 and 5205, and tried the likeliest faults for twenty minutes, on five real machines on one crowded host. The code was that of `705b2b89`, and the later runs had the fix of 5600.

## Finds

| Bug | Runs | Control | State |
|---|---|---|---|
| [5600](../bug-5600-a-volume-that-a-sidecar-mounts.md): a rollback stops the only pod for a sidecar's volume | 2 | 0.10.0, and the ConfigMap kept | Fixed |
| [5601](../bug-5601-volumes-made-by-hand-bar-rollbacks.md): volumes made by hand bar rollbacks | 2 | 0.10.0, and the class made | Open |
| [5602](../bug-5602-stranded-looks-ignore-retry-after.md): the look for stranded pods ignores `Retry-After` | 2 | None on real processes | Open |
| [5603](../bug-5603-a-limit-is-probed-every-minute.md): a steady limit is hit again and again | 1 | 0.10.0 | Open |
| [5604](../bug-5604-an-upgrade-forgets-a-retry-after.md): an upgrade forgets a `Retry-After` | 2 | Restarts in one release | Open |

## What held

- In a rolling upgrade from 0.10.0 with a rate of 5 and a backlog, the webhook got 20 to 26 calls in every whole 5 s. In three upgrades, no target was acted on twice, and none was skipped. The last 200 targets were not checked for skips.
- Machines that restarted within a `Retry-After` made no call, a new password kept the rate, and a pinned autoscaler was left alone.
- After the fix of 5600, a volume that nothing mounts still bars no rollback.

## The tests that were changed

- Mounting the volumes in the tests of templates is right, and unmounted ones have tests of their own. None had an injected container, which hid 5600.
- The tests of discovery that now state an old server, or an informed follower, keep their assertions. `test_two_stories.py` has the new default.
- No test covers the executor's call of `learn_of_queues`. The restarts above exercised it on real processes.
- The test of 5083 asks for stranded pods through an object that executors do not use for that, which hid 5602.

## Not tried

- 0.10.0's `rbac.yaml` was only read. With it the new kinds are unknown, which refuses a rollback only if the old version alone names one and a serving pod would stop first.
- The fixes of 5063 and 5204 were only read, and 5085's were not tried. No link was cut, and no machine was paused.
- A keeper that thaws may take an old request's pause for a new one, and wait up to a minute too long.
- An attempt under old credentials waits in the present setting's queue, so it may not be settled while that setting is unusable.
