from tests.runbooks.site import DRAINS, Site
from tests.runbooks.test_brakes import HOT, heat

RULES = """rules:
  last_host: {type: keep, action: drain, hosts: 2}
  fleet: {type: budget, action: drain, per: fleet, share: 0, at_least: 2}
"""


def test_a_budget_that_fills_does_not_resolve_the_page_of_a_host_that_is_still_needed():
    site = Site(HOT + DRAINS + RULES)
    heat(site, 10, 0, 0, 50, 0, 0, 0)
    heat(site, 70, 50, 0, 50, 0, 0, 0)
    (page,) = site._gate.memory.pages.listed.values()
    assert page.key == "last_host drain"

    heat(site, 10, 50, 50, 50, 0, 0, 0)
    site.relabel("h0", role="web")  # Any change has its need looked at again.
    heat(site, 5, 50, 50, 50, 0, 0, 0)
    assert list(site.acted()) == ["drain h2", "drain h1"]
    assert site._gate.memory.pages.listed[page.key] == page

    heat(site, 20, 50, 50, 0, 0, 0, 0)
    assert "drain h0" in site.acted() and site._gate.memory.pages.listed[page.key].resolved
