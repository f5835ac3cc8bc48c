# Bug 2355: after a change of secret is taken back, a machine keeps sending the withdrawn one

Found by a model-run tester. It came from [bug 2011's fix](bug-2011-another-accounts-login.md), and was in no release.

Under one unfinished action, the setting went from `#credentials=blue` to `green` and back. `Targets._renew_login` never returns to a target's own login, so one machine went on sending `green`, and paged `trouble actuator`. The next action and a stop still got through.

On real processes it showed four times. 0.8.0 passes, and so does going back under a third name. Test: `tests/known_bugs/test_what_actuators_fixes_left.py`.
