"""A shadow never causes a call, a page or a block of anything live.

Seeded walks mix shadows with selectors, edits, orders, ladders and restarts. Each is taken twice, the second
time by a gate that finds no shadow admissible, and all that is real must be the same. The first is then
folded in other layouts. `GALEWATCH_TRUST_SEEDS=100-400` runs other seeds.
"""

import os
import random
import re
from collections import defaultdict
from contextlib import contextmanager
from unittest import mock

import pytest

from galewatch.gate import records
from galewatch.gate.decider.decider import Decider
from galewatch.gate.decider.grounds import Admissibility
from galewatch.gate.decider.slots import Slots
from galewatch.log.entries import Kind
from galewatch.matchers import Matchers
from tests.gate.incidents.racks import RACKS, host_entry
from tests.gate.layouts.test_layouts import Stop, check_layouts, sections_of
from tests.gate.rig import WORKERS, assert_view_is_true
from tests.gate.trust.scene import TrustRig
from tests.gate.trust.test_shadow_ladders import LADDER

SEEDS = range(*map(int, os.environ.get("GALEWATCH_TRUST_SEEDS", "0-6").split("-")))
STEPS = 200
HOSTS = [host for hosts in RACKS.values() for host in hosts[:5]]
SELECTORS = [(), ("rack=a",), ("rack=b",), ("team=db",), ("rack!=c", "team=web"), ("id=~.[01]",)]
RULES = b"""rules:
  few: {type: budget, action: drain, per: fleet, share: 0, at_least: 3, page: true}
  hourly: {type: budget, action: reboot, per: rack, share: 0, at_least: 2, within_s: 120}
  rest: {type: hold_down, seconds: 5}
  twice: {type: rate, actions: [restart, fence], times: 2, per_s: 200}"""
POLICY = LADDER.replace(b"rules:", RULES)
EDITS = [
    (b"at_least: 3", b"at_least: 1"),
    (b"after: restart, ", b""),
    (b"after: reboot, ", b""),
    (b"  drain: {target: host, when", b"  drain: {target: host, select: [team!=other], when"),
    (b"undrain", b"reopen"),
    (b"restart", b"kick"),
]


class Walk(TrustRig):
    """It draws the same steps whatever the shadows do, and gives the log the same positions."""

    def __init__(self, seed, waiting=None):
        self.waiting = {} if waiting is None else waiting
        """By position: the hosts on which the first walk had shadows waiting."""
        self.rng, self.skipped, self.real = random.Random(seed), set(), []
        self.orders = []
        """Each kind, mode and selector that has been ordered."""
        super().__init__(POLICY)
        for kind in "drain", self.rng.choice(["restart", "reboot"]):
            self.set_mode(kind, "shadow", ())
            self.set_mode(kind, "live", ("rack=a",))

    def append(self, kind, payload=b"", count=1):
        self.take(self.gate.apply([self.entry(kind, payload, count)]))
        if self.gate.has_waiting:
            self.take(self.gate.apply([self.entry(Kind.TICK)]))

    @property
    def kinds(self):
        return self.gate.world.policy.actions

    def step(self):
        weights = {
            **{
                self.fall_ill: 3,
                self.recover: 1.5,
                self.pass_time: 5,
                self.execute: 7,
                self.change_mode: 1.5,
            },
            **{self.give_order: 2, self.relabel: 0.7, self.edit_policy: 0.4, self.restart: 1},
        }
        self.rng.choices(list(weights), list(weights.values()))[0]()
        self.wait(0.01)
        assert_view_is_true(self.gate)
        self.real.append(self.all_that_is_real())

    def all_that_is_real(self):
        decider, acts = self.gate.decider, self.acts.values()
        return {
            "actions": sorted((a.position, a.kind, a.target, a.state) for a in acts if a.state != "shadow"),
            "pages": sorted(re.sub(r"c-\w+-\d+", "ID", key) for key in self.pages),
            "blocked": {
                n: rule for n, rule in self.gate.view.blockers.items() if not decider.targets.is_shadow(n)
            },
            "outcomes": sorted(outcome for _, outcome in self.judged),
            "incidents": [(found.state, found.failing, found.acted) for found in self.incidents()],
        }

    def some_hosts(self):
        return self.rng.sample(HOSTS, self.rng.choice([1, 2, 4, 7]))

    def fall_ill(self):
        self.ail(self.rng.choice(["hw_errors", "unit_failed", "unit_failed", "probe"]), *self.some_hosts())

    def recover(self):
        self.cure(*self.some_hosts())

    def pass_time(self):
        self.scrape(self.rng.choice([1, 4, 6, 6, 61]))
        self.vote_for_all()

    def vote_for_all(self):
        """Replicas also vote unasked on an undo that failed, since only a vote has a shard read on."""
        decider = self.gate.decider
        again = {
            records.Need(decider.summary.undos[kind], key.removeprefix("host:")): {}
            for key, state in decider.targets.states.items()
            for kind, effect in state.active_effects()
            if kind in decider.summary.undos and not effect.shadow and any(p.failure for p in state.past)
        }
        for worker in WORKERS[:2] * 3:
            params = again | {need: plan.params for need, plan in decider.slots.open_rollbacks().items()}
            self.report(worker, [self.proposal(need, True, params[need]) for need in sorted(params)])

    def execute(self):
        self.vote_for_all()
        for act in sorted(self.runnable(), key=lambda act: (act.kind, act.target)):
            self.claim(act)
            if self.acts[act.id].state == "claimed" and not act.undoes:
                mode = self.ordered_mode(act)
                assert mode == "live" or (mode == "approve" and (act.approved or act.by != "agent"))
            self.result(act, self.rng.choice(["done"] * 10 + ["failed", "refused"]))

    def ordered_mode(self, act):
        labels = self.gate.world.topology.labels_of(act.of, act.target)
        covering = (
            m for kind, m, select in self.orders if kind == act.kind and Matchers(select).match(labels)
        )
        return ["live", *covering][-1]

    def end_waits(self):
        """A need that goes live rightly keeps its votes and its place in a queue, and at the second gate
        has neither. So before a mode may change, the shadows that wait recover, and votes are withdrawn."""
        decider = self.gate.decider
        waiting = [need for need, case in decider.cases.by_need.items() if case.rest or case.slot]
        hosts = {need.target for need in waiting if decider.targets.is_shadow(need)}
        if hosts := self.waiting.setdefault(self.head, hosts):
            self.cure(*hosts, *(host for host in HOSTS if f"s{host[1]}" in hosts))
        needs = [records.Withdrawal(need) for need in sorted(self.gate.shard.watches)]
        for worker in WORKERS[:2]:
            seq = self.gate.memory.roster.workers[worker].seq + 1
            self.record(records.Report(worker, "s", seq, self.head, needs))

    def set_mode(self, kind, mode, select):
        self.end_waits()
        self.mode(kind, mode, *select, expires_s=100)
        self.orders.append((kind, mode, select))

    def change_mode(self):
        pick = self.rng.choice
        self.set_mode(
            pick(list(self.kinds)), pick(["live", "live", "approve", "shadow", "shadow"]), pick(SELECTORS)
        )

    def give_order(self):
        pick, host = self.rng.choice, self.rng.choice(HOSTS)
        live = [act.id for act in sorted(self.live.values(), key=lambda act: (act.kind, act.target))]
        kind = pick(
            [kind for kind, action in self.kinds.items() if action.target == "host" and not action.undoes]
        )
        orders = [
            records.Approve(pick([*live, "none"]), pick([True, True, False]), author="ada"),
            records.Hold("host", host, pick([True, False]), pick([None, kind]), expires_s=None, author="ada"),
            records.Retry(kind, host, self.head, author="ada"),
        ]
        if self.gate.decider.targets.mode(records.Need(kind, host)) != "shadow":
            orders.append(records.Request(kind, host, self.head, key=str(self.head), author="ada"))
        self.record(pick(orders))

    def relabel(self):
        rack, team = self.rng.choice([None, *RACKS]), self.rng.choice(["db", "web", "other"])
        self.end_waits()
        self.patch(hosts=[host_entry(host, rack, team) for host in self.some_hosts()[:2]])

    def edit_policy(self):
        text, before = POLICY, set(self.kinds)
        for old, new in sorted(self.rng.sample(EDITS, self.rng.randrange(3)), key=EDITS.index):
            text = text.replace(old, new)
        self.end_waits()
        self.configure(text)
        self.orders += [(kind, "shadow", ()) for kind in self.kinds.keys() - before]


@contextmanager
def noting_looks(looks):
    """Notes, by position, each need that the decider looks at."""
    consider = Slots.consider

    def noted(slots, need):
        looks[slots._clock.position].add(need)
        consider(slots, need)

    with mock.patch.object(Slots, "consider", noted):
        yield


@contextmanager
def without_shadows(looks):
    """No shadow is admissible. Any change of a target has its waiting needs looked at again, which can show
    sooner that a real budget is full. So this gate looks whenever the first one did."""
    grounds, consider_due = Admissibility.grounds, Decider.consider_due
    own_looks = defaultdict(set)

    def only_real(*given):
        return None if (found := grounds(*given)) and found.is_shadow else found

    def with_the_same_looks(decider):
        consider_due(decider)
        if not decider._asks.targets:
            position = decider.sequence._clock.position
            decider.cases.due |= looks.pop(position, set()) - own_looks[position]
            consider_due(decider)

    with (
        noting_looks(own_looks),
        mock.patch.object(Admissibility, "grounds", only_real),
        mock.patch.object(Decider, "consider_due", with_the_same_looks),
    ):
        yield


def check_report(walk, folder):
    outcomes = dict(walk.judged)
    for since in 0, walk.decisions[len(walk.decisions) // 2].time:
        for kind, counts in walk.trust_report(folder, since).items():
            acts = [
                a for a in walk.acts.values() if (a.kind, a.by) == (kind, "agent") and a.decided_at >= since
            ]
            assert counts["ran"] == sum(act.state in ("done", "failed") for act in acts)
            assert counts["helped"] == sum(outcomes.get(act.number) == "helped" for act in acts)
            assert (
                counts["shadowed"]
                == sum(act.state == "shadow" for act in acts)
                >= counts["cleared_by_itself"]
            )
            assert counts["vetoed"] >= sum("ada cancelled it" in act.note for act in acts)
            decided = (d for d in walk.decisions if (d.kind, d.by) == (kind, "agent") and d.time >= since)
            blocked = [decision.subject for decision in decided if decision.outcome == "blocked"]
            assert (0 if since else len(set(blocked))) <= counts["blocked"] <= len(blocked)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_shadow_causes_no_call_page_or_block_in_any_layout(seed, tmp_path):
    stops, looks = [], defaultdict(set)
    with noting_looks(looks):
        walk = Walk(seed)
        for number in range(STEPS):
            walk.step()
            if number % 20 == 19:
                stops.append(Stop(len(walk.entries), walk.gate.digest, sections_of(walk.gate)))
    assert {act.state for act in walk.acts.values()} >= {"shadow", "done"}
    check_report(walk, tmp_path)
    check_layouts(walk, stops, random.Random(seed), 0.4)
    with without_shadows(looks):
        plain = Walk(seed, walk.waiting)
        for number, real in enumerate(walk.real):
            plain.step()
            assert plain.real[-1] == real, f"shadows made a difference at step {number}"
    assert not any(act.state == "shadow" for act in plain.acts.values())
