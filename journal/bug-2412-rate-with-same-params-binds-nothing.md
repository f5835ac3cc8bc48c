# Bug 2412: a `rate` with `same_params` never limits a kind with no parameters

**Found by** a model-run tester, on real processes.

**How it shows.** A rule named `reboot`, and allowed one an hour. A host was rebooted five times in 15 s. `policy check` accepted the rule, and `why` said that it had passed.

**Cause.** `Rules._rate` in `gate/arbiter/rules.py` never counts empty parameters as equal. That lets `no_fights` skip drains, but also skips a kind that the rule names. The checker does the same.

**Runs.** It failed every time, also on 0.8.0, and passed without its trigger.

**Fix.** A rule that names a kind binds it, in the gate and in the checker. One that names none still skips kinds with no parameters, as `no_fights` needs, and the manual says so.

**Test.** `tests/gate/actions/test_rates_without_params.py`. The tester's script now passes.

**Cost.** Such a rule now blocks what it says. Not timed.
