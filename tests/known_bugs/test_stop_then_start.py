"""Healthy instances that stop, with no stale marker, some scrapes before they are replaced."""

from tests.gate.deploys.test_version_cohorts import deploy, on_v1
from tests.gate.deploys.test_versions import V1, V2, after_bad_v3
from tests.known_bugs.test_what_fixes_left import still_open


@still_open("bug 355: the old instances' last samples are awaited for two minutes")
def test_355_a_stop_then_start_deploy_is_rolled_back_within_15_s():
    web = on_v1()
    web.wait(10)
    deploy(web, "v2", V1, V2)
    assert any(after_bad_v3(web, V2, times=1) for _ in range(10))
