# Bug 5244: after an upgrade, healthy hosts are power-cycled if their sender's machine starts late

**Found by** a model-run tester of the operator's tools, on real processes. It is open.

**How it showed.** Three senders each sent 20 hosts' heartbeats to one machine, under a `silent_for_s` of 20 s with a brake. All machines of 0.10.0 were stopped, and four were started on 0.11.0. Nine healthy hosts, whose heartbeats went to the fifth, were power-cycled, in three runs of three.
None was when the cluster had run 0.11.0 before the restart, or was upgraded one machine at a time.

**Cause, by reading.** The gates spare a silent target only if they know by which machine its heartbeats came (`gate/state/holdups.py`). 0.10.0 did not log that, so after the hand-over no target has a way until its next heartbeat. It is a gap in the fix of bug 5010, and no worse than 0.10.0.

**Until it is fixed,** run `galewatch stop` before the upgrade, and resume once every machine is ready.

**Test.** `test_5244_hosts_whose_gateway_is_down_since_the_upgrade_are_spared`, which is expected to fail.
