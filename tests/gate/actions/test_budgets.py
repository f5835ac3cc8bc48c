"""No second kind, departure or edit overdraws or refunds a budget, and freed room goes to the oldest need."""

import random

import msgspec
import pytest

from galewatch.discovery.guard import LossGuard
from galewatch.discovery.table import InventoryTable
from galewatch.gate import records
from galewatch.gate.gate import Gate
from galewatch.gate.view.overview import overview
from galewatch.policy.inventory import Host, Inventory, Service, Tenant
from galewatch.policy.world import Need
from tests.cluster import small_inventory
from tests.gate.rig import Followed, Rig, policy_with

HOSTS = [f"h{number}" for number in range(40)]


def policy(*rules, actions=()):
    text = policy_with(actions=actions).partition(b"\nrules:\n")[0]
    return text + b"\nrules:\n" + "".join(f"  {rule}\n" for rule in rules).encode()


def bare_hosts():
    """Four to a rack."""
    hosts = [{"id": host, "rack": f"r{number // 4}"} for number, host in enumerate(HOSTS)]
    return small_inventory() | {"hosts": hosts, "services": []}


def budget(per, limit, more=""):
    return f"few: {{type: budget, action: drain_host, per: {per}, share: 0, at_least: {limit}{more}}}"


CORDON = "cordon: {target: host, when: [{condition: service_slow, is: firing}]}"
KEEPS = "last: {type: keep, action: drain_host}", "last_too: {type: keep, action: cordon}"


@pytest.mark.parametrize("seed", range(12))
def test_no_mix_of_kinds_departures_and_renames_passes_a_timed_budget(seed):
    rng, per = random.Random(seed), ["fleet", "rack"][seed % 2]
    text = policy(budget(per, 2, ", within_s: 3600"), *KEEPS, actions=[CORDON])
    rig, taken, hosts, cordon = Rig(text, bare_hosts()), [], HOSTS[:8], "cordon"
    for host in rng.sample(hosts, len(hosts)):
        if rig.request(rng.choice(["drain_host", cordon]), host).action:
            rig.finish()
            taken.append(host)
        if rng.random() < 0.6:
            rig.patch(remove={"hosts": [host]})
        if rng.random() < 0.4:
            cordon += "x"
            assert rig.configure(text.replace(b"cordon", cordon.encode())).error is None
            rig.record(records.SetMode(cordon, "live"))
        rig.gate = Gate(rig.gate.checkpoint())
    assert len(taken) == (2 if per == "fleet" else 4)
    assert all(use.used == 2 for use in overview(rig.gate.view).budgets if use.rule == "few")
    rig.wait(3601)
    assert {use.rule for uses in rig.gate.view.budgets.values() for use in uses} <= {"host_budget"}
    assert rig.request("drain_host", "h39").action


@pytest.mark.parametrize("per", ["fleet", "rack"])
def test_a_second_way_to_drain_waits_for_the_budget_that_it_takes(per):
    rig = Rig(policy(budget(per, 1), *KEEPS, actions=[CORDON]), bare_hosts())
    assert rig.request("drain_host", "h0").action
    assert rig.request("cordon", "h1").rule == "few"


@pytest.mark.parametrize("left_drained_before", [False, True])
@pytest.mark.parametrize("outcome", ["void", "refused", "failed", "done"])
def test_a_host_that_left_keeps_no_place_for_a_drain_that_never_ran(outcome, left_drained_before):
    rig = Rig(policy(budget("fleet", 1)), bare_hosts())
    if left_drained_before:
        rig.request("drain_host", "h0")
        rig.finish()
        rig.patch(remove={"hosts": ["h0"]})
        rig.patch(hosts=[{"id": "h0", "rack": "r0"}])
    rig.request("drain_host", "h0")
    rig.claim(act := rig.last_act())
    rig.patch(remove={"hosts": ["h0"]})
    rig.result(act, outcome)
    may_be_drained = left_drained_before or outcome in ("failed", "done")
    assert bool(rig.request("drain_host", "h1").action) != may_be_drained
    rig.patch(hosts=[{"id": "h0", "rack": "r0"}])
    assert any("returned" in key for key in rig.pages) == may_be_drained


def test_renaming_a_kind_does_not_free_the_place_of_a_host_that_left():
    rig = Rig(text := policy(budget("fleet", 1)), bare_hosts())
    rig.request("drain_host", "h0")
    rig.finish()
    rig.patch(remove={"hosts": ["h0"]})
    assert rig.configure(text.replace(b" drain_host", b" evacuate")).error is None
    rig.record(records.SetMode("evacuate", "live"))
    assert rig.request("evacuate", "h1").rule == "few"


@pytest.mark.parametrize("outcome", ["failed", "done"])
def test_a_kind_with_no_undo_cannot_be_renamed_while_it_counts(outcome):
    reimage = "reimage: {target: host, when: [{condition: host_faulty, is: firing}]}"
    rig = Rig(text := policy_with(actions=[reimage]))
    rig.fail("h5")
    rig.vote("reimage", "h5")
    rig.claim(act := rig.last_act())
    rig.result(act, outcome)
    renamed = text.replace(b"reimage", b"reinstall")
    assert f"reimage is in force on the host h5 ({act.id})" in rig.configure(renamed).message
    rig.record(records.Resolve(act.id, "done"))
    assert rig.configure(renamed).error is None


def test_a_kind_that_gets_another_target_does_not_bring_its_past_into_that_targets_budgets():
    restart = "restart: {{target: {}, when: [{{condition: service_slow, is: firing}}]}}".format
    rig = Rig(policy_with(actions=[restart("service")]))
    rig.request("restart", "s0")
    rig.finish()
    rule = "few: {type: budget, action: restart, per: rack, share: 0.2, within_s: 3600}"
    assert rig.configure(policy_with(actions=[restart("host")], rules=[rule])).error is None
    assert not overview(rig.gate.view).budgets


@pytest.mark.parametrize("waits_for", ["approval", "its end", "its end, having left"])
def test_a_place_in_a_timed_budget_runs_from_the_end_of_its_action(waits_for):
    rig = Rig(policy(budget("fleet", 1, ", within_s: 20")), bare_hosts())
    rig.record(records.SetMode("drain_host", "approve" if waits_for == "approval" else "live", 900))
    rig.fail("h3")
    rig.vote("drain_host", "h3")
    rig.claim(act := rig.last_act())
    if "left" in waits_for:
        rig.patch(remove={"hosts": ["h3"]})
    rig.wait(21)
    rig.gate = Gate(rig.gate.checkpoint())
    assert rig.request("drain_host", "h9").rule == "few"
    rig.record(records.SetMode("drain_host", "live"))
    rig.finish(act)
    rig.wait(19)
    assert rig.request("drain_host", "h9").rule == "few"
    rig.wait(2)
    assert rig.request("drain_host", "h9").action


def test_a_rate_dates_an_action_that_waited_by_its_end():
    rig = Rig(policy("once: {type: rate, times: 1, per_s: 20}", actions=[CORDON]), bare_hosts())
    rig.request("cordon", "h3")
    rig.wait(21)
    rig.finish()
    assert rig.request("cordon", "h3").rule == "once"
    rig.wait(21)
    assert rig.request("cordon", "h3").action


def test_room_that_an_edit_frees_goes_to_the_oldest_whoever_has_votes_first():
    rig, waiting = Rig(policy(budget("fleet", 0)), bare_hosts()), ["h9", "h3", "h20", "h1", "h7"]
    for host in waiting:
        rig.fail(host)
        rig.wait(0.1)
    rig.configure(policy(budget("fleet", 2)))
    for host in reversed(waiting):
        rig.vote("drain_host", host)
    assert {act.target for act in rig.live.values()} == set(waiting[:2])
    assert [rig.outcomes("drain_host", host) for host in waiting[2:]] == [["few"]] * 3


def test_room_that_comes_free_during_a_stop_goes_to_the_oldest():
    rig = Rig(policy(budget("fleet", 0)), bare_hosts())
    rig.fail("h9")
    rig.wait(1)
    rig.record(records.Stop(True))
    rig.fail("h3")
    rig.wait(1)
    rig.configure(policy(budget("fleet", 1)))
    rig.record(records.Stop(False))
    for host in "h3", "h9":
        rig.vote("drain_host", host)
    assert [act.target for act in rig.live.values()] == ["h9"]


@pytest.mark.parametrize("seed", range(20))
def test_under_a_racks_and_the_fleets_budget_room_goes_to_the_oldest_and_nobody_starves(seed):
    """The youngest have their votes first. The model gives each place to the oldest need that fits."""

    def text():
        return policy(budget("fleet", in_fleet), budget("rack", in_rack).replace("few", "fewer"))

    def settle():
        for host in [] if is_stopped else list(waiting):
            rack = [one for one in drained if HOSTS.index(one) // 4 == HOSTS.index(host) // 4]
            if host not in held and len(drained) < in_fleet and len(rack) < in_rack:
                waiting.remove(host)
                drained.append(host)
        while slots := [need.target for need in rig.gate.decider.cases.open if need.kind == "drain_host"]:
            rig.vote("drain_host", max(slots, key=hosts.index))
            for act in list(rig.live):
                rig.finish(Followed(rig.acts, act))
        states = rig.gate.decider.targets.states.values()
        assert {rig.acts[f.action].target for one in states for f in one.in_force.values()} == set(drained)

    def undrain():
        rig.request("undrain_host", drained.pop(rng.randrange(len(drained))))
        rig.finish(Followed(rig.acts, *rig.live))

    rng, in_fleet, in_rack, is_stopped = random.Random(seed), 0, 1, False
    rig, hosts, waiting, drained, held = Rig(text(), bare_hosts()), rng.sample(HOSTS[:12], 12), [], [], set()
    unfailed = list(hosts)
    for step in rng.choices(["fail", "stop", "hold", "edit", "undrain", "restore"], [4, 2, 2, 2, 2, 1], k=40):
        if step == "fail" and unfailed:
            waiting.append(unfailed.pop(0))
            rig.fail(waiting[-1])
            rig.wait(0.01)
        elif step == "stop":
            rig.record(records.Stop(is_stopped := not is_stopped))
        elif step == "hold" and waiting:
            held ^= {host := rng.choice(waiting)}
            rig.record(records.Hold("host", host, host in held))
        elif step == "edit":
            in_fleet, in_rack = rng.randrange(5), rng.randrange(3)
            rig.configure(text())
        elif step == "undrain" and drained and not is_stopped:
            undrain()
        elif step == "restore":
            rig.gate = Gate(rig.gate.checkpoint())
        settle()
    rig.record(records.Stop(True))
    while held:
        rig.record(records.Hold("host", held.pop(), False))
    in_fleet, in_rack = 2, 1
    rig.configure(text())
    rig.record(records.Stop(is_stopped := False))
    settle()
    while waiting:
        undrain()
        settle()


@pytest.mark.parametrize(("room", "drained"), [(1, {"h9"}), (2, {"h9", "h3"})])
def test_a_new_need_takes_only_the_room_that_older_ones_leave(room, drained):
    rig = Rig(policy(budget("fleet", 0)), bare_hosts())
    rig.fail("h9")
    rig.wait(0.1)
    rig.configure(policy(budget("fleet", room)))
    rig.fail("h3")
    for host in "h3", "h9":
        rig.vote("drain_host", host)
    assert {act.target for act in rig.live.values()} == drained


def test_a_new_need_gets_the_room_that_an_older_one_gives_up():
    rig = Rig(policy(budget("fleet", 0)), bare_hosts())
    rig.fail("h9")
    rig.wait(0.1)
    rig.configure(policy(budget("fleet", 1)))
    rig.fail("h3")
    rig.vote("drain_host", "h3")
    assert rig.outcomes("drain_host", "h3") == ["few"]
    rig.heal("h9")
    rig.vote("drain_host", "h3")
    assert [act.target for act in rig.live.values()] == ["h3"]


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("edits", [["cordon few"], ["cordon", "few"], ["few", "cordon"]])
def test_new_names_for_a_kind_and_its_timed_budget_refund_nothing(edits, has_left):
    rule = budget("fleet", 1, ", within_s: 3600").replace("drain_host", "cordon")
    text = policy(rule, *KEEPS, actions=[CORDON])
    rig = Rig(text, bare_hosts())
    rig.request("cordon", "h1")
    rig.finish()
    if has_left:
        rig.patch(remove={"hosts": ["h1"]})
    for names in edits:
        for name in names.split():
            text = text.replace(name.encode(), f"{name}_x".encode())
        assert rig.configure(text).error is None
    rig.record(records.SetMode("cordon_x", "live"))
    assert rig.request("cordon_x", "h9").rule == "few_x"
    rig.wait(3601)
    assert rig.request("cordon_x", "h9").action


@pytest.mark.parametrize("restores", [False, True])
@pytest.mark.parametrize("per", ["fleet", "rack"])
def test_hosts_that_a_source_lacks_widen_no_budget_until_it_lists_them_again(per, restores):
    def follow(listed):
        logged = InventoryTable(rig.gate.world.topology.inventory())
        found = InventoryTable(
            Inventory([Host(host, "r") for host in listed], list(logged.tenants.values()), [])
        )
        rig.patch(**msgspec.to_builtins(logged.patch_to(guard.admit(found, logged, (), 0))))
        rig.gate = Gate(rig.gate.checkpoint()) if restores else rig.gate

    inventory = bare_hosts() | {"hosts": [{"id": host, "rack": "r"} for host in HOSTS]}
    text = policy(f"few: {{type: budget, action: drain_host, per: {per}, share: 0.25}}")
    rig, guard = Rig(text, inventory), LossGuard()
    follow(HOSTS[:8])
    assert guard.held
    assert [bool(rig.request("drain_host", host).action) for host in HOSTS[:3]] == [True, True, False]
    rig.fail("h5")
    rig.wait(0.1)
    assert rig.outcomes("drain_host", "h5") == ["few"]
    follow(HOSTS)
    rig.vote("drain_host", "h5")
    assert {act.target for act in rig.live.values()} == {"h0", "h1", "h5"}


def test_an_unlisted_host_still_serves_and_is_kept():
    rig = Rig(policy("last: {type: keep, action: drain_host}"))
    service = small_inventory()["services"][0] | {"hosts": ["h0", "h1"]}
    rig.patch(
        hosts=[{"id": host, "rack": "r0", "unlisted": True} for host in ("h0", "h1")], services=[service]
    )
    assert rig.request("drain_host", "h0").action
    assert rig.request("drain_host", "h1").rule == "last"


def stopped_with(hosts, more=""):
    """They failed in this order during a stop, and the budget has one place."""
    rig = Rig(policy(budget("fleet", 1, more)), bare_hosts())
    rig.record(records.Stop(True))
    for host in hosts:
        rig.fail(host)
        rig.wait(0.1)
    return rig


@pytest.mark.parametrize("older", [1, 7])
def test_older_needs_that_get_no_votes_delay_another_by_one_slot_at_most(older):
    rig = stopped_with([*HOSTS[:older], "h39"])
    rig.record(records.Stop(False))
    for _ in range(15):
        rig.wait(1)
        rig.vote("drain_host", "h39")
    assert [act.target for act in rig.live.values()] == ["h39"]


@pytest.mark.parametrize("seed", range(20))
def test_room_is_used_within_15_s_by_the_oldest_need_that_a_slow_reasoner_backs(seed):
    """Older ones get no answer, though some had votes that have lapsed. Calls begin when a slot opens."""
    rng = random.Random(seed)
    rig = stopped_with(hosts := rng.sample(HOSTS, 10))
    for host in rng.sample(hosts, rng.choice([0, 5, 10])):
        rig.vote("drain_host", host)
    for _ in range(7):
        rig.fail(*hosts)
        rig.wait(10)
    left_s = {host: rng.randint(1, 8) for host in rng.sample(hosts[2:], 3)}
    rig.record(records.Stop(False))
    for _ in range(15):
        asked = [need.target for need in sorted(rig.gate.decider.cases.open) if need.target in left_s]
        rig.wait(1)
        rig.gate = Gate(rig.gate.checkpoint()) if rng.random() < 0.3 else rig.gate
        for host in asked:
            left_s[host] -= 1
            if left_s[host] <= 0:
                rig.vote("drain_host", host)
    assert [act.target for act in rig.live.values()] == [min(left_s, key=hosts.index)]


def test_slow_votes_open_only_so_many_slots_before_their_turns(monkeypatch):
    monkeypatch.setattr("galewatch.gate.commons.commons.CALLED_MAX", 3)
    rig = stopped_with(HOSTS[:10])
    rig.record(records.Stop(False))
    for _ in range(12):
        rig.wait(1)
    assert {need.target for need in rig.gate.decider.cases.open} == set(HOSTS[:4])


@pytest.mark.parametrize("seed", range(12))
def test_among_needs_that_get_no_votes_room_goes_to_the_oldest_that_does(seed):
    """Its votes may have lapsed, and the youngest have theirs first."""
    rng = random.Random(seed)
    hosts = rng.sample(HOSTS, 10)
    backed = sorted(rng.sample(hosts, 3), key=hosts.index)
    rig = stopped_with(hosts)
    for host in backed:
        rig.vote("drain_host", host)
    for _ in range(rng.choice([0, 7])):
        rig.fail(*hosts)
        rig.wait(10)
    rig.record(records.Stop(False))
    for _ in range(15):
        rig.wait(1)
        rig.gate = Gate(rig.gate.checkpoint()) if rng.random() < 0.3 else rig.gate
        for host in reversed(backed):
            if Need("drain_host", host) in rig.gate.decider.cases.open:
                rig.vote("drain_host", host)
    assert [act.target for act in rig.live.values()] == backed[:1]


def test_a_budget_pages_at_once_when_it_is_full_and_not_while_older_needs_hold_its_room():
    rig = stopped_with(HOSTS[:3], ", page: true")
    rig.record(records.Stop(False))
    rig.wait(1)
    assert "few the fleet" not in rig.pages
    rig.vote("drain_host", "h0")
    assert "few the fleet" in rig.pages


@pytest.mark.parametrize("restores", [False, True])
@pytest.mark.parametrize("of", ["tenant", "service"])
def test_tenants_and_services_that_a_source_lacks_widen_no_budget_until_it_lists_them_again(of, restores):
    def fleet(count):
        services = [Service(name, "g", name, ("h0",), "v1") for name in names[:count]]
        return Inventory([Host("h0", "r")], list(map(Tenant, names[:count])), services)

    def follow(count):
        logged = InventoryTable(rig.gate.world.topology.inventory())
        rig.patch(
            **msgspec.to_builtins(logged.patch_to(guard.admit(InventoryTable(fleet(count)), logged, (), 0)))
        )
        rig.gate = Gate(rig.gate.checkpoint()) if restores else rig.gate

    text = f"""
format: 1
signals: {{load: {{of: {of}}}}}
conditions: {{busy: {{signal: load, fires: {{above: 2}}, clears: {{below: 1}}}}}}
actions:
  limit: {{target: {of}, when: [{{condition: busy, is: firing}}]}}
  free: {{target: {of}, undoes: limit, when: [{{condition: busy, is: clear}}]}}
rules: {{few: {{type: budget, action: limit, per: fleet, share: 0.25}}}}
"""
    names = [f"x{number}" for number in range(40)]
    rig, guard = Rig(text.encode(), msgspec.json.decode(msgspec.json.encode(fleet(40)))), LossGuard()
    follow(8)
    assert guard.held
    assert [bool(rig.request("limit", name).action) for name in names[:3]] == [True, True, False]
    rig.send("load", 5, 5, 5, **{of: "x5"})
    rig.wait(0.1)
    assert rig.outcomes("limit", "x5") == ["few"]
    follow(40)
    rig.vote("limit", "x5")
    assert {act.target for act in rig.live.values()} == {"x0", "x1", "x5"}


@pytest.mark.parametrize("hosts", [["h1"], ["h1", "h9"]])
def test_each_repeat_of_an_action_takes_a_place_in_a_timed_budget(hosts):
    rule = budget("fleet", 3, ", within_s: 3600").replace("drain_host", "cordon")
    rig, taken = Rig(policy(rule, actions=[CORDON]), bare_hosts()), 0
    for host in hosts * 5:
        if rig.request("cordon", host).action:
            rig.finish()
            taken += 1
        rig.wait(1)
        rig.gate = Gate(rig.gate.checkpoint())
    assert taken == 3
    rig.patch(remove={"hosts": hosts})
    assert rig.request("cordon", "h3").rule == "few"
    rig.wait(3601)
    assert rig.request("cordon", "h3").action
