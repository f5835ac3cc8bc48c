# Bug 340: in a storm, a scraper with facts in its bodies was held back

**Found by** the model-run tester of the gateway. The first fix of bug 188 brought it in.

**How it showed.** While 14,000 services had a bad deploy, a scraper that sent 10,000 facts at once had samples 31 s old.

**Cause.** A gateway blamed any lag of the gates on the facts that it had let in, and paused further ones.

**Fix.** Facts are [rationed by their own work](rations.md), apart from notices. Such a scrape is 0.1 s of work, which is
within the burst, and too little to pay for the gates' lag.

**Test.** `test_a_scrape_of_10_000_hosts_facts_does_not_wait_for_gates_that_are_behind`, in
`tests/gateway/intake/test_statements.py`. The tester's script was not at hand, so the scene was not run again on real processes.

**An attempt that failed.** Senders within 800 statements a second at each gateway never waited. That counted a notice as
a fact, and under bodies of 400 notices none of ten unrelated hosts was drained within 60 s.
