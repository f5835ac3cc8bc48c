"""The rollout behind a full-size run that broke a promise, on the real gate and replicas."""

from random import Random

from msgspec.structs import replace

from galewatch_lab.check.api import Event, Instance, Patch
from galewatch_lab.check.judge import judge
from galewatch_lab.check.policy import REFERENCE
from tests.check.rehearsed import START, Recorded
from tests.check.scene import INVENTORY


def web(version, pods):
    instances = [Instance(pod, f"h{number}", version) for number, pod in enumerate(pods)]
    return replace(INVENTORY.services[0], version=version).listing(instances)


def test_a_version_that_had_one_healthy_scrape_is_gone_back_to_at_once():
    cluster = Recorded(REFERENCE, replace(INVENTORY, services=[web("v1", "ab")]), Random(1))

    def scrape(time_s, pods, value):
        cluster.run_until(START + time_s)
        cluster.send([Event(cluster.time, "error_rate", "web", instance=pod, value=value) for pod in pods])

    scrape(5, "ab", 0.0)
    cluster.run_until(START + 11.5)
    cluster.send([Event(cluster.time, "deploy", "web", text="v2")])
    cluster.change(Patch(services=[web("v2", "xy")]))
    for time_s in 15, 20, 21:
        scrape(time_s, "xy", 0.3)
    cluster.run_until(START + 36)
    assert [act.params for act in cluster.actions.values()] == [{"from": "v2", "to": "v1"}]
    assert judge(cluster.record()).violations == []
