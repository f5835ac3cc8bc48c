# Bug 487: answers from a restored log name the old generation (open)

**Found by** a model-run tester, on real processes.

**How it showed.** The five members were restored from backups, with their witnesses deleted, while a sixth machine ran on. For half a second it answered `/v1/head`, `/v1/log` and `/v1/decisions` from the restored log with `Galewatch-Generation: 0`. A gateway that has just started gives no such header at all.

**Cause.** `gateway/http.py` takes the generation from the gateway's copy of the settings, and not from the head that the answer was read at.

**Fix.** Not yet fixed.

**Test.** `tests/known_bugs/test_workers_after_a_restore.py` is expected to fail.
