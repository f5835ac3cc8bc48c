# A compact world

## The problem

At 400,000 services a machine idled at 1,860 MB and took 15 s to restart. The gate and the replicas each unpacked a
`World`, one after the other, and each kept 594 MB of it: a `Service` with its own strings for every service, and two
lists of 1.2 million separate integers.

## Steps

| a `World` | resident MB | CPU to unpack, as a share of before |
|---|---|---|
| As it was | 594 | 1 |
| Services as arrays by catalog number, and equal integers sharing one object | 335 | 0.74 |
| **Services decoded 500 at a time** | 278 | 0.69 |

After the first step 69 MB were empty pools, in arenas that a few survivors pinned. Names are copied out of a decoded
inventory for the same reason.

| five machines on one host, at a load average of 50 to 80, one run each | before | after |
|---|---|---|
| A machine when idle | 1,862 MB | 1,370 MB |
| First start | 21.2 s | 17.4 s |
| Restart of all five | 15.2 s | 10.4 s |

Other changes of the same day are in the second column too.

## What is left

I expected the time to halve. Half of what remains is looking names up, 1.2 million hosts above all. Only a stored
form that holds numbers would avoid that, and it would be a new format for checkpoints and for the wire.
