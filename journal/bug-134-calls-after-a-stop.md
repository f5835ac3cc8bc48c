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

## Narrowed in 0.8.0

The window itself stays, and the manual has it as a limit. Other executors now send an abort 0.5 to 2.5 s after they hear of a stop, where it was 6 to 8 s, so a target that settles
has voided the call. `galewatch stop` names the open attempts, and each call has an expiry for a target that keeps no records.

The early abort is not logged and decides nothing. Logging a takeover that soon would make every action in flight `unknown` at a target that cannot settle.
At first it also counted as the executor's one abort, and a test showed that nobody then took over from a claimant that never heard of the stop.
The list was first put in the HTTP answer. A recorded run then showed that a repeated stop got another answer than its first, which is promised not to happen, so the command now reads the list afterwards.
The tests are `tests/operations/test_open_attempts.py` and `test_a_stop_voids_the_call_of_a_paused_claimant_within_two_seconds`.

## Bounded in 0.9.0

"No check can close it" is true of checks, but the kernel can act while the process is stopped. The executor now sets a timer for 3 s after its last check, around the write of each `execute`.
The timer's signal goes to the writing thread, and ends the process before that thread's next instruction. Others take 6 s to give an action up as `unknown`, so a paused process can no longer send a call that a person has resolved.

| rejected | why |
|---|---|
| A second look at the clock, or a handler in Python | The pause may come after the last bytecode before the write |
| A handler in C that only shuts the socket (`experiments/socket-deadline/`) | It passed the same test, and keeps the answers to other calls. But native code is kept for hot loops, and the pause must fall within microseconds of the write |
| Shutting the socket both ways | If the pause came just after the write, that loses the answer |

`tests/executor/test_lease.py` stops a process inside the transport's write, with and without the lease.

A call can still follow a stop within those 3 s, and later if the network holds it or the whole machine is paused. The sender then sees just what it sees with no stop, so only the target can refuse it.
Requests to Kubernetes have no lease. Their attempt's label shuts a late edit out.
The rival in C took 8 µs of each call, at a load average of 36. The lease takes 11 µs, at a load of over 50. Whole calls were not timed beside 0.8.0.

## Test

`tests/executor/test_permits.py`. The test of a call that waited fails if the permit is asked before connecting.

## Cost

See [permits](permits.md).
