"""A whole cluster in one thread, on a clock that jumps to the next thing that happens.

The gate, the five replicas and the reasoner are the ones that run in production. What stands in for the rest
is ideal: the log commits at once, no machine fails, and every action succeeds after `ACTION_S`.

Invariant: the same world, reasoner settings and inputs give the same decisions.
"""

import heapq
import itertools
import math
from collections.abc import Callable, Mapping
from functools import partial

from galewatch.cluster.config import ZONES, Machine, ReasonerSettings
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import Rows, pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.gate import records
from galewatch.gate.dealer.opening import opening
from galewatch.gate.decisions import Decision
from galewatch.gate.gate import Gate
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.memory import OrderAnswer
from galewatch.gate.state.page import Page
from galewatch.gate.state.sites import Site
from galewatch.gate.view.feed import Feed, Feeds
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.log.ledger.rounds import ends_round
from galewatch.policy.catalog import Catalog
from galewatch.policy.inventory import Inventory
from galewatch.policy.schema import Policy
from galewatch.policy.world import World
from galewatch.replica.reasoner import SeededReasoner
from galewatch.replica.voting.stances import REPORT_BUSY_S, Stances

ACTION_S = 2.0
NAME = "replay"
UNERRING = ReasonerSettings(error=0)


class Rehearsal:
    def __init__(
        self,
        policy: Policy,
        inventory: Inventory,
        start: float,
        reasoner: ReasonerSettings = UNERRING,
        catalog: Catalog | None = None,
    ) -> None:
        """To replay stored entries, give the `catalog` of the cluster that stored them."""
        self.time = self._start = start
        self.decisions: list[Decision] = []
        self.actions: dict[str, ActionRecord] = {}
        self.outcomes: dict[int, str] = {}
        """By the number of the action's decision."""
        self.pages: list[Page] = []
        self._reasoner = SeededReasoner(reasoner)
        self._gate = Gate(world=World.of(policy, inventory, catalog))
        self._feeds = Feeds(self._gate.view)
        self._replicas: dict[str, tuple[Feed, Stances]] = {}
        self._unapplied: list[Entry] = []
        self._index = self._position = self._reports = 0
        self._timers: list[tuple[float, int, Callable[[], None]]] = []
        self._claiming = set[str]()
        self._warned = set[str]()
        self._ties = itertools.count()
        self._step_at = start
        self._found(policy, inventory)
        self.series = SeriesIndex(self._gate.world.catalog, policy.signals, policy.labels)

    def _found(self, policy: Policy, inventory: Inventory) -> None:
        gate, machines = self._gate, [Machine(f"n{zone + 1}", NAME, 0, zone, True) for zone in range(ZONES)]
        actuators = dict.fromkeys(["actuator", *policy.named_actuators().values()], NAME)
        self.order(records.Configure(gate.world.version, NAME, policy, "", b"", machines, actuators))
        for site in gate.world.topology.sites.names[1:]:
            self.order(records.Setting(Site(name=site).setting, "{}")).raise_if_refused()
        for machine in machines:
            self._record(records.Join(machine.name, NAME))
        self._apply()
        for machine in machines:
            feed = self._feeds.open(machine.name, NAME)
            stances = Stances(machine.zone)
            stances.start_from(opening(gate, feed))
            self._replicas[machine.name] = feed, stances

    @property
    def position(self) -> int:
        return self._position

    @property
    def policy_in_force(self) -> Policy:
        return self._gate.world.policy

    # Inputs, in the order of their times

    def send(self, events: list[Event]) -> None:
        """Logs one batch, now."""
        self.send_rows(self.series.rows(events))

    def send_rows(self, rows: Rows) -> None:
        if count := len(rows.series):
            self._append(Kind.EVENTS, pack_frame([rows]), count, [FrameBatch(count)], [])

    def warn(self, key: str, summary: str) -> None:
        """As a gateway does."""
        self._record(records.Warn(key, summary))

    def warn_once(self, notices: dict[str, str]) -> None:
        for key in sorted(notices.keys() - self._warned):
            self._warned.add(key)
            self.warn(key, notices[key])

    def replay(self, entry: Entry) -> None:
        """Logs a stored entry's events again, at the time at which they were stored."""
        if entry.kind is Kind.EVENTS and entry.count and entry.batches:
            self.run_until(entry.time)
            self._append(Kind.EVENTS, entry.payload, entry.count, entry.batches, entry.skipped)

    def order(self, order: records.AnyOrder) -> OrderAnswer:
        self._record(order)
        position = self._position
        self._apply()
        return self._gate.view.answers[position]

    def run_until(self, time: float) -> None:
        while self._step_at <= time:
            self.time = self._step_at
            self._step()
        self.time = max(self.time, time)

    def pass_idle_round(self) -> None:
        """Logs a tick, now. The replicas take a step only if the gate then has something due."""
        step_at, decided = self._step_at, len(self.decisions)
        self._tick()
        self._apply()
        self._step_at = min(step_at, max(self._step_at, self._next_due(len(self.decisions) > decided)))

    # The log

    def _append(
        self, kind: Kind, payload: bytes, count: int, batches: list[FrameBatch], skipped: list[int]
    ) -> None:
        self._index += 1
        place = self._index, 1, self._position + 1, count, self.time, self.time - self._start
        self._unapplied.append(Entry(*place, kind, batches, skipped, payload))
        self._position += count
        self._step_at = min(self._step_at, self.time + REPORT_BUSY_S)

    def _record(self, record: records.Record) -> None:
        self._append(Kind.RECORD, records.pack_record(record), 1, [], [])

    def _tick(self) -> None:
        self._append(Kind.TICK, b"", 1, [], [])

    def _apply(self) -> None:
        """It ends the round first, as the leader would."""
        if self._unapplied and not ends_round(self._unapplied[-1]):
            self._tick()
        entries, self._unapplied = self._unapplied, []
        output = self._gate.apply(entries)
        self._feeds.publish(output)
        self.decisions += [decision for decision, _, _ in output.decisions]
        self.outcomes.update(output.judged)
        kept = self._gate.memory.pages.listed.values() if output.paged else ()
        if pages := [page for page in kept if not page.delivered]:
            self.pages += pages
            self._record(records.Paged([page.number for page in pages]))
        for act in output.acts.values():
            before, self.actions[act.id] = self.actions.get(act.id), act
            if act.state == "pending" and act.approve_by is None:
                self._claim(act)
            elif act.state == "claimed" and not (before and before.state == "claimed"):
                result = records.Result(act.id, act.attempt, NAME, self.result_of(act))
                self._after(ACTION_S, partial(self._record, result))
        self._claim_again(output.acts)

    def result_of(self, action: ActionRecord) -> records.Learnt:
        """Says how an action that starts now will end."""
        return "done"

    def _claim(self, act: ActionRecord) -> None:
        self._claiming.add(act.id)
        self._record(records.Claim(act.id, act.attempt, NAME, act.releases, actuator=NAME))

    def _claim_again(self, changed: Mapping[str, ActionRecord]) -> None:
        """The gate ignores a claim while a call about another target of the same name is on its way."""
        ended = {act.target for act in changed.values() if act.finished is not None}
        for act in map(self.actions.__getitem__, sorted(self._claiming)):
            if act.state != "pending":
                self._claiming.remove(act.id)
            elif act.target in ended and act.id not in changed:
                self._claim(act)

    # Time

    def _after(self, delay_s: float, then: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (self.time + delay_s, next(self._ties), then))

    def _step(self) -> None:
        """Whatever has fallen due happens, and each replica catches up and reports."""
        while self._timers and self._timers[0][0] <= self.time:
            heapq.heappop(self._timers)[2]()
        self._apply()
        self._reports += 1
        self._catch_up()
        for name, (_, stances) in self._replicas.items():
            calls, stances.calls = stances.calls, {}
            # A call that has been replaced or cancelled still ends, and `conclude` ignores it.
            for question in filter(None, calls.values()):
                delay_s, conclusion = self._reasoner.think(question)
                self._after(delay_s, partial(stances.conclude, question, conclusion))
            self._record(stances.report(name, NAME, self._reports))
        decided = len(self.decisions)
        self._apply()
        self._step_at = max(self.time + REPORT_BUSY_S, self._next_due(len(self.decisions) > decided))

    def _catch_up(self) -> None:
        for feed, stances in self._replicas.values():
            stances.absorb(feed.take())

    def _next_due(self, decided: bool) -> float:
        gate = self._gate
        if decided or self._unapplied or gate.decider.cases.open:
            return self.time
        times = [gate.shard.wakes_at, gate.decider.cases.timers.next_at, gate.decider.targets.timers.next_at]
        times += [stances.wakes_at for _, stances in self._replicas.values()]
        return min(*times, self._timers[0][0] if self._timers else math.inf)
