"""Labels that depend on targets which Prometheus's list lacks."""

import yaml

from galewatch.discovery.source import UNLISTED_S
from galewatch.policy.parse import default_policy_text
from tests.discovery.test_two_stories import spare
from tests.discovery.test_unheard_services import MACHINES, Followed
from tests.known_bugs.staging import with_control


@with_control("waited_s", UNLISTED_S, 0, "3167: an override that only the other reading selects is not tried")
def test_3167_a_fault_that_only_the_other_readings_override_shows_is_acted_on_or_pages(monkeypatch, waited_s):
    policy = yaml.safe_load(default_policy_text())
    policy["conditions"]["host_faulty"]["overrides"] = [{"select": ["role=db"], "fires": {"above": 2}}]
    staying = [*MACHINES, spare("node", role="db")]
    rig = Followed(monkeypatch, [*staying, spare("logs", role="logs")], yaml.safe_dump(policy).encode())
    rig.read(staying)
    rig.following.now += waited_s
    rig.read(staying)
    rig.send("hw_errors", 5, 5, 5, host="spare")
    assert rig.vote("drain_host", "spare") in (["act"], ["in_doubt"])
