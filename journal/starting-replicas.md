# Where replicas' beliefs start

## The problem

A worker of 0.4.0 pieced its beliefs together from its own checkpoint and its peers', each at its own position and under its own
policy, and replayed edits to join them. That had three faults. A checkpoint could be newer than a restored log. A member with an
old one never became ready while the archive was down. And with no checkpoint anywhere, as after a recovery or an upgrade, all
five read the log from its start.

## Options

| option | verdict |
|---|---|
| Borrow peers' checkpoints whenever the log cannot be read | Written first, and replaced before it was run on a cluster. It left the other two faults, and the reorder buffers had made each checkpoint five times larger |
| Start from the newest seal | Not built. The worker would still replay the edits since, so old worlds and refused edits would stay |
| **Ask the gate for its present fold of the worker's series** | Chosen. It is always of the present policy and of this log |

`memory.py` went from 181 lines to about 50. The checkpoint files, their sharing and spot checks, and the gate's list of refused edits went too.
An edit is now interpreted in one place.

## The price

A replica's facts and deploys now descend from its zone's gate. That costs nothing today: both were the same function of the log,
and the gate checks declared look-alikes itself. Comparing and grafting remain, and would catch one gate that hands out a wrong
fold. Beliefs that the gate does not hold, such as lossy summaries, will need storage of their own again.
