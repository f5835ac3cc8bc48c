"""Deciders and the coordinator ask each other about outages. No layout and no restore loses an answer."""

import pytest

from galewatch.gate.gate import Gate
from tests.gate.deploys.test_causes import Shop


@pytest.mark.parametrize("deciders", [1, 3, 8])
def test_only_the_bad_deploy_that_no_outage_covers_pages(deciders):
    shop = Shop()
    for service in "a2", "other":
        shop.errors(service)
        shop.bad_deploy(service, "v2")  # The old version was no better, so the replicas are not asked.
    shop.excuse("a0")
    shop.fail_for(200, "a0", "a2", "other")
    shop.wait(0.1)
    paged = {key: page.details.get("targets", page.details["target"]) for key, page in shop.pages.items()}
    assert paged == {"outage dependency db": "db", "deploy look-alike": "other"}

    gate, restores = Gate(shards=1, deciders=deciders), set()
    for entry in shop.entries:
        gate.apply([entry])
        outages = gate.coordinator.state.outages
        waiting = {name for name in ("to_ask", "about_to_page") if getattr(outages, name)}
        if waiting and not gate.has_waiting:
            gate, restores = Gate(gate.checkpoint(), shards=1, deciders=deciders), restores | waiting
    assert restores == {"to_ask", "about_to_page"}
    assert gate.checkpoint() == shop.gate.checkpoint()
