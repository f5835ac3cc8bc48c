"""A gate driven by hand: the test plays the log, the five replicas and the executors."""

import copy
from itertools import chain

import msgspec
import numpy as np

from galewatch.capture import Captured
from galewatch.cluster.config import Machine
from galewatch.evidence.event import Event
from galewatch.evidence.frames.frame import pack_frame
from galewatch.evidence.frames.index import SeriesIndex
from galewatch.evidence.rations import COMMON
from galewatch.gate import checkpoint, records
from galewatch.gate.api import CaseQuestion
from galewatch.gate.commons.commons import Commons
from galewatch.gate.decider.cases import NO_CASE
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.division import decider_of
from galewatch.gate.exchange import Ask
from galewatch.gate.gate import Gate
from galewatch.gate.transport import COMMONS
from galewatch.log.entries import Entry, FrameBatch, Kind
from galewatch.policy.inventory import Inventory, Patch, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.partitions import PARTITIONS
from galewatch.policy.world import Need
from tests.cluster import small_inventory

WORKERS = ["n1", "n2", "n3", "n4", "n5"]
ACTUATOR = "http://target"
SAMPLE_GAP_S = 0.001


def policy_with(**sections):
    """The default policy, with more lines under some of its sections."""
    text = default_policy_text().decode()
    for section, lines in sections.items():
        text = text.replace(f"\n{section}:\n", f"\n{section}:\n" + "".join(f"  {line}\n" for line in lines))
    return text.encode()


def refolded(entries, restarts_after):
    """The checkpoint of a gate that folds the entries in runs, and restarts wherever a run leaves no record
    waiting. `restarts_after()` gives the length of each run."""
    gate = Gate()
    while entries:
        count = restarts_after()
        gate.apply(entries[:count])
        gate, entries = gate if gate.has_waiting else Gate(gate.checkpoint()), entries[count:]
    return gate.checkpoint()


def assert_view_is_true(gate):
    """At a round's end, the history's copy must say what the decider and the shard hold."""
    view, deciders = gate.view, gate.deciders
    cases = {need: case for decider in deciders for need, case in decider.cases.by_need.items()}
    assert view.targets == {
        key: state for decider in deciders for key, state in decider.state.targets.items()
    }
    assert view.live == {action: act for decider in deciders for action, act in decider.targets.live.items()}
    for name, copied in msgspec.structs.asdict(view.memory).items():
        assert copied == getattr(gate.memory, name)
    held = {name: standing for decider in deciders for name, standing in decider._controls.holds.items()}
    assert held == gate.memory.controls.holds
    assert view.blockers == {need: case.blocker for need, case in cases.items() if case.blocker is not None}
    assert view.counts.blocked == len(view.blockers)
    assert view.budgets == {
        scope: uses for scope, uses in recount(gate)[0].take_budget_uses().items() if uses
    }
    rollbacks = {need: plan for decider in deciders for need, plan in decider.slots.open_rollbacks().items()}
    for need in {*view.questions, *cases, *gate.shard.watches}:
        poll, case = gate.shard.poll(need), cases.get(need, NO_CASE)
        question = CaseQuestion(
            need, bool(case.slot), poll.round, poll.mood, case.parked, rollbacks.get(need)
        )
        assert view.questions.get(need, CaseQuestion(need)) == question


def recount(gate):
    """Returns a new commons that has counted every target afresh, and each decider's new proposer."""
    state, memory, summary = gate.coordinator.state, gate.memory, gate.commons.summary
    commons = Commons(
        summary,
        memory.clock,
        memory.controls,
        dict(state.silent_hosts),
        dict(state.brakes),
        dict(state.wait_ends),
    )
    proposers = [Proposer(decider.summary, decider.targets, memory.clock) for decider in gate.deciders]
    commons.rule([proposer.take_proposal(0) for proposer in proposers], 1)
    return commons, proposers


def capture_whole(gate):
    """Gives all that a capture leaves for later. Cutting it into 64 partitions would take most of a test."""
    dealers = checkpoint.dealers_sections(gate.world, gate.dealer.state_to_seal())
    others = Captured(
        chain(dealers, *[gate.parts[part].sections() for part in (*gate.layout.separate_deciders, COMMONS)])
    )
    folds = [
        (one.observations.capture(), np.flatnonzero(one.observations.world.series_signal))
        for one in gate.shards
        if one
    ]
    rooms = range(COMMON, PARTITIONS)
    return lambda: (
        b"".join(others),
        msgspec.msgpack.encode([its.part(series, rooms) for its, series in folds]),
    )


class Followed:
    """An action, always as it was last put out."""

    def __init__(self, acts, action):
        self._acts, self.id = acts, action

    def __getattr__(self, name):
        return getattr(self._acts[self.id], name)


class Rig:
    def __init__(self, policy=None, inventory=None):
        self.gate, self.entries, self.decisions, self.acts = Gate(), [], [], {}
        self.judged = []
        self.time, self.steady, self.term, self.calls = 1e9, 0.0, 1, 0
        founders = [Machine(name, "localhost", 1, zone, True) for zone, name in enumerate(WORKERS)]
        self.configure(policy or default_policy_text(), inventory or small_inventory(), founders)
        self.record(records.Setting("actuator", ACTUATOR))

    def configure(self, policy=None, inventory=None, founders=()):
        world, packed = self.gate.world, b""
        if inventory:
            packed = records.pack_patch(
                Patch.between(world.topology.inventory(), msgspec.convert(inventory, Inventory))
            )
        parsed = policy and parse_policy(policy)
        answer = self.record(records.Configure(world.version, "c", parsed, "", packed, list(founders)))
        for name in WORKERS:
            self.record(records.Join(name, "s"))
        return answer

    def patch(self, producer=None, seq=0, **parts):
        return self.record(
            records.Change(records.pack_patch(parse_patch(msgspec.json.encode(parts))), producer, seq)
        )

    def move(self, service, *hosts):
        return self.patch(services=[msgspec.structs.replace(self.gate.world.topology[service], hosts=hosts)])

    @property
    def head(self):
        return self.gate.clock.position

    @property
    def live(self):
        return self.gate.view.live

    @property
    def pages(self):
        """Those that stand, by key."""
        return {key: page for key, page in self.gate.memory.pages.listed.items() if not page.resolved}

    def entry(self, kind, payload=b"", count=1):
        batches = [FrameBatch(count)] if kind is Kind.EVENTS else []
        place = len(self.entries) + 1, self.term, self.head + 1, count, self.time, self.steady
        self.entries.append(Entry(*place, kind, batches, [], payload))
        return self.entries[-1]

    def append(self, kind, payload=b"", count=1):
        """A routine record is followed by the tick that ends its round."""
        before, captured = capture_whole(self.gate)(), capture_whole(self.gate)
        self.take(self.gate.apply([self.entry(kind, payload, count)]))
        if self.gate.has_waiting:
            self.take(self.gate.apply([self.entry(Kind.TICK)]))
        assert captured() == before, "the fold changed what a capture holds"
        if self.gate.round_index == self.gate.clock.index:
            assert_view_is_true(self.gate)

    def take(self, output):
        self.decisions += [decision for decision, _, _ in output.decisions]
        self.acts.update(output.acts)
        self.judged += output.judged

    def record(self, record):
        position = self.head + 1
        self.append(Kind.RECORD, records.pack_record(record))
        return self.gate.view.answers.get(position)

    def wait(self, seconds):
        self.time, self.steady = self.time + seconds, self.steady + seconds
        self.append(Kind.TICK)

    def index(self):
        return SeriesIndex(copy.deepcopy(self.gate.world.catalog), self.gate.world.policy.signals)

    def send(self, signal, *values, index=None, age_s=0.0, text=None, **subject):
        """The samples are a millisecond apart, which passes."""
        events = []
        for value in values:
            if signal in self.gate.world.policy.signals:
                self.time, self.steady = self.time + SAMPLE_GAP_S, self.steady + SAMPLE_GAP_S
            events.append(Event(self.time - age_s, signal, value=value, text=text, **subject))
        self.append(Kind.EVENTS, pack_frame([(index or self.index()).rows(events)]), len(events))

    def fail(self, *hosts):
        for host in hosts:
            self.send("hw_errors", 50, 50, 50, host=host)

    def heal(self, host):
        self.send("hw_errors", 0, 0, 0, host=host)

    def errors(self, service, value=0.5, instances=2):
        for host in self.gate.world.topology[service].hosts[:instances]:
            self.send("error_rate", value, value, value, service=service, host=host)

    def bad_deploy(self, service, version):
        self.send("deploy", None, service=service, text=version)
        self.errors(service)

    def report(self, worker, proposals=(), prefix=None, recoveries=()):
        seq, prefix = self.gate.memory.roster.workers[worker].seq + 1, prefix or self.head
        self.record(
            records.Report(worker, "s", seq, prefix, [], list(proposals), recoveries=list(recoveries))
        )

    def vote(self, kind, target, votes="yy", *, params=None, prefix=None, second="", began_s=0.0, **more):
        """One letter for each worker in turn: y, n, . for a report with no new vote, or a space for none."""
        for worker, letter in zip(WORKERS, votes, strict=False):
            proposal = self.proposal(
                Need(kind, target), letter == "y", params, prefix, began_s, second=second, **more
            )
            if letter != " ":
                self.report(worker, [proposal] * (letter != "."), prefix)
        return self.outcomes(kind, target)

    def proposal(self, need, is_for, params=None, prefix=None, began_s=0.0, **more):
        self.calls += 1
        is_known = self.gate.world.knows(need)
        return records.Proposal(
            need=need,
            call=str(self.calls),
            act=is_for,
            params=params or {},
            reasoned_at=prefix or self.head,
            began=self.time - began_s,
            after=self.decider_for(need.target).targets.standing_for(need).settled_at if is_known else 0,
            dated_from=self.time,
            round=self.gate.shard.poll(need).round,
            summary="",
            trace=[],
            **more,
        )

    def block_on(self, kind, target):
        """Returns what would block the agent's action now, whether or not it is needed."""
        need, (commons, proposers) = Need(kind, target), recount(self.gate)
        if block := self.decider_for(target).rules.at_commit(need, {}, "", False):
            return block
        (proposer := proposers[decider_of(target, self.gate.layout.deciders)]).ask(Ask(need, params={}))
        (rulings,) = commons.rule([proposer.take_proposal(0)], 1)
        return proposer.read(rulings)[0].block

    def decider_for(self, target):
        return self.gate.deciders[decider_of(target, self.gate.layout.deciders)]

    def outcomes(self, kind, target):
        return [d.rule or d.outcome for d in self.decisions if (d.kind, d.subject) == (kind, target)]

    def last_act(self):
        return Followed(self.acts, [d for d in self.decisions if d.action][-1].action.id)

    def claim(self, act, incarnation="e", actuator=ACTUATOR, **options):
        self.record(
            records.Claim(act.id, act.attempt, incarnation, act.releases, actuator=actuator, **options)
        )

    def result(self, act, outcome, incarnation="e"):
        self.record(records.Result(act.id, act.attempt, incarnation, outcome))

    def finish(self, act=None):
        act = act or self.last_act()
        self.claim(act)
        self.result(act, "done")
        assert act.state == "done"

    def do(self, kind, target, **options):
        assert self.vote(kind, target, **options)[-1] == "act"
        self.finish()

    def request(self, kind, target, **fields):
        answer = self.record(
            records.Request(kind, target, self.head, key=str(self.head), author="ann", **fields)
        )
        assert answer.error is None, answer.message
        return self.decisions[answer.decision - 1]
