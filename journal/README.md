# The journal

One file for each design decision: the problem, the options, the measurements and the wrong guesses. The figures
are those that decided the matter at the time, and each file says how they were taken. For today's, see
[Performance](../docs/performance.md). *Northgale* is [the benchmark's fleet](../docs/benchmark.md#the-fleet) of 40,000
services, and the *reference world* is that fleet under the default policy.

## Start here

These twenty designs explain most of the system.

| area | entry | the question that it answers |
|---|---|---|
| The log | [One log, with the gate and the replicas around it](one-log.md) | Why is there one Raft log, whose leader never looks inside an event? |
|  | [The round is the log's only clock](rounds-in-the-log.md) | Why do writes wait for a round? |
|  | [Whose clock log time follows](log-time.md) | Whose clock dates an entry? |
|  | [A member does not believe its own disk](doubting-the-disk.md) | How does a member know that its disk has lost something? |
| The gate | [Marks: nothing leaves a gate on its own word](marks.md) | Why can one faulty gate not act? |
|  | [Seals in place of checkpoints](seals.md) | Which snapshot may a gate trust? |
|  | [Reopening: a release never needs the last one's rules](reopening.md) | How does a new release take over old state without changing a decision? |
|  | [The cut: a gate as a dealer, shards, an arbiter and a history](the-cut.md) | How is the gate divided into parts that share no memory? |
|  | [Deciders](deciders.md) | How do many cores make one sequence of decisions? |
|  | [Acting once: claims, and the three ways not to know](acting-once.md) | How does an action run once while machines fail? |
| Evidence | [Every sample in C](conditions-in-c.md) | How is every sample judged cheaply, in whatever order it comes? |
|  | [Several series of one subject, and senders that repeat a reading](variants.md) | How are one subject's series told apart? |
|  | [A ledger of versions](a-ledger-of-versions.md) | Which version was the last good one? |
| Replicas | [Honest votes](honest-votes.md) | When do votes carry an action? |
|  | [Reasoning ahead when healthy series spike](spikes.md) | When is it worth reasoning before a symptom fires? |
|  | [Weighing a deploy against other causes](weighing-causes.md) | Is it a bad deploy, or an outage? |
|  | [What replicas share](repairing-beliefs.md) | How do replicas repair one another without sharing conclusions? |
| Scale | [Shards and workers pick their own rows](picking-rows.md) | How do events reach many shards and workers without passing through one process? |
|  | [One admission controller](one-admission-controller.md) | What is refused in an overload? |
|  | [Climbing to a hundred times](climbing-to-a-hundred-times.md) | What gave out at each size, on separate machines? |

The other designs follow by topic, and [some have been replaced](#replaced). [Test reports](tests/README.md) have their own folder.

## The designs of 0.11.0

| entry | decision |
|---|---|
| [Beginning 0.11.0](beginning-0-11-0.md) | Set the unreleased features aside, raise each format once, and freeze folders of 0.10.0 |

## The designs of 0.10.0

Where an entry further down disagrees with one of these, this one describes today's code.

| entry | decision | gained | cost |
|---|---|---|---|
| [A thin commons](thin-commons.md) | Python compiles the rules that span targets, and C counts and compares. Waiters are woken by level and never stored | About 6 µs a decision with 100,000 waiters; the inventory summary in 45% of the memory | About 1,000 lines of C that own their memory |
| [Pools](pools.md) | Budgets and brakes for each site or label | One site's failure fills no other's budget; relabelling refunds nothing | Former pools are stored with the target |
| [Joining the deciders' results](joining-results.md) | A coordinator numbers decisions, sums rows' hashes and keeps pages and outages; deciders are sealed by partition and shared out by name | Any number of deciders gives one sequence, digest and seal; typed page keys | Some outage pages come a round later |
| [The history at 20,000 decisions a second](the-history-in-a-large-storm.md) | Deciders work out what replicas hear; one member is spared from each step's rows; no separate views | 48 to 33 µs a decision; marks a third smaller | A step's rows may have only one copy in the log |
| [Unit tests of runbooks](unit-tests-of-runbooks.md) | A story in a file is played through the production gate, and a real Prometheus answers its queries | `galewatch test`, and folders of runbooks | A simulated day takes 7 to 19 s |
| [Where the time goes, with deciders](where-the-time-goes-with-deciders.md) | A hard storm at ten times, on separate machines, after each large change | What gives out next | |
| [Joined entries](joined-entries.md) | One entry spans an index for each record, and the client splits it. Followers join their zones' records | The leader 0.90 to 0.61 of a core in a storm at forty times; another 0.17 at a hundred | 5 ms for a busy zone's reports; 0.26 of a core on each follower at a hundred times |
| [The leader's bytes](the-leaders-bytes.md) | Slow followers take committed entries from quick ones | Two copies leave the leader, not four | One more hop for two zones; up to 256 MiB of tail |
| [Full disks take the settings that cure them](full-disks-take-their-cure.md) | The reserve pays for `archive` and `retention_s` | No need for larger disks | Two gates must run |
| [What an idle log costs](the-idle-log.md) | A quiet leader sleeps until its next heartbeat | 0.007 of a core; the goal is not met | None |
| [Ten thousand patches a second](ten-thousand-patches-a-second.md) ([partly replaced](#replaced)) | One Patcher with its inner loop in C, and moves applied in runs; no skeleton in the log | 149 to 48 µs a patch in the dealer, 60 to 29 in the feeder | 270 lines of C; 28 bytes more an instance |
| [Founding a large fleet](founding-a-large-fleet.md) | The policy and room first, then numbered pieces, and the founding last | 100 times loads, with no step over 3.3 s | Ten times takes 9 s in place of 5 |
| [A gate's parts on any machine of its zone](parts-on-any-machine.md) | Parts are state machines over one transport; supervisors run them, on one shared port | One follower and one router; a zone's idle cores run its shards | 25 bytes an event on the member's link; a small gate's shard still shares the dealer's `World`, since a slice costs 10 to 13% |
| [Replacing one shard, and leaving a gate that is behind](replacing-one-shard.md) | The dealer keeps what it sent since the seal, and a successor replays it; workers leave a gate that stays behind | 0.5 s of loading in place of 7.6 at four times, and the zone's other parts keep their state | Up to 1 kB a series of the dealer's memory; deciders are not replaced alone |
| [Sites](sites.md) | A site is a prefix of ids, and today's settings are the site with none | One agent for 1,000 clusters, each judged by itself | A prefix is never freed. Each site's files must be on every machine |
| [A checker for long and large runs](a-checker-for-long-and-large-runs.md) | Shares apply all orders; readings of old versions are kept; the checker knows sites | Three to five times on long runs, two fifths less memory | An hour and a hundred times are still extrapolated |
| [Deciders](deciders.md) | Any number of deciders, by partition. Their exchange with the commons repeats within a round until it is quiet | 3,050 to 23,425 decisions a second for 1 to 16, by a model; the same marks and seals for any number | Deciding at ordinary load costs a third more; the gain is linear only up to about four |
| [One queue for each actuator](one-queue-for-each-actuator.md) | Actions wait unclaimed in a queue in one member's memory, only while there is a limit | 500 of 500 drains in a minute at 10 requests a second, with 14 `settle` calls | A burst's last call leaves about 0.5 s later |
| [Healing a lost member](healing.md) | The leader's gateway starts the log's own replacement on a majority's word, and the worker takes up its role by itself | Ten machines outlive their five first members | One read of the membership every 3 s for each worker |
| [Short queues between a vote and its decision](short-queues.md) | The gate folds on a beat, and at once for a vote that may decide | p99 from 2.9 to 2.5 s | None measured |
| [A second group for rollbacks](a-second-group-for-rollbacks.md) | Another group on the owner's worker votes too | The floor of p99 from 2.16 to 1.88 s | 23% more calls |
| [Witnesses in a zone of many workers](gathering-witnesses.md) | Past twelve workers the member gathers summaries | One call a fetch, not 44 | One more hop |
| [What a lagging worker leaves out](workers-that-lag.md) | Reserves wait under lag, and a worker far behind only folds | 20% and 60% of such a worker's time | Slower votes in an overload |
| [What a prefix must include](what-a-prefix-must-include.md) | A prefix includes any change that made the premises hold, not only a new witness | No action is inadmissible at its prefix after a backlog | Such a decision waits for one more report |
| [Errors before a return that only the inventory shows](errors-before-an-undated-return.md) | Such a version is unknown until a healthy sample | No rollback to a version that may have been failing | A page in place of that rollback |
| [An undo never rests on a deploy's reset](undos-after-a-reset.md) | Under `reset_by_deploy`, an undo needs a whole healthy run on each instance that it counts | No action is undone on bad samples, or none, after a deploy | Such an undo comes up to one run later |
| [One page for one failure](one-page-for-one-failure.md) | The commons keeps incidents from the deciders' failing needs, and replaces pages at each receiver, making before it breaks; a retry is a mark that the usual slot obeys | 1 key for a rack of 10,000 hosts, not 1,501; one order for all | About 5% of a gate's CPU when every host fails; half an exchange a round while an incident is on hold |
| [Sending off the leader's thread](sending-off-the-leaders-thread.md) | The loop reads plain TCP, and a helper thread encrypts and writes large messages | The leader's thread 0.81 to 0.70 in one crowded run; a full leader's turn 2.5 ms to 0.01 | A thread and a descriptor for a connection |
| [Snapshots over several seals](snapshots-over-several-seals.md) | A seal appends its batches, and writes a few parts of the next snapshot | The longest round 191 ms to 18; half the cost of a batch | A start replays some batches |
| [Seals of a large fleet](seals-of-a-large-fleet.md) | Every 60 s above six million series | A third of a calm shard, by counting | Twice the replay |
| [Scoped tokens](scoped-tokens.md) | A gateway writes the scope into each order, and the commons checks it. Orders are a fifth sequence of the history | Teams cannot reach each other's targets; a million orders are filtered in about a second | Two stored fields for roles; no index |
| [Waiting for a site](waiting-for-a-site.md) | A site's samples are filed under a hidden tenant. `wait_for` is a budget whose one place an unwell site takes | One action at a time, on later health only, with no change to the fold | The stand-in must be hidden in several places |
| [Slow loading must not move groups](slow-loading.md) | Loading counts as neither silence nor being stuck | A start that settles | A worker that hangs in loading keeps its groups for up to ten minutes |
| [A worker's share of a large fleet](a-workers-share-of-a-large-fleet.md) | Linked lists, and bulletins of changes | At a hundred times, about 130 ms/s a worker, and no long pause | 100 MB a worker |
| [Climbing to a hundred times](climbing-to-a-hundred-times.md) | Run each step on separate machines, and remove what gives out | The table of where the time goes at that size | |
| [One admission controller](one-admission-controller.md) | One core classifies and admits each batch and patch, by a window of unfolded work | Stale for 10 s, not 26, in the model; gateways no longer all poll gates | 240 more lines; no better than before on a starved host |
| [Patches' answers, as runs](answers-as-runs.md) | Gates answer with runs of accepted positions | No work in a gate's answer for each patch | No gain at the brief's size, and not timed at ten times |
| [What a gateway spends](cheap-gateways.md) | Keep a series' meaning when its labels are due; keep labels' hashes; nap | 84 to 5 µs; 10.9 to 3.9 µs; 8 to 15% | 40 MB; up to 20 ms a hop in a large cluster |
| [Calm rows](calm-rows.md) | A healthy row is kept in a lossless form of 128 bytes, and its past packed beside it | Rows take 34 to 44% of the memory | The fold is a tenth dearer once rows have had noise; a backlog takes 1.4 times the old memory |
| [Calm moves, and the steps that grew with the fleet](calm-moves.md) | A calm move is a record beside its ledger; silence goes by changes; a seal hashes only names with evidence | Patches 0.53 to 0.59; a large shard's healthy series 60 to 33 ms a second | A second stored form. The halving of CPU is missed |
| [Shards and workers pick their own rows](picking-rows.md) | A stateless cache on each machine shares opened frames; the dealer and the feeder send bits and the few named rows; gateways list those rows; overtaken rows are resolved in columns | The dealer's and the feeder's cost of an event falls from 73 ns to 10, and from 175 to 16 when names lag; the dealer keeps no rows for a successor | One more process on each machine; each consumer tests a bit for every event, 5 to 7 ns; a gateway pays 8 ns more |
| [Packed names](packed-names.md) | Texts in arenas that only grow, with an index in C | 0.6 GB in the dealer at 100 times; kernels can look names up | Reading one name costs 0.35 µs; 3% of a replay at the brief's size, by itself |
| [Moves without decoding](moves-without-decoding.md) | One kernel call for each move, on the patch's bytes; marks list accepted patches in place of receipts | 58 to 30 µs a patch in the dealer | 230 lines of C; the goal of 10 µs is missed |
| [Snapshots by an undo log](snapshots-by-undo-log.md) | The reader copies columns while the writer keeps old values | A seal's pause from 0.33 s to under 0.05 | Each writer of a slot must call `keep` |
| [The order of a target's instances](order-of-instances.md) | no answer depends on which instance a shard lists last | gates that start at different times agree | a few more series read while a run is awaited |
| [Extra turns after a bad deploy of the whole fleet](extra-turns.md) | The dealer fills a window of open slots while no worker lags | The last decision from 150 to 17 s, on virtual time | The dealer waits for the arbiter ten times a second during a backlog |
| [Dating a long query in two steps](dating-a-query-in-two-steps.md) | Questions about old scrapes wait until the earliest date calls for them | Half the server's work, with one exporter | 10 to 20% more if a series is overdue |
| [Checking teams, waits, retries and incidents](checking-teams-waits-and-incidents.md) | Judge them from the manual. Take an incident's members as read, and check its hosts against the evidence | An independent judge for four features, which found a crash of every gate | Incidents' orders are judged only where each round was read. Three checks are more lenient |
| [A delay that is no queue](a-delay-that-is-no-queue.md) ([partly replaced](#replaced)) | Ask about five beats at once; a wider aim for gates with time to spare; patches go ahead | 1.5 to 6.0 million events a second in the model | About 9 s more of stale votes after a pause in an overload |
| [A late gate catches up](a-late-gate-catches-up.md) | An only decider runs in the commons' process, and several stay awake while their gate is late | A slowed zone's lag stays under 0.25 s, where it grew without end | Polling, in a late zone |
| [Asking the gates how busy they are](asking-the-gates-how-busy-they-are.md) | A delay counts as overload only if the zone's busiest stage is rarely idle | Gateways no longer refuse work beside idle gates | About 150 lines, and 5 µs a wait |
| [The waits of a patch](the-waits-of-a-patch.md) | Patches leave off the grid and the beat, and the gates that mark answer them | An answer takes 142 ms, from 225 | More writes at the leader |
| [A shard's cost in a large fleet, and the arbiter's](a-shards-cost-in-a-large-fleet.md) | Prefetch for a series' first sample, and count only the polls that a silent worker could change | A cold shard's fold takes about half the time | It does not account for all that separate machines showed |
| [What a worker can leave out](what-a-worker-can-leave-out.md) | Reseat a worker only when live services move, and spare calls that seldom decide | 46% of a worker's profile at thirty times; 11.9 to 10.9 calls an action | Decisions take 0.03 s longer on average |
| [What grows for hours](what-grows-for-hours.md) | Count each structure's growth, and pack the targets that are dormant | Growth is each service's bounded history | The index of decisions never levels off |
| [Reading another decider's targets](another-deciders-targets.md) | A decider asks for another's rollbacks in the rounds in which they matter | Bug 3720 ends: a redeploy resets alike in every layout | One more exchange in such a round |
| [Earning trust: selectors, shadows that climb, and the report](earning-trust.md) | Modes take selectors, shadows climb ladders, and a report counts what they would have done | A way from shadow to live, a rack at a time | Selected modes are copied into shadows' rows |
| [Tracing the checker's disagreements](tracing-the-checkers-disagreements.md) | Keep each disagreement as a record, and trace it to the gate or the checker | Two bugs of the gate mended, and false alarms ended | The checker allows more in those cases |
| [The clocks of several load machines](load-machines-clocks.md) | Measure the load machines' clocks every 5 s | The checks allow only the measured error | A record with over 0.25 s is refused |
| [Faults at size](faults-at-size.md) | Inject faults at ten times, on separate machines | What one host cannot show | A borrowed cluster |
| [Judging a long run](judging-a-long-run.md) | Remove the checker's work that grew with a run's length | 41 minutes at 0.3 of the brief's size are judged in 12 | The full hour has not been run |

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
| [Retention](retention.md) | Delete whole segments that nothing needs | Disks stay level | `why` loses old samples |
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
| [Changes at the gateway](changes-at-the-gateway.md) ([partly replaced](#replaced)) | Learn names lazily, and log changes in bursts, which the next entry replaced | At 100 a second, 1.37 cores and not 1.60 | Acknowledgement p99 from 29 ms to 66 |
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
| [Copies of one reading](copies-of-a-reading.md) ([partly replaced](#replaced)) | Know an unlabelled HA pair by its alternating gaps, and a rule by its missing labels | Two scrapes no longer pass for three | Two set-ups still look like a faster scrape |
| [Variants](variants.md) | Tell series apart by their other labels | A healthy disk no longer hides a failing one | Two kinds of sender need `scrape_interval_s` |
| [Starting replicas](starting-replicas.md) | Start from the gate's present fold | No worker checkpoint, and no replay | A zone's beliefs descend from its gate |
| [A head start](head-start.md) ([partly replaced](#replaced)) | Reason before the action is admissible | With an instant log, p99 from 3.4 s to 2.1 | Calls an action from 6.8 to 10.7 |
| [A second group](head-start.md#the-last-1-a-second-group) | Five more replicas join when a symptom fires before the votes are in, and the owner's start later | With an instant log, actions over 1.95 s from 1.44% to 0.48% | 10% more calls in a storm, though 5% fewer otherwise |
| [Repairing beliefs](repairing-beliefs.md) | Share beliefs about evidence, never conclusions, and let the log decide | With damaged checkpoints, wrong actions from 380 of 791 to 0 of 803 | A 208 KB view every 5 s, and no gain without damage |
| [Excusing a deploy](excusing-a-deploy.md) | Three noes that name a cause pause a deploy's window, in the target's standing | One page for an outage, and a hidden bad deploy is judged when it ends | Acting takes three ayes once any replica names a cause |
| [A real model](a-real-model.md) | The model gives a yes or no and one suspect, and nothing else | No declared rule breaks under a random or persuaded model | Only a 135M model was run |
| [Weighing causes](weighing-causes.md) | Likelihood ratios from eight bits a series, and a sequential test | One rule for 15 services and for 40,000 | The priors were chosen, not learnt, and no rival was built |
| [Holding and sharing votes](holding-and-sharing-votes.md) | Ask at once, hold the vote until guilt is knowable, and make one call for each culprit | Waiting for witnesses hides the call | A rollback waits for a quiet dependency to report |
| [Spikes](spikes.md) | Reason ahead from the shortest run that noise rarely makes | With 1% of samples spiking, from 50 calls an action to about 12 | Under noise a host gets less of a head start |
| [What only `up` can tell](senders-with-no-up.md) | No guess stands in for `up` | Two histories for each such bug | They stay open |
| [One watch for every process](watching-for-hangs.md) | A parent counts each loop's beats, and asks the kernel why they stopped | Every hung process is replaced, and a starved one is not | Two wake-ups a second |
| [Refusing by lag](refusing-by-lag.md) ([replaced](#replaced)) | Gateways limit what the gates have yet to fold | On two cores, 494 missed actions became none | In an overload, samples are refused for up to 15 s |
| [What receivers have](what-receivers-have.md) | Keep what may be open, and check each message before and after it leaves | No stale trigger or lost resolve | 4,000 pages take 5 s, not 2.5 |

## Speed and scale

| entry | decision | gained | cost |
|---|---|---|---|
| [Frames](frames.md) | Parse once, look names up by hash, and pack decimals as columns | About 90 bytes an event become 4.7 to 5.2 | An unknown name passes for a known one about once in 10^13 |
| [JSON at the top rate](json-in.md) | Keep msgspec, and turn its events into columns in one pass in C | A gateway's cost from about 1.4 µs an event to 0.9 | One kernel looks into Python's objects |
| [The cost of a request](cost-of-a-request.md) | Cut wake-ups, and stop where more would delay decisions | Events a CPU-second from 15,500-18,600 to 25,600-26,600 | 8% left unsaved, and followers' p99 from 32 ms to 39 |
| [Flat memory](flat-memory.md) | Shrink a finished action to what a rate rule asks | An hour of actions in 15.9 MB, not 40.5. A machine of 0.1.0 grew 8.7% from minute 15 to 60 | 0.2.0's is smaller but grows 9.8%, against a goal of 10%, as bounded state fills and the allocator keeps pages |
| [A compact world](compact-world.md) | Keep the inventory as arrays | 278 MB a process at 400,000 services, not 594 | A policy change decodes the inventory again |
| [Overload](overload.md) ([partly replaced](#replaced)) | Stop lag from making work, hold evidence back past a window of unfolded events, and let modest senders pass | A storm at ten times the size, which never ended, was decided with a p99 of 11 to 12 s. Beside a flood, the fleet's slowest acknowledgement from 27 s to 6.5 | The surplus waits with its senders |
| [The ceiling](ceiling.md) ([partly replaced](#replaced)) | Keep one gate and one log, and make the gate cheaper | With cheaper deciding, the kernels and a smaller window, that storm's p99 fell to between 3.4 and 4.9 s | It missed its goal of 4 s in two runs of three, and took 11.5 on slower machines. Text stayed under 1,000,000 a second, where a rival took 3,700,000 |
| [The feeder](feeder.md) ([partly replaced](#replaced)) | Deal workers' events beside the gate, in a process that was idle | That storm's p99 to between 2.3 and 2.6 s, and to 3.0 with the leader losing power | Each member decodes the log twice, and members must be upgraded first |
| [The cost of deciding](cost-of-deciding.md) ([partly replaced](#replaced)) | Look a need up once, and keep one gate | About a third less time to replay a storm, with the same decisions | A cache of a storm's look-ups, and 5 to 10% more memory in the gate |
| [Native kernels](native-kernels.md) | Fold, unpack, pack and deal in C, built by a compiler from PyPI | Work other than deciding from 614 ns an event to 236-272 on a busy host, against an aim of 50 | A build step, and 3 µs for each sample of a flapping series |
| [Placement](placement.md) | Zones move groups in turn, and borrow gates | A group loses one vote at a time, and a zone outlives its log member | Borrowing adds a quarter to the other gates' feeds. In 0.1.0, 100 machines were twice as slow as 25 |
| [Real partitions](real-partitions.md) | Tell an undo's level when it changes, and forget it | 1, 2 and 64 partitions decide the same; 60,000 new hosts cost 0.9 s, not minutes | Production still runs one, and a storm's profile is flat |
| [Rounds in the log](rounds-in-the-log.md) | Let writes in once a round, with its tick in the same sync | A fifth to a half off the log's CPU | An acknowledgement takes about 15 ms longer |
| [A lean arbiter](lean-arbiter.md) ([partly replaced](#replaced)) | Plain counts, kept plans, named states and one `ask()` | 30 to 40% off a decision, and 30% off a patch | It is still over its budget of 450 µs |
| [Cheaper workers](cheaper-workers.md) | Summaries, witnesses and quorums in C, and compressed traces | 0.65 of 0.7.0's CPU, and half the bytes a vote | The rules of a summary and of a reading are in C |
| [A cheaper gateway](cheaper-intake.md) | Read plain JSON Lines straight into columns | 16 to 30% off a request | A second reader of JSON, tested against the first |
| [A harness for ten times](harness-at-ten-times.md) | A harder storm, and a load that builds the fleet once | 0.25 GB a load process, not 0.9 | The burst takes 6.8 cores to send |
| [A faster checker](a-faster-checker.md) | Reread no samples, and share the replay among processes | The load of ten times is judged in 222 s on four cores | A record with orders or edits still uses one process |
| [Rounds in the gate](rounds-in-the-gate.md) | Decide only where a tick or an order ends a round | A few points a second at which shards can meet the arbiter | One more epoch before a bad entry is set aside |
| [The cut](the-cut.md) | A gate is a dealer, shards, an arbiter and a history, which meet only in messages | A gate can use several cores | One process costs more than before |
| [Slices](slices.md) | A slice is an ordinary `World` with numbers of its own | Dealing at ten times takes half a core | An action on hosts that reads instances gets one shard |
| [An outline for the arbiter](an-outline-for-the-arbiter.md) | Feed the arbiter only the facts that rules ask about | 10 MB in place of 33 | A second form of the inventory |
| [The history's view](the-historys-view.md) | Answer reads from the marks' own rows | Reads never reach into the arbiter | Up to 5% in one process |
| [The arbiter alone](the-arbiter-alone.md) ([partly replaced](#replaced)) | Skip the levels that can move nothing | 435 to 469 µs a decision | One core does not hold a hard storm at ten times |
| [Seals without a pause](seals-without-a-pause.md) | Parts under a manifest, read while the fold goes on | A pause of 20 ms, from 300 | No less CPU |
| [Workers with slices](sliced-workers.md) | A feeder cuts slices, and workers publish what fails | The busiest of 8 costs 0.28 of a whole worker | Eight cost twice what one does |
| [A gateway's names at ten times](names-at-ten-times.md) | Send a catalog's growth as a change | 0.2 s, from 2.6 | An edit of signals still sends it whole |
| [Cold code](cold-code.md) | A short path for plain requests, and rounds of 40 ms | Gateways take a fifth less | Acknowledgements take longer |
| [Intake at ten times](intake-at-ten-times.md) | Several gateways on one port, and limits that follow the fleet | Intake can use several cores | Bounds are for each gateway |
| [Ten times, live](ten-times-live.md) | Run larger fleets on one host, and then on separate machines | What gives out next is known | Single runs |
| [Rows that hold less](rows-that-hold-less.md) | A row has a trace only if a rollback reads it | 360 bytes, from 520 | Nothing under the default policy |
| [Rivals to free shards](rivals-to-free-shards.md) ([partly replaced](#replaced)) | Shards run ahead of one arbiter | No round waits for its slowest shard | One arbiter is the next limit |
| [The roofline](roofline.md) | Measure against a skeleton of the data path | The costs are known: passes, rounds and requests, not events | 17 times the skeleton's CPU, and only one small gain so far |
| [A cheaper `World`](a-cheaper-world.md) | Add the first inventory by columns, after choosing the shards | A first start at ten times from 94 s to under 60. Patches at about half | An epoch can still pass 0.1 s |
| [Cheaper dealing](cheaper-dealing.md) ([partly replaced](#replaced)) | Resolve each stale name once, and deal rows in C | With stale names, a dealer from 1.88 cores to 0.50 | The feeder still repeats the dealer's work |
| [Names in C](names-in-c.md) | A gateway's tables outlast growth, and take unknown names | With 3% unknown, an event from 4.0 µs to 0.42 | Each gateway has its own |
| [Cheaper shards](cheaper-shards.md) | Judge well services at a glance, and read a need only if it could have changed | 0.69 of the CPU in a storm | In an outage, scraped versions are read in turn |
| [One shard of five](shards-at-ten-times.md) | Specialize the fold for plain events | 7% in a storm | Nothing gained ordinarily |
| [The fold's roofline](the-folds-roofline.md) | Prefetch in batches, and pass over calm conditions | A quarter less, and far more with many conditions | Still 4 to 5 times its floor |
| [Packed rows](packed-rows.md) | Pack each row by itself | A seal needs a fifth of the memory | A live row is still 520 bytes |
| [Seals out of storms](seals-out-of-storms.md) | A storm puts a seal off, by 30 s at most | Its CPU is not spent at the peak | A restart has more to replay |
| [A straight path through the arbiter](a-straight-path-through-the-arbiter.md) ([partly replaced](#replaced)) | Shorten the common life of an action | 0.65 of the CPU | It only just holds a hard storm at ten times |
| [Passes and marks](passes-and-marks.md) | Two routine rounds share a pass | A tenth of an ordinary gate | A routine round waits for the next |
| [Leaner workers](leaner-workers.md) | Look, survey and wake less | About a third less CPU | A call starts 40 ms later |
| [The log at ten times](the-log-at-ten-times.md) | Fewer questions and rounds, and a local socket | A follower's peak from 0.6 of a core to 0.4 | The leader gained little |
| [The chain](the-chain.md) | Take a patch's answer from any gate, and end haste when answers are slow | Not measured apart | A patch still waits for two commits |
| [An ordinary day](an-ordinary-day.md) | Huge pages, and less that is kept for nothing | About 0.1 of a core | 700 MB would need fewer interpreters or smaller rows |
| [Lag must not make work](lag-must-not-make-work.md) | Judge a slot again only when two of its voters' machines are fresh | With slowed arbiters, 2 actions missed or escalated in place of 109 | The arbiter is hardly cheaper when it is not behind |
| [Marks between rounds](marks-between-rounds.md) | Sync marks as soon as two members' have come | A change's p99 in a hard storm from 0.42 s to 0.30 | The logs take 0.70 cores in place of 0.63 |
| [A decision's hops](a-decisions-hops.md) | A deciding vote ends the gate's lull, and workers follow the gate's beat | The median action from 37 ms behind 0.7.0 to 1 | Ordinary CPU was not lowered |
| [Beside VictoriaMetrics](beside-victoriametrics.md) | Keep the gateways as they are | About 0.3 s from a sample to its webhook at p99, against over 4 | 10 to 25% more CPU than the rival at one incident a second, and 44% at five |
| [Memory over hours](memory-over-hours.md) | Pack what has not changed for 90 s | In a replay, a gate and a worker grow 134 MB from minute 15 to 45, in place of 198 | 1.2% of CPU, and memory is still not level |
| [Where the time goes](where-the-time-goes.md) | Measure each phase and each machine before the redesign | The order of the limits: the arbiter, one member's link, and the answers to patches | At ten times a hard storm is 7.5 times its limit |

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
| [Labels of a series](labels-of-a-series.md) | Every series keeps its labels | `where`, parameters from labels, and trying a new signal | Intake costs more |
| [Rates, patterns and queries](meters-and-queries.md) | A rate is a table in the fold, and Prometheus answers queries | No recording rules | Only the leader sends queries |
| [Conditions of runbooks](conditions-of-runbooks.md) | Keep them in the row's machine, in C | A quiet series runs no Python | A slower fold |
| [Outcomes and ladders](outcomes-and-ladders.md) | Judge each action once, in the arbiter | A cured host is not restarted again | About 100 µs an action |
| [Items](items.md) | Label parameters and instances are items within one need | Slots and votes stay as they were | One dismissal covers a target's items |
| [Windows](windows.md) | The zone's data goes in the log | Members cannot disagree on local time | A zone's new rules need a new policy |
| [Explaining a target](why-a-target.md) | Ask its shard and the history | `why TARGET` | It waits for a gate that is behind |
| [Searching the history](searching-the-history.md) | An index outside the seals | A target's last 20 decisions in 30 ms, among ten million | 120 MiB in each gate at that size |
| [Holds by selector](holds-by-selector.md) | Match a target when it is judged | A hold costs the same on 100,000 hosts as on 1,000 | Selectors that only exclude are tried one by one |
| [A console for on-call](console-for-on-call.md) | Search, and a page for each target | Its jobs work on a phone and by keyboard | Two small libraries are shipped |
| [Doctor](doctor.md) | Probe from the machines that make the calls | Nothing is added to an event's cost | A password that is checked only on POST passes |
| [Example runbooks](example-runbooks.md) | Test the shipped files against a real Prometheus | 18 of 20, and a starter policy | Their commands are never run |
| [The Helm chart](helm-chart.md) | Workers add themselves | They scale like any other pods | It has run as processes, and never on kubelets |
| [Receivers](receivers.md) | The arbiter routes each message, and the log says who has taken it | Teams get only their own pages | Over 20,000 waiting notices, the oldest are dropped |
| [A runner for commands](a-runner-for-commands.md) | A separate webhook server, which syncs an attempt before it starts the command | Nobody has to write a correct webhook | An attempt whose runner was killed is `unknown` |
| [An actuator for each kind](an-actuator-for-each-kind.md) | Name actuators in the settings, and let a kind name one | Scripts beside Kubernetes | A kind is in shadow while its actuator is unset |
| [The backtest](backtest.md) | Read Prometheus's history as if it had been sent | A policy can be tried before any evidence is stored | A week takes minutes, even for a small fleet |

## Knowing that it works

| entry | decision | gained | cost |
|---|---|---|---|
| [The baseline](baseline.md) | Tag the first whole system, and measure it before tuning | It showed that 4.4 s of a 4.46 s p99 was the reasoner | Its first figures are single runs on a busy host |
| [The benchmark](benchmark.md) | Open-loop load that counts every stalled tick, with half the incidents on busy series | A 2 s stall shows as a p99 of 1.82 s, where counting batches hid it | 1.2 cores at 2.95 million events a second |
| [Chaos](chaos.md) | A checker that shares no code with the gate | It found a livelock, and a mute follower that stayed ready | 6 µs an event to judge, [since halved](tests/audit.md#the-checkers-speed) |
| [Simulation](simulation.md) | Run the real drivers on a simulated event loop, and the log alone too | Ten bugs: one in durability, and one that lay in no core | 4 to 10 CPU-seconds a system seed, against an aim of 0.3 to 0.5 |
| [A checker for any policy](checking-any-policy.md) | Keep whole histories, where the product keeps four samples | Random policies found faults in the gate on their first day | 96 CPU-seconds to judge a storm, not 70, and some narrow doubts |
| [Repairs in the chaos run](chaos-repairs.md) | Wipe, fill, copy and restore real machines | Eight planted bugs caught | Disasters run under a lighter load |
| [Simulating disasters](simulating-disasters.md) | Real supervisors, and `recover` on real files | Faults in `recover`, the manual and the checker | No checker after a restore |
| [Membership](membership.md) | Change machines with the operator's commands while they crash, and rotate keys to shut one out | Five bugs fixed, among them a stall every 2 s after a replacement, and a replacement that hung | A rotation takes three rolling restarts |
| [Noise and rollouts](noise-and-rollouts.md) | Hash each sample's noise, and roll out named instances | The benchmark shows 0.5.0 failing | Its figures cannot be compared with earlier ones |
| [Checking instances](checking-instances.md) | Keep every instance's whole history, and remove three allowances | A second method for every rule on versions | Some answers are left open where the rules can be read two ways |
| [Checking runbooks](checking-runbooks.md) | Judge each construct from the contract, and plant a bug in it | Six of the gate's bugs | Queries and receivers are not judged |
| [Scoring outages](scoring-outages.md) | Judge guilt by the checker, on shapes that were held back | Rates of innocent rollbacks and of misses, with each part turned off | Most of it runs in one process, in virtual time |
| [Faults at ten times](faults-at-ten-times.md) | Ask on separate machines what a fault costs | Power cuts and a size that one host cannot give | A borrowed cluster |
| [The figures of 0.8.0](figures-of-0.8.0.md) | Measure and check the release | What holds is known | Mostly single runs |
| [An hour of random faults](an-hour-of-faults.md) | Run `chaos` for an hour | It showed that memory grows, and that members rejoin more slowly with age | It failed at minute 46 on a slow rejoin, and the other promises got no verdict |
| [A slow part beside a dead one](slow-parts.md) | Starve and kill each part before a storm | With a starved leader, p99 from 16.6 s to 3.5 | A starved or narrow leader is still worse than a dead one |
| [Twice the load](twice-the-load.md) | Overload a cluster on a few cores, and stop it | Nothing acknowledged was lost | Nothing paces patches, so a resume can take 40 s |
| [Growing under load](growing-under-load.md) | Go from 5 machines to 15 and back, and double the fleet | Every promise kept, with no change to the system | The added services sent nothing |
| [Upgrading under load](upgrading-under-load.md) | Upgrade ten machines from 0.7.0, and cut the upgrade short | Nothing lost or repeated | No action for 13 to 28 s on a crowded host, against a goal of 15 |
| [A manual that teaches](the-manual.md) | Rewrite it for a user, and leave the inner rules to the source | About half the words, and a glossary | Maintainers find the finer rules in docstrings and here |
| [A harness for a hundred times](a-harness-for-a-hundred-times.md) | Read back an outline and a sample, and replay slices beside the load | The same verdicts with no process reading all events, and no copying by hand | Runs with orders or restores must still be read back whole |

## Replaced

These designs are gone, wholly or in part. Their entries keep the reasons and the mistakes.

| entry | replaced by |
|---|---|
| [The support rule](support-rule.md), and most of [a head start](head-start.md) | [Honest votes](honest-votes.md) |
| [Checkpoints](checkpoints.md), [Lost history](lost-history.md) | [Seals](seals.md) |
| [Rules version 2](rules-version-2.md) | One set of rules, and [a migration](migration.md) |
| [Changing a threshold](changing-a-threshold.md), [Retraction](retraction.md) | [Reorder buffers](reorder-buffers.md) |
| [The gate's fold](gate-fold.md) | [Every sample in C](conditions-in-c.md) |
| [Vetoes](vetoes.md) | Holds, in [the arbiter](partition-and-arbiter.md) |
| [Refusing by the gates' lag](refusing-by-lag.md) | [One admission controller](one-admission-controller.md) |
| [What an absent target still says](absent-targets.md) | [Two stories of a missing target](two-stories-of-a-missing-target.md) |
| The window of unfolded events in [A gate that is behind must be able to catch up](overload.md) | [One admission controller](one-admission-controller.md) |
| The guess at the scrape interval in [Copies of one reading](copies-of-a-reading.md) | [What is one reading, and how old](what-is-one-reading.md) |
| Following a move with no `up`, in [One table for succession, which reads `up`](one-table-for-succession.md), [A moved exporter, or a second one](second-exporters.md) | [Only `up` proves which exporter speaks](only-up-proves-an-exporter.md) |
| The bursts in [A changing fleet, as the gateway sees it](changes-at-the-gateway.md) | [What a change of the inventory costs](cost-of-a-change.md) |
| The runs of moves in [Ten thousand patches a second](ten-thousand-patches-a-second.md) | [Moves without decoding](moves-without-decoding.md) |
| The gate of one process, for large fleets, in [What gives out first](ceiling.md), [The cost of deciding](cost-of-deciding.md) | [The cut: a gate as a dealer, shards, an arbiter and a history](the-cut.md) |
| The single arbiter in [A leaner arbiter, and a cheaper fold](lean-arbiter.md), [The arbiter alone, at ten times](the-arbiter-alone.md), [A straight path through the arbiter](a-straight-path-through-the-arbiter.md), [The rivals to shards that run free](rivals-to-free-shards.md) | [Deciders](deciders.md) |
| Sending each event, for large fleets, in [The feeder](feeder.md), [A cheaper dealer and feeder](cheaper-dealing.md) | [Shards and workers pick their own rows](picking-rows.md) |
| Sharing a log with 0.8.0, in [Two releases, one log](two-releases-one-log.md) | [A release shares a log only with the one before it](one-release-back.md) |
| The guess that gates are far, in [A delay that is no queue](a-delay-that-is-no-queue.md) | [Asking the gates how busy they are](asking-the-gates-how-busy-they-are.md) |

## Bugs

Each bug has a file here, named `bug-NUMBER-short-name.md`, and [Known issues](../docs/known-issues.md) lists those that are open.

The families of bugs that 0.10.0 ended, each by one rule:

| entry | rule | gained | cost |
|---|---|---|---|
| [What a start keeps](what-a-start-keeps.md) | Copy all open segments before a disk in doubt loses a byte, and have `recover` read the copies | Seeds that lost entries to a start: from 37 of 60 with the first trial to 0 | Room for one more copy of the open segments |
| [Refusals after an outage](refusals-after-an-outage.md) | Only `"fenced": false` clears a refusal in a log that was away | A restored cluster stops at a refused fence, whatever the words | A webhook without the field stops the cluster once after each outage |
| [One release back](one-release-back.md) | Share a log only with the last release, and shut older ones out at the link | No guards for 0.8.0's habits, and no scrape counted twice | An upgrade from 0.8.0 or earlier stops every machine |
| [A person's word](a-persons-word.md) | A restraint ends only by a later release, its full time, or a recovery with no departure | Nine bugs end, and the list of debtors goes | A veto needs a `release` after a departure, and outages prolong holds |
| [Limits that limit](limits-that-limit.md) | Caps follow from what a kind does, budgets count items, and brakes take `per: rack` | Drains with no rule take 6 of 40 hosts, not 40, and a dead zone is left alone | A policy that wants no cap must say so |
| [What is one reading, and how old](what-is-one-reading.md) | The interval is declared or discovered, and a series whose lag shrinks is unknown | No run of copies, and no action on a backlog | Two minutes' wait until an interval is set; 15 s once for a late sender |
| [Only `up` proves which exporter speaks](only-up-proves-an-exporter.md) | No guess stands in for `up` | No wrong undo or blame without it | Without `up`, moves and alerts' ends page |
| [A rollback is the true one, or none](the-true-rollback-or-none.md) | Where two stories give one log, page in time and name the missing input | No wrong rollback from undated or late notices, or from cycles. Rollbacks after long outages: 70 of 200 late, now 0 | Undated notices and cycles that fail at once get pages in place of rollbacks |
| [Drills and incidents](drills-and-incidents.md) | Each episode of a page has its own incident, the operator declares a drill, and a shadow pages nobody | Nine bugs, and a page for dead members | One flag, new alert names, and four more events for each incident |
| [Two stories of a missing target](two-stories-of-a-missing-target.md) | Log a subject with and without its missing targets, and obey both | No last host, hold or budget rests on a guess | Such edits wait up to ten minutes. A partial list takes about a quarter more CPU |
| [Leaving alone what is not ours in Kubernetes](leaving-alone-in-kubernetes.md) | Look up what a template needs, and heed cordons, marks, heartbeats and the cluster's UID | Eight wrong or silent actions | More rights, a request for each call, and pools need a label |
| [Queries, and whose series it is](queries-and-whose-series.md) | The fold keeps each series' clusters, and a host's sum counts its series | No action on another cluster's fault, and no recovery by a vanished disk | 6 to 14 ns a scraped row; a GET-only proxy no longer carries long queries |
| [Teaching the checker the rules of 0.10.0](teaching-the-checker-the-rules-of-0-10-0.md) | Teach it from written rules, and trace each disagreement before changing either side | Eight disputed histories settled, and three faults of the gate found | 1,094 actions required for 1,099 on 81 histories. A run with a long backlog takes longer to judge |
| [Files as people write them](files-as-people-write-them.md) | Refuse a repeated key, a padded rack and a respelt number | Nothing in an inventory or order is dropped in silence | 5 µs a patch |
| [Living within a model's tokens and width](a-models-limits.md) | The default budget follows the fleet, and a machine orders its calls and narrows its window when the server jams | A model acts all hour, and a narrow one recovers from a storm | A higher default bill, and a storm's last needs wait longer |
| [Plain names, and three packages](plain-names.md) | One script renames about 300 classes to the field's words, and moves the harness and the code for old releases into sibling packages | No two public classes of the product share a name. Digests, stored data and the API are unchanged | Earlier patches no longer apply, and `git blame` must skip one commit |
| [Stored logs](stored-logs.md) | Keep logs' entries, with transcripts of their decisions, actions and pages in the API's terms | A baseline for the gate's redesign: 373 logs take 94% of the arbiter's branches, and expose 36 of 37 planted bugs | 3.5 MB, and 125 CPU-seconds of tests |

Redesigns and checks that came of them:

- [What an absent target still says](absent-targets.md) ([replaced](#replaced))
- [No one machine's clock dates evidence or times a hold](agreed-time.md)
- [One table for succession, which reads `up`](one-table-for-succession.md) ([partly replaced](#replaced))
- [Rollbacks beside 0.8.0, after the fixes of verdicts](rollbacks-beside-0-8-0.md)
- [Workers go by the gate's surveys](workers-go-by-the-gates-surveys.md)
- [What the fixes of 0.9.0 cost](cost-of-the-fixes-of-0.9.0.md)
- [What the fixes of 0.10.0 cost, and what they were checked against](cost-of-the-fixes-of-0.10.0.md)
- [One guard for evictions](one-guard-for-evictions.md)
- [A record for each person's word](a-record-for-each-persons-word.md)
- [Dating a query's answer, and who asks](dating-a-querys-answer.md)
- [Episodes own their steps, and shared effects have one account](episodes-and-shared-effects.md)
- [Labels in every batch](labels-in-every-batch.md)
- [Partitions that do not affect one another](pure-partitions.md)
- [Tuning that was left out](tuning-left-out.md)
- [Two releases, one log](two-releases-one-log.md) ([partly replaced](#replaced))
- [A series that fired owes a healthy run](a-debt-of-a-healthy-run.md)
- [Why the same storms required fewer actions](fewer-required-actions.md)
- [A ledger of versions](a-ledger-of-versions.md)
- [Partial lists of Prometheus's targets](partial-target-lists.md)
- [A permit before each effect](permits.md)
- [What 0.7.0's fixes cost](cost-of-0.7.0.md)
- [The testers' leads on causes and votes](leads-of-causes.md)
- [Rations of work](rations.md)
- [Fences that fall with time](fences-that-fall.md)
- [Holes in a service's history](holes-in-a-history.md)
- [Labels that disagree about the subject](labels-that-disagree.md)
- [A moved exporter, or a second one](second-exporters.md) ([partly replaced](#replaced))
- [Checking the rules that 0.8.0 changes](checking-the-rules-of-0-8-0.md)
- [A verdict on each failure that 0.6.0 admitted](admitted-failures.md)
