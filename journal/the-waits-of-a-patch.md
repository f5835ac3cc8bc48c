# The waits of a patch

Bug 3295. Each of the benchmark's senders awaits each patch's answer, and has four a second to send. At thirty times an answer took over 0.25 s, so the senders fell 13 s behind, and events then named instances that the inventory lacked.

## The split

Ten machines ran on one host, with divided gates, 400 patches a second, and the grid of 45 gateways. Gateways and gates noted the time at which each index passed each step. The gate's steps are those of the second quickest, since two marks confirm.
Each column is one run of about 11,000 patches. The load average was 171, 120 and 165, so the rows that no change touched show the noise.

| mean, in ms | before | off the grid and the beat | and asking the markers |
|---|---|---|---|
| The gateway's grid | 20 | **3** | 3 |
| The round and the commit, until the gate has read it | 57 | 55 | 48 |
| The gate's beat | 16 | **3** | 2 |
| The pipeline | 59 | 40 | 31 |
| Until the second mark is sent | 17 | 17 | 16 |
| The marks' commit | 34 | 35 | 27 |
| From the first gate that knows to the gateway | 22 | 19 | **16** |
| In all | 225 | 171 | 142 |
| The senders' worst lateness, s | 8.8, and rising | 2.7 | 2.9 |

No wait was the cause by itself. Three were waits for no work, and those went. An answer still comes only after two marks.

## The changes

- **Patches leave whenever the gateway wakes,** which is every 20 ms at most, and not on the frames' grid. With 45 gateways the leader gets up to 1,100 more writes a second.
- **A round with 64 patches gets its own pass,** where two rounds shared one. The passes are then half as large, which may be why the pipeline is quicker too. That begins at about sixteen times the brief's churn, so smaller clusters keep their cheaper beat. These runs set the threshold to 1.
- **A gateway asks a gate that marks,** and not its own zone's. Those two have folded the patch by the time that it is confirmed. Before, a zone that was 0.3 s late made its gateways wait one and a half times the usual before they asked another. One host's zones are even, so the table shows little of this.
  The answer also covers the patches that were stored while the call was out, which saves those a second call and a nap.
- **Hurrying in vain rests the gateway.** A sender that is catching up looks like one that wants haste, once answers take under 0.2 s. Each would have one patch in 17 hurried, and each of those starts a round: 176 a second at thirty times, beside the usual 25. This is arithmetic. These runs had too few senders to show it.

## Not done

Gateways' naps cost about 10 ms on the way in and on the way out, and the leader's about 4 ms before marks. They save more CPU than that is worth.
The dealer alone judges a patch, so it could answer before the shards and deciders have folded it. But marks cover the whole state, and an answered patch must never be set aside.
