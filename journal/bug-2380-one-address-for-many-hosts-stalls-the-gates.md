# Bug 2380: one address for many hosts stalls the gates

A regression since 0.8.0. Found by a model-run tester.

If per-host agents all scrape `localhost:9100`, 3,000 hosts with 100 under test stall decisions: a faulty host was not drained in 45 s.

**Promise.** B5 and D2: a needed action commits within 15 s.

**Cause.** `target_number` (`evidence/frames/targets.py:23`) hashes only the job and address, so all those hosts are one target. `_hear_up` (`evidence/observations.py:241`) takes each of its `up` samples, in Python, to every series that owes or holds. The cost is hosts times such series. The gateway's `scrape_targets.py` already knows that `job` and `instance` do not identify an `up`.

**Runs.** Failed 2 of 2, on a crowded machine, with a script's remote writes for the agents; `gate_silent` paged. With an `instance` for each host, and on 0.8.0, the drain came at once (2 of 2 each).

**Fix.** A target's number also has a hash of its owner, usually its host. A series that has heard about ten other `up` series at its address listens only for its owner's.
So it costs that many visits once, and then one a scrape. [The design's entry](one-table-for-succession.md#shared-addresses) has the options and the cost.
The script's host was then drained at once (one run, at a load average of 45).

**Equal labels.** Agents that put no label of their own on `up` still passed for one busy exporter. Only their pace tells, so each waiting series now keeps a leaky bucket of those samples, in spare bits.
Once that fills, it listens only for its owner's `up`. A pair that scrapes every second does not fill it, nor does a backlog. Only their [failed scrapes](bug-2381-anothers-exporter-holds-an-undo.md#many-agents-whose-up-names-no-host) then count.
A first try counted samples with no gap of 0.2 s between them. It missed 1,000 agents whose writes were delayed by up to 5 s, since few of their samples are the newest.
On real processes, with 1,000 such samples a second and 100 hosts under test, a faulty host was not drained in 45 s before, and in 2.6 s after (one run each, at a load average of about 70).

**Test.** `tests/evidence/test_shared_addresses.py`.
