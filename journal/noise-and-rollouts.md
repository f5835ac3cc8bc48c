# A benchmark that tells the truth

## The problem

0.5.0 met its goals on a fleet whose healthy series never spiked, and whose deploys replaced every instance in an instant. Model-run trials
with other traffic found it overloaded by noise, and rolling back hotfixes. The benchmark could show neither.

## Noise

A sample's noise is a hash of its series and its number. So it does not depend on how batches are cut, and needs no state.

| option | why not |
|---|---|
| Draw spikes from the feed's random stream | "Never three in a row" then needs each series' last two draws, and a Python step or a scatter for each batch |
| Allow spikes only on two samples in three | Cheap, but gives every series a rhythm that a product could learn |
| **Hash, and suppress the third of three** | Chosen. Drawing *p* gives a share of *p* − *p*³, which is solved for, and caps the share at 38% |

Three things would have let noise start an incident, and so make a right action look unscripted:

- A spike next to a scripted blip of two makes three. Spikes beside a scripted run are dropped.
- With repeated timestamps, a healthy sample that equals its neighbour is a *copy*, and counts for nothing. That joins the spikes on either side.
  Any eight samples in a row now differ in value.
- A healthy host always sends 0, so the same happens to it in a flood. Hosts keep their own pace there.

Noise may still delay a recovery. That is what noise does.

## What it shows of 0.5.0

`galewatch bench storm --duration 60 --rollouts 0 --program OLD`, seed 1, with 100 changes a second. One run each, on a 32-core host with a load of 12 to 24.

| spikes | gauge | missed | p99 | over 15 s | ack p99 | calls an action | cores | busiest thread |
|---|---|---|---|---|---|---|---|---|
| None | 78 ms | 0 of 1,702 | 3.16 s | 0% | 183 ms | 12.9 | 4.8 | 55% |
| 1% | 74 ms | 796 of 1,471 | infinite | 55% | 2,357 ms | 50.3 | 7.8 | 97% |

The checker called both runs "no promise broken", since an escalation within 15 s is a decision. Read `missed` beside `promises`.

A first attempt at these figures was thrown away: `PYTHONPATH` had leaked into the other build's processes, which then ran this one's code.
`--program` now clears it.

## Rollouts

The same story must be told to a release that knows only hosts. So every new instance goes to a host of its own, and `--hosts-only` drops
the names. Several instances on one host are left to the random comparison, since merging their samples in one series would
change the story.

With hosts alone, the *rules* make a hotfix guilty, so the checker approves. The script therefore has its own verdict on each
rollout's `from` and `to`. With `--scale 0.25 --duration 90 --rollouts 1 --spikes 0 --hosts-only`, 0.5.0 kept every promise, and took 16 wrong rollbacks:
10 to a version that never served, and 6 of a hotfix.

A quarter of the services roll out. With all of them, a storm's 450 bad deploys would bring several times the fleet's usual rate of changes.

Two things that a reacting fleet costs:

- The generator must be told of each rollback, and batches' digests come from a second rendering after the run. Each producer notes at which
  batch it heard, and replays that. Shards on other machines are not told.
- An action is *required* if its symptom lasts 15 s, but a rollback now takes the symptom away in 1 s. Only slow decisions would have counted. A
  rollback of listed instances that was right when taken now always counts.

When acknowledgements lag by seconds, a rollout's patch can overtake the samples before it, and the story changes. One run at twice the fleet with
20% spikes had one such rollback in 3,455 actions: right by the log, and against the script.

## The checker's sieve

The old sieve kept every sample near an unhealthy one. The new one keeps a sample only near a run that may fire, and until the
series has had a whole healthy run. Both were given the same two records:

| record | events | old sieve keeps | new sieve keeps |
|---|---|---|---|
| A storm at the Today row, 1% spikes | 10.0 million | 1,917,245 | 508,263 |
| A storm at twice that, 20% spikes | 17.7 million | 10,662,676 | 1,084,568 |

Judging the second took 73 s, at a load of about 30. The generator's lateness in that run had a p99 of 61 ms, from one process.
