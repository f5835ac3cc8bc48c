"""Each kind that takes something out of service has a cap, and a budget counts what it says."""

import random
from collections import Counter

import pytest

from galewatch.errors import InvalidInput
from galewatch.gate.gate import Gate
from galewatch.gate.view.overview import overview
from galewatch.policy.caps import implied_caps
from galewatch.policy.parse import parse_policy
from tests.gate.rig import Rig

HEAD = """format: 1
signals: {heat: {of: host}, load: {of: tenant}, errors: {of: instance}, deploy: {of: service, role: deploy}}
conditions:
  host: {signal: heat, fires: {above: 1}, clears: {below: 1}}
  tenant: {signal: load, fires: {above: 1}, clears: {below: 1}}
  service: {signal: errors, fires: {above: 1}, clears: {below: 1}}
actions:
"""
SCALE = ", verb: scale, params: {by: {value: %d}, max: {value: 9}}"


def kind(name, of, more="", undo=""):
    text = f"  {name}: {{target: {of}, when: [{{condition: {of}, is: firing}}]{more}}}\n"
    return (
        text
        + f"  {undo}: {{target: {of}, undoes: {name}, when: [{{condition: {of}, is: clear}}]}}\n" * bool(undo)
    )


def policy(*kinds, rules=()):
    return (HEAD + "".join(kinds) + f"rules: {{{', '.join(rules)}}}").encode()


def fleet(size):
    services = [
        {"id": f"service{n}", "group": "g", "tenant": "tenant0", "hosts": ["host0"], "version": "v1"}
        for n in range(size)
    ]
    hosts = [{"id": f"host{n}", "rack": "r"} for n in range(size)]
    return {"hosts": hosts, "tenants": [{"id": f"tenant{n}"} for n in range(size)], "services": services}


def take(rig, name, target, **params):
    """Asks for an action as a person, whom budgets bind too, and tells whether it ran."""
    if has_run := rig.request(name, target, params=params).outcome == "act":
        rig.finish()
    return has_run


@pytest.mark.parametrize(
    ("of", "declared", "size", "allowed"),
    [
        ("service", kind("act", "service", ", reverts_deploy_within_s: 900"), 60, 6),
        ("service", kind("act", "service", ", reverts_deploy_within_s: 900, verb: rollback_deploy"), 9, 4),
        ("tenant", kind("act", "tenant", undo="undo"), 20, 5),
        ("tenant", kind("act", "tenant", ", verb: throttle_tenant"), 20, 5),
        ("host", kind("act", "host", ", verb: drain_host"), 40, 6),
        ("host", kind("act", "host", undo="undo"), 12, 5),
        ("host", kind("act", "host"), 5, 2),
        ("host", kind("act", "host"), 1, 1),
        ("host", kind("act", "host", ", stays_in_service: true"), 12, 12),
        ("tenant", kind("act", "tenant"), 12, 5),
        ("tenant", kind("act", "tenant", ", stays_in_service: true"), 12, 12),
        ("service", kind("act", "service", ", verb: restart"), 40, 10),
        ("service", kind("act", "service", undo="undo"), 12, 5),
        ("service", kind("act", "service", ", stays_in_service: true"), 12, 12),
        ("service", kind("act", "service", SCALE % 1), 12, 12),
        ("service", kind("act", "service", SCALE % -1), 12, 5),
    ],
    ids=range(16),
)
def test_a_cap_follows_from_what_a_kind_does_whatever_its_name(of, declared, size, allowed):
    """Bugs 3019 and 3141."""
    rig = Rig(policy(declared), fleet(size))
    for number in range(size):
        rig.send(
            *{"host": ["heat"], "tenant": ["load"], "service": ["deploy"]}[of],
            9,
            9,
            9,
            text="v2",
            **{of: f"{of}{number}"},
        )
    params = {"to": "v1"} if "reverts" in declared else {}
    assert sum(take(rig, "act", f"{of}{number}", **params) for number in range(size)) == allowed


@pytest.mark.parametrize("per", ["fleet", "rack"])
def test_a_declared_budget_replaces_the_cap(per):
    lifted = f"all: {{type: budget, action: drain, per: {per}, share: 1}}"
    rig = Rig(policy(kind("drain", "host", undo="undrain"), rules=[lifted]), fleet(12))
    assert all(take(rig, "drain", f"host{number}") for number in range(12))


@pytest.mark.parametrize(
    ("rack_size", "share", "allowed"), [(1, 0.1, 6), (2, 0.2, 8), (10, 0.3, 12), (20, 0, 2), (1, 1, 40)]
)
def test_a_budget_for_each_rack_does_not_add_up_to_the_whole_fleet(rack_size, share, allowed):
    """Bug 3140."""
    hosts = [{"id": f"host{number}", "rack": f"r{number // rack_size}"} for number in range(40)]
    rule = f"each: {{type: budget, action: drain, per: rack, share: {share}, at_least: 1}}"
    rig = Rig(policy(kind("drain", "host", undo="undrain"), rules=[rule]), fleet(1) | {"hosts": hosts})
    assert sum(take(rig, "drain", host["id"]) for host in hosts) == allowed


def test_a_deleted_pod_keeps_its_place_until_its_action_has_settled():
    """Bug 3141."""
    delete = "  delete: {target: instance, when: [{condition: service, is: firing}], settles_s: 100}\n"
    pods = [{"id": f"pod{number}", "host": "host0"} for number in range(12)]
    service = {"id": "shop", "group": "g", "tenant": "tenant0", "version": "v1", "instances": pods}
    rig, deleted = Rig(policy(delete), fleet(1) | {"services": [service]}), []
    for wait_s in 0, 90, 20:
        rig.wait(wait_s)
        deleted.append(0)
        while take(rig, "delete", "shop", instance=pods[0]["id"], host="host0"):
            assert not rig.patch(updates=[{"service": "shop", "remove": [pods.pop(0)["id"]]}]).error
            deleted[-1] += 1
    assert deleted == [5, 0, 5]


def test_kinds_that_share_their_budgets_share_one_cap_and_no_cap_takes_a_declared_name():
    kinds = [kind(name, "host") for name in ("drain", "cordon", "reboot")]
    rules = [
        f"{name}: {{type: keep, action: {action}}}"
        for name, action in (("host_budget", "drain"), ("k", "cordon"))
    ]
    caps = implied_caps(parse_policy(policy(*kinds, rules=rules)))
    assert {name: cap.action for name, cap in caps.items()} == {
        "default host_budget": "drain",
        "host_budget_reboot": "reboot",
    }


ZONE = ", params: {zone: {label: zone}}"


def budget(limit, more=""):
    return f"few: {{type: budget, action: shift, per: fleet, share: 0, at_least: {limit}{more}}}"


def test_one_of_one_means_one_and_the_next_zone_goes_when_the_first_is_back():
    """Bug 3020."""
    rig = Rig(policy(kind("shift", "tenant", ZONE, "back"), rules=[budget(1)]), fleet(2))
    for zone in "abc":
        rig.send("load", 9, 9, 9, tenant="tenant0", labels={"zone": zone})
    rig.do("shift", "tenant0", params={"zone": "a"})
    for zone in "bc":
        rig.send("load", 9, 9, 9, tenant="tenant0", labels={"zone": zone})
    assert rig.vote("shift", "tenant0", params={"zone": "b"})[-1] == "few"
    rig.send("load", 0, 0, 0, tenant="tenant0", labels={"zone": "a"})
    rig.do("back", "tenant0", params={"zone": "a"})
    rig.send("load", 9, 9, 9, tenant="tenant0", labels={"zone": "b"})
    rig.do("shift", "tenant0", params={"zone": "b"})


@pytest.mark.parametrize(
    ("more", "rules"), [(", verb: drain_host", [budget(1)]), ("", [])], ids=["a drain", "the implied cap"]
)
def test_a_host_is_out_of_service_only_once(more, rules):
    rig = Rig(policy(kind("shift", "host", ZONE + more, "back"), rules=rules), fleet(2))
    assert [take(rig, "shift", "host0", zone=zone) for zone in "ab"] == [True, True]
    assert not take(rig, "shift", "host1", zone="a")


@pytest.mark.parametrize("seed", range(16))
def test_a_budget_allows_and_shows_exactly_its_limit_of_actions(seed):
    rng, is_timed = random.Random(seed), seed % 2
    limit = rng.randint(1, 4)
    rules = [budget(limit, ", within_s: 100" * is_timed)]
    rig = Rig(policy(kind("shift", "tenant", ZONE, "back"), rules=rules), fleet(3))
    in_force, ran_at = set(), []
    for _ in range(40):
        tenant, zone = pair = f"tenant{rng.randrange(3)}", rng.choice("abc")
        if pair in in_force:
            assert take(rig, "back", tenant, zone=zone)
            in_force.remove(pair)
        else:
            used = len(ran_at if is_timed else in_force)
            assert take(rig, "shift", tenant, zone=zone) == (used < limit)
            if used < limit:
                in_force.add(pair)
                ran_at.append(rig.time)
        if rng.random() < 0.2:
            rig.gate = Gate(rig.gate.checkpoint())
        rig.wait(rng.choice([3, 30]))
        ran_at = [time for time in ran_at if rig.time < time + 100]
        shown = Counter({use.rule: use.used for use in overview(rig.gate.view).budgets})
        assert shown["few"] == len(ran_at if is_timed else in_force)


def test_an_action_that_was_let_in_is_not_counted_twice_at_its_claim():
    rig = Rig(policy(kind("shift", "tenant", ZONE, "back"), rules=[budget(2)]), fleet(1))
    assert [take(rig, "shift", "tenant0", zone=zone) for zone in "abc"] == [True, True, False]


@pytest.mark.parametrize(
    ("field", "advice"),
    [("select: [a=b]", "give the kind `select`$"), ("hosts: 1", "`hosts`$"), ("shar: 1", "mean `share`")],
)
def test_an_unknown_field_is_compared_only_with_those_of_its_own_rule(field, advice):
    """Bug 3022."""
    with pytest.raises(InvalidInput, match=advice):
        parse_policy(policy(kind("shift", "tenant"), rules=[budget(1, f", {field}")]))
