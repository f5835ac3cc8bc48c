# Bug 495: a webhook's status is not used while its body hangs

**Found by** a model-run tester, on real processes. It is what the fix of [483](bug-483-answer-cut-short.md) left.

**How it showed.** A target sent 202 and part of a body, and left the connection open. It then answered `void`, and got a second and a third attempt. A 200 that hung so, from a target that cannot settle, became `unknown`. With the connection closed, both were right.

**Cause.** `Caller.call` hands over the status only once the body has ended or failed, which can take 300 s. The executor settles beside the call after 10 s, and does not know that the attempt began.

**Fix.** The webhook tells the executor of a 200 or 202 as its headers arrive, and the executor logs `started`. The call stays open, and a 200 is `done` only when its body ends.
Returning at the headers and reading the body in the background was rejected: a streamed 200 needs two answers, and from a target that cannot settle it would have become `unknown` in a second.
A short limit on the body would hang up on a webhook that streams its progress.

**Test.** `test_a_start_is_told_while_the_body_is_open_and_only_its_end_is_done` in `tests/actuators/test_webhook.py`, and `test_a_call_that_is_still_open_after_its_start_allows_no_other_attempt` in `tests/executor/test_core.py`.

**Cost.** One more record for a call whose body comes a step after its headers. A 202 that hangs is first settled after 10 s.
