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
read for each process. The table predicts about 16 MB for the replicas, and they grew by 28.

## Where the rest is

Three more soaks, of 25 to 42 minutes, sampled each process's allocator once a minute. One machine also traced its
allocations, one ran a full collection each minute, and one called `malloc_trim`.

| cause | size | |
|---|---|---|
| A cycle: the closure that listed a proposal's reasons called itself | 7,500 objects a minute in a worker, and a saw-tooth of up to 6 MB | Fixed |
| A cycle: replaced beliefs kept their table and their world until a full collection | Not met in a soak | Fixed |
| Free pages that glibc keeps | From minute 15 to 39, 6.7 to 11.7 MB in a worker and 17 to 23 MB in the gate | Left |
| State that is still filling: standings, dossiers, deploys and facts | From minute 20 to 40, about 7 MB traced in a worker and 9 MB in the gate | Bounded by an hour of actions, or by the inventory |

No other leak showed. A line of NumPy seemed to leak 120 bytes at a time, but 10,000 calls of it alone kept nothing.

Trimming once a minute kept a worker's free pages at 2 MB, and its resident size 6 to 10 MB lower. It was not adopted:
the supervisor tells glibc to keep such pages, because faulting them in again costs the fold time.

The processes are smaller now, mostly through the [compact world](compact-world.md), but they grow as fast as before.
One untraced machine, in MB:

| minute | 15 | 22 to 24 | 31 | 39 |
|---|---|---|---|---|
| The gate of 0.1.0 | 174 | 182 | 187 | |
| After the fixes | 158 | 167 | 175 | 182 |
| A worker of 0.1.0 | 154 | 161 | 165 | |
| After the fixes | 119 | 126 | 130 | 134 |

So 10% for each process is still missed: they grew by 15% and 13% in 24 minutes. The third soak, with checkpoints
encoded in slices and the gate on huge pages, stood at 171 and 123 MB at minute 22.

## A full hour on 0.2.0

At `41f7316` a machine went from 652 to 728 MB, or 11.7%, so the goal is now missed for the whole machine too. It ends
79 MB smaller than 0.1.0's, but it starts 90 MB smaller, and grows by 76 MB where that grew by 65. The difference is the
gate: 48 MB against 33. Its heap is now on [huge pages](cost-of-deciding.md) and keeps more freed ones, which may be why.
That was not isolated. It was one run, on four cores that other jobs shared, and orders, a retraction and reads were
tried on it in its first three minutes.

## With Python's own allocator

Giving the gate [Python's allocator back](feeder.md#cheaper-deciding) was done for speed, and an hour's soak at `0422f5c` followed.
A machine went from 620 to 680 MB, or 9.8%, and the gate from 151 to 190. The guess above was half right. The three gates
on huge pages grew by 37 to 42 MB and the two without by 38, so it was glibc holding small objects, and not the pages.
The margin is thin: one machine of the five grew by 10.4%, and each process's growth is still state that is filling.

## Earlier soaks

Each is one run on a shared 32-core host.

- Five machines of 0.7.0 (c567d53) ran 40,000 services with churn (`python -m benchmarks.beliefs.soak`). A machine held 1,680, 1,986, 2,025 and 2,081 MB at minutes 10, 20, 30 and 40.
  Its gate went from 601 to 760 MB, its replicas from 630 to 845, and its log from 151 to 154. Gate and replicas keep an hour of actions, so that state was still filling.
- On 0.5.0, over three virtual days with 200 services (`benchmarks.beliefs.week`), the gate's state grew 1.2% on the third day, and a worker's 1.1%.
- On 0.5.0, `benchmarks/turnover.py` took a machine from 652 MB after 2 replacements of every instance to 747 MB after 20, mostly in the log. It held 820 MB after 2 policy edits, and 859 MB after 100.

## Turning the fleet over, on 0.5.0

These figures were once in the manual, and have not been measured again.

`python benchmarks/turnover.py` moves every instance of 40,000 services to another host, again and again, and then edits the
policy. In MB:

| after | machine | log | gate | replicas | gateway | snapshot, unpacked |
|---|---|---|---|---|---|---|
| 2 replacements | 652 | 38 | 264 | 141 | 142 | 25.4 |
| 20 replacements | 747 | 110 | 281 | 142 | 149 | 25.5 |
| And 2 policy edits | 820 | 110 | 337 | 156 | 150 | 25.5 |
| And 100 policy edits | 859 | 111 | 360 | 164 | 157 | 25.7 |

The goal is 10% from the second time to the last. Edits meet it, and so does every process but the log, which starts nearly empty
and fills two segments. It takes the whole machine to 14.6% over the replacements. In another run of 40 replacements the log
reached 150 MB, and the other processes were within 2 MB of their size at 20.
