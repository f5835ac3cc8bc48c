"""The setting `site.NAME`: what it refuses, what its source owns, and which actuator its actions go to."""

import json

import pytest
from msgspec.structs import replace

from galewatch.discovery.logged import LoggedSite, without_overruled
from galewatch.discovery.trespassers import Trespassers
from galewatch.errors import InvalidInput
from galewatch.executor.settings import credential_files
from galewatch.gate import records
from galewatch.gate.api import SiteInventory
from galewatch.gate.dealer.sites import inventory_in_steps
from galewatch.gate.state import sites
from galewatch.gateway.backend import founding
from galewatch.gateway.backend.settings import check_any
from galewatch.policy.inventory import Host, Patch, Removed, Service, parse_inventory, parse_patch
from galewatch.policy.parse import default_policy_text, parse_policy
from galewatch.policy.sites import replacing
from galewatch.policy.sites.patches import with_site_labels
from tests.gate.rig import ACTUATOR, WORKERS, Rig
from tests.sites.rig import SitesRig, own_inventory

EAST, WEST = "kubernetes:///etc/east", "kubernetes:///etc/west"
STORE = "http://thanos:9090"


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("east", "a JSON object"),
        ('{"pager": "http://a"}', "unknown field `pager`"),
        ('{"prometheus": "http://a/api/v1/query"}', "base address"),
        ('{"inventory": "east.json"}', "absolute path"),
        ('{"actuator": "ftp://a"}', "http:// or https://"),
        ('{"match": []}', "1 to 8 matchers"),
    ],
)
def test_each_field_takes_what_the_setting_of_its_name_takes(text, cause):
    with pytest.raises(InvalidInput, match=cause):
        check_any("site.east", text, None, "tag")


def test_each_urls_credentials_get_a_file_of_their_own_and_stay_out_of_the_log():
    name, fields = (
        "site." + "e" * 40,
        {field: f"http://u:secret@{field}" for field in ("inventory", "prometheus")},
    )
    text, taken = check_any(name, json.dumps(fields), None, "0123456789ab")
    assert "secret" not in text and [secret.url for secret in taken] == list(fields.values())
    assert list(credential_files({name: text})) == [secret.name for secret in taken]
    assert max(len(secret.name) for secret in taken) <= 64


@pytest.mark.parametrize(
    ("east", "west", "cause"),
    [
        ({"inventory": EAST}, {"inventory": f"{EAST}?rack=zone"}, "same `inventory` and `match`"),
        (
            {"inventory": "/a", "match": "a=1"},
            {"inventory": "file:///a", "match": "a = 1"},
            "same `inventory`",
        ),
        ({"inventory": "/a", "match": "a=1"}, {"inventory": "/a", "match": "a=2"}, None),
        ({"prometheus": STORE}, {"prometheus": f"{STORE}/", "match": "a=2"}, "east would have no `match`"),
        ({"prometheus": STORE, "match": "a=1"}, {"prometheus": STORE}, "west would have no `match`"),
        (
            {"prometheus": STORE, "match": "a=1"},
            {"prometheus": STORE, "match": ["a=1", "b=2"]},
            "might fit both",
        ),
        ({"prometheus": STORE, "match": "a=1"}, {"prometheus": STORE, "match": "a=2"}, None),
        ({"prometheus": STORE, "match": "a=1"}, {"prometheus": STORE, "match": "a=~1|2"}, "might fit both"),
        ({"prometheus": STORE, "match": "a!=2"}, {"prometheus": STORE, "match": "a=1"}, "might fit both"),
        ({"prometheus": STORE, "match": "a!=2"}, {"prometheus": STORE, "match": "a=2"}, None),
        ({"prometheus": STORE, "match": "a=~1.*"}, {"prometheus": STORE, "match": "a=~2.*"}, None),
        ({"prometheus": STORE, "match": "a=1"}, {"prometheus": STORE, "match": "b=2"}, "might fit both"),
        ({"prometheus": STORE, "match": "a!=1"}, {"prometheus": STORE, "match": "a!=2"}, "might fit both"),
        ({"prometheus": STORE, "match": "a=~1|2"}, {"prometheus": STORE, "match": "a=~2|3"}, "might fit"),
        ({"prometheus": STORE, "match": "a=~1.*"}, {"prometheus": STORE, "match": "a=~.*2"}, "might fit"),
        ({"prometheus": STORE, "match": "a=~1|3"}, {"prometheus": STORE, "match": "a=~2|4"}, None),
        ({"prometheus": STORE, "match": "a=~.*1"}, {"prometheus": STORE, "match": "a!~.*1"}, None),
        ({"prometheus": STORE, "match": ["a=1", "b=1"]}, {"prometheus": STORE, "match": "b=2"}, None),
        ({"inventory": "/etc/a"}, {"inventory": "/etc/.//a"}, "same `inventory`"),
        ({}, {}, None),
    ],
)
def test_no_site_reads_what_another_does(east, west, cause):
    rig = SitesRig(east=east)
    answer = rig.set_site("west", **west)
    assert (cause in answer.message) if cause else answer.error is None
    assert ("west" in rig.controls.sites) == (cause is None)


def test_the_site_with_no_name_is_held_to_the_same_rules():
    rig = SitesRig(east={"prometheus": STORE, "match": "cluster=east"})
    assert "no name would have no `match`" in rig.record(records.Setting("prometheus", STORE)).message
    assert rig.record(records.Setting("match", '["cluster=main"]')).error is None
    assert rig.record(records.Setting("prometheus", STORE)).error is None
    assert rig.record(records.Setting("match", None)).error == "invalid"


def test_a_site_is_refused_if_its_prefix_begins_another_sites_id():
    rig = SitesRig()
    assert "begins 'shop/api'" in rig.set_site("shop").message
    rig.patch(hosts=[{"id": "h9", "rack": "north/r1"}])
    assert "begins 'north/r1'" in rig.set_site("north").message
    assert rig.set_site("sho").error is None


def test_there_is_a_limit_to_the_sites_that_are_set(monkeypatch):
    monkeypatch.setattr(sites, "SITES_MAX", 2)
    rig = SitesRig(east={}, west={})
    assert rig.set_site("north").error == "invalid" and rig.set_site("west", match="a=1").error is None
    rig.unset_site("east")
    assert rig.set_site("north").error is None


def test_nothing_reaches_across_sites():
    rig, service = SitesRig(east={}, west={}), {"id": "east/db", "version": "v1"}
    sound = service | {"group": "east/g", "tenant": "east/shop", "hosts": ["east/h0"]}

    def patched(fields):
        patch = parse_patch(json.dumps({"services": [sound | fields]}).encode())
        return rig.change(with_site_labels(patch, rig.controls.sites)).error

    for fields in (
        {"hosts": ["west/h0"]},
        {"tenant": "shop"},
        {"depends_on": ["shop/api"]},
        {"pool": "west/p"},
    ):
        assert patched(fields) == "invalid"
    assert patched({"labels": {"site": "west"}}) is None
    assert rig.gate.world.topology.labels_of("service", "east/db")["site"] == "east"
    assert rig.patch(hosts=[{"id": "east/h9", "rack": "east/r0"}]).error == "conflict"


def test_the_source_with_no_name_can_neither_list_nor_remove_a_named_sites_subjects():
    rig = SitesRig(east={})
    rig.record(records.Setting("inventory", "/fleet.json"))
    rig.record(records.Follow("n1", "session", "/fleet.json", None))
    found = Patch([Host("h7", "r0"), Host("east/h1", "r0")], remove=Removed(["east/h5"]))
    assert rig.change(found, "session").error == "conflict"
    trespassers = Trespassers()
    assert trespassers.taken_from(found, {"east"}) == Patch([Host("h7", "r0")])
    assert "'east/h1'" in trespassers.summary and not trespassers.hide_instances
    assert (
        trespassers.taken_from(Patch(services=[Service("east/db", "g", "shop", ("h7",), "v1")]), {"east"})
        == Patch()
    )
    assert trespassers.hide_instances
    trespassers.taken_from(Patch(remove=Removed(["east/h1"], [], ["east/db"])), {"east"})
    assert not trespassers.summary


def test_a_follower_gets_its_own_site_back_as_its_source_gave_it():
    rig, given = SitesRig(east={}, west={}), parse_inventory(json.dumps(own_inventory()).encode())
    for site in "", "east":
        pieces = list(inventory_in_steps(rig.gate.world.topology, site))
        logged = LoggedSite(SiteInventory(rig.gate.world.policy, 1, pieces), site).fleet
        assert logged.inventory() == given
    relabelled = Patch([Host("h0", "r0", ("10.0.0.0",), labels={"site": "west"})])
    assert without_overruled(relabelled, logged, "east") == Patch()


def test_a_whole_inventory_replaces_only_the_sites_that_it_lists():
    in_force = SitesRig(east={}, west={}).gate.world.topology.inventory()
    given = parse_inventory(b'{"hosts": [{"id": "h0", "rack": "r0"}], "tenants": [], "services": []}')
    for site, prefix in (None, ""), ("east", "east/"):
        patch = Patch.between(*replacing.before_and_after(in_force, given, site, {"east", "west"}))
        assert patch.remove.hosts == [f"{prefix}h{number}" for number in range(1, 6)]


def fail(rig, site, host="h4"):
    for _ in range(3):
        rig.wait(1)
        rig.push("lines", "hw_errors", [({"host": host}, 50)], site)
    return rig.vote("drain_host", f"{site}/{host}" if site else host)


def test_an_action_goes_to_its_sites_actuator_or_else_the_default_and_with_neither_is_a_shadow():
    rig = SitesRig(east={"actuator": "http://east"}, west={})
    assert fail(rig, "east") == ["act"]
    rig.claim(act := rig.last_act(), actuator=ACTUATOR)
    assert act.state == "pending"
    rig.carry_out(act)
    assert (act.state, act.actuator) == ("done", "http://east")
    rig.record(records.Setting("actuator", None))
    assert fail(rig, "west") == ["act"] and rig.last_act().state == "shadow"
    assert rig.controls.mode("drain_host") == rig.controls.mode("drain_host", "east/h1") == "live"


@pytest.mark.parametrize("west", [{}, {"actuator": EAST}])
def test_a_kubernetes_actuator_serves_one_site(west):
    rig = SitesRig(east={"inventory": EAST, "actuator": EAST}, west=west)
    rig.record(records.Setting("actuator", "kubernetes:///etc/main"))
    assert (fail(rig, "west"), fail(rig, "east")) == (["site"], ["act"])
    assert rig.controls.why_unserved("drain_host", "h4") is None
    assert "serves the site" in rig.pages["site west"].summary
    rig.set_site("west", actuator=WEST)
    assert rig.vote("drain_host", "west/h4")[-1] == "act" and "site west" not in rig.pages


def test_an_unset_site_keeps_its_subjects_and_its_match_and_its_actions_wait():
    rig = SitesRig(east={"actuator": "http://east", "match": "cluster=east"})
    assert fail(rig, "east") == ["act"]
    rig.unset_site("east")
    assert rig.last_act().state == "cancelled" and rig.vote("drain_host", "east/h4")[-1] == "site"
    assert "site.east" in rig.pages["site east"].summary
    assert rig.gateway()[0].site_for({"cluster": "east"}, None) == "east"
    rig.set_site("east")
    assert rig.vote("drain_host", "east/h4")[-1] == "act"


def test_an_unread_source_blocks_only_its_own_site():
    rig = SitesRig(east={"inventory": "/east"}, west={"inventory": "/west"})
    rig.record(records.Follow("n1", "w", "/west", None, "west"))
    rig.wait(61)
    rig.record(records.SourcesRead([records.SourceRead("fenced"), records.SourceRead("w")]))
    assert (fail(rig, "east"), fail(rig, "west"), fail(rig, "")) == (["inventory_source"], ["act"], ["act"])


def test_the_source_that_a_cluster_is_founded_with_can_be_followed_and_blocks_until_it_is_read():
    class FoundedWithSource(Rig):
        def record(self, record):
            if isinstance(record, records.Configure):
                record = replace(record, settings={"inventory": EAST})
            return super().record(record)

    rig = FoundedWithSource()
    rig.fail("h5")
    assert rig.vote("drain_host", "h5") == ["inventory_source"]
    assert rig.record(records.Follow("n1", "session", EAST, None)).error is None
    rig.record(records.SourceRead("session"))
    rig.wait(1)
    assert rig.outcomes("drain_host", "h5") == ["inventory_source", "act"]


def test_a_drill_takes_every_sites_actuator_away():
    rig = SitesRig(east={"actuator": "http://east", "prometheus": STORE})
    rig.record(records.NewGeneration(1, "it was recovered", purpose="drill"))
    site = rig.controls.sites["east"]
    assert (site.actuator, site.prometheus) == (None, STORE)
    assert rig.controls.mode("drain_host", "east/h1") == "shadow"


def test_sites_are_shared_among_the_machines_with_a_candidate_in_each_zone():
    machines = [sites.Machine(f"m{number}", "", 0, number % 5, number < 5) for number in range(25)]
    orders = [sites.machines_for(f"s{number}", machines) for number in range(1000)]
    assert all(sorted(int(name[1:]) % 5 for name in order) == list(range(len(WORKERS))) for order in orders)
    assert max(sum(order[0] == machine.name for order in orders) for machine in machines) < 2 * 1000 / 25


def test_the_first_inventory_cannot_put_a_subject_at_a_site():
    forged = {"id": "h1", "rack": "r0", "labels": {"galewatch.io/site": "east", "site": "paris"}}
    text = json.dumps({"hosts": [forged], "tenants": [], "services": []}).encode()
    (record,) = founding.records_of(text, records.Configure(0, "c", parse_policy(default_policy_text())))
    assert records.unpack_patch(record.patch).hosts[0].labels == {"site": "paris"}


def test_under_the_default_policy_a_site_that_has_used_its_budget_holds_up_no_other():
    rig = SitesRig(default_policy_text(), east={}, west={})
    hosts = [{"id": f"h{number}", "rack": f"r{number}"} for number in range(6, 20)]
    for site in "east", "west":
        assert rig.patch_at(site, hosts=hosts).error is None
    for host in [*(f"east/h{number}" for number in range(6, 20)), "west/h6"]:
        rig.fail(host)
        rig.vote("drain_host", host)
    assert [act.target for act in rig.acts.values()] == ["east/h6", "east/h7", "east/h8", "west/h6"]
    assert [key for key in rig.pages if "budget" in key] == ["fleet_budget site east"]
