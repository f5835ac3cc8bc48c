"""A random fleet whose targets act, wait, move and leave, with deciders and a commons but no gate."""

import random
from array import array
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from galewatch.gate.commons.commons import Commons
from galewatch.gate.decider.proposing.proposer import Proposer
from galewatch.gate.decider.target_state import ActiveEffect, TargetState
from galewatch.gate.exchange import Ask
from galewatch.gate.messages import InventorySummaryChange, TargetSummary
from galewatch.gate.rulebook.inventory_summary import FleetSummary, InventorySummary
from galewatch.gate.state.actions import ActionRecord
from galewatch.gate.state.clock import Clock
from galewatch.gate.state.controls import Controls
from galewatch.policy.parse import parse_policy
from galewatch.policy.world import Need, split_key, target_key

HOSTS, SERVICES, RACKS = 14, 9, 3
POLICY = """format: 1
signals: {{bad: {{of: host}}, slow: {{of: service}}}}
conditions:
  broken: {{signal: bad, fires: {{above: 1}}, clears: {{below: 1}}}}
  lagging: {{signal: slow, fires: {{above: 1}}, clears: {{below: 1}}}}
actions:
  drain: {{target: host, when: [{{condition: broken, is: firing}}]}}
  undrain: {{target: host, undoes: drain, when: [{{condition: broken, is: clear}}]}}
  restart: {{target: service, when: [{{condition: lagging, is: firing}}]}}
rules:
  fleet: {{type: budget, action: drain, per: fleet, share: {fleet_share}, at_least: 1}}
  restarts: {{type: budget, action: restart, per: fleet, share: 0.34}}
  racks: {{type: budget, action: drain, per: rack, share: {rack_share}, at_least: 1}}
  apart: {{type: exclusive, actions: [drain, restart]}}
  spare: {{type: keep, action: drain, hosts: {kept}}}
"""
KIND_ON = {"host": "drain", "service": "restart"}


class Layout:
    """A commons with some deciders, each of which has the targets whose names' last digits fall to it."""

    def __init__(self, walk, deciders):
        self._walk = walk
        self.commons = Commons(walk.summary, walk.clock, Controls(), dict.fromkeys(walk.silent), {}, {})
        self._states = [{} for _ in range(deciders)]
        for key, state in walk.states.items():
            self._states[self._number(key)][key] = state
        self._proposers = [
            Proposer(walk.summary, SimpleNamespace(site_of=None, states=states), walk.clock)
            for states in self._states
        ]
        for need, place in walk.places.items():
            self.place(need, *place)

    def _number(self, name):
        return int(name[-1]) % len(self._states)

    def put(self, key, state):
        self._states[self._number(key)][key] = state
        self._proposers[self._number(key)].recount(key)

    def place(self, need, *place):
        self._proposers[self._number(need.target)].place(need, *place)

    def follow(self):
        self.commons.follow()
        for proposer in self._proposers:
            proposer.follow()

    def exchange(self, asks):
        """Returns the rulings by need and verdict."""
        for ask in asks:
            self._proposers[self._number(ask.need.target)].ask(ask)
        replies = self.commons.rule([proposer.take_proposal(0) for proposer in self._proposers], 1)
        rulings = [
            ruling
            for proposer, reply in zip(self._proposers, replies, strict=True)
            for ruling in proposer.read(reply)
        ]
        return sorted(rulings, key=lambda ruling: (ruling.need, ruling.verdict))


class Walk:
    def __init__(self, seed):
        self.random = draw = random.Random(seed)
        text = POLICY.format(
            fleet_share=draw.choice([0.15, 0.3, 1]),
            rack_share=draw.choice([0, 0.4, 1]),
            kept=draw.choice([1, 2]),
        )
        self.clock, self.summary = Clock(), InventorySummary(parse_policy(text.encode()), FleetSummary([]))
        self.targets = {"host": {}, "service": {}}
        """The summaries of those that are in the inventory, by name."""
        self.instances = {}
        """For each host, the service and the readiness of each instance."""
        self.states, self.places, self.silent, self.layouts = {}, {}, set(), []
        for number in range(SERVICES):
            self.change_service(f"s{number}")
        for number in range(HOSTS):
            self.change_host(f"h{number}")
        self.layouts = [Layout(self, 1), Layout(self, 3)]

    def _some(self, *traits):
        return tuple(trait for trait in traits if self.random.random() < 0.08)

    def _slot(self, of, name):
        """A new target takes any free slot, so slots pass between deciders."""
        taken = {target.slot for target in self.targets[of].values()}
        known = self.targets[of].get(name)
        return known.slot if known else self.random.choice(sorted(set(range(HOSTS + 1)) - taken))

    def change_service(self, name):
        traits, pool = (
            self._some("unlisted", "unconfirmed", "unsure", "redundant"),
            self.random.choice("ab    "),
        )
        slot = self._slot("service", name)
        self.targets["service"][name] = TargetSummary("service", name, slot, "g", traits, pool=pool.strip())
        self._publish([])

    def change_host(self, name):
        services, traits = sorted(self.targets["service"]), self._some("unready", "unlisted", "unsure")
        traits += ("unlisted",) * ("unsure" in traits and "unlisted" not in traits)
        self.instances[name] = [
            (self.random.choice(services), self.random.random() < 0.85)
            for _ in range(self.random.randrange(6))
        ]
        reach = array("i", [2 * self.targets["service"][s].slot + ready for s, ready in self.instances[name]])
        rack = (
            self.targets["host"][name].rack
            if name in self.targets["host"]
            else f"r{self.random.randrange(RACKS)}"
        )
        host = TargetSummary("host", name, self._slot("host", name), "g", traits, 0, reach.tobytes(), rack)
        self.targets["host"][name] = host
        self._publish([host])

    def remove_host(self, name):
        del self.targets["host"][name], self.instances[name]
        self.silent.discard(name)
        self.put(target_key("host", name), TargetState())
        self._publish([TargetSummary("host", name, None)])

    def _publish(self, hosts):
        services = [
            replace(service, serving_hosts=sum((name, True) in placed for placed in self.instances.values()))
            for name, service in self.targets["service"].items()
        ]
        self.summary.fleet.follow(InventorySummaryChange(services + hosts))
        for layout in self.layouts:
            layout.follow()

    def put(self, key, state):
        self.states[key] = state
        for layout in self.layouts:
            layout.put(key, state)

    def place(self, need, *place):
        self.places[need] = place
        for layout in self.layouts:
            layout.place(need, *place)

    def state(self, of, name):
        return self.states.get(target_key(of, name), TargetState())

    def commit(self, ask):
        (kind, name), key = ask.need, self.summary.key_of(ask.need)
        state = self.states.get(key, TargetState())
        if not ask.is_shadow:
            of = split_key(key)[0]
            action = ActionRecord(
                id="a",
                number=1,
                kind=kind,
                of=of,
                target=name,
                params={},
                by="agent",
                fence=1,
                position=1,
                decided_at=0.0,
                waiting_since=0.0,
            )
            self.put(key, replace(state, unfinished=action))
        elif kind not in state.in_force:
            self.put(key, replace(state, in_force={kind: ActiveEffect("agent", "a", 0.0, shadow=True)}))

    def stir(self):
        """Makes one change to the fleet or to a target's state."""
        draw, host = self.random, f"h{self.random.randrange(HOSTS)}"
        choice = draw.random()
        if choice < 0.2:
            self.change_host(host)
        elif choice < 0.3:
            self.change_service(f"s{draw.randrange(SERVICES)}")
        elif choice < 0.36 and host in self.targets["host"]:
            self.remove_host(host)
        elif choice < 0.42 and host in self.targets["host"]:
            self.silent = {host} - self.silent
            for layout in self.layouts:
                is_silent = np.zeros(max(self.summary.fleet.targets["host"].values()) + 1, bool)
                is_silent[[self.summary.fleet.targets["host"][name] for name in self.silent]] = True
                layout.commons.hear_silent_hosts(is_silent)
        elif busy := sorted(key for key, state in self.states.items() if not state.is_blank):
            action = self.states[key := draw.choice(busy)].unfinished
            self.put(
                key, TargetState(in_force={action.kind: ActiveEffect("agent", "a", 0.0)} if action else {})
            )

    def idle_needs(self):
        return [
            Need(KIND_ON[of], name)
            for of, targets in self.targets.items()
            for name in sorted(targets)
            if not self.state(of, name).unfinished
        ]

    def draw_ask(self, need, **fields):
        return Ask(need, self.random.random() < 0.2, params={}, **fields)
