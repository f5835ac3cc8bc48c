# Bug 5561: sites that share a Prometheus listed no targets

**Found by** a model-run tester of the fix of 5031, on real processes.

**How it showed.** Two sites had `cluster=eu` with `env=prod` and with `env=test`. `cluster` was the server's external label, and each target had `env`. 0.10.0 listed each site's hosts. After the fix of 5031 both were empty, and no page came in 65 s.

**Cause.** That fix allows for external labels only where one site reads the server.

**Options.** Giving a site each target that the others' matches refuse would hand a named site the unlabelled targets beside `cluster!=east`, or beside a site that has none.

**Fix.** A matcher that all the server's sites have tells none of them apart. If no target and no logged host fits it, `Share.own_among` divides the targets by the other matchers. A target that contradicts it is still left out.

**Test.** `test_a_label_that_all_of_a_servers_sites_require_may_be_its_external_one`.

**Cost.** One pass over the targets for each shared matcher, at each poll. That was not timed.
