# Bug 5244: after an upgrade, healthy hosts are power-cycled if their sender's machine starts late

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** Three senders each sent 20 hosts' heartbeats to one machine, under a `silent_for_s` of 20 s with a brake. All machines of 0.10.0 were stopped, and four were started on 0.11.0. Nine healthy hosts, whose heartbeats went to the fifth, were power-cycled, in three runs of three.
None was when the cluster had run 0.11.0 before the restart, or was upgraded one machine at a time.

**Cause.** The gates spare a silent target only if they know by which machine its heartbeats came (`gate/state/holdups.py`). 0.10.0 did not log that, so after the hand-over no target has a way until its next heartbeat. It is a gap in the fix of bug 5010, and no worse than 0.10.0.

**The fix.** At a take-over the dealer counts every machine's gateway as overdue, and notes that it has lost the ways. From then on a target with no way is held up while any gateway is overdue or holds a channel back. That ends once a whole `silent_for_s` has passed with neither. A gateway that still runs 0.10.0 logs nothing, so it stays overdue.
The renaming of a signal loses its ways too, now that [they go by signal](bug-5460-other-heartbeats-ended-a-holdup.md), and takes the same path.

Holding up every target with no way at all times would have been shorter. But a backtest and a runbook's test have no gateways, so no silence would ever fire there. A step of the snapshot's upgrade would have come before the refold, and so could have kept a silence from firing on which 0.10.0 had already acted.

**Tests.** `test_after_an_upgrade_hosts_not_yet_heard_are_spared_until_every_gateway_is_up` and `test_a_signal_that_is_renamed_while_its_gateway_is_down_stays_held_up`, in `tests/runbooks/test_held_up_heartbeats.py`. On real processes no host was power-cycled.

**Cost.** A host that dies during an upgrade is acted on only once every gateway is up, and pages `held_up` meanwhile. If a machine never comes back, that host is left to a person. The checker does not know this rule, so it would still require the action.
