"""A harmless deploy and a bad one can give a cycle the same log, so one of the two is judged wrongly.

Each trigger here sends the input of a passing test, which expects the opposite.
"""

from tests.known_bugs.staging import with_control
from tests.replica.causes.test_alerts_as_witnesses import BY_ALERTS
from tests.replica.causes.test_deploys_that_never_served import Cycle


@with_control("is_listed", True, False, "2400: if the inventory does not follow, a notice dates the arrival")
def test_2400_a_bad_deploy_that_arrives_long_after_its_notice_is_rolled_back(is_listed):
    """The same log: v2 arrives with its notice, and serves for 10 s before s11 breaks."""
    cycle = Cycle(lists_instances=False)
    cycle.scrape(10)
    if is_listed:
        cycle.list_v2()
    cycle.scrape(15, failing=[1, 11])
    assert cycle.acted_on() == ["s1"]


@with_control("is_sampled", True, False, "231: alerts cannot show that a deploy had served")
def test_231_a_harmless_deploy_stays_when_its_cycle_alerts(is_sampled):
    """The same log: v2 breaks both as it arrives, and the rule has a `for` of 5 s."""
    cycle = Cycle(BY_ALERTS["policy"], lists_instances=False, is_sampled=is_sampled)
    if is_sampled:
        cycle.scrape(5)
        cycle.scrape(15, failing=[1, 11])
    else:
        cycle.alert_after(5)
    assert cycle.acted_on() == []
