"""Where one cluster is still taken for another, or a site is blind unseen. Each test has a control."""

import math

from msgspec.structs import replace

from galewatch.gate import records
from galewatch.ingest.scrape_dates import Query
from galewatch.policy.inventory import Patch
from galewatch.policy.promql import INPUTS_MAX
from tests.discovery.test_renamed_hosts import HEARTBEATS
from tests.known_bugs.staging import given, with_control
from tests.runbooks.asking import START, measure, serving
from tests.runbooks.site import HOSTS, Site
from tests.runbooks.test_two_clusters import TwoClusters, of
from tests.sites.rig import SitesRig
from tests.sites.test_isolation import POLICY


@with_control("own", {}, {"cluster": "ceph"}, "5400: only the first of a cluster's labels is compared")
def test_5400_an_exporters_own_label_hides_no_second_cluster(own):
    site = TwoClusters("remote write")
    series = [
        ({"host": "h0", "k8s_cluster_name": name} | own, int(name != "prod")) for name in ("prod", "qa")
    ]
    site.scrape(8, *series)
    assert not site.acted() and site.is_paging


@with_control("heard", ["prod"], [], "5016: a series' cluster is not compared with its subject's label")
def test_5016_another_cluster_that_alone_reports_on_a_labelled_host_drains_nothing(heard):
    site = TwoClusters("remote write")
    site.relabel("h0", cluster="prod")
    site.scrape(8, *((of(name), 0) for name in heard), (of("staging"), 1))
    assert not site.acted() and site.is_paging


@with_control("count", 1, INPUTS_MAX + 1, "5016: a query that cannot be dated is not asked for its clusters")
def test_5016_a_long_query_that_mixes_clusters_has_no_value(tmp_path, count):
    history = {f'errors{{host="h0",cluster="{name}"}}': [1] * 9 for name in ("prod", "staging")}
    text = " + ".join(f'sum by (host) (errors{{disk!="{number}"}})' for number in range(count))
    with serving(tmp_path, history) as ask:
        measured = measure(ask, Query(text, 15, 120, None), START + 100)
    given(measured)
    assert all(math.isnan(one.value) for one in measured)


@with_control(
    "is_scraped", True, False, "5401: silence that began while a host was unlisted counts once it is listed"
)
def test_5401_a_host_that_is_listed_again_has_time_for_its_first_scrape(is_scraped):
    def list_h1(unlisted):
        site.order(records.Change(records.pack_patch(Patch([replace(HOSTS[1], unlisted=unlisted)]))))

    site, others = Site(HEARTBEATS), {host.id: 1 for host in HOSTS if host.id != "h1"}
    site.report("beat", 10, h1=1, **others)
    list_h1(unlisted=True)
    site.report("beat", 60, **others)
    given(not site.acted())
    if is_scraped:
        site.report("beat", 5, h1=1, **others)
    list_h1(unlisted=False)
    site.report("beat", 10, **others)
    assert not site.acted()


@with_control("first", {"h1": 0}, {}, "5033: nothing notices a site whose queries have never had a sample")
def test_5033_a_site_whose_answers_are_all_empty_is_noticed(first):
    rig = SitesRig(
        POLICY.encode() % 90, east={"prometheus": "http://east"}, west={"prometheus": "http://west"}
    )
    rig.answer("west", "heat", first and dict.fromkeys((f"h{number}" for number in range(6)), 0))
    for _ in range(60):
        rig.wait(10)
        rig.answer("east", "heat", {"h1": 0}), rig.answer("west", "heat", {})
    assert any(key.endswith("heat west") for key in rig.pages)


@with_control("path", "/west", "", "5034: a tenant's header is a credential, which tells no stores apart")
def test_5034_two_tenants_of_one_mimir_can_be_two_sites(path):
    rig = SitesRig(east={"prometheus": "http://mimir/prometheus#credentials=of-east"})
    assert rig.set_site("west", prometheus=f"http://mimir{path}/prometheus#credentials=of-west").error is None
