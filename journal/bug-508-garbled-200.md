# Bug 508: a 200 that is cut short makes the client store a batch twice

**Found by** a model-run tester, with a proxy that ended the body early and gave no length.

**Cause.** The producer moved to its next number before it had read the answer. Reading then failed, and the batch stayed queued under the new number.
Other calls raised a decoding error where they should have tried again, and a list that was cut at a line's end passed for whole.

**Fix.** Each request names how its answer is read, and `Client._try` reads it. A damaged one counts as lost: the request is sent again under its key, or reported as in doubt.
JSON shows its own end. Lines and raw bytes do not, so they need a length or chunks. A 400 or 409 whose JSON is cut has lost its code, and counts as lost too.

**Test.** `tests/client/test_damaged_answers.py`.

**Cost.** Lists cannot be read through a proxy that ends bodies by closing the connection. The error says so.
