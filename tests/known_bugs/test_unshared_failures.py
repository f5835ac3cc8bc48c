"""A condition that a kind for instances or hosts reads passes no failure on, not even for a rollback."""

from tests.gate.deploys.test_replaced_in_turn import deleting_pods, on_v2, swap
from tests.known_bugs.staging import given, with_control


@with_control("condition", "pod_errors", "service_errors", "2570: both kinds read one table")
def test_2570_a_deploy_is_rolled_back_though_each_pod_is_replaced_as_it_fires(condition):
    web, names = on_v2(2, deleting_pods(condition))
    web.scrape(bad=names[:1], times=2)
    web.scrape(bad=names, times=1)
    given(not web.proposed)
    swap(web, names, 0)
    web.scrape(bad=names, times=2)
    assert web.proposed == ("v2", "v1")
