# The journal

One file for each design decision: the problem, the options, the measurements and the wrong guesses. The figures
are those that decided the matter at the time, and each file says how they were taken. For today's, see
[Performance](../docs/performance.md). *Northgale* is [the benchmark's fleet](../docs/benchmark.md#the-fleet) of 40,000
services, and the *reference world* is that fleet under the default policy.

## The log

| entry | decision | gained | cost |
|---|---|---|---|
| [One log](one-log.md) | One five-member log, whose leader sees only opaque frames | One order and one place to check conflicts, on a data path of about 140 MB/s where the largest burst needs 60 | The leader is the ceiling for text. For numeric events [the gate](ceiling.md) gives out first |
| [Rounds](log-rounds.md) | A round at most every 4 ms, and two followers fed lazily. The next entry made that gap an average | Lazy feeding took five members from 0.78-0.85 cores to 0.61-0.71 | The gap took the median commit from 3.0-4.1 ms to 4.5-6.0 |
| [The life of a request](life-of-a-request.md) | Let records and reads ride on rounds of events, and hint the scheduler | The log's CPU down 40%. With other changes, acknowledgement p99 from 13.2 ms to 9.1-9.9 | Records and reads wait up to 8 ms, and two of five disks up to 0.3 s |
| [Log time](log-time.md) | Follow only the time that a majority of clocks has reached | Two fast clocks cannot blind the agent | With two members away, one slow clock loses 0.1 s a second |
| [Doubting the disk](doubting-the-disk.md) | A witness file outside the data folder, and peers asked at every start | A lost or restored disk is told from a torn write, with no second sync | A power cut can set the witness back 250 ms |
| [Identical segments](identical-segments.md) | Every member seals the same bytes under the same name | Catching up, repair and archiving are all "copy a file and check it" | Sizes are part of the format, and a start with 100,000 segments takes 0.84 s |

## Deciding

| entry | decision | gained | cost |
|---|---|---|---|
| [The gate's fold](gate-fold.md) | Filter by quiet ranges, and step through what is left. The filter is now [in C](native-kernels.md) | One exact path, behind a filter of 85 million events a CPU-second against 8 million for sorting | Python's speed if every series flaps at once |
| [The support rule](support-rule.md) | Ask again on a split, and take any majority after 3.3 s | Modelled p99 from 4.53 s to 3.50 | 6% more calls, and wrong actions from 0.33% to 0.37% |
| [A head start](head-start.md) | Reason before the action is admissible | With an instant log, p99 from 3.4 s to 2.1 | Calls an action from 6.8 to 10.7 |
| [A second group](head-start.md#the-last-1-a-second-group) | Five more replicas join when a symptom fires before the votes are in, and the owner's start later | With an instant log, actions over 1.95 s from 1.44% to 0.48% | 10% more calls in a storm, though 5% fewer otherwise |
| [Repairing beliefs](repairing-beliefs.md) | Share beliefs about evidence, never conclusions, and let the log decide | With damaged checkpoints, wrong actions from 380 of 791 to 0 of 803 | A 208 KB view every 5 s, and no gain without damage |
| [Lost history](lost-history.md) | A child process refolds the log, and its rows count once they end on the gate's digest | No person is needed, and deciding goes on | About 50 minutes for each day of log |
| [Rules version 2](rules-version-2.md) | Switch eight fixes on by a record in the log | Old logs replay unchanged, and eight ways to a wrong action are closed | An upgraded cluster gets them only once its policy is applied again |
| [Changing a threshold](changing-a-threshold.md) | Replicas read each entry under the policy and inventory of its own time, as the gate does | Runs with policy edits stop missing 20 to 50 rollbacks. In random stories of edits, look-alikes forgotten from 21 of 77 to none | 1.1 MB a checkpoint, and 0.14 s for each edit that is replayed. Until its next sample, a service that a raised threshold has cleared still counts as failing |
| [Vetoes](vetoes.md) | A rollback's veto is of one deploy, and any other lasts until no series shows the symptom | No edit or flapping instance can run a cancelled action: 298 of 3,000 random stories did, and now none | A second bout under a veto pages a person, and is not acted on |
| [Retraction](retraction.md) | The record carries the samples that follow the range | The gate stays a pure fold, with no three-hour refold of a day | It ends every worker's session, and a compacted fact leaves a doubt |

## Speed and scale

| entry | decision | gained | cost |
|---|---|---|---|
| [Frames](frames.md) | Parse once, look names up by hash, and pack decimals as columns | About 90 bytes an event become 4.7 to 5.2 | An unknown name passes for a known one about once in 10^13 |
| [JSON at the top rate](json-in.md) | Keep msgspec, and turn its events into columns in one pass in C | A gateway's cost from about 1.4 µs an event to 0.9 | One kernel looks into Python's objects |
| [The cost of a request](cost-of-a-request.md) | Cut wake-ups, and stop where more would delay decisions | Events a CPU-second from 15,500-18,600 to 25,600-26,600 | 8% left unsaved, and followers' p99 from 32 ms to 39 |
| [Flat memory](flat-memory.md) | Shrink a finished action to what a rate rule asks | An hour of actions in 15.9 MB, not 40.5. A machine of 0.1.0 grew 8.7% from minute 15 to 60 | 0.2.0's is smaller but grows 9.8%, against a goal of 10%, as bounded state fills and the allocator keeps pages |
| [Checkpoints](checkpoints.md) | Copy references, encode on a thread, and encode an item early if it is about to change | At 400,000 services the gate stands still for 27 ms, not 368 | Every change to a case, dossier or cell must announce itself |
| [A compact world](compact-world.md) | Keep the inventory as arrays | 278 MB a process at 400,000 services, not 594 | A policy change decodes the inventory again |
| [Overload](overload.md) | Stop lag from making work, hold evidence back past a window of unfolded events, and let modest senders pass | A storm at ten times the size, which never ended, was decided with a p99 of 11 to 12 s. Beside a flood, the fleet's slowest acknowledgement from 27 s to 6.5 | The surplus waits with its senders |
| [The ceiling](ceiling.md) | Keep one gate and one log, and make the gate cheaper | With cheaper deciding, the kernels and a smaller window, that storm's p99 fell to between 3.4 and 4.9 s | It missed its goal of 4 s in two runs of three, and took 11.5 on slower machines. Text stayed under 1,000,000 a second, where a rival took 3,700,000 |
| [The feeder](feeder.md) | Deal workers' events beside the gate, in a process that was idle | That storm's p99 to between 2.3 and 2.6 s, and to 3.0 with the leader losing power | Each member decodes the log twice, and members must be upgraded first |
| [The cost of deciding](cost-of-deciding.md) | Look a need up once, and keep one gate | About a third less time to replay a storm, with the same decisions | A cache of a storm's look-ups, and 5 to 10% more memory in the gate |
| [Native kernels](native-kernels.md) | Fold, unpack, pack and deal in C, built by a compiler from PyPI | Work other than deciding from 614 ns an event to 236-272 on a busy host, against an aim of 50 | A build step, and 3 µs for each sample of a flapping series |
| [Placement](placement.md) | Zones move groups in turn, and borrow gates | A group loses one vote at a time, and a zone outlives its log member | Borrowing adds a quarter to the other gates' feeds. In 0.1.0, 100 machines were twice as slow as 25 |

## In and out

| entry | decision | gained | cost |
|---|---|---|---|
| [Telemetry](telemetry-in.md) | Decode remote write with the protobuf library and no table of series, and OTLP's JSON with msgspec | 3.76 µs an event against 10.05 by hand, and 4.7 against 39.6 | A table would take 2.28 µs, for 103 MB a gateway. `snake_case` JSON is refused |
| [Acting once](acting-once.md) | Claim in the log, call once, and settle with the target | At most once always, and exactly once if the target can settle | A dead machine delays its share by half a second |
| [Kubernetes](kubernetes-actuator.md) | Record the attempt in a label, in the same write as the change | A paused executor's write fails, and `rollout undo` keeps the record | 63 characters, and a second cordon cannot be seen |
| [Trying a policy](policy-replay.md) | Replay both policies through the real gate and replicas | 348 days of a fault trace in 4 to 8 CPU-seconds | Twice the time of one replay, and blind to facts from before the window |
| [The console](console.md) | Build elements under Trusted Types, and poll | A sender's text can only become a text node | Half a second slower than a stream |

## Knowing that it works

| entry | decision | gained | cost |
|---|---|---|---|
| [The baseline](baseline.md) | Tag the first whole system, and measure it before tuning | It showed that 4.4 s of a 4.46 s p99 was the reasoner | Its first figures are single runs on a busy host |
| [The benchmark](benchmark.md) | Open-loop load that counts every stalled tick, with half the incidents on busy series | A 2 s stall shows as a p99 of 1.82 s, where counting batches hid it | 1.2 cores at 2.95 million events a second |
| [Chaos](chaos.md) | A checker that shares no code with the gate | It found a livelock, and a mute follower that stayed ready | 6 µs an event to judge, [since halved](audit.md#the-checkers-speed) |
| [Simulation](simulation.md) | Run the real drivers on a simulated event loop, and the log alone too | Ten bugs: one in durability, and one that lay in no core | 4 to 10 CPU-seconds a system seed, against an aim of 0.3 to 0.5 |
| [Membership](membership.md) | Change machines with the operator's commands while they crash, and rotate keys to shut one out | Five bugs fixed, among them a stall every 2 s after a replacement, and a replacement that hung | A rotation takes three rolling restarts |
| [The audit](audit.md) | Test the checker too, offer three times the capacity, and give orders while machines fail | Eight gaps in the checker, a loose memory bound, two bugs that left a need undecided for 27 s, and over 30 more around orders, vetoes, edits and clocks | Retractions, tokens and the rules among shadow actions are judged on no record |
| [Earlier fault runs](earlier-fault-runs.md) | Keep only the last audit's figures in the manual | A record of the larger runs before 0.1.0, and of an overload | They were not repeated at that size |
