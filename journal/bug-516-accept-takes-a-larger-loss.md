# Bug 516: the page said 12 of 40 hosts, and `inventory accept` removed 35

Found by a model-run tester.

**Cause.** The order named no loss, so it meant whatever the source lacked when it arrived.

**Fix.** A loss has a name: a digest of the missing hosts, tenants and services, and of how many instances each service
lacks. The page gives it, and any other loss is refused. Instances go in by number, or churn would keep renaming the loss.
An order with no name passes only while the source has never had another loss held back. The follower's notes carry that
across a failover. Requiring the name always was simpler, but would have broken scripts whose order cannot be mistaken.

**Test.** `tests/discovery/test_guard.py::test_an_acceptance_is_refused_unless_it_can_mean_only_the_present_loss`, and
`test_following_files.py::test_a_loss_that_has_grown_since_its_page_is_not_accepted`.

**Cost.** One more pass over the inventory at each reading, only while a loss is held. Not measured.
