"""Sites that share a store, and whose matches may both take one series."""

from galewatch.ingest.scrape_dates import Query
from galewatch.ingest.site_match import fits
from tests.known_bugs.staging import given, with_control
from tests.sites.rig import SitesRig
from tests.sites.test_isolation import POLICY

STORE = "http://thanos:9090"


@with_control("label", "cluster", "region", "3338: a query's sum hides that a series fits two sites")
def test_3338_no_series_of_a_shared_store_is_asked_for_by_two_sites(label):
    rig = SitesRig(POLICY.encode() % 90, east={"prometheus": STORE, "match": "cluster=east"})
    if rig.set_site("west", prometheus=STORE, match=f"{label}=west").error:
        return
    series, west = {"cluster": "east", "region": "west"}, rig.controls.sites["west"]
    given(fits(rig.controls.sites["east"].match, series))
    assert (
        not fits(west.match, series) or "east" in Query.all_of(rig.gate.world.policy, west.match)["heat"].text
    )
