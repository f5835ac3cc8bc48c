# Reasoning ahead when healthy series spike

## The problem

Replicas [start reasoning](honest-votes.md) at a run's first bad sample. With 1% of healthy samples spiking, nearly every first bad sample is
noise. Each cost three calls and several steps of Python in every worker: 50 calls for each action, where there had been 12.

## What was built

A worker counts, in C, the samples of each condition and the runs that broke after one sample, two and three. It starts on the shortest run that
noise makes on under one sample in 1,000. For a need that takes two instances, that is three times the square of the rate. So with 1% a host waits for
its second bad sample and a rollback does not, with 5% a host gets no head start, and with no noise nothing has changed.

The fold hints only at runs of that length, and hints are counted by service in NumPy. Python sees a rollback only when two of its instances are turning at once.

## What was compared

`PYTHONPATH=. python experiments/spikes/compare.py`, at the commit that added it: the real gate and replicas in virtual time, on a quarter of Northgale with 1%
of spikes, in steps of 0.1 s. Six seeds give about 2,050 actions ordinarily and 4,670 in a storm. Each cell is ordinary, then storm. Each row differs from the second in one thing.

| start | p99 s | over 2 s | calls an action |
|---|---|---|---|
| On every spike, as in 0.5.0 | 1.9, 1.9 | 0.8%, 0.7% | 53.4, 37.2 |
| On runs that noise seldom makes | 2.0, 2.2 | 0.8%, 1.2% | 10.0, 8.6 |
| No head start | 2.7, 2.9 | 5.7%, 6.4% | 8.2, 8.0 |
| All five at once | 2.0, 2.1 | 0.8%, 1.1% | 10.8, 9.0 |
| The second group 1 s ahead | 1.9, 1.9 | 0.9%, 0.8% | 12.0, 9.9 |
| **The second group 0.5 s ahead** | 2.1, 2.0 | 1.0%, 0.8% | 11.1, 9.4 |
| `moderate` | 3.1, 3.3 | 7.4%, 9.9% | 6.6, 5.7 |
| `thrifty` | 6.0, 5.8 | 63.8%, 62.7% | 3.1, 3.2 |

Ignoring spikes saves four calls in five, and costs a storm 0.3 s. Letting the second group start just ahead wins most of that back. It used to wait for the symptom,
to spend nothing on blips, but a run of two is now seldom a blip. A lead of 1 s passes 0.4.0's 11.9 calls. The ordinary p99 rests on 20 actions, and its rows from 1.9 to 2.1 cannot be told apart.

On five real machines' processes at the full 60,000 events a second, an idle fleet took 0.98 cores with no spikes and 1.02 with 20%, with no reasoner calls. In another run it took 1.13 with none
and 1.06 with 5%, with 14 calls a second. Both are single runs on a busy host, from before summaries were added.

## Not built

- **A rate for each series.** One that never spikes would keep its first-sample start beside noisy ones. But a quiet series gives 360 samples an hour, too few to tell one in 100 from one in 1,000.
- **The odds that a run is real.** In a real fleet they are always tiny, so no run would qualify. Bounding the waste for each sample does not depend on how many incidents there are.

## Wrong guesses

- To keep a small fleet's blips from passing for noise, I first added 10,000 quiet samples to the count. A fleet of 600 series with 20% of spikes then went on calling. Ten broken runs are now forgiven instead.
- The plain square of the rate let through three times too many pairs, since a service of three instances has three.
- Virtual runs of two minutes hid a cold start. On real processes (`galewatch bench ordinary --scale 0.5`), 720 of a minute's 3,958 calls came in the first 3 s, before any run had had
  time to break. A condition with over 200 samples is now taken for noisy in its first 4 s. That left 93 in the first 3 s, and 12.7 calls for each required action over 90 s, with a p99 of 2.09 s.
  That misses 11.9. Of the 5,402 calls, about 290 were the second group's on blips. Real runs also count calls for needs that end up blocked, and for undos that the end of the run cuts off.
