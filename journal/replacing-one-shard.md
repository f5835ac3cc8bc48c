# Replacing one shard, and leaving a gate that is behind

**The problem.** Any part's death restarted the whole gate from its seal. That also closed the feeder's feed, so every worker of the zone loaded its beliefs again. With shards on every machine of a zone, any machine's death would have done the same.

## The rule

A shard is a function of its seal and of the dealer's messages since. So the dealer keeps the bytes that it has sent each shard since the last seal that this member wrote. A successor loads the seal, cuts its own slice from the seal's `World`, and gets those bytes again.
It then repeats what its predecessor said. Each receiver counts messages, and skips as many as it has had (`pipeline/replay.py`). A shard's count at the seal comes back with its share of that seal.
The same step moves a shard to a machine that has joined or returned, just after a seal, when there is little to replay.

| Rival | Why not |
|---|---|
| The successor jumps to the present | The deciders need its news of every round between, or the marks would differ |
| The dealer keeps each shard's opening from the seal | Cutting them takes 0.12 s a shard at four times, in the dealer's thread at every seal. The successor does it once, for one |
| A second dealer reads the log again for the successor | It needs the commons' past verdicts, and a second `World` on a machine that has just taken on more work |
| The kept messages go to a file | In a storm that is 150 MB a second at ten times, on the disk whose syncs the log waits for |

None of these was built.

| At four times, CPU seconds before replay begins | |
|---|---|
| One of three shards: the `World` 0.23, its slice 0.12, its partitions 0.19 | 0.5 |
| A whole gate with three shards and two deciders, built in one process | 7.6 |

On real processes at a thirtieth of today's size, with a load average of 60 to 90, a replaced shard had caught up 1.8 to 2.3 s after it was found to be lost (three times), and a moved one after 3.1 and 3.5 s. Most of that is starting Python. Finding a silent machine takes 4 s more.
At twice today's size, with six machines on four cores and 70,000 events a second, a killed shard on another machine had caught up after 3.5 s. A killed decider restarted its gate, which took 24 s to be current, and 15 s more for a second start from a newer seal. No promise was broken. Each was done once.

## What it does not give

- **The zone's gate stands still until the successor has caught up,** since deciders need every shard's news each round. The other zones confirm decisions meanwhile. Replay takes the shard's own CPU time since the seal, which in a storm may be half of the time that has passed.
- **The kept messages cost the dealer memory.** At ten times that is 0.5 GB between two ordinary seals, and 2.5 GB around a hard storm, or about half as much for shards on other machines, whose rows are compacted. The limit was first 1 GiB, which is 7 s of that storm. It is now 1 kB a series, from 256 MiB to 4 GiB, and beyond it a shard's death restarts the whole gate. A dealer that passed frames on unopened would keep only the log's own bytes. It now keeps [no rows at all](picking-rows.md), and the limit is 200 bytes a series.
- A dealer's, a decider's or the commons' death restarts the whole gate. A decider could be replayed in the same way, if the shards and the commons kept what they had sent it. That was left out because they share the member, unless it lacks the cores.
- A shard that dies again before it has passed the point of its first death restarts the whole gate too. That is how an entry that kills shards is still found and set aside.

## Tests

`tests/gate/layouts/test_shard_deaths.py` kills shards at random messages, with whatever they had yet to send or read, and requires the marks and seals of one process. The simulator does the same with each run's log.
The test's first version never ended: a repeated message could bring another death, and so another replay.

## A gate that is behind took its zone's votes away

With two gates paused, their zones' workers made no call for 42 s. There were two causes, both in `gate/client.py`:

- A member's workers never used another gate.
- Any other worker left a gate that was down or silent, but not one that answered "behind". It would leave its feeder only once *its own* gate had reached the head, which was the very thing that did not happen. So it waited until that gate restarted from a later seal, up to a minute on.

Now a worker that is not voting gives its gate 6 s to come to where another gate already stands, and then uses that other. In an overload no gate is current, so nobody moves.
The first version asked only whether another gate was current at the end of the wait. In a chaos run, gates that had started a few seconds apart then made members' workers change gates six times before any load came. The feeder also keeps to its own gate, since coming back would close every worker's share.
In a storm on 25 machines, 16 workers changed gates. None of them loaded its beliefs again, since a worker leaves its feeder only for another that is current.
Otherwise a move still costs the worker a load of its beliefs, and a member's worker pays that again when it returns.

## Layouts, in full

The manual leaves these details out. They describe 0.10.0.

A machine picks its number of processes from the fleet's size and its cores. Up to 420,000 series, that is one of each kind, and a member's whole gate is one process. A larger fleet's gate is divided into [parts](../docs/architecture.md#the-gate), each with a process of its own:

| Process | One for every | At most | Runs on |
|---|---|---|---|
| Worker | 400,000 series | 8 a machine | Machines that are not members, if the zone has any |
| Gateway | 1,800,000 series | 6 a machine | Every machine |
| Dealer | Zone | 1 | The member |
| Shard | 550,000 series | 32 a zone | The machines of the zone that would be least busy in a storm |
| Decider | 1,100,000 series | With the commons, half of the member's cores | The member, or one other machine if the member lacks the cores |
| Commons | Zone | 1 | The deciders' machine. An only decider runs within this process |
| [Cache](../docs/architecture.md#a-large-fleet) | Machine | 1 | The member, and each machine with shards or workers |

A machine that is no member gives three eighths of its cores to workers, and as many to shards. Each kind gets up to seven tenths if a process would otherwise have over 1,350,000 series. So four million services, on 25 machines of 8 cores, have 22 shards and 20 workers in each zone.
From seven million series, a member whose zone has three other machines runs no shards.
To fix any of the numbers, give `galewatch node` an option such as `--processes gateways=2,workers=2,shards=4,deciders=2`, or set `GALEWATCH_PROCESSES`. `shards` and `deciders` count only on a member, and apply to its whole zone. `shards=0` keeps the gate in one process.
No decision depends on the layout, so zones may differ. In a member's `/v1/status`, `gate.parts` says where each part runs and how far it has come.

The layout changes while the cluster runs, one zone at a time:

| If | Then |
|---|---|
| The fleet outgrows the layout by a quarter | The gate starts again from its newest seal, with more parts. It keeps them when the fleet shrinks, until the member restarts. |
| A shard dies or hangs | A new process loads that shard's share of the last seal, and replays what it missed. The gate's other parts keep their state, and wait for it. |
| A cache dies, or does not answer for 2 s | Its machine's shards and workers read the log themselves until it answers again. So do the caches that read from it, after 1 s. |
| A machine with shards dies, or is silent for 4 s | Its shards are replaced in the same way, on the zone's other machines. |
| A machine joins the zone, or has been back for a minute | Shards move to it, just after the next seal. |
| The dealer, a decider or the commons fails, or a shard fails again before it has caught up | The whole gate starts again from its newest seal, on the machines that answer. |

The other zones' gates confirm decisions meanwhile. If a gate stays over 8 s behind while another is current, its zone's workers use that other gate until their own has caught up.
A member uses only machines with its own release, so its gate may run on it alone in the middle of an upgrade.
The dealer keeps the patches and votes that it has sent to its shards since the last seal, and a new shard reads the events from the log again. It allows those messages 200 bytes of memory for each series, from 256 MiB to 4 GiB. Beyond that, a shard's death restarts the whole gate.
A cache keeps the last 20 s of events, at about 16 bytes each and 1.5 GiB at most.
