# Bug 2280: after a change of password, a stop does not reach a running command

**Found by** a model-run tester. It is a regression, from [bug 2011's fix](bug-2011-another-accounts-login.md).
The runner got its new password first, and the setting 10 or 30 s later. A stop had not aborted the command after 40 s. The action stayed `claimed`, and paged `former_actuator`.
`docs/actuators.md` says that the attempt takes the new password. 0.8.0 does, and so does this release if the setting changes first.

**Cause.** After a 401, `Webhook.probe` asks again with the same login, so the target is not `usable`. Only `Targets.call` moves to the successor's login, and an unusable target gets no call.
Each executor that takes the action over in the gap ends up so.

**Fix.** The probe's loop takes the successor's login too, once the target has denied the old one.

**Test.** `tests/executor/test_logins.py`.

**Cost.** None.
