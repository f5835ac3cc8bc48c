"""What names `cart` before `shop/cart` joins may be about it, or about a namesake. So it only holds back."""

import pytest

from galewatch.gate.gate import Gate
from galewatch.policy.parse import default_policy_text
from galewatch.policy.sites.names import prefix_of
from tests.gate.layouts.test_rare_orders import check, started
from tests.sites.rig import SitesRig

WITH_A_FACT = (
    default_policy_text()
    .replace(b"  burn_in: {", b"  canary: {of: service, role: fact}\n  burn_in: {")
    .replace(b"[{failing_before", b"[{fact: canary, equals: 1, because: it is a canary}, {failing_before")
)


def join(rig, site):
    cart = {"id": "shop/cart", "group": "g", "tenant": "shop", "hosts": ["h0", "h1", "h2"], "version": "v1"}
    assert rig.patch_at(site, services=[cart]).error is None
    rig.wait(1)
    return prefix_of(site) + "shop/cart"


def rolls_back_to(rig, service):
    """Deploys a bad version, and returns the one that the agent goes back to, if any."""
    rig.bad_deploy(service, "v3")
    rig.vote("rollback_deploy", service, params={"from": "v3", "to": "v1"})
    for _ in range(5):
        rig.wait(20)
        rig.errors(service)
    sharded = Gate(shards=3)
    sharded.apply(rig.entries)
    assert sharded.digest == rig.gate.digest
    return next((act.params["to"] for act in rig.acts.values()), None)


@pytest.mark.parametrize("site", ["", "east"])
def test_no_rollback_crosses_a_notice_that_may_be_the_services_own(site):
    rig = SitesRig(east={})
    rig.send("deploy", None, service=prefix_of(site) + "cart", text="v2")
    rig.gate = Gate(rig.gate.checkpoint())
    assert rolls_back_to(rig, join(rig, site)) is None
    assert f"named only {prefix_of(site)}cart" in rig.pages["deploy cannot tell"].summary


@pytest.mark.parametrize(
    ("name", "version", "site"),
    [("cart", "v1", ""), ("cart", "v2", "east"), ("east/cart", "v2", ""), ("blog/cart", "v2", "")],
)
def test_a_notice_of_the_listed_version_or_of_another_site_or_namespace_holds_nothing(name, version, site):
    rig = SitesRig(east={})
    rig.send("deploy", None, service=name, text=version)
    assert rolls_back_to(rig, join(rig, site)) == "v1"


def test_a_notice_that_is_sent_again_under_the_whole_id_settles_it():
    rig = SitesRig()
    rig.send("deploy", None, service="cart", text="v2")
    sent_at, service = rig.time, join(rig, "")
    rig.send("deploy", None, service=service, text="v2", age_s=rig.time + 0.001 - sent_at)
    assert [notice.version for notice in rig.gate.shard.observations.notices(service)] == ["v1", "v2"]


@pytest.mark.parametrize(("values", "is_held"), [([1], True), ([1, 0], False)])
def test_a_fact_that_may_be_the_services_own_holds_back_and_pages(values, is_held):
    rig = SitesRig(WITH_A_FACT)
    rig.send("canary", *values, service="cart")
    assert (rolls_back_to(rig, join(rig, "")) is None) == is_held
    assert ("deploy look-alike" in rig.pages) == is_held


def test_every_layout_keeps_the_same_copies():
    rig = started(WITH_A_FACT)
    for number in range(12):
        rig.send("deploy", None, service=f"app{number}", text="v2")
        rig.send("canary", 1, service=f"app{number}")
    shared = {"group": "g0", "tenant": "t0", "hosts": ["h0", "h1"], "version": "v1"}
    rig.patch(services=[shared | {"id": f"{'shop/' * (number % 2)}app{number}"} for number in range(8)])
    rig.wait(60)
    check(rig)
