"""Short, scripted lives of one gate, each aimed at a moment that a scope's random lives seldom reach.

They only cause trouble. That scope's own judge follows the log.
"""

from functools import partial
from unittest import mock

import msgspec

from galewatch.evidence.event import Event
from galewatch.gate import records
from galewatch.policy.inventory import Host, Instance, Inventory, Patch, Service, Tenant
from galewatch.policy.parse import parse_policy
from galewatch_lab.simulation import holds, pools, restores, restraints, runbooks, teams
from galewatch_lab.simulation.run import Scope, simulate

HOSTS = [Host(f"h{number}", f"r{number}", labels={"role": "db"}) for number in range(6)]
SHOP = Service("shop", "g", "t", version="v1", instances=(Instance("a", "h4"), Instance("b", "h5")))
THRESHOLDS = {"fires": {"above": 1}, "clears": {"below": 1}}
DOWN, CRASHING = {"condition": "down"}, {"condition": "crashing"}
POLICY = {
    "format": 1,
    "signals": {"down": {"of": "host"}, "crashing": {"of": "instance"}},
    "conditions": {name: {"signal": name, **THRESHOLDS} for name in ("down", "crashing")},
    "actions": {
        "drain": {"target": "host", "when": [DOWN | {"is": "firing"}]},
        "undrain": {"target": "host", "undoes": "drain", "when": [DOWN | {"is": "clear"}]},
        "fence": {"target": "service", "when": [CRASHING | {"is": "firing", "on_more_than": 0}]},
        "unfence": {"target": "service", "undoes": "fence", "when": [CRASHING | {"is": "clear"}]},
    },
    "rules": {
        "one_drain": {
            "type": "budget",
            "action": "drain",
            "per": {"label": "role"},
            "share": 0,
            "at_least": 1,
        },
        "any_drain": {"type": "budget", "action": "drain", "per": "fleet", "share": 1},
    },
}


class Life(restores.Recorded):
    def __init__(self, script, _rng):
        super().__init__(parse_policy(msgspec.json.encode(POLICY)), Inventory(HOSTS, [Tenant("t")], [SHOP]))
        self._script, self.instances = script, SHOP.instances

    def live(self):
        self.go_on()
        self._script(self)
        for _ in range(4):  # The scope's restores need rounds to choose from.
            self.go_on()

    def go_on(self, *failing):
        """For eight seconds, in which these hosts and instances fail and the others are well."""
        for _ in range(8):
            self.run_until(self.time + 1)
            events = [Event(self.time, "down", host=one.id, value=2 * (one.id in failing)) for one in HOSTS]
            crashing = partial(Event, self.time, "crashing", service=SHOP.id)
            events += [
                crashing(host=one.host, instance=one.id, value=2 * (one.id in failing))
                for one in self.instances
            ]
            self.send(events)

    def give(self, order, author, **fields):
        return self.order(msgspec.structs.replace(order, author=author, key=str(self.position), **fields))

    def patch(self, patch):
        self.order(records.Change(records.pack_patch(patch), key=str(self.position))).raise_if_refused()


def scoped_token_resumes(life):
    life.give(records.Stop(True), "ada")
    life.go_on()
    life.give(records.Stop(False), "dee", scope=(("role=db",),), prefix=life.position)


def vetoed_instance_leaves(life):
    """Its service then fails and recovers once more."""
    life.go_on("a")
    life.give(records.Request("unfence", SHOP.id, life.position), "ida").raise_if_refused()
    life.go_on("a")
    life.instances = SHOP.instances[1:]
    life.go_on("b")
    life.patch(Patch(services=[msgspec.structs.replace(SHOP, instances=life.instances)]))
    life.go_on("b")


def two_people_hold_one_host(life):
    """The second hold is the shorter."""
    life.give(records.Hold("host", "h0", True), "ida")
    life.give(records.Hold("host", "h0", True, expires_s=2.0), "max")
    life.go_on("h0")


def selector_holds_a_blocked_need(life):
    life.go_on("h0", "h1")
    life.give(records.Hold("host", "", True, select=("role=db",)), "ida")
    life.go_on("h0", "h1")


def drained_host_changes_pool(life):
    life.go_on("h0")
    life.patch(Patch([msgspec.structs.replace(HOSTS[0], labels={"role": "web"})]))
    life.go_on("h0", "h1")


def needs_queue_for_a_budget(life):
    """They come one after the other, and each gets its turn."""
    names = [host.id for host in HOSTS[:4]]
    for count in range(1, 5):
        life.go_on(*names[:count])
    for count in range(1, 4):
        life.go_on(*names[count:])


def _simulate(scope, module, script, seed):
    with (
        mock.patch.object(module, "_Life", partial(Life, script)),
        mock.patch.object(restores, "RESTORES", 60),
    ):
        return simulate(scope, seed)


def ladders_for_each_unit(seed):
    """Every step is for one unit or instance, settles at once, and is held back by no rule."""
    draw = runbooks._random_runbook

    def with_ladders(rng):
        while "host2" not in (runbook := draw(rng))["actions"]:
            pass
        for kind in runbook["actions"].values():
            kind["settles_s"] = 0
            if kind["target"] == "host":
                kind["params"] = {"unit": {"label": "name"}}
        return runbook | {"rules": {}}

    with mock.patch.object(runbooks, "_random_runbook", with_ladders):
        return simulate(Scope.RUNBOOKS, seed)


LIVES = {
    script.__name__: partial(_simulate, scope, module, script)
    for script, scope, module in [
        (scoped_token_resumes, Scope.TEAMS, teams),
        (vetoed_instance_leaves, Scope.RESTRAINTS, restraints),
        (two_people_hold_one_host, Scope.HOLDS, holds),
        (selector_holds_a_blocked_need, Scope.HOLDS, holds),
        (drained_host_changes_pool, Scope.POOLS, pools),
        (needs_queue_for_a_budget, Scope.RESTORES, restores),
    ]
} | {ladders_for_each_unit.__name__: ladders_for_each_unit}
