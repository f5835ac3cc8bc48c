# Bug 5562: a stream of logins kept `oidc` from being unset

**Found by** a model-run tester of the fix of 5041, on real processes.

**How it showed.** Twenty programs signed in again and again, about 20 times a second in all, with 5 ms between machines. `settings unset oidc` gave up after 15 s in four of four tries. 0.10.0 obeyed it in all four. Five programs were not enough.

**Cause.** The setting goes in only while the table holds no login that it ends. So the gateway had to win the race with logins twice in a row, once with the restatement and once with the order, and reading the old setting lay between.

**Options.** Ending the logins after the order would leave them standing if the gateway crashed in between. Voiding everybody's ID tokens for a moment would refuse people whom the change does not concern.

**Fix.** The restatement also says that new logins are to wait for 2 s, so the race is won only once. A change that ends no login asks for that too, but at most every ten seconds, since asking outdates the order itself. Only gateways read the new field, and those of 0.10.0 do not wait.

**Test.** `test_a_stream_of_logins_does_not_keep_a_change_of_the_setting_out` has the rule in one process. On real processes the order then took 1.5 to 3.3 s in three tries, with the command's start, on a busy host.

**Cost.** A login waits up to 2 s after a change of `oidc`. A change that ends no login now logs the table once, unless there are no logins.
