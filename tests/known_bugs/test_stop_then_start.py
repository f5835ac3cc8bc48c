"""Healthy instances that stop, with no stale marker, some scrapes before they are replaced."""

from galewatch.evidence.frames.variants import Origin, variant
from tests.gate.deploys.test_version_cohorts import deploy, on_v1, once_settled
from tests.gate.deploys.test_versions import V1, V2, after_bad_v3
from tests.gate.pods import listed
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 355: the old instances' last samples are awaited for two minutes")
def test_355_a_stop_then_start_deploy_is_rolled_back_within_15_s():
    web = on_v1()
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert any(after_bad_v3(web, V2, times=1) for _ in range(10))


@still_open("bug 355: a leaver's aliases are forgotten, so the wait has no end")
def test_355_a_stop_then_start_deploy_of_scraped_instances_with_aliases_is_rolled_back():
    web, instances = on_v1(), [listed(one) | {"aliases": [f"{one}:80"]} for one in V1]
    web.patch(updates=[{"service": "web", "instances": instances}])
    web.scrape(V1, variant=variant(Origin.SCRAPE, {"job": "web"}))
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert once_settled(web, V2) == ("v2", "v1")
