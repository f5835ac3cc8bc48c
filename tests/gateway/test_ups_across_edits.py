"""What a target's `up` has settled stays settled when the gateway needs a new reader of series."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from galewatch.gate.state.controls import Controls
from galewatch.gateway.api.telemetry import reader_of
from galewatch.gateway.backend.site_tables import SiteTables
from galewatch.gateway.backend.ups import Ups
from galewatch.ingest.series import SeriesReader
from galewatch.policy.inventory import Tenant
from tests.evidence.stage import edited, fleet
from tests.evidence.test_exporters import Site
from tests.ingest.decoding import POLICY, Decoded
from tests.ingest.test_disputes import PROXY, new_reader, pairs, write

TARGET = "job=burnin instance=h7:8080"


class Gateway:
    def __init__(self):
        self.settings = SimpleNamespace(policy=POLICY, controls=Controls())
        self.sites = SiteTables()
        self.names = SimpleNamespace(directory=new_reader()._directory)
        self.siblings, self.local_machine = SimpleNamespace(ups=Ups()), SimpleNamespace(number=0)

    def host_under_test(self, up=None, labels="host=h3"):
        """None if it is disputed."""
        decoded = Decoded(collected := write(reader_of(self), "burn_in", f"{TARGET} {labels}", up))
        return None if collected.series[0].dispute else decoded.events[0].host


@pytest.mark.parametrize("what", ["policy", "directory"])
def test_a_central_exporters_fact_keeps_its_host(what):
    gateway = Gateway()
    assert gateway.host_under_test(up=TARGET) == "h3"
    earlier = reader_of(gateway)
    if what == "policy":
        gateway.settings.policy = replace(POLICY, unknown_after_s=POLICY.unknown_after_s + 1)
    else:
        gateway.names.directory = new_reader()._directory
    assert reader_of(gateway) is not earlier
    assert gateway.host_under_test() == "h3"


@pytest.mark.parametrize("up_at_the_end", [None, TARGET, f"{TARGET} host=h0"])
@pytest.mark.parametrize("up_at_the_start", [None, TARGET])
def test_a_look_alike_that_its_instance_disputes_holds_its_host_until_it_ends(up_at_the_start, up_at_the_end):
    site = Site()

    def restart_and_alert(up, is_firing):
        site.reader, site.notices = SeriesReader(site.world.policy, new_reader()._directory), {}
        if up:
            site.scrape(("up", pairs(up), 1))
        site.alert("burn_in", pairs(f"{TARGET} host=h0"), is_firing)
        assert list(site.notices) == ["disputed burn_in"] * (up != TARGET)
        site.scrape(("up", pairs(TARGET), 1), times=10)

    restart_and_alert(up_at_the_start, is_firing=True)
    assert not site.has_ended("burn_in")
    restart_and_alert(up_at_the_end, is_firing=False)
    assert site.has_ended("burn_in")


@pytest.mark.parametrize("knows_at_the_end", [False, True])
@pytest.mark.parametrize("knows_at_the_start", [False, True])
@pytest.mark.parametrize(("added", "own"), [("node=h0", "host=h3"), ("host=h0", "node=h3")])
def test_a_look_alike_that_names_two_hosts_holds_both_until_it_ends(
    added, own, knows_at_the_start, knows_at_the_end
):
    site, target = Site(), "job=burnin instance=10.0.0.7:8080"

    def held_after(value, knows_up):
        site.reader = SeriesReader(site.world.policy, new_reader()._directory)
        site.scrape(*[("up", pairs(f"{target} {added}"), 1)] * knows_up)
        site.scrape(("burn_in", pairs(f"{target} {added} {own}"), value))
        return [host for host in ("h0", "h3") if site.observations.fact_says(site.series("burn_in", host), 1)]

    assert held_after(1, knows_at_the_start) == (["h3"] if knows_at_the_start else ["h0", "h3"])
    assert held_after(0, knows_at_the_end) == []


@pytest.mark.parametrize("knows_at_the_end", [False, True])
@pytest.mark.parametrize("knows_at_the_start", [False, True])
def test_a_look_alike_that_names_two_tenants_holds_both_until_it_ends(knows_at_the_start, knows_at_the_end):
    site = Site()
    site.edit(edited(), inventory=replace(fleet(), tenants=[Tenant("t"), Tenant("edge")]))

    def held_after(value, knows_up):
        site.reader = SeriesReader(site.world.policy, new_reader()._directory)
        site.scrape(*[("up", pairs(PROXY), 1)] * knows_up)
        site.scrape(("launch", pairs(f"{PROXY} tenant=t exported_namespace=edge"), value))
        series = {name: site.world.series_named("launch", None, None, name) for name in ("t", "edge")}
        return [name for name in series if site.observations.fact_says(series[name], 1)]

    assert held_after(1, knows_at_the_start) == (["t"] if knows_at_the_start else ["t", "edge"])
    assert held_after(0, knows_at_the_end) == []
