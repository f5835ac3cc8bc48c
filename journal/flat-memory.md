# Flat memory

## The problem

The goal was resident memory within 10% between minutes 15 and 60, at 60,000 events a second. Seven minutes into the
first soak, the gate was growing by 4.5 MB a minute. The accelerated week showed nothing of this, since everything in
its small fleet had levelled off by the first day's end.

## What was growing

An hour of a tenth of the fleet on virtual time, with the sizes of reachable objects multiplied by ten, in MB:

| state | minute 15 | minute 60 |
|---|---|---|
| The gate's finished actions, by target | 11.8 | 40.5 |
| The gate's votes | 24.5 | 29.4 |
| Deploys, in the gate and again in each worker | 2.3 | 7.2 |
| A worker's standings | 2.6 | 7.6 |
| A worker's facts and earlier failures | 3.2 | 6.0 |

Beliefs were among the smallest. The largest was the rule "three times an hour", for which the gate kept every action whole.

## Options

| option | verdict |
|---|---|
| Forget a target after its hold-down, and count attempts apart | Not built. It would also forget the position of the target's last outcome after a minute, and votes are checked against that. |
| **Shrink an action after its hold-down to what the rule asks** | Chosen: 15.9 MB in place of 40.5, and a checkpoint of 19 MB in place of 30 before compression. |

I stopped the first soak at minute 20 and started another on the change.

## The result

A machine grew by 8.7%, which meets the goal. Its gate and its replicas each grew by 18%, which does not, if the goal is
read for each process. The table predicts about 16 MB for the replicas, and they grew by 28. I did not find the rest.
Checkpoint buffers and the allocator are guesses.
