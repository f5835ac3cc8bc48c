"""One site's evidence never causes an action at another, and one site's outage holds up no other.

So whatever the other sites go through, a site's actions stay the same, to the second. Each seed is run twice,
and only the watched site has the same story in both. `GALEWATCH_SITE_SEEDS=100-400` runs other seeds.
"""

import os
import random

import pytest

from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.policy.sites.names import prefix_of
from tests.sites.rig import HOSTS, ROUTES, SitesRig, own_inventory

SEEDS = range(*map(int, os.environ.get("GALEWATCH_SITE_SEEDS", "0-6").split("-")))
STEPS, STEP_S = 40, 10
SETTINGS = {
    "east": {"inventory": "/east.json", "actuator": "http://east"},
    "west": {"inventory": "/west.json", "match": ["cluster=west"]},
}
SITES = "", *SETTINGS
POLICY = """
format: 1
unknown_after_s: 45
scrape_interval_s: 10
signals:
  errors: {of: host}
  heat: {of: host, query: celsius}
  fan: {of: host, query: fan_faults}
  beat: {of: host}
conditions:
  faulty: {signal: errors, samples: 2, fires: {above: 10}, clears: {below: 1}}
  hot: {signal: heat, samples: 2, fires: {above: %d}, clears: {below: 70}}
  stuck: {signal: fan, samples: 2, fires: {above: 1}, clears: {below: 1}}
  overheating: {any: [hot, stuck]}
  dead: {signal: beat, silent_for_s: 40}
actions:
  drain_host: {target: host, when: [{condition: faulty, is: firing}]}
  undrain_host: {target: host, undoes: drain_host, when: [{condition: faulty, is: clear}]}
  slow_down: {target: host, when: [{condition: overheating, is: firing}], settles_s: 20}
  power_off: {target: host, after: slow_down, when: [{condition: overheating, is: firing}], settles_s: 20}
  reboot: {target: host, when: [{condition: dead, is: firing}], settles_s: 600}
rules:
  racks: {type: budget, action: drain_host, per: site, share: 0.5}
  slowed: {type: budget, action: slow_down, per: site, share: 0.5}
  powered_off: {type: budget, action: power_off, per: site, share: 0.5}
  rebooted: {type: budget, action: reboot, per: site, share: 0.5}
  alive: {type: brake, actions: [reboot], condition: dead, min_healthy: 0.5}
"""


class SiteStory:
    """What happens at one site, and what its people order."""

    def __init__(self, rig, site, seed):
        self.rig, self.site, self.rng = rig, site, random.Random(seed)
        self.faulty, self.hot, self.dead = set(), set(), set()
        self.is_cut_off = self.is_held = self.is_unset = False
        self.route = self.rng.choice(ROUTES)
        self.follow()

    def follow(self):
        self.session = f"{self.site} {self.rig.head}"
        source = self.rig.gate.memory.controls.site(self.site).inventory
        assert self.rig.record(records.Follow("n1", self.session, source, None, self.site)).error is None

    def step(self):
        for hosts, chance in (self.faulty, 0.25), (self.hot, 0.15), (self.dead, 0.04):
            if self.rng.random() < chance:
                hosts ^= {self.rng.choice(HOSTS)}
        self.is_cut_off ^= self.rng.random() < (0.12 if self.is_cut_off else 0.05)
        for order, stands in (
            (self.hold_or_release, self.is_held),
            (self.set_or_unset, self.is_unset),
            (self.relabel, False),
        ):
            if self.rng.random() < (0.3 if stands else 0.05):
                order()
        if self.is_cut_off:
            for signal in "heat", "fan":
                self.rig.answer(self.site, signal, {}, "it cannot be reached")
        else:
            self.report()

    def report(self):
        rig, labels = self.rig, {"cluster": "west"} if self.site == "west" else {}
        addressed = "east" if self.site == "east" else None
        errors = [({"host": host} | labels, 50 * (host in self.faulty)) for host in HOSTS]
        rig.push(self.route, "errors", errors, addressed)
        if beats := [({"host": host} | labels, 1) for host in HOSTS if host not in self.dead]:
            rig.push(self.route, "beat", beats, addressed)
        rig.answer(self.site, "heat", {host: 99 if host in self.hot else 20 for host in HOSTS})
        rig.answer(self.site, "fan", {})
        rig.record(records.SourcesRead([records.SourceRead(self.session)]))

    def hold_or_release(self):
        self.is_held = not self.is_held
        select = (f"site={self.site}",)
        assert self.rig.record(records.Hold("host", "", self.is_held, select=select)).error is None

    def set_or_unset(self):
        if self.site:
            self.is_unset = not self.is_unset
            if self.is_unset:
                self.rig.unset_site(self.site)
            else:
                self.rig.set_site(self.site, **SETTINGS[self.site])
                self.follow()

    def relabel(self):
        """A source cannot move a host to another site."""
        host = self.rng.choice(own_inventory()["hosts"]) | {"labels": {"galewatch.io/site": "east"}}
        assert self.rig.patch_at(self.site, hosts=[host]).error is None


def decide_and_act(rig, ran):
    """The replicas vote for whatever is asked, and the executors carry it out."""
    while asked := sorted(need for need, question in rig.gate.view.questions.items() if question.open):
        rig.vote(*asked[0])
        for act in list(rig.gate.view.live.values()):
            actuator = rig.gate.memory.controls.actuator_for(act.kind, act.target)
            rig.carry_out(act)
            ran.append((round(rig.steady), act.kind, act.target, rig.acts[act.id].state, actuator))


def run(seed, watched, others_seed):
    rig, ran = SitesRig(POLICY.encode() % 90, **SETTINGS), []
    rig.record(records.Setting("inventory", "/unnamed.json"))
    stories = [SiteStory(rig, site, f"{seed if site == watched else others_seed} {site}") for site in SITES]
    edits, restarts = random.Random(seed), random.Random(others_seed)
    for _ in range(STEPS):
        rig.wait(STEP_S)
        for story in stories:
            story.step()
        if edits.random() < 0.08:
            assert rig.configure(POLICY.encode() % edits.randint(80, 95)).error is None
        decide_and_act(rig, ran)
        if restarts.random() < 0.1:
            rig.wait(0)
            rig.gate = Gate(rig.gate.checkpoint())
    return rig, ran


def at(site, ran):
    return sorted(action for action in ran if action[2].rpartition("h")[0] == prefix_of(site))


@pytest.mark.parametrize("seed", SEEDS)
def test_a_sites_actions_do_not_depend_on_what_the_others_go_through(seed):
    watched = SITES[seed % len(SITES)]
    (rig, first), (_, second) = (run(seed, watched, f"{seed} {run_number}") for run_number in (1, 2))
    assert at(watched, first) == at(watched, second) != []
    assert first != second
    for _, _, target, _, actuator in first:
        assert (actuator == "http://east") == target.startswith("east/")
    sharded = Gate(shards=3)
    sharded.apply(rig.entries)
    assert sharded.digest == rig.gate.digest
