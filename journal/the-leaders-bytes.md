# The leader's bytes

## The problem

At ten times, one member sent 93 MB/s ordinarily and 486 in the burst, for about 6 and 60 MB/s of frames ([where the time goes](where-the-time-goes.md)). Nobody had traced that, and I expected to find the leader sending something more than once.

## Who sends what

`benchmarks/datapath/who_sends.py` counts every TCP connection of a running cluster. These are kB/s, over 15 s each, in `bench hard-storm --scale 0.2 --nodes 10 --tls`.

| | in the burst | ordinarily |
|---|---|---|
| The log holds: frames; marks; reports; patches; claims and results | 390; 90; 63; 6; 12 | 92; 24; 9; 4; 0 |
| The leader sends its followers | 2,291 | 597 |
| Each member's feeder sends the one other machine of its zone | 1,103 | 194 |
| Each gate sends executors | 90 | 7 |

**The guess was wrong: the leader sends each entry four times and no more.** The factor has three parts.

1. Four followers.
2. The log is up to 1.9 times its frames. Marks were 16 to 37% of it, and 93% of a mark is the rows that its steps changed. In this run 48% of those rows repeated what an earlier mark carried, since gates mark at the same moment.
3. The feeder sends a worker's machine 2.1 to 2.8 times the bytes of all frames. Every member does that, not only the leader.

With two other machines a zone, that predicts 10 to 13 times the frames from the leader's machine. The run at ten times saw 8 in the burst, and 15 ordinarily.

## The roofline

By a recorded storm at the brief's size, a hundred times puts 46 MB/s into the log ordinarily and about 100 in its storm. Of that, 66 are frames, which compress no further (1%). Reports and marks would halve.

| step | ms a MB, on this host |
|---|---|
| One copy from memory that is not cached | 0.12 |
| AES-256-GCM | 0.13 |
| Encoding, encrypting and sending to one follower, in a live process | 0.85 to 1.0 |

A leader must receive each byte, store it, send it to two followers for a majority, and give it to its own machine's readers. Each TLS hop needs the cipher and two copies, and each local one two copies.
With two readers that is 1.8 ms a MB, or **0.18 of a core and 1.6 Gbit/s** in the storm. With four followers it was 3.2 Gbit/s.

## Options

| option | verdict |
|---|---|
| Encrypt on a thread for each follower | Not built. By my reading of Python's `ssl`, a socket's write returns after each record of 16 kB, so the threads would need the interpreter 25,000 times a second while the main thread is busy. It saves no bandwidth either. |
| Encode once, or into a buffer that is kept | Encoding already runs at the speed of one copy: 0.117 ms a MB, against 0.111. |
| The leader tells a quick follower what to pass on | Not built. What the leader then sends directly, such as an order, overtakes what is relayed, and is rejected. |
| **A slow follower asks a quick one, which the leader names in its heartbeats** | Chosen. Followers that cannot hear the leader already did so. The leader sends from the last index that was acknowledged, so nothing can arrive out of order. |

Relays begin above 8 MB/s, so a small cluster never uses them. The leader still sends to everyone whatever a late commit or an order waits for. A follower that is half a second behind is served by the leader for the next ten.

Two bounds had to follow the load.
- A commit counted as late after 15 ms, which a round of 4 MB always is. The wait now grows by 20 ms a MB.
- Members kept one sealed segment in memory, which is a third of a second of the storm. A follower that paused for longer would have needed a snapshot. They now keep 2.5 s, up to 256 MiB.

The first version paired followers in order of speed. That order changes all the time, and each change of source cost a copy, so they are paired by name.

## What it gains

`benchmarks/datapath/log_at_scale.py --storm`, one run each, under [these conditions](joined-entries.md#each-change-by-itself). The leader's output counts its followers, its disk and its local readers.

| load | leader's output, MB/s | leader's main thread | a follower's |
|---|---|---|---|
| 20 times, 21 MB/s, load average 71 to 76. It includes joining by zone | 147, then 107 | 0.34, then 0.29 | 0.10, then 0.16 to 0.21 |
| 100 times, only gateways, 75 MB/s, load average 89 | 396, then 283 | 0.73, then 0.71 | 0.24, then 0.28 to 0.33 |

The bandwidth halves as planned. In the second row the followers were starved, so many commits were late and went to everyone, and the CPU hardly fell.

## What stands in the way now

- The leader takes about 5 ms for each MB that it stores, where the roofline has 1.8. TLS through the event loop copies each byte twice more than it must, and fresh pages are dear in a virtual machine.
- Marks repeat their rows, and the feeder's slices are larger than the frames that they come from.
- A segment is sealed three times a second in the storm, each time with a snapshot of every producer's history, on the main thread. That takes 10 ms with 4,000 busy producers, and 173 ms with the limit of 65,536, which no member could afford. The snapshot should hold only what has changed.
- An ordinary day leaves 120,000 segments or markers in one folder, which was not tried.
- A hundred times has not run on cores that could carry its load. Ordinarily the leader's thread took 0.75 and a follower's 0.37, and nothing was refused, but the load ran 1.3 s late at the median. Before relays and joining by zone it had been 0.73 and 0.25, so **those two gained no CPU there.**
  The storm's two halves took 0.46 and 0.71 of the leader's thread on a crowded host, so the storm may well fill that thread. With joined entries alone, the whole storm took 1.3.

## The design in outline

The manual leaves these details out. They describe 0.10.0.

The leader sends new entries to its two quickest followers, which with itself make a majority. The other two get them once they have committed.
While more than 8 MiB a second commits, those two [take them from the quick followers](../src/galewatch/log/raft/relay_plan.py), so the leader sends each entry twice and not four times. It still serves any follower that falls behind, or that a late commit needs.

Off loopback, a helper thread encrypts and sends each large message.
