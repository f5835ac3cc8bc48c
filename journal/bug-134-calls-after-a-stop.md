# Bug 134: calls left after a stop was acknowledged

Found by a model-run tester of actions and rules.

## How it showed

Of 1,600 blocking drains, some hundreds were sent over a second after the stop. A paused executor sent drains after a
person had resolved them, undrained the hosts and stopped the agent.

## Cause

The check for a stop came before the wait for a connection, and nothing bounded the time from there to the write. It
also covered only stops.

## Fix

Each effect awaits a [permit](permits.md) with the connection open. A pause between the permit and the write itself is
still possible, and only the target's check of the fence covers that. The case freezes an executor in the middle of 60 calls, and so can hit that window: one call did in
four of five runs on the final code, and in two of four at 52d89c8. No check can close it, since the pause may come after any check.

## Test

`tests/executor/test_permits.py`. The test of a call that waited fails if the permit is asked before connecting.

## Cost

See [permits](permits.md).
