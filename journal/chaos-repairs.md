# Repairs and disasters in the chaos run

## The problem

0.4.0 passed hundreds of chaos faults, and still lost evidence when its disks were replaced as the manual said. The run
spared three members' disks on purpose, its logs were short, and it never filled a disk, copied a machine or restored one.

## Choices

The checker judges one history. Teaching it to judge across a restore would have excused exactly the losses that it exists
to find. So the three disasters come after its record is complete, with a short list of demands of their own. The price is
that they run under a lighter load, though on the log and state that the full load left.

Full disks are a tmpfs that is shrunk and filled. A limit on file size needs no root, but gives another error than a full
disk does. I did not try it.

## What the planted bugs showed

Three of the eight were caught at the first try. The rest showed faults in the harness.

| kind | first try | why | now |
|---|---|---|---|
| `wipe in turn` | Missed | On one host, 400 MB is copied in seconds. A member that said `ready` too soon still won the race, and nothing was lost | A ready member's segments are compared with those that it had |
| `move actuator` | Missed twice | With few attempts in flight, none was settled across the move. With 202s, three ended as `unknown`, which the checker allows of a target that forgets | These targets never forget, so `void` for an attempt that ran is the failure |
| `full cluster` | Failed, for the wrong reason | After the failure the disks stayed full, and the record could not be collected | They are freed either way |
| `twin` | Failed, with no reason given | The message was inside an exception group | It is unwrapped |
| `full disks` | Missed | The planted bug left the member unready for some other reason, which I did not trace | A blunter bug |

The first run with a long log of text reported 10,715 lost batches. Nothing was lost: `/v1/log` ends a page at 64 MB, and
the observer took a short page for the last.

## At full scale

Both runs had 40,000 services and 60,000 events/s, on a host that other jobs kept at a load of 30 to 80.

| run | faults | required actions | result |
|---|---|---|---|
| Seed 5, 330 s, `--orders`, all eight kinds | 28, and three disasters | 5,529, of which 3 were missed | P1, P2, P4 and P6 kept. **The checker reported P3 and P5 broken**, for three subjects |
| Seed 6, 150 s, `--churn 100`, no orders | 15, and a restore | 3,241, none missed | Clean |

The three subjects of the first run were each a disagreement between the gate and the checker about a rule:

- A firing instance was replaced. The gate counted its successor as failing, which the checker did not yet model.
- A deploy arrived in the last milliseconds of a rollback. The gate took the deploy as current, and the checker the rollback.
- A person had cancelled an undrain. The gate kept that veto through later edits, and the checker expected the undrain.

That run was not repeated, so the last two are open.
