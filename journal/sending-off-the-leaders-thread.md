# Sending off the leader's thread

## The problem

Alone on quiet cores, the leader's thread took 0.64 of a core for a hundred times the ordinary load. Machines that are half as fast would be full, and one took 0.61 at only thirty times.
By `perf`, Python was 40% of that thread. Copying was 16%, the kernel 18% and the cipher 12%. By `py-spy`, 22% was inside the event loop's `write`, and most of another 19% was the loop's own TLS and its deferred writes. Encoding the same entries four times was 7%.

**The benchmark was also too kind.** `log_at_scale.py` sent batches of 3,000 events from 100 producers. `galewatch bench` sends batches of 300 from 1,000, which is ten times as many batches. The benchmark now does the same, so its figures are not comparable with earlier ones.
It was fair about patches: real gateways do send theirs together with a frame.

## A wrong guess, corrected

[The last attempt](the-leaders-bytes.md) rejected threads because `ssl` would return after each record of 16 kB. It does not. One `write` to a memory buffer encrypts all that it is given, and releases the interpreter meanwhile. The gate's channels already relied on that.

## Options

| option | verdict |
|---|---|
| A second event loop, on a thread, for the bulky connections | Not built. The loop holds the interpreter while it copies and writes, so only the cipher would run beside the main thread. |
| TLS in the kernel | Not built. Python 3.11 cannot ask for it, and this kernel lacks it. |
| An `SSLSocket` on a thread | Not built. It saves a copy, but makes a system call for each 16 kB, and the reading thread would wait for the session during a whole send. |
| **The loop reads plain TCP, and all writes go through the channels' sender** | Chosen. A message over 128 kB is encrypted and written by a helper thread, in chunks of 512 kB. A smaller one leaves at once. Calls and channels now share that code. |

Followers that get the same entries share one encoding, and so do readers that wait at the same index.

## What each change gains

The host had a load average of 35 to 250, and the five members and the whole load shared five cores with other work. So the first row is rough, and the others are CPU time in one process.

| change | measured by | before | after |
|---|---|---|---|
| The helper thread | The leader's main thread, with the old batches. One run each, at a load average of 35 | 0.81, with 30 of 40 MB/s stored, a fifth of the writes refused, and the lead lost | 0.70, with all stored |
| A full leader stops looking once no frame fits | One turn of the loop, with 1,483 small frames waiting | 2.5 ms | 0.011 ms |
| | The same, with 694 large ones | 1.3 ms | 0.38 ms |
| [Cheaper batches and snapshots](snapshots-over-several-seals.md) | A batch, with 1,000 producers | 6.6 µs | 3.1 µs |

The second row is my explanation of why a storm collapsed, where it should only have queued. Once any frame waited, every turn of the loop made a set of producers for each waiting frame. A leader takes several hundred turns a second, so the wait itself filled the thread.
I found that by reading, and have not seen it in a profile of a storm.

The shared encodings were not measured alone. By the first profile they save about 3.5% of the thread.

## On 25 machines

With all of this, the leader's thread took **0.49 at fifty times**, where it had taken 0.61 at thirty. That is one run each, and other parts changed between them.
Of its time, 16% went to receiving, half of that in decrypting. Raft took 13%, sending 9%, and encoding 4%.

About half of that grows with the events. The rest is calls, whose number the gateways' gap between departures fixes at about a thousand a second. So I expect about 0.7 at a hundred times on those machines, and a full thread in its storm. Neither has run.
Doubling that gap is the next thing to try. By this profile it would save about 0.07, and add 20 ms to an acknowledgement.

## Not done

- **Executors' barriers by way of their zone's member.** An executor steps once in 4 ms for each machine, so all of them together ask for about 750 heads a second at any size, by counting. That is some 0.05 of the leader's thread.
  A barrier is what shows an executor that nobody has stopped it. The direct way believes a machine only while most members count it, and the way through the zone has no such check. I did not want to weaken that for so little.
- **Marks.** By counting, they are 1 MB of 40 a second ordinarily, and 20 of 100 in a storm. A gate still repeats the rows of its own mark that is on its way, up to 96 kB, because that one may be lost.

## What stands in the way now

- A write passes through about fifty Python calls, and the profile of those is flat.
- Receiving still decrypts on the main thread, and local readers' sockets are still written there.
