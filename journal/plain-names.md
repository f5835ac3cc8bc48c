# Plain names, and three packages

## The problem

A model-run review of 0.9.0 found sound layers, written in a private language. A `Foreman` sent `Errand`s to a `Crew` and waited for a `Fall`. A newcomer had to open each file to learn that these are a follower, requests, child processes and a failure.
Other names had too many meanings. `Answer` named seven classes, and `Table` and `Reading` six each, so a search for one found them all. And 25,000 lines of test harness lay inside the product's package.

## The rule

A class is named for what it is, in the field's words. No two public classes of the product share a name. Where several did, the one that the API or a stored record uses keeps it.
Nothing that another program or another release can see changes.

A script (`apply.py` under experiments/renames, deleted in the commit after it ran) made the whole change in one commit, from tables. A branch with these edits would have conflicted with every fix that was under way, while a script runs on whatever the code has become.
Entries in this journal from before that commit keep the old words. Only their paths change, and the tables below translate the rest.

## The packages

| was | is | why |
|---|---|---|
| `galewatch.lab` | `galewatch_lab` | It is a harness. It stays installed, since `galewatch demo` and `bench` are public |
| `galewatch.cli.lab` | `galewatch_lab.cli` | Otherwise the product would import the harness. The list of commands already loads each one by name |
| `galewatch.lab.replay` | `galewatch.backtest` | `galewatch policy test` is part of the product |
| `galewatch.gate.upgrade` | `galewatch_compat` | All that opens old releases' data is in one package |
| `galewatch_0_5_0` | `galewatch_compat.release_0_5_0` | The same. It is copied from git again under its new name, so its checksum changes |

`galewatch_compat` is not simply above or below `galewatch`. Its adapters build today's state, so they import the gate's core, and the gate's server calls them. There were three choices:

- Move only the frozen release. The packages then import one way, but old releases are still opened in two places.
- Put the frozen release under `gate/upgrade/`. That is one place, but a whole copy of 0.5.0 would lie inside the gate.
- Move both, and keep the layer that the adapters had. This was chosen. One import contract lets only `gate.server`, `node`, `recovery` and the harness import the package. Another forbids it to import any of those, or anything above them.

## What was kept

| kept | why |
|---|---|
| Names in the OpenAPI description, such as `Tally`, `Check`, `Wanted`, `Window` and `Successor` | msgspec names a schema after its class, and generated clients name their types after the schemas |
| The Python client's `Batch` and `Stored` | Users import them. The log's two classes are renamed in their place |
| Records, such as `Change`, `Request` and `Follow` | Their tags are stored, and a request's receipt holds its class's name |
| The tags of eight Raft messages, and the stored fields `level` and `trials` | Each is pinned, as in `tag="Canvass"`, since 0.9.0 shares the log in mid-upgrade. Messages among one gate's own processes need no pins |
| `crew` for a machine's workers, `bulletin` between workers, `portrait` and `upheaval` | Each is a field of a record or of a call between machines. A pin at each would have cost more than the word |
| `kinship` | Checkpoints store it as a column's name |
| Look-alike, order, seal, mark, trouble and set aside | The manual and the pages use them |
| Dealer, commons, shard and decider | The next design is written in these words |
| `one` and `its` | Only a reader can tell what each of about 1,800 such variables holds |
| `debtor` in C | The class of that name is gone. The word belongs with the flag `OWES`, and should change with it |
| Classes of the harness that share a name with the product's | The checker has its own `Decision` and `Policy` on purpose |
| Tests' own names, and everything in `experiments/` and `tests/formats/freeze_0_*.py` | Pages cite tests by name. Those scripts run with the code of earlier commits |

## What was tried

- **Replacing words in the text** serves for `Foreman`, and not for `Answer` or `Table`. So LibCST resolves each class through the file's imports. Rope was not tried, since it renames one name at a time and this change has over 300.
- **Variables cannot be resolved in that way,** because tests have no types. Each word has a pattern of paths instead. The first patterns missed helpers that one test imports from another, and `gate.shard.seen` in an executor's test. Now an imported name follows the module that defines it, and an attribute of `gate` or `shard` follows the gate.
- **They also reached too far.** A test of 0.4.0 reads `seen` from the frozen release's gate, which keeps its names. And a guard that skipped the frozen release by `0_5_0` also skipped every test with that number in its name.
- **mypy found those three,** when it was run on the tests before and after, with `--check-untyped-defs`, and the two lists of unknown attributes were compared. That covers the tests of real processes too.
- **An expected failure hid a fourth.** The checker's `Scene` has a `seen` of its own, which was renamed in one known bug's test, and that test failed as expected. mypy found it too, so the script now makes that comparison itself.
- **Renaming `kinship` changed stored data, and no test in process noticed.** It is a column of NumPy's and C's records, and I guessed that only the columns' bytes are stored. A checkpoint also stores their names. Digests and decisions stayed the same, and only the comparison of checkpoints' bytes showed it. So the word stays, and the script changes no string that is only a word.
- **Planted bugs are patches to the source's text,** and the formatter moves line breaks when names grow. So the script plants each bug in a copy, renames the copy with the rest, and takes the patch from the difference. It then checks that each patch gives the same syntax tree as its copy.
- **`ruff format` does not break docstrings, comments or strings,** so the script refills those that have grown too long.
- **A word in prose may be a verb.** "A gate that starts outlines its world" became "inventory summaries its world". So words like `fall`, `stay` and `force` change only in code.

## The proof

The script stops if a table's entry matches nothing, if a new name is taken, or if a test gains a name that mypy cannot find. It also compares the tags and encoded fields of every struct, dataclass and enum, the OpenAPI description and the policy's schema.
These checks were made on copies of the repository, before and after the script:

| check | result |
|---|---|
| 16 stored logs, of 27,680 passes and 532 decisions, each folded whole and in two shards | The same digests, rows, decisions and checkpoint bytes |
| Seed 0 of the simulator's `log`, `system`, `upgrades` and `restores` | The same fingerprints |
| 11,771 tests in process, once | Four failed because two discovery tests and the test of page keys hold a class's name in a string. The script now edits those. A fifth failed before the renames too |
| The folders of 0.5.0 and 0.9.0, on real processes | They open |
| 78 planted bugs | All fit, and 13 have new text. They were not hunted again |
| A wheel, installed apart | `galewatch bench ordinary --scale 0.02 --duration 10` keeps its promises |

The script takes about three minutes on four cores, and changes 1,200 files.

## The cost

`git blame` needs `-C` or `--ignore-rev` to see past the commit, and patches that were made before it no longer apply. A benchmark that imports the product's classes, as `benchmarks.replay race` does, cannot load a checkout from the other side of the commit. Loggers are named after modules, so those that moved have new names.

## The names

Modules are given as they were, under `galewatch`.

### Private words: 68 classes

| was | is | module |
|---|---|---|
| `Acquittal` | `ClearedSurvey` | replica.causes.suspects |
| `Act` | `ActionRecord` | gate.state.actions |
| `Agenda` | `ArbiterBatch` | gate.messages |
| `Attendance` | `WorkerLiveness` | gate.messages |
| `Ballast` | `LinkProbe` | log.messages |
| `Bell` | `Notifier` | bell |
| `Bulletin` | `EndOfPass` | gate.messages |
| `Bulletin` | `ServicesDigest` | replica.causes.hearsay |
| `Bulletins` | `ServicesDigests` | replica.causes.hearsay |
| `Canvass` | `RequestVote` | log.messages |
| `Cause` | `PageRequest` | gate.state.pages |
| `Circle` | `CoreWitnesses` | replica.causes.suspects |
| `Course` | `ApplyProgress` | gate.server.fold |
| `Crew` | `ChildProcesses` | gate.crew.crew |
| `Crew` | `ChildGroup` | node.children |
| `Crew` | `WorkerPool` | replica.server.crew |
| `CrewsDesk` | `MultiProcessQueryRouter` | gate.server.desk |
| `Cue` | `PartCommand` | gate.messages |
| `Deal` | `ShardBatch` | gate.messages |
| `DealersDesk` | `DealerQueryHandlers` | gate.desks |
| `Desk` | `QueryRouter` | gate.server.desk |
| `Docket` | `GateUpdates` | replica.voting.docket |
| `Door` | `WriteBatcher` | log.raft.door |
| `Echo` | `ResidualErrors` | evidence.deploys.ledger |
| `Electorate` | `EligibleVoters` | gate.shard.polls |
| `Errand` | `ChildRequest` | gate.crew.api |
| `Fall` | `ChildFailure` | gate.crew.crew |
| `Force` | `ActiveEffect` | gate.arbiter.targets |
| `Foreman` | `MultiProcessFollower` | gate.server.foreman |
| `Gleaner` | `SegmentRepair` | log.raft.gleaner |
| `Hands` | `ShardSet` | gate.dealer.hands |
| `Haste` | `SerialSenderDetector` | gateway.intake.haste |
| `Haste` | `Urgency` | log.raft.door |
| `Hearsay` | `PeerSummaries` | replica.causes.hearsay |
| `Landed` | `LinkProbeReply` | log.messages |
| `Level` | `NeedStatus` | gate.levels |
| `LoneDesk` | `SingleProcessQueryRouter` | gate.server.desk |
| `LoneFollower` | `SingleProcessFollower` | gate.server.follower |
| `Lookout` | `RewindDetector` | log.archive.sightings |
| `Lookout` | `LivenessProbe` | wire.lookout |
| `Lull` | `RoundBatcher` | gate.server.lull |
| `Naps` | `WakeupBatcher` | log.server.naps |
| `Novelty` | `NewPodCounter` | gateway.intake.novelty |
| `Outline` | `InventorySummary` | gate.arbiter.outline |
| `Outlined` | `TargetSummary` | gate.messages |
| `Panorama` | `FleetSnapshot` | replica.causes.panorama |
| `Pasts` | `InstanceHistoryReader` | evidence.deploys.stays |
| `Plumbing` | `ChildChannels` | gate.crew.api |
| `Post` | `ShardTransport` | gate.dealer.post |
| `Raised` | `ChildError` | gate.crew.api |
| `Referee` | `SubjectResolver` | ingest.disputes |
| `Ruling` | `ArbiterReply` | gate.messages |
| `Seating` | `PlacementChanged` | gate.messages |
| `ShardsDesk` | `ShardQueryHandlers` | gate.desks |
| `Shelf` | `TimelineStore` | evidence.deploys.shelf |
| `Shelf` | `SealedSegments` | log.storage.segments |
| `Sluggishness` | `SlowLeaderDetector` | log.raft.slow_leader |
| `Stay` | `InstancePeriod` | evidence.deploys.ledger |
| `Tending` | `ActionReconciler` | executor.tending |
| `Terms` | `ControlFlags` | gate.messages |
| `Testimony` | `WitnessRecord` | log.storage.witness |
| `Trial` | `OutcomeCheck` | gate.arbiter.targets |
| `Trials` | `OutcomeChecks` | gate.arbiter.aftermath.trials |
| `Upheaval` | `CatalogChange` | policy.slices.cut |
| `Vigil` | `RecoveryWatcher` | replica.voting.findings |
| `WholeHand` | `LocalShard` | gate.dealer.hands |
| `Word` | `SeriesHealth` | evidence.deploys.traces |
| `WorkersLookout` | `WorkerRewindDetector` | node.lookout |

### Modules

| was | is |
|---|---|
| `bell` | `notifier` |
| `evidence.conditions.forerunners` | `signal_changes` |
| `evidence.deploys.shelf` | `timeline_store` |
| `evidence.deploys.stays` | `instance_periods` |
| `gate.arbiter.aftermath.trials` | `outcome_checks` |
| `gate.arbiter.outline` | `inventory_summary` |
| `gate.crew` | `children` |
| `gate.crew.crew` | `processes` |
| `gate.dealer.hands` | `shard_set` |
| `gate.dealer.outlining` | `summarize_inventory` |
| `gate.dealer.post` | `transport` |
| `gate.desks` | `query_handlers` |
| `gate.lasting` | `state_diff` |
| `gate.levels` | `need_status` |
| `gate.server.desk` | `query_router` |
| `gate.server.foreman` | `multi_process_follower` |
| `gate.server.lull` | `round_batcher` |
| `gate.shard.ailments` | `symptom_checks` |
| `gate.shard.item_levels` | `item_statuses` |
| `gateway.intake.haste` | `serial_senders` |
| `gateway.intake.novelty` | `new_pods` |
| `log.raft.door` | `write_batcher` |
| `log.raft.gleaner` | `segment_repair` |
| `log.server.naps` | `wakeup_batcher` |
| `replica.causes.hearsay` | `peer_summaries` |
| `replica.causes.panorama` | `fleet_snapshot` |
| `replica.server.crew` | `worker_pool` |
| `replica.voting.docket` | `gate_updates` |
| `wire.lookout` | `liveness` |

### Words in variables, attributes and functions

| was | is |
|---|---|
| `acquittal` | `cleared_survey` |
| `agenda` | `arbiter_batch` |
| `ballast` | `link_probe` |
| `bell` | `notifier` |
| `bulletin` | `end_of_pass` |
| `canvass` | `vote_request` |
| `course` | `progress` |
| `crew` | `child_processes` or `child_group` or `worker_pool` |
| `cue` | `command` |
| `desk` | `query_handlers` or `query_router` |
| `docket` | `gate_updates` |
| `door` | `write_batcher` |
| `echo` | `residual_errors` |
| `electorate` | `eligible_voters` |
| `errand` | `child_request` |
| `fall` | `child_failure` |
| `force` | `active_effect` |
| `forerunner` | `former_signal` |
| `gleaner` | `segment_repair` |
| `haste` | `urgency` or `serial_senders` |
| `hearsay` | `peer_summaries` |
| `level` | `status` |
| `lull` | `round_batcher` |
| `naps` | `wakeup_batcher` |
| `novelty` | `new_pods` |
| `outline` | `inventory_summary` |
| `panorama` | `fleet_snapshot` |
| `plumbing` | `channels` |
| `post` | `transport` |
| `referee` | `subject_resolver` |
| `ring` | `notify` |
| `ruling` | `arbiter_reply` |
| `seen` | `observations` |
| `shelf` | `sealed_segments` |
| `sluggishness` | `slow_leader_detector` |
| `stay` | `instance_period` |
| `terms` | `control_flags` |
| `testimony` | `witness_record` |
| `trial` | `outcome_check` |
| `vigil` | `recovery_watcher` |
| `word` | `health` |

### Shared names: 242 classes

| was | is |
|---|---|
| `Acceptance` | `LossAcceptance` (discovery.api) |
| `Accepted` | `AppendAccepted` (log.messages) |
| `Admission` | `LeaderAdmission` (log.raft.admission) |
| `Aliases` | `AliasChanges` (gate.api) |
| `Answer` | `HttpResponse` (actuators.http), `StopReply` (cluster.local_stop), `_TargetsResponse` (discovery.targets), `OrderAnswer` (gate.state.memory), `_QueryResponse` (ingest.queries), `_ModelReply` (replica.models.prompt), `AttemptReply` (runner.attempts) |
| `Answered` | `PatchVerdict` (gate.messages) |
| `Answers` | `ChildReplies` (gate.crew.crew), `OrderAnswers` (gate.state.answers), `ForwardAnswers` (native.forward) |
| `Archiver` | `HistoryArchiver` (gate.history.archiver) |
| `Batch` | `FrameBatch` (log.entries) |
| `BeginGeneration` | `StartGeneration` (gate.messages) |
| `Block` | `SeriesBlock` (policy.catalog) |
| `Board` | `ProgressBoard` (gate.crew.board), `FeederCache` (replica.server.feeding.board) |
| `Call` | `ActuatorCall` (executor.core) |
| `Census` | `EntryCensus` (log.raft.census) |
| `Change` | `ObjectChange` (actuators.kubernetes.change), `FieldChange` (policy.difference) |
| `Changes` | `DealerChanges` (gate.messages) |
| `Check` | `DecisionCheck` (gateway.api.why) |
| `Clock` | `ClockSource` (log.raft.state) |
| `Comparison` | `InventoryComparison` (gateway.backend.fleet_jobs) |
| `Connection` | `HttpConnection` (gateway.http.connections) |
| `Counts` | `ArbiterCounts` (gate.output) |
| `Credentials` | `CredentialsRequest` (actuators.api) |
| `Cursor` | `WatchCursor` (discovery.kubernetes.cursor), `NewsCursor` (gate.api), `ForwardCursor` (native.forward) |
| `Declined` | `ChangeDeclined` (actuators.kubernetes.change) |
| `Delivery` | `PageDelivery` (executor.deliveries) |
| `Edit` | `ReceiverEdit` (gate.work) |
| `Expiry` | `SegmentExpiry` (log.server.expiry) |
| `Failure` | `VersionFailure` (evidence.deploys.releases), `FailureFrame` (wire.frames) |
| `Files` | `RunnerFiles` (runner.server) |
| `Findings` | `ShardReply` (gate.messages), `DiskFindings` (log.storage.survey), `CauseFindings` (replica.voting.findings) |
| `Fleet` | `KubernetesFleet` (discovery.kubernetes.fleet), `FleetSummary` (gate.arbiter.outline) |
| `Fold` | `GateFold` (gate.server.fold) |
| `Follow` | `RequestRelay` (log.messages) |
| `Follower` | `SourceFollower` (discovery.follower), `GateFollower` (gate.server.follower) |
| `Forecast` | `DiskForecast` (log.storage.forecast) |
| `Found` | `ScanResult` (gateway.api.scan) |
| `Guard` | `EvictionGuard` (actuators.kubernetes.eviction), `LossGuard` (discovery.guard) |
| `Handover` | `HandoverNotes` (discovery.handover) |
| `Health` | `MachineHealth` (executor.health), `PoolHealth` (gate.shard.health), `MemberHealth` (log.raft.health) |
| `History` | `SegmentReader` (log.server.history) |
| `Holdings` | `HeldEntries` (log.messages) |
| `Idle` | `HaltedRound` (gate.messages) |
| `Inquiry` | `CauseInquiry` (replica.causes.suspects) |
| `Instance` | `InstanceState` (evidence.deploys.census) |
| `Job` | `ExecutorJob` (executor.core) |
| `Judge` | `VersionJudge` (evidence.deploys.verdicts), `JudgeOrder` (gate.messages) |
| `Keep` | `SetRetention` (log.ledger.retention) |
| `Ledger` | `VersionLedger` (evidence.deploys.ledger) |
| `Leftover` | `WorkloadLeftover` (actuators.kubernetes.workloads) |
| `Line` | `PartChannel` (gate.dealer.post) |
| `Lines` | `RollbackQueues` (gate.shard.line), `ParsedLines` (native.events) |
| `Link` | `PartLink` (gate.messages) |
| `Listing` | `ServiceTargets` (discovery.instances) |
| `Logged` | `LoggedCluster` (recovery.logged) |
| `Mark` | `AttemptMark` (actuators.kubernetes.mark) |
| `Members` | `Memberships` (replica.causes.columns) |
| `Memory` | `ListMemory` (discovery.prometheus) |
| `Names` | `NamesUpdate` (gate.api), `NameColumn` (replica.causes.columns) |
| `Needs` | `ShardNeeds` (gate.shard.needs), `RequiredInputs` (policy.promql) |
| `News` | `GatewayNews` (gate.api) |
| `Notice` | `NoticeMessage` (actuators.receivers.messages), `DeployNotice` (evidence.deploys.releases), `ActionNotice` (gate.state.pages), `NoticeFrame` (wire.frames) |
| `Opening` | `SliceOpening` (policy.slices.opening) |
| `Outcome` | `PassOutcome` (gate.output), `GraftOutcome` (replica.repair.deltas) |
| `Outline` | `QueryOutline` (policy.promql) |
| `Pace` | `IntakePace` (gateway.intake.pace), `ClockPace` (log.raft.pace), `SurveyPace` (replica.causes.surroundings) |
| `Page` | `ListPage` (actuators.kubernetes.api), `PageMessage` (actuators.receivers.messages) |
| `Pages` | `ExecutorPages` (gate.work) |
| `Pass` | `SourcePass` (replica.server.source) |
| `Past` | `PastAction` (gate.arbiter.targets), `PastEvidence` (replica.beliefs.steps) |
| `PatchAnswers` | `PatchAnswerStream` (gate.patch_answers) |
| `Patched` | `ApplyPatch` (gate.messages) |
| `Peers` | `PeerPods` (actuators.kubernetes.owners), `PeerMachines` (node.peers), `PeerWorkers` (replica.server.peers) |
| `Placed` | `PlacedService` (policy.slices.cut) |
| `Plans` | `PlanCache` (replica.voting.plans) |
| `Pod` | `PodObject` (discovery.kubernetes.objects) |
| `Prospect` | `NeedProspect` (replica.voting.prospects) |
| `Pulse` | `PulseFrame` (wire.frames) |
| `Queries` | `PromqlPoller` (gateway.api.promql) |
| `Question` | `CaseQuestion` (gate.api) |
| `Ration` | `StatementRation` (log.raft.ration) |
| `Read` | `ReadDecisions` (gate.api), `ReadLog` (log.api) |
| `Reader` | `HistoryReader` (gate.history.reader), `WitnessReader` (native.witnesses) |
| `Reading` | `_ListReader` (discovery.prometheus), `ConditionReading` (evidence.conditions.conditions), `_DatedValue` (ingest.backdated), `LabelReader` (ingest.subjects), `_ClockSample` (log.raft.pace), `WitnessReading` (replica.causes.witnesses) |
| `Refused` | `BatchRefused` (log.entries) |
| `Rejected` | `AppendRejected` (log.messages) |
| `Release` | `WorkloadRelease` (discovery.kubernetes.release) |
| `Renumbering` | `SeriesRenumbering` (native.deal) |
| `Reply` | `ActuatorReply` (actuators.base), `ChildReply` (gate.crew.api), `ReplyFrame` (wire.frames) |
| `Report` | `SiblingReport` (gateway.backend.siblings), `InquiryReply` (log.messages) |
| `Request` | `StopRequest` (cluster.local_stop), `ExecuteRequest` (runner.commands) |
| `Requests` | `OperatorRequests` (gate.arbiter.requests) |
| `Resolver` | `HostResolver` (actuators.lookups) |
| `Restart` | `StartOver` (gate.server.confirmer) |
| `Retracted` | `ApplyRetraction` (gate.messages) |
| `Revision` | `RevisionObject` (discovery.kubernetes.objects), `WorkloadRevision` (discovery.kubernetes.release), `CatalogRevision` (gate.output) |
| `Rollback` | `WorkloadRollback` (actuators.kubernetes.rollback) |
| `Rollout` | `VersionRollout` (evidence.deploys.ledger) |
| `Roster` | `RosterFile` (cluster.roster) |
| `Route` | `ExpressRoute` (gateway.http.express) |
| `Router` | `PageRouter` (gate.state.pages) |
| `Routes` | `DealRoutes` (native.deal) |
| `Routing` | `SignalRouting` (evidence.frames.routing), `PageRouting` (gate.arbiter.paging.routing), `ReaderRouting` (native.deal) |
| `Row` | `HistoryRow` (gate.history.rows) |
| `Rows` | `HistoryRows` (gate.history.rows), `ChangedRows` (gate.lasting) |
| `Rules` | `FactRules` (evidence.facts.facts) |
| `Salvage` | `SalvageStatements` (gate.messages) |
| `Samples` | `FetchedSamples` (lab.replay.prometheus) |
| `Scrapers` | `ScraperWarnings` (gateway.backend.scrapers) |
| `Seat` | `WorkerSeat` (gate.api) |
| `Settings` | `ExecutorSettings` (executor.settings), `ClusterSettings` (gate.api), `LogSettings` (log.settings) |
| `Share` | `TargetShare` (gate.arbiter.commons.holdings), `ShareFleetView` (gate.messages), `WorkerShare` (replica.server.feeding.shares) |
| `Shares` | `SenderShares` (gateway.intake.shares), `WorkerShares` (replica.server.feeding.shares) |
| `Sighting` | `TargetSighting` (discovery.absences) |
| `Silence` | `SilenceNews` (gate.news), `MissedBeats` (watchdog.watch) |
| `Slots` | `SlotAllocator` (policy.slots) |
| `Source` | `InventorySource` (discovery.source), `NamesSource` (gate.dealer.names), `LogSource` (replica.server.source) |
| `Stance` | `LayoutStatus` (gate.api) |
| `Standing` | `ActionInForce` (actuators.base), `TraceStanding` (evidence.deploys.traces) |
| `Start` | `ChildStart` (gate.crew.api), `SliceStart` (replica.server.feeding.starting) |
| `State` | `MemberState` (log.raft.state) |
| `Statements` | `StatementQueue` (gateway.intake.statements) |
| `Step` | `ScaleStep` (actuators.kubernetes.steps), `LadderStep` (gate.arbiter.targets), `StateStep` (gate.output), `JoinStep` (policy.promql), `BeliefStep` (replica.beliefs.steps) |
| `Store` | `AttemptStore` (runner.store) |
| `Stored` | `BatchStored` (log.entries) |
| `Stream` | `ChildStream` (gate.crew.streams), `ReplicationStream` (log.raft.replication), `WorkerStream` (replica.server.streams) |
| `Stretch` | `SlotRange` (native.deal) |
| `Successor` | `SuccessorInstance` (gate.levels) |
| `Surroundings` | `ShardContext` (gate.shard.needs) |
| `Survey` | `SurveyFleet` (gate.messages) |
| `Surveyor` | `FleetSurveyor` (evidence.surveys) |
| `Table` | `InventoryTable` (discovery.table), `TrackedDict` (gate.lasting), `CsvTable` (ingest.table), `ConditionTable` (native.table), `_NativeTable` (native.table), `_RoutingTable` (replica.server.feeding.shares) |
| `Taken` | `TakenRows` (native.frozen) |
| `Tally` | `VoteTally` (gate.support), `SiblingCounts` (gateway.backend.siblings), `OutcomeCount` (lab.replay.trial) |
| `Target` | `ScrapeTarget` (discovery.targets), `OpenActuator` (executor.targets) |
| `Targets` | `OpenActuators` (executor.targets) |
| `Testimony` | `InstanceEvidence` (evidence.deploys.verdicts) |
| `Trace` | `ItemIdentity` (evidence.items), `ReceiverTrace` (executor.traces) |
| `Traces` | `ReceiverTraces` (executor.traces) |
| `Turn` | `QueryTurn` (gateway.api.promql), `ReplicaTurn` (replica.voting.turns) |
| `Turns` | `FollowerTurns` (discovery.turns), `ItemTurns` (gate.arbiter.turns) |
| `Up` | `SharedUp` (gateway.backend.ups) |
| `Update` | `FeedUpdate` (gate.api) |
| `Verdict` | `TargetVerdict` (ingest.scrape_targets) |
| `View` | `ExecutorView` (executor.view), `GateView` (gate.view.view), `LeaderView` (log.api), `BeliefView` (replica.repair.divergence) |
| `Vote` | `ReplicaVote` (gate.support), `SealVote` (log.ledger.attestations) |
| `Wanted` | `ListingRequest` (gate.view.listings), `SummariesWanted` (replica.repair.exchange) |
| `Watch` | `ChangeTracker` (gate.lasting), `NeedWatch` (gate.shard.watches), `WatchedFrames` (gateway.intake.pace), `ChildWatch` (watchdog.watch) |
| `Webhook` | `WebhookSender` (actuators.receivers.webhook) |
| `Window` | `BudgetWindow` (gate.arbiter.targets), `InFlightWindow` (gateway.intake.pace), `ReplayWindow` (lab.replay.trial) |
| `Witness` | `WeighedWitness` (replica.causes.weighing) |
| `Witnesses` | `SubjectTargets` (discovery.absences) |
| `Work` | `ExecutorWork` (gate.work) |
| `Worker` | `RosterWorker` (gate.state.roster) |
| `Workload` | `WorkloadObject` (discovery.kubernetes.objects) |
| `Write` | `PendingWrite` (log.raft.admission) |
