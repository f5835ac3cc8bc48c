"""`up` series that name no host, pod, tenant, service or site."""

from tests.evidence.test_shared_addresses import BARE, after_an_alert, local
from tests.known_bugs.staging import with_control


@with_control("label", "cluster", "hall", "2381: only the usual external labels name a site")
def test_2381_an_alert_ends_although_another_sites_exporter_is_down(label):
    ups = [("up", BARE | {label: "east"}, 1), ("up", BARE | {label: "west"}, 0)]
    assert after_an_alert("heat", local("h0") | {label: "east"}, [ups] * 12).has_ended("heat")
