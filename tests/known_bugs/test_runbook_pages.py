"""Pages and warnings that are raised for nothing, never raised, or never resolved."""

import json

from galewatch.gate import records
from tests.cluster import running_cluster, samples, webhook
from tests.executor.receiver import running_receiver
from tests.gate.orders.test_holds import Held
from tests.known_bugs.test_what_fixes_left import still_open
from tests.programs import eventually
from tests.runbooks.site import policy_of
from tests.runbooks.test_items import MASKS, Fleet, text_of


@still_open("bug 856: the series of an edited signal are unknown, which is taken for a silence")
def test_856_renaming_a_signal_does_not_page_a_target_as_silent():
    site = Fleet(*MASKS)
    site.units(10, web=1)
    text = (
        text_of(MASKS).replace("failed", "dead").replace("dead: {of: host", "dead: {metric: failed, of: host")
    )
    site.order(records.Configure(site._gate.world.version, "replay", policy_of(text))).raise_if_refused()
    site.wait(2)
    assert site.pages == []


@still_open("bug 858: a resolve goes only to a receiver's present setting")
def test_858_an_incident_is_resolved_under_the_routing_key_that_opened_it(tmp_path):
    with (
        running_receiver() as duty,
        webhook() as target,
        running_cluster(tmp_path, actuator=target.url) as cluster,
    ):

        def keys(action):
            return {one["routing_key"] for one in list(duty.taken) if one["event_action"] == action}

        cluster.json("PATCH", "/v1/inventory", {"hosts": [{"id": "db1", "rack": "r0", "protected": True}]})
        cluster.send(samples("hw_errors", 50, host="db1"))
        for key in "old", "new":
            receiver = {"type": "pagerduty", "url": duty.url, "routing_key": key, "where": ["page=protected"]}
            cluster.json("POST", "/v1/settings", {"name": "receiver.db", "value": json.dumps(receiver)})
            eventually(lambda key=key: key in keys("trigger"), "the page")
        cluster.send(samples("hw_errors", 0, host="db1"))
        eventually(lambda: "new" in keys("resolve"), "the resolve")
        assert "old" in keys("resolve")


@still_open("bug 990: only a selector's rack is checked against the inventory")
def test_990_a_hold_that_covers_nothing_says_so():
    assert all(Held().hold(mistyped).message for mistyped in ("rakc=r0", "role=db,rack=r0"))
