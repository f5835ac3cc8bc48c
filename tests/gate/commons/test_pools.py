"""Budgets and brakes for each site, or for each value of a label."""

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate.gate import Gate
from galewatch.policy.caps import implied_caps
from galewatch.policy.parse import parse_policy
from galewatch.policy.source_labels import SITE
from galewatch_lab.simulation.run import Scope, simulate
from tests.gate.rig import Rig

POLICY = """format: 1
signals: {{ready: {{of: host}}, load: {{of: tenant}}}}
conditions:
  down: {{signal: ready, fires: {{below: 0.5}}, clears: {{above: 0.5}}}}
  busy: {{signal: load, fires: {{above: 0.5}}, clears: {{below: 0.5}}}}
actions:
  drain: {{target: host, when: [{{condition: down, is: firing}}]}}
  undrain: {{target: host, undoes: drain, when: [{{condition: down, is: clear}}]}}
rules:
  uncapped: {{type: budget, action: drain, per: fleet, share: 1}}
  rule: {{{rule}}}
unknown_after_s: 86400
"""
ONE_A_POOL = "type: budget, action: drain, per: {label: pool}, share: 0, at_least: 1"
BRAKE = "type: brake, actions: [drain], min_healthy: 0.6, lifts_after_s: 5, "
HOSTS = [f"{pool}{number}" for pool in "abx" for number in range(4)]


def host(name, pool):
    return {"id": name, "rack": f"r{pool}", "labels": {} if pool == "x" else {"pool": pool, SITE: pool}}


class Pools(Rig):
    """Hosts `a0` to `a3` are in the pool and the site `a`, and so for `b`. Those of `x` have no label."""

    def __init__(self, rule):
        tenants = [{"id": "t", "labels": {"pool": "a", SITE: "a"}}]
        inventory = {"hosts": [host(name, name[0]) for name in HOSTS], "tenants": tenants, "services": []}
        super().__init__(POLICY.format(rule=rule).encode(), inventory)
        self.read(1, *HOSTS)

    def read(self, value, *hosts):
        for name in hosts:
            self.send("ready", value, value, value, host=name)
        self.wait(0.01)

    def drain(self, name):
        """Returns why it is blocked, or else carries it out."""
        self.read(0, name)
        if block := self.block_on("drain", name):
            return block.reason
        self.do("drain", name)
        return None

    def undrain(self, name):
        self.read(1, name)
        self.do("undrain", name)

    def restart(self):
        self.gate = Gate(self.gate.checkpoint())


@pytest.mark.parametrize(
    ("per", "scopes", "pages"),
    [
        ("{label: pool}", ["pool pool=a", "the pool without pool"], {"rule pools"}),
        ("site", ["site a", "the fleet"], {"rule site a", "rule the fleet"}),
    ],
)
def test_each_pool_has_its_own_budget_and_so_do_the_hosts_in_none(per, scopes, pages):
    rig = Pools(ONE_A_POOL.replace("{label: pool}", per) + ", page: true")
    assert [rig.drain(name) for name in ("a0", "b0", "x0")] == [None] * 3
    assert [rig.drain(name) for name in ("a1", "x1")] == [
        f"{s} has 1 under drain, and allows 1" for s in scopes
    ]
    assert rig.pages.keys() == pages
    rig.undrain("a0")
    assert (rig.block_on("drain", "a1"), rig.block_on("drain", "x1").rule) == (None, "rule")


@pytest.mark.parametrize("per", ["{label: pool}", "rack"])
def test_a_host_that_changes_pool_under_an_action_counts_in_both_until_its_undo(per):
    rig = Pools(ONE_A_POOL.replace("{label: pool}", per))
    rig.drain("a0")
    rig.patch(hosts=[host("a0", "b")])
    rig.restart()
    assert [bool(rig.drain(name)) for name in ("a1", "b1", "x1")] == [True, True, False]
    rig.patch(hosts=[host("a0", "a")])
    assert "has 1 under" in rig.block_on("drain", "a1").reason
    assert "has 1 under" in rig.block_on("drain", "b1").reason
    rig.undrain("a0")
    assert (rig.block_on("drain", "a1"), rig.block_on("drain", "b1")) == (None, None)
    rig.read(1, "a1", "b1")
    assert (rig.drain("a0"), rig.drain("b1")) == (None, None)


@pytest.mark.parametrize(("window", "lasts_s"), [("", 3600), (", within_s: 100", 100)])
def test_a_host_that_leaves_keeps_its_place_in_the_pool_that_it_left(window, lasts_s):
    rig = Pools(ONE_A_POOL + window)
    rig.drain("a0")
    rig.patch(remove={"hosts": ["a0"]})
    rig.restart()
    assert [bool(rig.drain(name)) for name in ("a1", "x1")] == [True, False]
    rig.wait(lasts_s + 1)
    assert rig.block_on("drain", "a1") is None


@pytest.mark.parametrize(("per", "scope"), [(", per: {label: pool}", "pool pool=a"), ("", "site a")])
def test_a_brake_holds_only_the_pool_that_is_unwell(per, scope):
    rig = Pools(BRAKE + "condition: down" + per)
    rig.read(0, "a0", "a1")
    assert rig.drain("a0").startswith(f"down is clear on 2 of 4 in {scope},")
    assert (rig.drain("b0"), rig.drain("x0")) == (None, None)
    rig.read(1, "a1")
    rig.restart()
    rig.wait(3)
    assert rig.block_on("drain", "a0")
    rig.wait(3)
    assert rig.block_on("drain", "a0") is None


@pytest.mark.parametrize("per", ["site", "{label: pool}"])
def test_a_brake_blocks_a_pool_that_has_none_of_its_subjects(per):
    rig = Pools(BRAKE + f"condition: busy, per: {per}")
    rig.send("load", 0, 0, 0, tenant="t")
    assert rig.drain("a0") is None
    assert rig.drain("b0").startswith("busy is clear on 0 of 0 in ")
    rig.patch(tenants=[{"id": "u", "labels": {"pool": "b", SITE: "b"}}])
    rig.send("load", 0, 0, 0, tenant="u")
    rig.wait(6)
    assert rig.block_on("drain", "b0") is None


def test_the_fleet_keeps_its_cap_and_the_declared_rule_is_named_first():
    text = POLICY.format(rule=ONE_A_POOL).replace("uncapped", "# uncapped").encode()
    assert list(implied_caps(parse_policy(text))) == ["host_budget"]
    rig = Rig(text, {"hosts": [host("a0", "a"), host("a1", "a")], "tenants": [], "services": []})
    rig.request("drain", "a0")
    assert rig.block_on("drain", "a1").rule == "rule"


def test_each_site_has_the_implied_cap_to_itself():
    text = POLICY.format(rule="type: hold_down, seconds: 1").replace("uncapped", "# uncapped").encode()
    rig = Rig(text, {"hosts": [host(name, name[0]) for name in HOSTS], "tenants": [], "services": []})
    for name in "a0", "a1", "x0", "x1":
        rig.request("drain", name)
    assert rig.block_on("drain", "a2").page_key.text == "host_budget site a"
    assert rig.block_on("drain", "x2").page_key.text == "host_budget the fleet"
    assert rig.block_on("drain", "b0") is None


@pytest.mark.parametrize(
    ("per", "problem"),
    [("{label: rack}", "per: rack"), ("zone", "zone"), ("{label: ''}", "label"), ("{}", "label")],
)
def test_a_bad_pool_is_refused_by_name(per, problem):
    with pytest.raises(InvalidInput, match=problem):
        parse_policy(POLICY.format(rule=ONE_A_POOL.replace("{label: pool}", per)).encode())


def test_a_simulated_life_overdraws_no_pool_and_restores_alike():
    assert simulate(Scope.POOLS, 2).failure is None
