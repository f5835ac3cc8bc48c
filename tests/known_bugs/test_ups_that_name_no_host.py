"""`up` series that name no host, pod, tenant, service or site."""

from tests.evidence.test_exporters import NODE, POLICY, Site
from tests.evidence.test_shared_addresses import BARE, after_an_alert, local
from tests.known_bugs.staging import with_control


@with_control("more", {}, {"team": "db"}, "2381: an alert's further label hides which `up` is its own")
def test_2381_an_alert_ends_although_another_sites_exporter_is_down(more):
    ups = [("up", BARE | {"hall": "east"}, 1), ("up", BARE | {"hall": "west"}, 0)]
    assert after_an_alert("heat", local("h0") | {"hall": "east"} | more, [ups] * 12).has_ended("heat")


@with_control("resolved_for_s", 60, 5, "2381: another's good scrape passes for the exporter's return")
def test_2381_an_alert_holds_between_two_failed_scrapes_of_its_exporter(resolved_for_s):
    site = Site(POLICY.replace("resolved_for_s: 60", f"resolved_for_s: {resolved_for_s}"))
    site.alert("burn_in", local("h0"), is_firing=True)
    for turn in range(6):
        site.write(("up", BARE, 0))
        if not turn:
            site.alert("burn_in", local("h0"), is_firing=False)
        site.expire(1)
        site.write(("up", BARE, 1))
        for _ in range(7):
            site.expire(2)
            site.write(("load", NODE, 0))
    assert not site.has_ended("burn_in")
