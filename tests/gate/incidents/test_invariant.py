"""Grouping changes no decision, and no target that needs a person is without a page at its own receivers.

Seeded walks mix incidents with edits, orders, ladders and restarts. A second gate that groups nothing folds
the same log, and says who should have been paged. `GALEWATCH_INCIDENT_SEEDS=100-400` runs other seeds.
"""

import os
import random
from collections import Counter

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.state.incident_views import IncidentsWanted
from galewatch.gate.view.incidents import IncidentIndex
from galewatch.log.entries import Kind
from galewatch_lab.simulation.run import Scope, simulate
from tests.gate.incidents.racks import BOUNCE, HOSTS, POLICY, RACKS, RackRig, host_entry
from tests.gate.layouts.test_layouts import Stop, check_layouts, sections_of

SEEDS = range(*map(int, os.environ.get("GALEWATCH_INCIDENT_SEEDS", "0-8").split("-")))
STEPS = 250
KINDS = "drain", "undrain", "restart", "reboot", "replace"
TEAMS = "db", "web", "other"
EDITS = [
    (b"share: 0.5", b"share: 0.25"),
    (b"after: restart, ", b""),
    (b"drain: {target: host, when", b"drain: {target: host, select: [team!=other], when"),
    (b"hw_errors, fires: {above: 10}", b"hw_errors, fires: {above: 20}"),
    (b"[replace]", b"[replace, reboot]"),
    (b"rules:", BOUNCE + b"rules:"),
]


class Walk(RackRig):
    def __init__(self, seed):
        self.rng, self.skipped, self.seen = random.Random(seed), set(), Counter()
        self.names_incidents = bool(seed % 2)
        """Otherwise it gives no order that names an incident, and the second gate finds none at all."""
        self.plain, self.plain_decisions, self.relabelled_at = Gate(), [], -1
        self.open, self.heard = set(), set()
        """By key and receiver: the pages that have been taken there, and those that a person has heard of."""
        super().__init__()
        self.record(records.SetMode(self.rng.choice(["drain", "reboot", "replace"]), "approve", 100))

    def append(self, kind, payload=b"", count=1):
        self.fold(self.entry(kind, payload, count))
        if self.gate.has_waiting:
            self.fold(self.entry(Kind.TICK))
        if self.gate.round_index == self.gate.clock.index:
            self.check_pages()

    def fold(self, entry):
        decided = len(self.decisions)
        self.take(self.gate.apply([entry]))
        self.plain_decisions += [decision for decision, _, _ in self.plain.apply([entry]).decisions]
        self.plain.coordinator.routing.incident_of = lambda *_: 0
        if not self.names_incidents:
            self.plain.coordinator.incidents.follow = lambda _: None
        assert self.decisions[decided:] == self.plain_decisions[decided:], "grouping changed a decision"
        for decision in self.decisions[decided:]:
            if decision.action and decision.by == "agent":
                self.check_holds(decision)

    # The judge

    def check_holds(self, decision):
        memory, of = self.gate.memory, self.gate.world.policy.actions[decision.kind].target
        for hold in memory.controls.all_holds:
            if hold.incident and hold.kind in (None, decision.kind) and not hold.scope:
                is_member = (hold.incident, f"{of}:{decision.subject}") in memory.incidents.members
                assert not is_member, "the agent acted on a member of an incident that is on hold"

    def check_pages(self):
        pages, heard = self.pages, set()
        sent = ((page, name) for page in pages.values() for name in page.sent_to)
        self.open = {
            (page.key, name) for page, name in sent if page.stands_at(name) or (page.key, name) in self.open
        }
        ungrouped = {key: page for key, page in self.plain.memory.pages.listed.items() if not page.resolved}
        assert ungrouped.keys() == {key for key, page in pages.items() if not page.incident}
        for key, page in pages.items():
            if page.incident:
                replaced = {
                    name
                    for other in pages.values()
                    for name, id_ in other.replaced_by.items()
                    if id_ == page.incident
                }
                assert page.sent_to == replaced, "an incident's page stands where it replaces nothing"
                continue
            for source, name in self.audience(key):
                stand_in = pages.get(f"incident {page.replaced_by.get(name)}")
                told = [other for other in (page, stand_in) if other and name in other.sent_to]
                assert told, f"{key} reaches nobody at {name}"
                self.seen["replaced" if name not in page.sent_to else "both" if stand_in else "sent"] += 1
                if any((other.key, name) in self.open for other in told):
                    heard.add((key, name, source))
                else:
                    assert (key, name, source) not in self.heard, f"{key} was withdrawn at {name} too soon"
        self.heard = heard

    def audience(self, key):
        """Yields each source of a page with each of its receivers, as the gate that groups nothing has them.
        A page follows a change of labels only at the next second's review."""
        coordinator, is_settled = self.plain.coordinator, self.steady // 1 > self.relabelled_at // 1
        sources = coordinator.pages._sources
        for source, labels in zip(sources.by_key.get(key, [None]), sources.labels(key), strict=True):
            for name in "pager", *(coordinator.routing.matching("pages", [labels]) if is_settled else ()):
                yield source, name

    def check_at_rest(self):
        """Once all is delivered, a page is replaced wherever it names only members of one open incident."""
        for _ in range(20):
            self.deliver()
            before = self.pages
            self.wait(1)
            pending = self.gate.memory.pages
            if self.pages == before and not (pending.to_reroute or pending.to_reword):
                break
        state, sources = self.gate.memory.incidents, self.gate.coordinator.pages._sources
        members = {
            key.partition(":")[2]: id_
            for (id_, key), membership in state.members.items()
            if not membership.has_left and state.by_id[id_].closed is None
        }
        for key, page in self.pages.items():
            if not (page.incident or page.goes_alone or page.about.topic in ("unknown", "blind", "lost")):
                targets = [source.target for source in sources.by_key.get(key, ())] or [page.about.target]
                first, *others = {members.get(target) for target in targets}
                expected = None if others else first
                assert (page.for_pager, page.replaced_by.get("pager")) == (not expected, expected), key
        view, wanted = self.gate.view, (IncidentsWanted(0), self.gate.memory.controls, self.head)
        afresh = IncidentIndex(
            view.memory.incidents, view.memory.pages, view.targets, view.blockers, view.kinds
        )
        assert self.incidents() == afresh.show(*wanted)
        self.seen.update(found.state for found in self.incidents())

    # The walk

    def step(self):
        weights = {
            **{self.fall_ill: 3, self.recover: 1.5, self.pass_time: 4, self.execute: 6, self.take_some: 4},
            **{self.give_order: 7, self.edit_receiver: 1, self.relabel: 1, self.edit_policy: 0.5},
            **{self.restart: 1, self.check_at_rest: 1},
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()

    def some_hosts(self):
        return self.rng.sample(RACKS[self.rng.choice("aabc")], self.rng.choice([1, 2, 5, 8]))

    def fall_ill(self):
        hosts = self.some_hosts()
        for signal in self.rng.sample(["hw_errors", "unit_failed", "probe"], self.rng.randint(1, 2)):
            self.ail(signal, *hosts)

    def recover(self):
        self.cure(*self.rng.choice([self.some_hosts(), RACKS["a"], RACKS["b"]]))

    def pass_time(self):
        self.scrape(self.rng.choice([1, 4, 4, 12, 61]))

    def execute(self):
        self.vote_for_all()
        for act in self.runnable():
            self.claim(act)
            self.result(act, self.rng.choice(["done"] * 12 + ["failed", "refused", "refused", "unknown"]))

    def take_some(self):
        self.deliver(lambda *_: self.rng.random() < 0.6)

    def give_order(self):
        pick, head = self.rng.choice, self.head
        halted = [
            (check.kind, key[5:])
            for key, state in self.gate.view.targets.items()
            for check in state.outcome_checks
            if check.step
        ]
        orders = [
            records.SetMode(pick(KINDS), pick(["live", "live", "approve", "approve", "shadow"]), 100),
            records.Retry(*pick(sorted(halted) or [("drain", pick(HOSTS))]), head),
            records.Approve(pick([*sorted(self.live), "none"]), pick([True, False])),
            records.Resolve(pick([*sorted(self.live), "none"]), pick(["done", "failed"])),
        ]
        if self.names_incidents and (known := sorted(self.gate.memory.incidents.by_id)[-3:]):
            scope, verb = pick([None, None, (("team=db",),)]), pick(["approve", "cancel", "retry", "retry"])
            kind = pick([kind for kind, _ in halted] if verb == "retry" and halted else KINDS)
            waiting = [act.kind for act in self.live.values() if act.approve_by and verb != "retry"]
            held = [hold for hold in self.gate.memory.controls.all_holds if hold.incident]
            orders += [
                records.IncidentOrder(
                    pick(known), verb, pick(waiting or [kind]), head, pick([None, 2]), scope=scope
                )
            ] * 3
            orders += [
                records.Hold(
                    "host",
                    "",
                    True,
                    pick([None, kind]),
                    incident=pick(known),
                    expires_s=pick([None, 30]),
                    scope=scope,
                )
            ]
            orders += [records.Hold("host", "", False, hold.kind, incident=hold.incident) for hold in held]
        answer = self.record(order := pick(orders))
        self.seen[getattr(order, "verb", type(order).__name__)] += bool(
            answer.covered or (answer.of and order.incident)
        )

    def edit_receiver(self):
        pick, name = self.rng.choice, self.rng.choice(["x", "y", "z"])
        self.heard = {place for place in self.heard if place[1] != f"receiver.{name}"}
        if self.rng.random() < 0.2:
            self.record(records.Setting(f"receiver.{name}", None))
        else:
            where = pick(
                [[], [f"team={pick(TEAMS)}"], [f"team={pick(TEAMS)}"], ["page=approve"], ["kind=reboot"]]
            )
            self.receiver(name, *where, type=pick(["pagerduty", "alertmanager", "slack"]))

    def relabel(self):
        self.relabelled_at = self.steady
        rack, team = self.rng.choice([None, None, *RACKS]), self.rng.choice(TEAMS)
        self.patch(hosts=[host_entry(host, rack, team) for host in self.some_hosts()[:2]])

    def edit_policy(self):
        text = POLICY
        for old, new in self.rng.sample(EDITS, self.rng.randrange(3)):
            text = text.replace(old, new)
        self.configure(text)
        self.record(records.SetMode("bounce", "approve", 100))

    def restart(self):
        self.gate = Gate(self.gate.checkpoint())


@pytest.mark.parametrize("seed", range(3))
def test_the_simulators_incidents_hold_with_real_replicas(seed):
    outcome = simulate(Scope.INCIDENTS, seed)
    assert outcome.failure is None and outcome.marks["a step was retried"]


@pytest.mark.parametrize("seed", SEEDS)
def test_grouping_changes_no_decision_and_leaves_nobody_unpaged_in_any_layout(seed):
    walk, stops = Walk(seed), []
    for number in range(STEPS):
        walk.step()
        if number % 15 == 14:
            stops.append(Stop(len(walk.entries), walk.gate.digest, sections_of(walk.gate)))
    assert walk.seen["replaced"] and walk.seen["sent"]
    check_layouts(walk, stops, random.Random(seed), 0.4)
