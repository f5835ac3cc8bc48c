# Bug 5045: the benchmark's `--meet` port took and served files with no authentication

**Found by** a model-run reading of what the manual of 0.10.0 admits.

**How it showed.** Anyone who reached the first load machine could read a run's record, or replace the files by which it is judged.

**Cause.** The port was meant for a private network, and checked nothing.

**Fix.** Every request must carry a key. The load machines already share `client.json`, so the key is a hash of its token, and there is no new secret to hand out.
Sending the token itself would have put an admin's token on plain HTTP. Its bare SHA-256 would not do either, since the log shows that.
A machine with another token fails at once and is told why. `bench-usage` now needs `--client`.

The port still has no TLS, so whoever can read its traffic has the key, though not the token. The mock actuator's port is as it was.

**Test.** `tests/bench/test_meeting.py`.

**Cost.** One comparison for each request. It was not timed.
