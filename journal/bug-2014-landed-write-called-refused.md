# Bug 2014: a write that landed was called refused

**Found by** a model-run tester, on a real control plane. A drain's taint was stored, the answer was lost, and the HTTP library's resend got 403. The node stayed tainted with nothing in force.

**Cause.** Any permanent error meant "never ran", whatever had been sent before it.

**Fix.** A session counts the copies of each write, and an error to a second copy is no answer. A proxy may resend too, unseen, so a refusal after any write counts only once a read finds no mark of the attempt. Otherwise the attempt is settled.
Calling every refused write lost would not do: an agent that lacks the right to update cannot write a void mark either, so its action would never end.

**Test.** `tests/actuators/kubernetes/test_own_objects.py`: `test_a_write_that_landed_is_not_called_refused`. Also `test_resends.py` and `test_interleavings.py`.

**Cost.** One more read after a refused write. Not timed.
