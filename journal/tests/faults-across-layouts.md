# Faults on gates, workers and gateways in several processes

A model-run tester who wrote none of the code ran real processes with 600 to 800 services, on four cores of a host with a load average of 25 to 75.
Two clusters mostly shared those cores.

In a *mixed* run each machine drew a new layout at every start: 0 to 3 shards, 1 or 2 workers, and 1 or 2 gateways. Seals came every 3 s, and their parts were made small enough to be files.

| run | result |
|---|---|
| `chaos --seed 8351`, with two shards, orders, churn and rollouts: 12 faults, including a wipe, flipped bits and two restarts of all | Every promise kept |
| `chaos --seed 8353`, mixed: killed and paused processes, retractions, full disks, `restore` and `lose majority` | Every promise kept |
| `chaos --seed 8352 --nodes 7 --changes`, mixed, with orders, churn and rollouts | **P5 broken** after `restart all`: no acknowledgement for 20.1 s, and two rollbacks after 16.4 and 16.9 s. The rest was kept. It was too slow to reach any change of machines |
| Its control: the same command with one process of each kind, also beside a second cluster | **P5 broken** too: no acknowledgement for 22.1 s after `restart all`. No action was late. So that gap does not come from the layouts. P1 also failed on the five events of the `stale names` probe, which did not yet record its label |
| `tests/formats/test_0_7_0.py`, with two shards, two workers and two gateways | All six passed |
| Two scripted runs, mixed: a host action that reads an instance's signal, and back; retractions; each kind of process killed on all members in mid-action; writes of seals that fail; each part of each seal sound on only one member. The first also paused each kind and wiped a member, but its background samples were malformed and refused | All 34 executed actions ran once. All members had the same decisions. No gate diverged, no process was orphaned, no draft stayed, and a seal formed after each step |

## Finds

- [Bug 835](../bug-835-ready-with-a-hung-first-gateway.md): a machine was ready while its first gateway hung.
- Restarts are slow on starved cores. With a part killed on most members, an action took 10 to 13 s, and with all five histories killed it took 7 and 20.5 s.
  The guess, which was not measured, is that each new process imports the program again.
- One SIGKILL of a part is logged as "it cannot fold the log's entry", with the signal. No entry was set aside.
- Bug 836, which is open: a paused gateway other than the first is not named by `status`.
- One draft of a part vanished before its rename, on a member that was catching up. It missed that seal and made the next.

## Not shown

With seals every 3 s, a gate with a paused part skipped to a newer seal within 6 s, which replaced the part. So `status` said only that it waited for its gate.
The script aimed its kills at a seal by watching for a draft, and did not record whether it hit one.
