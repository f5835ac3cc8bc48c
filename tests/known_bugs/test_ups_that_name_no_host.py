"""`up` series that name no host, pod, tenant, service or site."""

from tests.evidence.test_shared_addresses import BARE, after_an_alert, local
from tests.known_bugs.staging import with_control


@with_control("more", {}, {"team": "db"}, "2381: an alert's further label hides which `up` is its own")
def test_2381_an_alert_ends_although_another_sites_exporter_is_down(more):
    ups = [("up", BARE | {"hall": "east"}, 1), ("up", BARE | {"hall": "west"}, 0)]
    assert after_an_alert("heat", local("h0") | {"hall": "east"} | more, [ups] * 12).has_ended("heat")
