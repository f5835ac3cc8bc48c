# Bug 2412: a `rate` with `same_params` never limits a kind with no parameters (open)

**Found by** a model-run tester, on real processes.

**How it shows.** A rule named `reboot`, and allowed one an hour. A host was rebooted five times in 15 s. `policy check` accepted the rule, and `why` said that it had passed.

**Cause.** `Rules._rate` in `gate/arbiter/rules.py` never counts empty parameters as equal. That lets `no_fights` skip drains, but also skips a kind that the rule names. The checker does the same.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger. `test_2412_*` in `tests/known_bugs/test_limits_that_lapse.py`.
