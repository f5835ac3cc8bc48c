# Bug 495: a webhook's status is not used while its body hangs

**Found by** a model-run tester, on real processes. It is what the fix of [483](bug-483-answer-cut-short.md) left.

**How it showed.** A target sent 202 and part of a body, and left the connection open. It then answered `void`, and got a second and a third attempt. A 200 that hung so, from a target that cannot settle, became `unknown`. With the connection closed, both were right.

**Cause.** `Caller.call` hands over the status only once the body has ended or failed, which can take 300 s. The executor settles beside the call after 10 s, and does not know that the attempt began.

**Not fixed.** A short limit on the body would hang up on a webhook that streams its progress, and some servers then stop the work. Reading it in the background would do, and was not tried.

**Test.** `tests/known_bugs/test_hanging_bodies.py` is expected to fail.
