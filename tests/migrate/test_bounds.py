"""Whatever policy 0.4.0 took opens."""

import math

import msgspec
import pytest
import zstandard

from galewatch.migrate.bounds import within_bounds
from galewatch.migrate.old_gate import world as old
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.schema import SECONDS_MAX
from galewatch.policy.world import World
from tests.cluster import small_inventory
from tests.formats.fixtures import unpack

LONG = "x" * 2000


def bounded(edit, text=""):
    policy = parse_policy(default_policy_text())
    inventory = msgspec.convert(small_inventory(), old.Inventory)
    fields = msgspec.to_builtins(policy)
    edit(fields)
    packed = zstandard.compress(
        msgspec.msgpack.encode((fields, inventory, old.Catalog().extended(policy, inventory)))
    )
    found = within_bounds(old.World.unpack(packed), text)
    assert World.unpack(found.world.pack()).policy == found.world.policy
    if found.policy_text:
        assert parse_policy(found.policy_text.encode()) == found.world.policy
    return found


def test_a_policy_within_bounds_keeps_its_text():
    text = default_policy_text().decode() + "# Ours\n"
    found = bounded(lambda _: None, text)
    assert (found.policy_text, found.lowered, found.dropped) == (text, [], [])


def test_the_old_default_gets_the_two_new_budgets(tmp_path):
    def edit(policy):
        del policy["rules"]["rollback_budget"], policy["rules"]["throttle_budget"]

    text = (unpack("0.4.0", tmp_path) / "policy.yaml").read_text()
    assert bounded(edit, text).world.policy == parse_policy(default_policy_text())
    assert "rollback_budget" not in bounded(edit).world.policy.rules


@pytest.mark.parametrize("seconds", [math.inf, 1e20])
def test_numbers_are_lowered_to_their_limits(seconds):
    def edit(policy):
        policy["rules"]["hold_down"]["seconds"] = policy["unknown_after_s"] = seconds
        policy["rules"]["rack_budget"]["at_least"] = 2**62
        policy["conditions"]["host_faulty"]["clears"]["below"] = -1e308
        policy["actions"]["drain_host"]["unless"][0] |= {"because": LONG, "equals": math.nan}
        policy["rules"][LONG] = policy["rules"].pop("attempts")

    found = bounded(edit)
    assert (found.world.hold_down_s, len(found.lowered), found.dropped) == (SECONDS_MAX, 6, [])
    assert len(found.world.policy.rules) == len(parse_policy(default_policy_text()).rules)


def test_what_cannot_be_shortened_goes_with_all_that_rests_on_it():
    def edit(policy):
        policy["conditions"][LONG] = policy["conditions"]["tenant_surge"]
        policy["actions"]["throttle_tenant"]["when"][0]["condition"] = LONG

    assert [place[:25] for place in bounded(edit).dropped] == [
        "conditions." + "x" * 14,
        "actions.throttle_tenant",
        "actions.unthrottle_tenant",
        "rules.throttle_budget",
    ]
