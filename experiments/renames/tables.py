"""What `apply.py` moves and renames. Every entry is written with the names that held before the change.

`journal/plain-names.md` has the reasons.
"""

from typing import NamedTuple

# Modules and packages. The longest match wins, so a module may leave a package that also moves.
MOVES = {
    "galewatch.lab": "galewatch_lab",
    "galewatch.cli.lab": "galewatch_lab.cli",
    "galewatch.lab.replay": "galewatch.backtest",
    "galewatch.gate.upgrade": "galewatch_compat",
    "galewatch_0_5_0": "galewatch_compat.release_0_5_0",
    "galewatch.bell": "galewatch.notifier",
    "galewatch.evidence.conditions.forerunners": "galewatch.evidence.conditions.signal_changes",
    "galewatch.evidence.deploys.shelf": "galewatch.evidence.deploys.timeline_store",
    "galewatch.evidence.deploys.stays": "galewatch.evidence.deploys.instance_periods",
    "galewatch.gate.arbiter.aftermath.trials": "galewatch.gate.arbiter.aftermath.outcome_checks",
    "galewatch.gate.arbiter.outline": "galewatch.gate.arbiter.inventory_summary",
    "galewatch.gate.crew": "galewatch.gate.children",
    "galewatch.gate.crew.crew": "galewatch.gate.children.processes",
    "galewatch.gate.dealer.hands": "galewatch.gate.dealer.shard_set",
    "galewatch.gate.dealer.outlining": "galewatch.gate.dealer.summarize_inventory",
    "galewatch.gate.dealer.post": "galewatch.gate.dealer.transport",
    "galewatch.gate.desks": "galewatch.gate.query_handlers",
    "galewatch.gate.lasting": "galewatch.gate.state_diff",
    "galewatch.gate.levels": "galewatch.gate.need_status",
    "galewatch.gate.server.desk": "galewatch.gate.server.query_router",
    "galewatch.gate.server.foreman": "galewatch.gate.server.multi_process_follower",
    "galewatch.gate.server.lull": "galewatch.gate.server.round_batcher",
    "galewatch.gate.shard.ailments": "galewatch.gate.shard.symptom_checks",
    "galewatch.gate.shard.item_levels": "galewatch.gate.shard.item_statuses",
    "galewatch.gateway.intake.haste": "galewatch.gateway.intake.serial_senders",
    "galewatch.gateway.intake.novelty": "galewatch.gateway.intake.new_pods",
    "galewatch.log.raft.door": "galewatch.log.raft.write_batcher",
    "galewatch.log.raft.gleaner": "galewatch.log.raft.segment_repair",
    "galewatch.log.server.naps": "galewatch.log.server.wakeup_batcher",
    "galewatch.replica.causes.hearsay": "galewatch.replica.causes.peer_summaries",
    "galewatch.replica.causes.panorama": "galewatch.replica.causes.fleet_snapshot",
    "galewatch.replica.server.crew": "galewatch.replica.server.worker_pool",
    "galewatch.replica.voting.docket": "galewatch.replica.voting.gate_updates",
    "galewatch.wire.lookout": "galewatch.wire.liveness",
    "tests.gate.inventory.test_outline": "tests.gate.inventory.test_inventory_summary",
    "tests.gate.server.test_crew": "tests.gate.server.test_child_processes",
    "tests.gate.server.test_lull": "tests.gate.server.test_round_batcher",
    "tests.gateway.intake.test_haste": "tests.gateway.intake.test_serial_senders",
    "tests.gateway.intake.test_novelty": "tests.gateway.intake.test_new_pods",
    "tests.log.serving.test_naps": "tests.log.serving.test_wakeup_batcher",
    "tests.memory.test_shelf": "tests.memory.test_timeline_store",
}

# Classes, by their module under `galewatch`. `Old>New` renames one, wherever it is used.
PRIVATE_WORDS = """
bell Bell>Notifier
evidence.deploys.ledger Stay>InstancePeriod Echo>ResidualErrors
evidence.deploys.shelf Shelf>TimelineStore
evidence.deploys.stays Pasts>InstanceHistoryReader
evidence.deploys.traces Word>SeriesHealth
executor.tending Tending>ActionReconciler
gate.arbiter.outline Outline>InventorySummary
gate.arbiter.aftermath.trials Trials>OutcomeChecks
gate.arbiter.targets Force>ActiveEffect Trial>OutcomeCheck
gate.crew.api Errand>ChildRequest Plumbing>ChildChannels Raised>ChildError
gate.crew.crew Crew>ChildProcesses Fall>ChildFailure
gate.dealer.hands Hands>ShardSet WholeHand>LocalShard
gate.dealer.post Post>ShardTransport
gate.desks DealersDesk>DealerQueryHandlers ShardsDesk>ShardQueryHandlers
gate.levels Level>NeedStatus
gate.messages Cue>PartCommand Bulletin>EndOfPass Terms>ControlFlags Agenda>ArbiterBatch Ruling>ArbiterReply
gate.messages Deal>ShardBatch Seating>PlacementChanged Attendance>WorkerLiveness Outlined>TargetSummary
gate.server.desk Desk>QueryRouter LoneDesk>SingleProcessQueryRouter CrewsDesk>MultiProcessQueryRouter
gate.server.fold Course>ApplyProgress
gate.server.follower LoneFollower>SingleProcessFollower
gate.server.foreman Foreman>MultiProcessFollower
gate.server.lull Lull>RoundBatcher
gate.shard.polls Electorate>EligibleVoters
gate.state.actions Act>ActionRecord
gate.state.pages Cause>PageRequest
gateway.intake.haste Haste>SerialSenderDetector
gateway.intake.novelty Novelty>NewPodCounter
ingest.disputes Referee>SubjectResolver
log.archive.sightings Lookout>RewindDetector
log.messages Canvass>RequestVote Ballast>LinkProbe Landed>LinkProbeReply
log.raft.door Door>WriteBatcher Haste>Urgency
log.raft.gleaner Gleaner>SegmentRepair
log.raft.slow_leader Sluggishness>SlowLeaderDetector
log.server.naps Naps>WakeupBatcher
log.storage.segments Shelf>SealedSegments
log.storage.witness Testimony>WitnessRecord
node.children Crew>ChildGroup
node.lookout WorkersLookout>WorkerRewindDetector
policy.slices.cut Upheaval>CatalogChange
replica.causes.hearsay Hearsay>PeerSummaries Bulletin>ServicesDigest Bulletins>ServicesDigests
replica.causes.panorama Panorama>FleetSnapshot
replica.causes.suspects Acquittal>ClearedSurvey Circle>CoreWitnesses
replica.server.crew Crew>WorkerPool
replica.voting.docket Docket>GateUpdates
replica.voting.findings Vigil>RecoveryWatcher
wire.lookout Lookout>LivenessProbe
"""

# Names that several classes shared. The one that the API or a stored record uses keeps it.
SHARED_NAMES = """
actuators.api Credentials>CredentialsRequest
actuators.base Standing>ActionInForce Reply>ActuatorReply
actuators.http Answer>HttpResponse
actuators.kubernetes.api Page>ListPage
actuators.kubernetes.change Change>ObjectChange Declined>ChangeDeclined
actuators.kubernetes.eviction Guard>EvictionGuard
actuators.kubernetes.mark Mark>AttemptMark
actuators.kubernetes.owners Peers>PeerPods
actuators.kubernetes.rollback Rollback>WorkloadRollback
actuators.kubernetes.steps Step>ScaleStep
actuators.kubernetes.workloads Leftover>WorkloadLeftover
actuators.lookups Resolver>HostResolver
actuators.receivers.messages Page>PageMessage Notice>NoticeMessage
actuators.receivers.webhook Webhook>WebhookSender
cluster.local_stop Request>StopRequest Answer>StopReply
cluster.roster Roster>RosterFile
discovery.absences Sighting>TargetSighting Witnesses>SubjectTargets
discovery.api Acceptance>LossAcceptance
discovery.follower Follower>SourceFollower
discovery.guard Guard>LossGuard
discovery.handover Handover>HandoverNotes
discovery.instances Listing>ServiceTargets
discovery.kubernetes.cursor Cursor>WatchCursor
discovery.kubernetes.fleet Fleet>KubernetesFleet
discovery.kubernetes.objects Revision>RevisionObject Workload>WorkloadObject Pod>PodObject
discovery.kubernetes.release Revision>WorkloadRevision Release>WorkloadRelease
discovery.prometheus Memory>ListMemory _Reading>_ListReader
discovery.source Source>InventorySource
discovery.table Table>InventoryTable
discovery.targets Target>ScrapeTarget _Answer>_TargetsResponse
discovery.turns Turns>FollowerTurns
evidence.conditions.conditions Reading>ConditionReading
evidence.deploys.census Instance>InstanceState
evidence.deploys.ledger Rollout>VersionRollout Ledger>VersionLedger
evidence.deploys.releases Notice>DeployNotice Failure>VersionFailure
evidence.deploys.traces Standing>TraceStanding
evidence.deploys.verdicts Testimony>InstanceEvidence Judge>VersionJudge
evidence.facts.facts Rules>FactRules
evidence.frames.routing Routing>SignalRouting
evidence.items Trace>ItemIdentity
evidence.surveys Surveyor>FleetSurveyor
executor.core Call>ActuatorCall Job>ExecutorJob
executor.deliveries Delivery>PageDelivery
executor.health Health>MachineHealth
executor.settings Settings>ExecutorSettings
executor.targets Target>OpenActuator Targets>OpenActuators
executor.traces Trace>ReceiverTrace Traces>ReceiverTraces
executor.view View>ExecutorView
gate.api Seat>WorkerSeat Question>CaseQuestion Update>FeedUpdate Cursor>NewsCursor Names>NamesUpdate
gate.api Settings>ClusterSettings Aliases>AliasChanges News>GatewayNews Read>ReadDecisions
gate.api Stance>LayoutStatus
gate.arbiter.commons.holdings Share>TargetShare
gate.arbiter.outline Fleet>FleetSummary
gate.arbiter.paging.routing Routing>PageRouting
gate.arbiter.requests Requests>OperatorRequests
gate.arbiter.targets Step>LadderStep Past>PastAction Window>BudgetWindow
gate.arbiter.turns Turns>ItemTurns
gate.crew.api Reply>ChildReply Start>ChildStart
gate.crew.board Board>ProgressBoard
gate.crew.crew Answers>ChildReplies
gate.crew.streams Stream>ChildStream
gate.dealer.names Source>NamesSource
gate.dealer.post Line>PartChannel
gate.history.archiver Archiver>HistoryArchiver
gate.history.reader Reader>HistoryReader
gate.history.rows Row>HistoryRow Rows>HistoryRows
gate.lasting Rows>ChangedRows Table>TrackedDict Watch>ChangeTracker
gate.levels Successor>SuccessorInstance
gate.messages Link>PartLink Patched>ApplyPatch Retracted>ApplyRetraction Survey>SurveyFleet
gate.messages Share>ShareFleetView Idle>HaltedRound Salvage>SalvageStatements Findings>ShardReply
gate.messages Answered>PatchVerdict Judge>JudgeOrder BeginGeneration>StartGeneration Changes>DealerChanges
gate.news Silence>SilenceNews
gate.output Step>StateStep Outcome>PassOutcome Revision>CatalogRevision Counts>ArbiterCounts
gate.patch_answers PatchAnswers>PatchAnswerStream
gate.server.confirmer Restart>StartOver
gate.server.fold Fold>GateFold
gate.server.follower Follower>GateFollower
gate.shard.health Health>PoolHealth
gate.shard.line Lines>RollbackQueues
gate.shard.needs Needs>ShardNeeds Surroundings>ShardContext
gate.shard.watches Watch>NeedWatch
gate.state.answers Answers>OrderAnswers
gate.state.memory Answer>OrderAnswer
gate.state.pages Notice>ActionNotice Router>PageRouter
gate.state.roster Worker>RosterWorker
gate.support Vote>ReplicaVote Tally>VoteTally
gate.view.listings Wanted>ListingRequest
gate.view.view View>GateView
gate.work Work>ExecutorWork Edit>ReceiverEdit Pages>ExecutorPages
gateway.api.promql Turn>QueryTurn Queries>PromqlPoller
gateway.api.scan Found>ScanResult
gateway.api.why Check>DecisionCheck
gateway.backend.fleet_jobs Comparison>InventoryComparison
gateway.backend.scrapers Scrapers>ScraperWarnings
gateway.backend.siblings Report>SiblingReport Tally>SiblingCounts
gateway.backend.ups Up>SharedUp
gateway.http.connections Connection>HttpConnection
gateway.http.express Route>ExpressRoute
gateway.intake.pace Watch>WatchedFrames Window>InFlightWindow Pace>IntakePace
gateway.intake.shares Shares>SenderShares
gateway.intake.statements Statements>StatementQueue
ingest.backdated _Reading>_DatedValue
ingest.queries _Answer>_QueryResponse
ingest.scrape_targets Verdict>TargetVerdict
ingest.subjects Reading>LabelReader
ingest.table Table>CsvTable
lab.replay.prometheus Samples>FetchedSamples
lab.replay.trial Window>ReplayWindow Tally>OutcomeCount
log.api Read>ReadLog View>LeaderView
log.entries Refused>BatchRefused Stored>BatchStored Batch>FrameBatch
log.ledger.attestations Vote>SealVote
log.ledger.retention Keep>SetRetention
log.messages Accepted>AppendAccepted Rejected>AppendRejected Follow>RequestRelay Report>InquiryReply
log.messages Holdings>HeldEntries
log.raft.admission Write>PendingWrite Admission>LeaderAdmission
log.raft.census Census>EntryCensus
log.raft.health Health>MemberHealth
log.raft.pace Pace>ClockPace _Reading>_ClockSample
log.raft.ration Ration>StatementRation
log.raft.replication Stream>ReplicationStream
log.raft.state Clock>ClockSource State>MemberState
log.server.expiry Expiry>SegmentExpiry
log.server.history History>SegmentReader
log.settings Settings>LogSettings
log.storage.forecast Forecast>DiskForecast
log.storage.survey Findings>DiskFindings
native.deal Routes>DealRoutes Routing>ReaderRouting Stretch>SlotRange Renumbering>SeriesRenumbering
native.events Lines>ParsedLines
native.forward Cursor>ForwardCursor Answers>ForwardAnswers
native.frozen Taken>TakenRows
native.table Table>ConditionTable _Table>_NativeTable
native.witnesses Reader>WitnessReader
node.peers Peers>PeerMachines
policy.catalog Block>SeriesBlock
policy.difference Change>FieldChange
policy.promql Step>JoinStep Needs>RequiredInputs Outline>QueryOutline
policy.slices.cut Placed>PlacedService
policy.slices.opening Opening>SliceOpening
policy.slots Slots>SlotAllocator
recovery.logged Logged>LoggedCluster
replica.beliefs.steps Step>BeliefStep Past>PastEvidence
replica.causes.columns Members>Memberships Names>NameColumn
replica.causes.surroundings Pace>SurveyPace
replica.causes.suspects Inquiry>CauseInquiry
replica.causes.weighing Witness>WeighedWitness
replica.causes.witnesses Reading>WitnessReading
replica.models.prompt _Answer>_ModelReply
replica.repair.deltas Outcome>GraftOutcome
replica.repair.divergence View>BeliefView
replica.repair.exchange Wanted>SummariesWanted
replica.server.feeding.board Board>FeederCache
replica.server.feeding.shares Share>WorkerShare Shares>WorkerShares _Table>_RoutingTable
replica.server.feeding.starting Start>SliceStart
replica.server.peers Peers>PeerWorkers
replica.server.source Pass>SourcePass Source>LogSource
replica.server.streams Stream>WorkerStream
replica.voting.findings Findings>CauseFindings
replica.voting.plans Plans>PlanCache
replica.voting.prospects Prospect>NeedProspect
replica.voting.turns Turn>ReplicaTurn
runner.attempts Answer>AttemptReply
runner.commands Request>ExecuteRequest
runner.server Files>RunnerFiles
runner.store Store>AttemptStore
watchdog.watch Silence>MissedBeats Watch>ChildWatch
wire.frames Reply>ReplyFrame Failure>FailureFrame Notice>NoticeFrame Pulse>PulseFrame
"""

# These structs never leave one gate's own processes, so their tags and fields need no pins.
NEVER_STORED = "galewatch.gate.messages.", "galewatch.gate.crew.api.", "galewatch.gate.output."


class Word(NamedTuple):
    """A word in the names of variables, attributes, functions and constants."""

    old: str
    new: str
    where: str
    """A pattern for the start of a file's path, less any `src/galewatch/`."""
    prose: str = ""
    """What replaces the word in comments and docstrings. By default, they keep it."""
    whole: bool = False
    """Only a name that is this word, or its plural, changes. `in_force` is plain English."""
    beside: str = ""
    """A pattern that the file must hold, for a word that also has other meanings."""


ANYWHERE = ""
GATE = "gate/(?!history/)|lab/simulation/|tests/(gate|memory|runbooks|known_bugs|formats|operations)/"
OBSERVERS = (
    "evidence/|gate/|replica/|lab/(replay/|simulation/replicas)|benchmarks/(beliefs|replay)/"
    "|tests/(evidence|examples|formats|gate|gateway|ingest|known_bugs|memory|native|replay|replica|runbooks)/"
)
# The checker's `Scene` has a `seen` of its own.
_HAS_OBSERVATIONS = r"(?s)\A(?!.*from tests\.check\.scene).*(\._?seen\b|seen: .?(Obs|Read)|\bseen=)"
DEPLOYS = "evidence/deploys/|gate/upgrade/|tests/(evidence|memory|gate/deploys)/"

WORDS = [
    Word("acquittal", "cleared_survey", ANYWHERE, "cleared survey"),
    Word("agenda", "arbiter_batch", "gate/"),
    Word("ballast", "link_probe", ANYWHERE, "link probe"),
    Word("bell", "notifier", ANYWHERE, "notifier"),
    Word("ring", "notify", "gate/server/|gateway/intake/|node/peers", "notify", whole=True),
    Word("ring", "notify", "(?!replica/voting/)", whole=True),
    Word("bulletin", "end_of_pass", "gate/|tests/gate/"),
    Word("canvass", "vote_request", ANYWHERE, "vote request"),
    Word("course", "progress", "gate/server/", whole=True),
    Word("crew", "child_processes", "gate/(server/(?!queries)|crew/)|tests/gate/server/", whole=True),
    Word("_crew", "_worker_pool", "replica/server/", whole=True),
    Word("crew", "child_group", "node/", whole=True),
    Word("_end_crew", "_end_child_processes", "gate/server/", whole=True),
    Word("cue", "command", "gate/|tests/gate/", "command"),
    Word("desk", "query_handlers", "gate/crew/", whole=True),
    Word("desk", "query_router", "gate/server/", "query handler", whole=True),
    Word("docket", "gate_updates", ANYWHERE),
    Word("door", "write_batcher", "log/|lab/simulation/|tests/log/", "batcher"),
    Word("echo", "residual_errors", "evidence/deploys/"),
    Word("electorate", "eligible_voters", ANYWHERE),
    Word("errand", "child_request", ANYWHERE, "request"),
    Word("fall", "child_failure", "gate/(crew|server)/|tests/(gate/server|scale)/"),
    Word("force", "active_effect", "gate/(arbiter|view|upgrade)/", whole=True),
    Word("forerunner", "former_signal", ANYWHERE, "former signal"),
    Word("gleaner", "segment_repair", ANYWHERE),
    Word("haste", "urgency", "log/|tests/log/", "urgency"),
    Word("haste", "serial_senders", "gateway/|tests/gateway/"),
    Word("hearsay", "peer_summaries", "replica/|native/|tests/replica/", "peers' summaries"),
    Word("level", "status", "gate/(?!history/)|tests/(gate|memory)/", "status"),
    Word("lull", "round_batcher", "gate/server/|tests/gate/server/"),
    Word("naps", "wakeup_batcher", "log/server/|tests/log/serving/", whole=True),
    Word("novelty", "new_pods", ANYWHERE),
    Word("outline", "inventory_summary", GATE, "inventory summary"),
    Word("panorama", "fleet_snapshot", ANYWHERE, "fleet snapshot"),
    Word("plumbing", "channels", "gate/crew/|tests/gate/", whole=True),
    Word("post", "transport", r"gate/(gate\.py|crew/|dealer/)", whole=True),
    Word("referee", "subject_resolver", "ingest/", "subject resolver"),
    Word("ruling", "arbiter_reply", "gate/", "arbiter's reply"),
    Word("seen", "observations", OBSERVERS, whole=True, beside=_HAS_OBSERVATIONS),
    Word("shelf", "sealed_segments", "log/|lab/simulation/|tests/log/", "set of sealed segments"),
    Word("sluggishness", "slow_leader_detector", ANYWHERE),
    Word("stay", "instance_period", DEPLOYS, whole=True),
    Word("terms", "control_flags", r"gate/(dealer/|arbiter/end|messages)", "control flags"),
    Word("testimony", "witness_record", "log/|recovery/|lab/simulation/|tests/(log|simulation|recovery)/"),
    Word("trial", "outcome_check", "gate/(arbiter|view|upgrade)/|tests/(gate|runbooks)/", "outcome check"),
    Word("vigil", "recovery_watcher", ANYWHERE),
    Word("word", "health", "evidence/deploys/", whole=True),
]

# An attribute of a variable with one of these names takes that folder's words, whichever file uses it.
OWNERS = {
    "arbiter": "gate/arbiter/",
    "beliefs": "replica/",
    "gate": "gate/",
    "shard": "gate/",
    "shards": "gate/",
}
# Tests read this attribute of the frozen release's gate.
OF_0_5_0 = ("gate.partition.seen",)

_FROZEN = "src/galewatch_compat/release_0_5_0"

# Text that is replaced exactly once, by file. This runs last, so it has the new paths and names.
EDITS = {
    "pyproject.toml": {
        f'extend-exclude = ["{_FROZEN}/*/**", "{_FROZEN}/{{capture,errors,trouble}}.py"]': (
            f'extend-exclude = [\n    "{_FROZEN}/*/**",\n    "{_FROZEN}/{{capture,errors,trouble}}.py",\n]'
        ),
        'packages = ["galewatch"]': (
            'packages = ["galewatch", "galewatch_compat", "galewatch_lab"]\nexclude = "release_0_5_0/"'
        ),
        'root_packages = ["galewatch", "galewatch_compat.release_0_5_0"]': """\
root_packages = ["galewatch", "galewatch_compat", "galewatch_lab"]

[[tool.importlinter.contracts]]
name = "The product does not import the harness"
type = "forbidden"
source_modules = ["galewatch", "galewatch_compat"]
forbidden_modules = ["galewatch_lab"]

[[tool.importlinter.contracts]]
name = "Only the code that starts or recovers a machine opens old releases"
type = "protected"
protected_modules = ["galewatch_compat"]
allowed_importers = ["galewatch.gate.server", "galewatch.node", "galewatch.recovery", "galewatch_lab"]

[[tool.importlinter.contracts]]
name = "The code for old releases lies between the gate's server and its core"
type = "forbidden"
source_modules = ["galewatch_compat"]
forbidden_modules = [
    "galewatch.backtest",
    "galewatch.cli",
    "galewatch.discovery",
    "galewatch.executor",
    "galewatch.gate.children",
    "galewatch.gate.server",
    "galewatch.gateway",
    "galewatch.node",
    "galewatch.recovery",
    "galewatch.replica",
    "galewatch.runner",
]

[[tool.importlinter.contracts]]
name = "Nothing imports the frozen release"
type = "protected"
protected_modules = ["galewatch_compat.release_0_5_0"]
allowed_importers = ["galewatch_compat.release_0_5_0"]""",
        '    "lab",\n': '    "backtest",\n',
        "cluster | bell | matchers | native | watchdog": "cluster | matchers | native | notifier | watchdog",
        '"crew | upgrade"': '"children"',
        '"desks | parts | patch_answers"': '"parts | patch_answers | query_handlers"',
        '"state | levels | retractions"': '"state | need_status | retractions"',
        "decisions | lasting | records | support": "decisions | records | state_diff | support",
        '["demo | chaos | simulation", "bench | replay",': '["cli", "demo | chaos | simulation", "bench",',
    },
    "setup.py": {'Path("src", package, "native")': 'Path("src", *package.split("."), "native")'},
    "Makefile": {"$(wildcard src/*/native/*.[ch])": "$(wildcard src/*/native/*.[ch] src/*/*/native/*.[ch])"},
    "src/galewatch/cli/main.py": {
        'f"galewatch.cli.{place}"': "_in_full(place)",
        "function or group in this package, and": "function or group, and",
        "def application(": (
            'def _in_full(place: str) -> str:\n    """The harness\'s commands are in its own package, '
            'and the rest are in this one."""\n    in_lab = place.removeprefix("lab.")\n'
            '    return f"galewatch.cli.{place}" if in_lab == place else f"galewatch_lab.cli.{in_lab}"\n\n\n'
            "def application("
        ),
    },
    "src/galewatch/evidence/rations.py": {"working out levels": "working out needs' statuses"},
    "src/galewatch/gate/dealer/transport.py": {"# Hands": "# ShardSet"},
    "src/galewatch/gate/messages.py": {
        "─Deal─▶": "─ShardBatch─▶",
        "└─────────── Agenda ──────────▲": "└─────────── ArbiterBatch ──────────▲",
    },
    "src/galewatch/notifier.py": {"at each ring": "at each `notify`"},
    "src/galewatch/gate/arbiter/inventory_summary.py": {"starts inventory summaries": "starts summarizes"},
    "src/galewatch_lab/__init__.py": {"Only `cli` imports it.": "The product never imports it."},
    f"{_FROZEN}/__init__.py": {"`galewatch.gate.released`": "`from_0_5/convert.py`"},
    "tests/formats/freeze_source.py": {
        '"src" / PACKAGE': '"src" / PACKAGE.replace(".", "/")',
        "FOLDER.parents[1]": "FOLDER.parents[2]",
        'split(".")[1:]': 'split(".")[2:]',
    },
    "tests/discovery/test_frozen_source.py": {'"Follower"': '"SourceFollower"'},
    "tests/discovery/test_resuming_watches.py": {'"Follower"': '"SourceFollower"'},
    "tests/gate/test_page_keys.py": {'"Cause"': '"PageRequest"'},
    "tests/import_cycles.py": {
        '"galewatch.evidence.", "galewatch.gate."': (
            '"galewatch.evidence.", "galewatch.gate.", "galewatch_compat."'
        ),
        'build_graph("galewatch")': 'build_graph("galewatch", "galewatch_compat")',
        "name.startswith(PACKAGES)": 'name.startswith(PACKAGES) and "release_0_5_0" not in name',
    },
    "tests/system/test_install.py": {'"galewatch_compat.release_0_5_0"': '"galewatch_compat/release_0_5_0"'},
    "tests/test_docs.py": {
        '    assert [path for path in paths if not (ROOT / "src/galewatch" / path).exists()] == []': (
            '    folders = ROOT / "src/galewatch", ROOT / "src"\n'
            "    assert [path for path in paths if not any((at / path).exists() for at in folders)] == []"
        )
    },
    "docs/architecture.md": {
        "the need's *level*": "the need's *status*",
        "| `lab` | The benchmark, chaos runs, the simulator and the checker |": (
            "| `backtest` | Tries a policy on past evidence, for `galewatch policy test` |"
        ),
        "From the log to decisions, and opening earlier releases' data": "From the log to decisions",
        "`cluster`, `bell`,": "`cluster`, `notifier`,",
        "### Where a change goes": (
            "Two more packages are installed beside `galewatch`. `galewatch_lab` has the benchmark, chaos "
            "runs, the simulator, the checker and their commands, and the product never imports it.\n"
            "`galewatch_compat` opens earlier releases' data. It imports the gate's core, and only "
            "`gate/server/`, `node` and `recovery` call it.\n\n### Where a change goes"
        ),
    },
}

NEW_FILES = "src/galewatch_compat/py.typed", "src/galewatch_lab/py.typed"
