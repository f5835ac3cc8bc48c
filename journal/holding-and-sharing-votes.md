# Votes about causes: when to ask, when to tell, and whose answer to reuse

## The problem

Whether a deploy is to blame can be known only once a quiet dependency has reported, which may take 10 s. A call takes 2 s more, and 8 s at p99. And an outage
makes hundreds of deploys look bad at once, each of which would cost three to five calls to learn the same thing.

## What was built

- **Ask at once, and hold the vote.** The call runs while the witnesses are awaited. The vote is released when guilt is knowable, if the survey still has the bearing that
  the call was asked on. Otherwise it is withdrawn and asked again. In the usual case, where the witnesses turn out well, waiting hides the call entirely.
- **One call for each culprit.** Needs whose surveys implicate the same culprit wait for the call in flight, and reuse its answer if it blames that culprit. In
  `tests/replica/causes/test_causes.py`, eight deploys in one outage take at most five calls, one for each replica. If two calls in a row do not blame it, as a real model may not, needs stop waiting for one another.
- **Summaries on demand.** A worker that runs only some groups asks its zone for the series that a survey read. Sending every worker every symptom would make each one's work
  grow with the fleet. Sending changes would too, since 1% of samples change a summary. The price is a round trip or two before the first call. Neither rival was built.

## Surveys cost more than I planned for

I expected 0.3 ms, and repeated each waiting survey four times a second. The first ones took 3 to 7 ms in an outage, and four in five were of needs that were already implicated,
where nobody waits for the answer. On one seed of `benchmarks/causes.py --size small`:

| | surveys by five replicas, in the twelve commonest states | the run took |
|---|---|---|
| Four times a second while any witness is awaited | 4,980 | 55 s |
| That often only while a yes is waiting, and the rest within 40 a second | 1,780 | 35 s |

First surveys were still unbounded, and a model-run stress trial stalled an unrelated drain for 31 s with them. They now queue behind a budget of 500 a second. Only the survey that
checks a vote which the gate already has, at the moment its premises come to hold, jumps the queue.

A no that names a cause is cast after 8 s even if witnesses are still awaited, since a slot escalates at 13 s. A yes waits as long as it must.

## What the first real storm showed

With no outage at all, rollbacks had a p99 of 10.5 s and one was missed. In virtual time, about 1.5% of bad deploys were put down to the whole fleet, with odds of up to 4,600. A series that had not
reported since the onset counted if its last sample was bad, and not if it was good. At a fresh onset that is every series, so a few spikes were all the evidence there was. It had not shown on
fleets of a few hundred services, and is the reason to run a storm with no outage after any change to the weighing.
