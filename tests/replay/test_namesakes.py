"""A rehearsal stands in for the executors, who send a claim again if the gate has ignored it."""

from galewatch_lab.check import api
from tests.check.test_stories import Story


def test_a_host_and_a_tenant_of_one_name_both_get_their_actions():
    story = Story()
    story.change(api.Patch(tenants=[api.Tenant("h7")]))
    for _ in range(3):
        story.samples("hw_errors", 20, 1, {"host": "h7"})
        story.samples("quota_used", 20, 1, {"tenant": "h7"})
    assert sorted(story.taken()) == [("drain_host", "h7"), ("throttle_tenant", "h7")]
