# Weighing a deploy against other causes

## The problem

A service fails just after a deploy. Is the deploy to blame, or a dependency, a place or the whole fleet? A cause may stay under its
threshold or show nothing, healthy series spike, and in a storm hundreds of unrelated things fail at once.

## The design

Fixed rules ("a dependency fires", "two neighbours fail") cannot suit both 15 services and 40,000. So everything is a likelihood ratio.

1. A summary learns each series' usual level and spread, and keeps one bit for each of its last eight sampled values: elevated or not.
2. The share of healthy samples that are elevated is learnt from blips that ended. A table turns eight bits into a ratio.
3. A witness counts as far as failing is rare in a sample of the rest of the fleet. One that was just deployed can only clear a suspect.
4. A suspect is blamed from odds of 15. Between 0.5 and 300 the vote waits for witnesses that are due, as in a sequential test.

No rival was built. The constants are priors that I chose. I tuned on my own scenes, on `benchmarks/causes.py` seeds 1 to 12, and on two of
its held-back seeds (1008 and 1011), which the final figures therefore leave out.

## What failed

| first version | how it showed | now |
|---|---|---|
| Before the onset, a spike counted and a healthy sample did not | In a plain storm about 1.5% of bad deploys were put down to the whole fleet | Such samples count all together or not at all. None in two storms |
| A failing witness with a failing dependency was set aside, and a healthy one was not | The fleet's odds fell from 116,840 to under 1 as an outage spread, and 16 of 47 innocents were rolled back | Witnesses are chosen by their dependencies alone |
| A healthy service had a voice for each instance, and a failing one had one | Four fifths of a small fleet failing did not convict it | One voice a service |
| The graph was walked five deep for each sampled service | One pass of a replica took 5.4 s in an outage of 4,000 services, and an unrelated drain 31 s | What fails is found in columns, once. The passes that I looked at took 0.01 s |
| Each survey read 12 dependants and 10 neighbours | 2.5 ms a survey | 4 and 3, and more if a glance gives cause: 0.85 ms, on the same busy host |
| One accused host was enough if the others had no neighbours | One broken pod excused a service that failed on six hosts | Half of the hosts must be accused |
| A vote did not wait while nothing was accused | 7 mistakes in one outage of everything that spread over seconds | It waits up to 8 s while new, unexplained failures spread: 1 |
| A dependency's own failure was discounted by how much else failed | In real incidents a failing dependency had odds of 4 | That discount is capped |

The first three are one mistake: choosing which evidence to count by what it says.

## Seeing that an outage is over

Most guilty deploys that were missed had outlasted an outage. I guessed that the dependency's other dependants kept accusing it. Printing its instances'
bits showed otherwise: two had recovered, and the third had one spike among its first healthy samples (`11111101`). Recovery took three calm samples in a row,
so that instance kept a ratio of 10,000 for 30 s more.

| on a second look | guilty missed, of 438 | those that outlasted an outage, of 158 | innocents rolled back, of 1,925 |
|---|---|---|---|
| All of the dependency's instances count | 7 | 6 | 4 |
| **Once half have recovered, only those count** | 1 | 0 | 4 |
| The same, and the recovery is dated back to its first calm sample | 6 | 5 | 4 |

That is `benchmarks/causes.py --rare --size middling --seeds 1401-1432`. With `--storm`, on 24 of those seeds, the misses were 5, 4 and 5 of 424, with 16 of 1,488 innocents in each.

On 32 seeds that played no part in the choice (1501-1532), the chosen row missed 7 of 440, and 6 of 512 with a storm. I did not run the old code on those, so
the gain may be smaller than the table suggests, and the goal of 0.2% is still far off.

I expected backdating to win, since a deploy then need not fail for another whole run. It gave back nearly all of the gain. Probably the deploy is judged again while its dependency
still counts as having failed lately, and is excused anew. I did not confirm that. It is in `experiments/backdated_recovery`.

## Real incidents

On 90 injected faults it names the cause in 45% and rolls back 36% of innocent services ([the table](policy-replay.md#results-on-public-data)). The best simple rule
has 56% and 22%, and misses twice as many guilty ones. That rule picks one service among all that fail, by how far it deviates. We keep only
whether a sample is elevated, and ask about each deploy alone, so two failing services with no failing dependency are both blamed. I did not
fit to these sets beyond the last row above.

## Still wrong

- A guilty deploy is held back if its dependency fails too and depends on a real outage. It looks just like a victim.
- An outage that begins in a burst and stays under the threshold can lose a deploy in its first seconds.
- A dependency that shows its trouble only in another signal, such as latency, is seen only through its dependants.

## What counts as a cause now

- Something that depends on the service is no cause, unless it failed first. In a cycle that fails within one sample, the deploy is blamed.
- A failure that a bad deploy upstream explains is no cause, so two bad deploys do not excuse each other. Nor is a series that failed for five minutes while the service was well.
- A replica abstains on a rollback while no worker answers for one of its witnesses. A new worker abstains until a peer has given it summaries, or for a minute.
- After a restart of every worker, none knows what was usual. A level between a fifth of `fires` and `clears` may then be a failure or a habit. For errors from before the restart, it keeps an excuse standing and holds a yes back.

## What a yes waits for now

A yes waits until each dependency has sent a sample since the errors began, or is overdue. It waits likewise for the witnesses of any suspect that is neither cleared nor convicted.
It waits at most 8 s for one other dependant of each dependency. It waits the whole 8 s if two neighbours have just begun to fail, or if one has and so has a fiftieth of the fleet.
If a tenth of the fleet fails for no known reason, it then goes on waiting until the service's hosts and dependencies are cleared.

Deploys that implicate one culprit share one call's answer for 40 s, if it blames that culprit. An answer is never shared to take an action. A worker makes at most 500 surveys a second, so that an outage delays no drain.
