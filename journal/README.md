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
| [Ready means that the next disk may go](ready-means-the-next-disk-may-go.md) | Every member tells every other which ranges it holds | Wiping each disk in turn, as soon as it is ready, loses nothing | A wiped member is ready after 7 to 9 s, not 1.3 |
| [A stop on full disks](a-stop-on-full-disks.md) | A reserve file that gives up a little at a time, for stops alone | Five full disks take a stop, also across a restart | 16 MiB, and no setting can change until there is room |
| [Changing the archive](changing-the-archive.md) | Keep its addresses in the log, and prove the mount | A new address strands no segment | One machine that never had the mount still passes |

## Wipes, copies and restores

| entry | decision | gained | cost |
|---|---|---|---|
| [Seals](seals.md) | Load a state only because the log names its hash | No backup can give a gate a future that the log lacks | All five gates capture at the same entry, to the same bytes |
| [Marks](marks.md) | Output waits for two gates that agree | An entry that crashes every gate is set aside safely | 40 to 100 ms at the median |
| [One identity](one-identity.md) | Dial back to tell a twin, and begin a generation after a restore | A copy acts on nothing, and a restart needs no person | Machines must reach one another's supervisors |
| [Recover](recover.md) | Rebuild one log from every disk that is left | Losing three machines is no longer the end | What only the lost disks held is gone |
| [Clients after a restore](clients-after-a-restore.md) | Read the last decision again after each page | A follower learns exactly where the histories part | One small read a page |
| [Settings and credentials](settings-and-credentials.md) | Settings in the log, and each password in a file of its own | Moving the actuator runs nothing twice | The file must reach a majority first |
| [The supervisor](supervisor.md) | Restart for ever, page, and hold a local stop | One failing process no longer takes the stop switch with it | A connection from each supervisor to every member |
| [A machine's troubles](machine-troubles.md) | Executors ask one another, and take turns to page | One page for a shared cause, with no need of the log | 10 s of grace |
| [Reopening](reopening.md) | Marks carry the rows that changed, and new rules start at the last confirmed entry | No release needs an earlier one's rules, running or installed | 9% more log, and 4% of the fold's CPU |
| [A frozen release](frozen-release.md) | A generated copy of 0.5.0's gate, fed over a pipe, whose result must match the marks | Folders of 0.5.0 and 0.4.0 open with no old build, and live code is free to change | 14,229 lines and a second C library |
| [Migration](migration.md) | Keep 0.4.0's fold, now inside the frozen release, to finish its log | A killed 0.4.0 folder opens with every decision | 2,600 lines |
| [Busy hosts](busy-hosts.md) | Age a trouble from the first bad look, and give a greeting its own time limit | A TLS cluster on one core starts in 20-25 s of CPU, not 34-37 | A peer that accepts and then hangs is dialled again after 10 s |
| [Receipts](receipts.md) | Keep an acceptance under its name, and a refusal under its fingerprint | Every request takes effect once, by one mechanism | Retrying a refused request takes a new key |

## A fleet that changes

| entry | decision | gained | cost |
|---|---|---|---|
| [A topology in place](topology-in-place.md) | Reuse series numbers only between epochs | A change takes 55 µs, not 0.33 s | A pause of 100 to 180 ms every 21,000 moves |
| [Following changes](following-changes.md) | Edit the fold in place, and feed workers the edits that the gate accepted | A change takes back no other vote | 0.3 s whenever the catalog grows |
| [Changes at the gateway](changes-at-the-gateway.md) | Learn names lazily, and log changes in bursts, which the next entry replaced | At 100 a second, 1.37 cores and not 1.60 | Acknowledgement p99 from 29 ms to 66 |
| [What a change costs](cost-of-a-change.md) | A stream of changes waits for the gate's next pass | At 100 a second, 3.07 cores and not 3.35 | Still 40% above a still fleet, against a goal of 10% |
| [Discovery](discovery.md) | One follower at a time, fenced by a record in the log | The inventory never goes back, whatever the clocks | A takeover takes 17.6 s with 100,000 pods |
| [Current names](current-names.md) | The leader declines a frame whose names missed something, and only aliases wait for a barrier | Nothing is read under stale names, at 8.5 ms an acknowledgement against the barrier's 24 | Remote write takes the barrier |
| [Overtaken frames](overtaken-frames.md) | Keep freed names for 10 s, and refuse a frame that is 5 s behind a patch | No acknowledged event is dropped or misread | With every gate down, a patch soon stops evidence |
| [Instances](instances.md) | A listed instance is a slot, and an unlisted pod a number beside the variant | Versions and readiness for each pod, at 0.4 µs an event | A patch names at most 60,000 subjects |
| [Pods and their templates](pods-and-templates.md) | Record which template owns each version's name, and log one pod at a time | Every change of a template is a deploy. A wide workload's patch from 342 kB to 1.2 | Two more watches and rights |
| [What budgets count](budgets-and-readiness.md) | Store a window's end, and count ready hosts | A restored gate reads no clock | The default caps go by the kinds' names |
| [What an instance runs](what-an-instance-runs.md) | Judge a deploy by the instances on its version, with no news from the arbiter to the fold | A hotfix is not blamed for old pods, and no rollback goes to a version that never served | A wide version that is failing costs a walk of its failing pods at each step |

## Deciding

| entry | decision | gained | cost |
|---|---|---|---|
| [A partition and an arbiter](partition-and-arbiter.md) | Evidence and votes flow one way, as levels, into rules that count from frozen state | About twenty faults gone, and an interface for shards | The arbiter cannot tell the fold anything |
| [Honest votes](honest-votes.md) | One vote a replica, about this episode, under a minute old | No action on stale or repeated votes, with 7 to 18% fewer calls | 0.1 to 0.5 s at p99, and 0.3 s at a storm's median |
| [Every sample in C](conditions-in-c.md) | One state machine, replayed over each row's last four samples | With 5% of samples spiking, an event from 3,200 ns to 80-111 | 312 bytes a series, not 96 |
| [Reorder buffers](reorder-buffers.md) | Keep each series' last four samples in order of date | Late and repeated samples, edits and retractions share one mechanism | 96 bytes a series, and snapshots of 13 MB |
| [Copies of one reading](copies-of-a-reading.md) | Know an unlabelled HA pair by its alternating gaps, and a rule by its missing labels | Two scrapes no longer pass for three | Two set-ups still look like a faster scrape |
| [Variants](variants.md) | Tell series apart by their other labels | A healthy disk no longer hides a failing one | Two kinds of sender need `scrape_interval_s` |
| [Starting replicas](starting-replicas.md) | Start from the gate's present fold | No worker checkpoint, and no replay | A zone's beliefs descend from its gate |
| [A head start](head-start.md) | Reason before the action is admissible | With an instant log, p99 from 3.4 s to 2.1 | Calls an action from 6.8 to 10.7 |
| [A second group](head-start.md#the-last-1-a-second-group) | Five more replicas join when a symptom fires before the votes are in, and the owner's start later | With an instant log, actions over 1.95 s from 1.44% to 0.48% | 10% more calls in a storm, though 5% fewer otherwise |
| [Repairing beliefs](repairing-beliefs.md) | Share beliefs about evidence, never conclusions, and let the log decide | With damaged checkpoints, wrong actions from 380 of 791 to 0 of 803 | A 208 KB view every 5 s, and no gain without damage |
| [Excusing a deploy](excusing-a-deploy.md) | Three noes that name a cause pause a deploy's window, in the target's standing | One page for an outage, and a hidden bad deploy is judged when it ends | Acting takes three ayes once any replica names a cause |
| [A real model](a-real-model.md) | The model gives a yes or no and one suspect, and nothing else | No declared rule breaks under a random or persuaded model | Only a 135M model was run |
| [Weighing causes](weighing-causes.md) | Likelihood ratios from eight bits a series, and a sequential test | One rule for 15 services and for 40,000 | The priors were chosen, not learnt, and no rival was built |
| [Holding and sharing votes](holding-and-sharing-votes.md) | Ask at once, hold the vote until guilt is knowable, and make one call for each culprit | Waiting for witnesses hides the call | A rollback waits for a quiet dependency to report |
| [Spikes](spikes.md) | Reason ahead from the shortest run that noise rarely makes | With 1% of samples spiking, from 50 calls an action to about 12 | Under noise a host gets less of a head start |

## Speed and scale

| entry | decision | gained | cost |
|---|---|---|---|
| [Frames](frames.md) | Parse once, look names up by hash, and pack decimals as columns | About 90 bytes an event become 4.7 to 5.2 | An unknown name passes for a known one about once in 10^13 |
| [JSON at the top rate](json-in.md) | Keep msgspec, and turn its events into columns in one pass in C | A gateway's cost from about 1.4 µs an event to 0.9 | One kernel looks into Python's objects |
| [The cost of a request](cost-of-a-request.md) | Cut wake-ups, and stop where more would delay decisions | Events a CPU-second from 15,500-18,600 to 25,600-26,600 | 8% left unsaved, and followers' p99 from 32 ms to 39 |
| [Flat memory](flat-memory.md) | Shrink a finished action to what a rate rule asks | An hour of actions in 15.9 MB, not 40.5. A machine of 0.1.0 grew 8.7% from minute 15 to 60 | 0.2.0's is smaller but grows 9.8%, against a goal of 10%, as bounded state fills and the allocator keeps pages |
| [A compact world](compact-world.md) | Keep the inventory as arrays | 278 MB a process at 400,000 services, not 594 | A policy change decodes the inventory again |
| [Overload](overload.md) | Stop lag from making work, hold evidence back past a window of unfolded events, and let modest senders pass | A storm at ten times the size, which never ended, was decided with a p99 of 11 to 12 s. Beside a flood, the fleet's slowest acknowledgement from 27 s to 6.5 | The surplus waits with its senders |
| [The ceiling](ceiling.md) | Keep one gate and one log, and make the gate cheaper | With cheaper deciding, the kernels and a smaller window, that storm's p99 fell to between 3.4 and 4.9 s | It missed its goal of 4 s in two runs of three, and took 11.5 on slower machines. Text stayed under 1,000,000 a second, where a rival took 3,700,000 |
| [The feeder](feeder.md) | Deal workers' events beside the gate, in a process that was idle | That storm's p99 to between 2.3 and 2.6 s, and to 3.0 with the leader losing power | Each member decodes the log twice, and members must be upgraded first |
| [The cost of deciding](cost-of-deciding.md) | Look a need up once, and keep one gate | About a third less time to replay a storm, with the same decisions | A cache of a storm's look-ups, and 5 to 10% more memory in the gate |
| [Native kernels](native-kernels.md) | Fold, unpack, pack and deal in C, built by a compiler from PyPI | Work other than deciding from 614 ns an event to 236-272 on a busy host, against an aim of 50 | A build step, and 3 µs for each sample of a flapping series |
| [Placement](placement.md) | Zones move groups in turn, and borrow gates | A group loses one vote at a time, and a zone outlives its log member | Borrowing adds a quarter to the other gates' feeds. In 0.1.0, 100 machines were twice as slow as 25 |
| [Real partitions](real-partitions.md) | Tell an undo's level when it changes, and forget it | 1, 2 and 64 partitions decide the same; 60,000 new hosts cost 0.9 s, not minutes | Production still runs one, and a storm's profile is flat |
| [The roofline](roofline.md) | Measure against a skeleton of the data path | The costs are known: passes, rounds and requests, not events | 17 times the skeleton's CPU, and only one small gain so far |

## In and out

| entry | decision | gained | cost |
|---|---|---|---|
| [Telemetry](telemetry-in.md) | Decode remote write with the protobuf library and no table of series, and OTLP's JSON with msgspec | 3.76 µs an event against 10.05 by hand, and 4.7 against 39.6 | A table would take 2.28 µs, for 103 MB a gateway. `snake_case` JSON is refused |
| [What senders mean](what-senders-mean.md) | Store a counter under a name that no condition reads, and date alerts by the log | No action on a total or a stale alert | Rates are not yet computed |
| [Whose series is it?](whose-series-is-it.md) | What a series says of itself outranks what its sender adds | No exporter is blamed, and no paused rule is a recovery | Some series are left unmatched, with a page |
| [Reading labels once](reading-labels-once.md) | Scan protobuf in C, and keep each series' meaning by a hash of its bytes | Remote write from 10 µs a sample to 1-2 | A series' first sample costs 1.7 times as much |
| [Floods](floods-of-pages-and-claims.md) | Keep every standing page, and give executors an action's newest change | 31,097 needless claims in a storm become none | Past 8,192, pages are shared |
| [After the action](after-the-action.md) | Hand restored fields back to the deployer, and tend what is in force | Helm can ship the fix, and an uncordon is noticed | A second write, and a look every 3 s |
| [Bodies in flight](bodies-in-flight.md) | One pool each way, which cuts off the stalled | 60 stalled uploads or readers hold under 160 MB | A slow link is cut off when the pool is full |
| [Acting once](acting-once.md) | Claim in the log, call once, and settle with the target | At most once always, and exactly once if the target can settle | A dead machine delays its share by half a second |
| [Kubernetes](kubernetes-actuator.md) | Record the attempt in a label, in the same write as the change | A paused executor's write fails, and `rollout undo` keeps the record | 63 characters, and a second cordon cannot be seen |
| [Trying a policy](policy-replay.md) | Replay both policies through the real gate and replicas | 348 days of a fault trace in 4 to 8 CPU-seconds | Twice the time of one replay, and blind to facts from before the window |
| [The console](console.md) | Build elements under Trusted Types, and poll | A sender's text can only become a text node | Half a second slower than a stream |
| [What the console may claim](what-the-console-claims.md) | Lift only the order that was shown, and paint green only what is done | A dialog cannot lift a newer stop | 15 small calls a poll |

## Knowing that it works

| entry | decision | gained | cost |
|---|---|---|---|
| [The baseline](baseline.md) | Tag the first whole system, and measure it before tuning | It showed that 4.4 s of a 4.46 s p99 was the reasoner | Its first figures are single runs on a busy host |
| [The benchmark](benchmark.md) | Open-loop load that counts every stalled tick, with half the incidents on busy series | A 2 s stall shows as a p99 of 1.82 s, where counting batches hid it | 1.2 cores at 2.95 million events a second |
| [Chaos](chaos.md) | A checker that shares no code with the gate | It found a livelock, and a mute follower that stayed ready | 6 µs an event to judge, [since halved](audit.md#the-checkers-speed) |
| [Simulation](simulation.md) | Run the real drivers on a simulated event loop, and the log alone too | Ten bugs: one in durability, and one that lay in no core | 4 to 10 CPU-seconds a system seed, against an aim of 0.3 to 0.5 |
| [A checker for any policy](checking-any-policy.md) | Keep whole histories, where the product keeps four samples | Random policies found faults in the gate on their first day | 96 CPU-seconds to judge a storm, not 70, and some narrow doubts |
| [Repairs in the chaos run](chaos-repairs.md) | Wipe, fill, copy and restore real machines | Eight planted bugs caught | Disasters run under a lighter load |
| [Simulating disasters](simulating-disasters.md) | Real supervisors, and `recover` on real files | Faults in `recover`, the manual and the checker | No checker after a restore |
| [Membership](membership.md) | Change machines with the operator's commands while they crash, and rotate keys to shut one out | Five bugs fixed, among them a stall every 2 s after a replacement, and a replacement that hung | A rotation takes three rolling restarts |
| [The audit](audit.md) | Test the checker too, offer three times the capacity, and give orders while machines fail | Eight gaps in the checker, a loose memory bound, two bugs that left a need undecided for 27 s, and over 30 more around orders, vetoes, edits and clocks | Retractions, tokens and the rules among shadow actions are judged on no record |
| [The audit of 0.5.0](audit-0.5.0.md) | Follow every repair in the manual under load, and cut the power, with a second checker | Nothing lost or repeated; a minority that stayed ready too long, and a late page | Repairs ran only at small scale, and the checker keeps some loose allowances |
| [The audit of 0.6.0](audit-0.6.0.md) | Cut the power of one machine and of all five at the Today row, and follow the repairs and upgrades | P1 to P6 kept | One wrong rollback, from telemetry that lagged the inventory, which neither checker saw |
| [Earlier fault runs](earlier-fault-runs.md) | Keep only the last audit's figures in the manual | A record of the larger runs before 0.1.0, and of an overload | They were not repeated at that size |
| [Noise and rollouts](noise-and-rollouts.md) | Hash each sample's noise, and roll out named instances | The benchmark shows 0.5.0 failing | Its figures cannot be compared with earlier ones |
| [Checking instances](checking-instances.md) | Keep every instance's whole history, and remove three allowances | A second method for every rule on versions | Some answers are left open where the rules can be read two ways |
| [A trial of restarts](trial-of-restarts.md) | Restart, upgrade and repeat as a user would | One wrong action, from a retraction resent across an upgrade | Each scenario ran once or twice |
| [A trial of stalls](trial-of-stalls.md) | Try to stall a cluster with input under its limits, and review the changed checks | A wrong rollback, a crash and several stalls, fixed | Floods of facts and deploy notices can still delay decisions |
| [A trial of instances](trial-of-instances.md) | Live a compressed week on a real control plane, with 108 stories side by side | Twenty faults, most of them fixed | No run was clean |
| [Scoring outages](scoring-outages.md) | Judge guilt by the checker, on shapes that were held back | Rates of innocent rollbacks and of misses, with each part turned off | Most of it runs in one process, in virtual time |

## Replaced

These designs are gone. Their entries keep the reasons and the mistakes.

| entry | replaced by |
|---|---|
| [The support rule](support-rule.md), and most of [a head start](head-start.md) | [Honest votes](honest-votes.md) |
| [Checkpoints](checkpoints.md), [Lost history](lost-history.md) | [Seals](seals.md) |
| [Rules version 2](rules-version-2.md) | One set of rules, and [a migration](migration.md) |
| [Changing a threshold](changing-a-threshold.md), [Retraction](retraction.md) | [Reorder buffers](reorder-buffers.md) |
| [The gate's fold](gate-fold.md) | [Every sample in C](conditions-in-c.md) |
| [Vetoes](vetoes.md) | Holds, in [the arbiter](partition-and-arbiter.md) |
