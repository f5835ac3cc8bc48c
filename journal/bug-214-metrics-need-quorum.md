# Bug 214: `/metrics` got 503 after a restart with no quorum

**Found by** the model-run tester of clients and telemetry.

**How it showed.** A gateway that restarted during an outage could not be scraped.

**Cause.** It read the tokens only after a barrier, and the route also asked for the policy.

**The fix.** With no copy and no quorum, `/metrics` goes by the tokens that the nearest member has committed. Every other
route still checks them at the head of the log.

**Tests.** `test_metrics_are_given_by_a_gateway_that_starts_with_no_quorum`. The case passes. A restart of the whole machine
was not tried.

**Cost.** A token whose revocation that member has not committed can read `/metrics` until the quorum returns. It was not
timed.
