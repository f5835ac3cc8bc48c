"""The real gate, feeds, beliefs, stances and reasoner on virtual time, with no network, disk or consensus.

It runs far faster than a cluster, so it can collect thousands of incidents, or a week. Its times leave out
the log's few milliseconds, and are rounded up to a step.
"""

import heapq
import itertools
from bisect import bisect_left
from collections.abc import Callable
from importlib.resources import files

import msgspec
import numpy as np

from galewatch.cluster.config import ZONES, Machine, ReasonerSettings
from galewatch.evidence.event import parse_lines
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gate.dealer.opening import opening
from galewatch.gate.gate import Gate
from galewatch.gate.view.feed import Feeds
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import Patch
from galewatch.policy.parse import parse_policy
from galewatch.replica.reasoner import SeededReasoner
from galewatch.replica.repair.deltas import Delta, Excerpt
from galewatch.replica.repair.divergence import BeliefView, Comparison, Fingerprints, settle
from galewatch.replica.server.worker import COMPARE_EVERY_S
from galewatch.replica.voting.stances import Stances
from galewatch_lab.fleet.churn import Churn
from galewatch_lab.fleet.feed import Feed as Traffic
from galewatch_lab.fleet.script import Script
from galewatch_lab.fleet.workload import Workload

START = 1_800_000_000.0
ACTION_S = 2.0
ACTUATOR = "stage"


def _packed(patch: msgspec.Struct) -> bytes:
    return records.pack_patch(msgspec.convert(msgspec.to_builtins(patch), Patch))


class Replica:
    def __init__(self, stage: "Stage", zone: int) -> None:
        self.name, self.session = f"n{zone + 1}", "stage"
        self.zone, self.seq, self.reported = zone, itertools.count(1), 0.0
        stage.append(records.Join(self.name, self.session))
        self.feed, self.stances = stage.feeds.open(self.name, self.session), Stances(zone)
        self.stances.start_from(opening(stage.gate, self.feed))
        self._fingerprints = Fingerprints(self.stances.beliefs)

    def view(self) -> BeliefView:
        return self._fingerprints.view(self.stances.prefix)

    def compare(self, view: BeliefView) -> Comparison | None:
        return self._fingerprints.compare(view, self.stances.prefix)


class Stage:
    def __init__(
        self,
        workload: Workload,
        reasoner: ReasonerSettings,
        step_s: float,
        zones: int = ZONES,
        keeps_log: bool = True,
    ) -> None:
        self.script, self.gate, self.now, self._step_s = Script(workload), Gate(), 0.0, step_s
        self.log: list[Entry] = []
        self.feeds = Feeds(self.gate.view)
        self.replicas: list[Replica] = []
        self.on_decision: Callable[..., None] = lambda decision: None
        self.on_proposal: Callable[..., None] = lambda zone, proposal: None
        self._keeps_log, self._reasoner, self.calls = keeps_log, SeededReasoner(reasoner), 0
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order, self._rounds, self._is_edited = itertools.count(), 0, False
        churn, subjects = Churn(self.script), np.ones(len(self.script.series.subject_rate), np.bool_)
        self._traffic = Traffic(self.script, subjects, 0, churn)
        for time_s, patch in itertools.chain(*churn.lanes):
            self._later(time_s, self.append, records.Change(_packed(patch)))
        policy = parse_policy(files("galewatch.policy").joinpath("default.yaml").read_bytes())
        inventory = _packed(self.script.fleet.inventory())
        machines = [Machine(f"n{zone + 1}", "localhost", 0, zone, True) for zone in range(zones)]
        self.append(records.Configure(0, "stage", policy, "", inventory, machines))
        self.append(records.Setting("actuator", ACTUATOR))
        self.world = self.gate.world
        self._index = self._fresh_index()
        for zone in range(zones):
            self.replicas.append(Replica(self, zone))

    def _fresh_index(self) -> SeriesIndex:
        world = self.world
        index = SeriesIndex(world.catalog.copy(), world.policy.signals)
        index.follow(world.catalog.version, [], world.present)
        return index

    def append(self, record: records.Record) -> None:
        self._apply(Kind.RECORD, 1, records.pack_record(record))

    def _apply(self, kind: Kind, count: int, payload: bytes) -> None:
        clock, batches = self.gate.clock, [FrameBatch(count)] if kind is Kind.EVENTS else []
        place = clock.index + 1, 1, clock.position + 1, count
        entry = Entry(*place, START + self.now, self.now, kind, batches, [], payload)
        if self._keeps_log:
            self.log.append(entry)
        output = self.gate.apply([entry])
        self.feeds.publish(output)
        self._is_edited |= bool(output.edits)
        for decision, _, _ in output.decisions:
            self.on_decision(decision)
            if action := decision.action:
                self._later(0, self.append, records.Claim(action.id, 1, "executor", 0, actuator=ACTUATOR))
                self._later(ACTION_S, self.append, records.Result(action.id, 1, "executor", "done"))

    def _later(self, delay_s: float, job: Callable[..., None], *arguments: object) -> None:
        heapq.heappush(self._agenda, (self.now + delay_s, next(self._order), lambda: job(*arguments)))

    def run_until(self, until_s: float, grafting: bool = True) -> None:
        while self.now < until_s:
            self.now += self._step_s
            pace = self.script.series.pace
            rows, endings, beats = self._traffic.take(float(pace.beats(self.now)))
            if self._is_edited:
                self._index, self._is_edited = self._fresh_index(), False
            if len(rows):
                events = parse_lines(self._traffic.render(rows, endings, START + pace.seconds(beats)))
                self._apply(Kind.EVENTS, len(events), pack_frame([self._index.rows(events)]))
            while self._agenda and self._agenda[0][0] <= self.now:
                heapq.heappop(self._agenda)[2]()
            for replica in self.replicas:
                self._absorb(replica)
            for replica in self.replicas:
                self._report(replica)
            self._apply(Kind.TICK, 1, b"")
            if self.now >= self._rounds * COMPARE_EVERY_S:
                self._rounds += 1
                self._compare(grafting)

    def _absorb(self, replica: Replica) -> None:
        stances = replica.stances
        stances.absorb(replica.feed.take())
        calls, stances.calls = stances.calls, {}
        for question in filter(None, calls.values()):
            self.calls += 1
            delay_s, conclusion = self._reasoner.think(question)
            self._later(delay_s, stances.conclude, question, conclusion)

    def _report(self, replica: Replica) -> None:
        if replica.stances.urgent or self.now - replica.reported >= replica.stances.report_every_s:
            replica.reported = self.now
            report = replica.stances.report(replica.name, replica.session, next(replica.seq))
            for proposal in report.proposals:
                self.on_proposal(replica.zone, proposal)
            self.append(report)

    def _compare(self, grafting: bool) -> None:
        for replica in self.replicas if grafting else ():
            peers = [peer for peer in self.replicas if peer is not replica]
            self.round(replica, peers[self._rounds % len(peers)])

    def round(self, replica: Replica, peer: Replica) -> None:
        comparison, beliefs = peer.compare(replica.view()), replica.stances.beliefs
        if comparison is None:
            return
        deltas = comparison.deltas + [Delta.of(beliefs, delta.series) for delta in comparison.deltas]
        excerpt = Excerpt(beliefs.world, self.gate.clock.position, [])
        for position in excerpt.lacks({position for delta in deltas for position in delta.cited}):
            excerpt.add(self.log[bisect_left(self.log, position, key=lambda entry: entry.last)], [position])
        if settle(beliefs, [comparison], excerpt, replica.stances.prefix).repaired:
            replica.stances.reconsider()
