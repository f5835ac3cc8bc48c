# Gateways, the log and executors at ten times

**The problem.** A machine had one gateway, so one core. The window of unfolded events, the ration of notices and an actuator's 256 connections were fixed at sizes that suit Northgale.

## The log holds as it is

`benchmarks/datapath/log_at_scale.py` sends five log processes 2,000 frames and 1,230 patches a second over TLS, which is 6,000,000 events of 6 bytes. Nothing folds them. Each row is one run on loopback.

| round | cores to run on | acknowledgement p50; p99, ms | the leader's cores | a follower's | load average |
|---|---|---|---|---|---|
| **40 ms** | 32, shared | 25; 50 | 0.63 | 0.23 | 10 |
| 25 ms | 32, shared | 28; 45 | 0.77 | 0.27 | 23 |
| 25 ms | 4, for the load and the readers too | 84% refused, and several elections | | | 28 |

A quarter of the leader's time is encrypting and sending each entry four times. So it will give out near 15 times, and followers must then relay.
Rounds still do not lengthen when the gates fall behind: [that was tried](rounds-in-the-log.md), and did not help.

## Several gateways on one port

| option | verdict |
|---|---|
| **Every gateway listens, with `SO_REUSEPORT`** | Taken. No process is on every request's way. Few connections are dealt unevenly |
| One process accepts, and passes sockets on | Deals evenly, but its death stops all new connections. Not built |
| Steering by the sender's address | Keeps all that is known of a sender in one place. But one large Prometheus, or a load balancer, would use one core |

| what a gateway kept for its machine | now |
|---|---|
| Metrics, and unmatched series | The others report to the first, which adds up their increases. Each summing for itself was rejected: a restart would lower the sum, which Prometheus takes for a reset |
| Targets' `up` series | Shared through the first. I missed these at first, taking siblings for machines behind a load balancer. But a connection stays with one gateway, which might never see the `up` that settles its series' labels |
| A producer's order | The leader enforces it, as it does between machines |
| The window of unfolded events | Divided among them |
| Bounds on bodies and connections, and the modest senders' reserve | Each gateway has its own, so a machine's grow with their number |
| Founding the cluster, and writing the roster | Only the first |

One `bench hard-leader-killed --tls --duration 30` at the Today row, with two gateways on each machine, kept every promise and missed none of 2,163 actions.
The ten gateways took 0.92 of a core, and the busiest 0.27. Changes' p99 was 4.2 s, with the gate's thread at 92%. The load average was 15.

## Limits that follow the fleet

None of these has run on a cluster of ten times.

- **The window** is what the gates folded in the last half second, if that is more than the fixed one. Scaling it by the fleet's size was rejected: a large fleet on few cores would let the gates fall seconds behind.
  A patch counts as 1,000 events and two for each byte, until it is answered.
- **Deploy notices' ration** is multiplied by the shards that this machine would run as a member. Facts go to every shard, so theirs stays.
- **An executor** may have 2,048 calls in flight, and as many connections.
