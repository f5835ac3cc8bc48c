# Bug 2103: `doctor` passed a password that gets 403

**Found by** a model-run tester, on real processes.

**How it showed.** The actuators were called ok while the webhook refused every call.

**Cause.** A webhook need not know `OPTIONS`, so most statuses passed, 403 among them.

**Fix.** A 403 is reported. The other probe, which ends a trouble, already repeats the call that was refused.

**Test.** `test_doctor_reports_a_password_that_is_refused` in `tests/gateway/test_doctors_checks.py`.

**Cost.** A proxy that answers 403 to `OPTIONS` alone now fails the check. The message names that possibility.
